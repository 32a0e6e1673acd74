// Bounds the patch messages that a node has sent and their recipients have not taken in.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>

#include "platform/spill_files.h"
#include "routing/route_batch.h"

namespace nudge {

/// A probe follows every few MiB of a link's messages, and is answered when the recipient's disk keeps up. The answer
/// never waits for a task, so a full window cannot deadlock.
class SendWindow {
 public:
  /// `on_open` is called when the unconfirmed bytes have fallen.
  SendWindow(Messenger& messenger, SpillFiles& spill_files, std::function<void()> on_open);

  void on_view();
  /// After `batch` was sent.
  void count_batch(NodeId peer, const RouteBatch& batch);
  /// `state_bytes`, the size of this node's patches, leaves room for the halos of a stage.
  [[nodiscard]] bool is_full(std::uint64_t state_bytes) const {
    return unconfirmed_bytes_ > kBaseWindowBytes + state_bytes;
  }

 private:
  static constexpr std::uint64_t kBaseWindowBytes = 8 << 20;

  Messenger& messenger_;
  std::function<void()> on_open_;
  absl::flat_hash_map<NodeId, std::uint64_t> unprobed_bytes_;
  std::uint64_t unconfirmed_bytes_ = 0;  ///< Of the unanswered probes.
};

}  // namespace nudge
