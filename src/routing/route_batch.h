// The patch messages and patch states that one node sends to another.
#pragma once

#include <vector>

#include "base/patch_message.h"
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
  NUDGE_FIELDS(states, messages, mark)
};

}  // namespace nudge
