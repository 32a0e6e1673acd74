// Which parts of the retained traffic each peer has received, so that a new epoch need not repeat them.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>

#include "collective/view.h"
#include "routing/route_batch.h"

namespace nudge {

/// Each batch names the last part that it completes. The recipient believes that only if it has missed no batch of the
/// epoch, and confirms it at the start of the next epoch. A late or lost confirmation only causes repeated messages.
class DeliveryTracker {
 public:
  explicit DeliveryTracker(Messenger& messenger);

  void on_view(const View& view);
  /// Forgets the senders, so that those of committed steps get no confirmation.
  void on_commit() { received_serials_.clear(); }

  /// With the marked batch, everything for `recipient` in the parts up to `complete_serial` has been sent.
  [[nodiscard]] DeliveryMark create_mark(NodeId recipient, std::uint64_t complete_serial);
  void receive_mark(NodeId sender, const DeliveryMark& mark);
  [[nodiscard]] bool is_delivered(NodeId recipient, std::uint64_t serial) const;

 private:
  Messenger& messenger_;
  absl::flat_hash_map<NodeId, std::uint64_t> sent_batch_counts_;      ///< In this epoch.
  absl::flat_hash_map<NodeId, std::uint64_t> received_batch_counts_;  ///< In this epoch.
  absl::flat_hash_map<NodeId, std::uint64_t> confirmed_serials_;      ///< By recipient.
  std::map<NodeId, std::uint64_t> received_serials_;                  ///< By sender.
};

}  // namespace nudge
