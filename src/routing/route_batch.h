// The patch messages and patch states that one node sends to another.
#pragma once

#include <vector>

#include "routing/message_group.h"
#include "transport/messenger.h"

namespace nudge {

/// An activation that has not started, on its way to its owner.
struct RoutedState {
  BufferChain encoded_state;
  Step last_repeated_step;  ///< Nonzero if it was first sent to a node that has since been lost.
  NUDGE_FIELDS(encoded_state, last_repeated_step)
};

/// See DeliveryTracker.
struct DeliveryMark {
  std::uint64_t batch_index = 0;  ///< Among those between the two nodes in this epoch.
  std::uint64_t complete_serial = 0;
  NUDGE_FIELDS(batch_index, complete_serial)
};

struct RouteBatch {
  static constexpr MessageTraits kTraits{Protocol::kRouting, 1, Lane::kHalo};
  std::vector<RoutedState> states;
  std::vector<PatchMessage> messages;
  DeliveryMark mark;
  std::vector<MessageGroup> groups;  ///< Only at the sender. Their messages arrive at the end of `messages`.

  void serialize(Decoder& decoder) { decoder(states, messages, mark); }
  void serialize(Encoder& encoder) {
    cereal::size_type message_count = messages.size();
    for (const MessageGroup& group : groups) message_count += group.message_count;
    encoder(states, cereal::make_size_tag(message_count));
    for (const PatchMessage& message : messages) encoder(message);
    for (const MessageGroup& group : groups) {
      for (const Buffer& piece : group.pieces) encoder.write_buffer(piece);
    }
    encoder(mark);
  }
};

}  // namespace nudge
