// Chooses the disks for this node's next segment.
#pragma once

#include <functional>
#include <map>

#include "storage/context.h"
#include "storage/segment_format.h"

namespace nudge {

using ReplicaNodes = std::array<NodeId, kReplicaCount>;

/// Keeps its choice across epochs for as long as the disks are usable, so that a failure opens few new connections.
class ReplicaSelector {
 public:
  /// `on_disk_writable` is called when a disk that was full or failing accepts writes again.
  ReplicaSelector(StorageContext& context, std::function<void()> on_disk_writable);

  void on_view();
  /// This node comes first if its disk is usable. Slow and draining members are chosen last. Returns nothing if fewer
  /// than 3 disks are writable.
  [[nodiscard]] std::optional<ReplicaNodes> select_replicas();
  [[nodiscard]] std::string explain_shortage() const;

  /// Until a probe finds space for `needed_bytes`.
  void exclude_unwritable(NodeId id, const std::string& disk_error, std::uint64_t needed_bytes);
  void avoid_slow(NodeId id);
  /// Doubles with each member that is avoided as slow, because then the load is the likelier cause.
  [[nodiscard]] std::uint32_t get_backoff_factor() const;
  [[nodiscard]] bool is_preferred(const Member& member) const;
  /// True if a preferred member exists outside `replicas`.
  [[nodiscard]] bool has_replacement(const ReplicaNodes& replicas) const;

 private:
  void probe_unwritable_disks();

  StorageContext& context_;
  std::function<void()> on_disk_writable_;
  ReplicaNodes previous_replicas_{};
  std::map<NodeId, std::string> disk_errors_;
  std::map<NodeId, TimePoint> slow_until_;
  std::uint64_t probe_size_bytes_ = 0;
  Timer probe_timer_;
};

}  // namespace nudge
