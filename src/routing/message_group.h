// Messages to other nodes, encoded by the worker that sends them.
#pragma once

#include <vector>

#include "base/patch_message.h"
#include "base/small_vector.h"

namespace nudge {

/// Messages of one step to one node. The router retains and batches a group as a whole, so the node lock is not held
/// for each message.
struct MessageGroup {
  [[nodiscard]] std::vector<PatchMessage> decode_messages() const;
  /// As a vector of its messages takes.
  [[nodiscard]] std::uint64_t get_decoded_bytes() const { return message_count * sizeof(PatchMessage) + payload_bytes; }

  NodeId recipient;
  Step step;
  std::uint64_t message_count = 0;
  std::uint64_t payload_bytes = 0;
  SmallVector<Buffer, 1> pieces;  ///< The encoded messages. Only large payloads are shared with the originals.
  bool is_deferrable = true;      ///< No message is probably needed before a reduction that is still open.
  bool answers_gather = false;    ///< A patch has sent one tag to many patches, which probably all wait for it.
  NUDGE_FIELDS(recipient, step, message_count, payload_bytes, pieces)
};

class MessageGrouper {
 public:
  void add_message(NodeId recipient, PatchMessage message, bool is_deferrable);
  /// Appends the groups of the added messages, by recipient and step.
  void take_groups(std::vector<MessageGroup>& groups);

 private:
  struct Entry {
    NodeId recipient;
    PatchMessage message;
    bool is_deferrable = false;
    bool answers_gather = false;
  };

  std::vector<Entry> entries_;
  std::vector<const Entry*> sorted_entries_;  ///< Reused.
  std::size_t fan_out_count_ = 0;             ///< Of the last entries, which have one source and one tag.
};

}  // namespace nudge
