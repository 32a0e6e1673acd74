// Chooses the disks for this node's next segment.
#pragma once

#include <functional>
#include <map>

#include "storage/context.h"
#include "storage/placement.h"
#include "storage/segment_format.h"

namespace nudge {

using ReplicaNodes = std::array<NodeId, kReplicaCount>;

/// The ranks of those of `ids` that are members.
[[nodiscard]] std::vector<Rank> list_member_ranks(const View& view, std::span<const NodeId> ids);

/// Keeps its usable partners at a membership change, so that a recovery opens few new connections. Returns to the
/// ring's even assignment once the members have been stable for a while.
class ReplicaSelector {
 public:
  /// `on_disk_writable` is called when a disk that was full or failing accepts writes again.
  ReplicaSelector(StorageContext& context, std::function<void()> on_disk_writable);

  void on_view();
  void on_commit();
  /// Spans as many failure domains as the writable members that are not draining do. This node comes first if its disk
  /// is usable. Returns nothing if fewer than 3 disks are writable.
  [[nodiscard]] std::optional<ReplicaNodes> select_replicas();
  [[nodiscard]] std::string explain_shortage() const;

  /// Until a probe finds space for `needed_bytes`.
  void exclude_unwritable(NodeId id, const std::string& disk_error, std::uint64_t needed_bytes);
  /// True if 3 members have no known disk error.
  [[nodiscard]] bool has_enough_disks() const;
  void avoid_slow(NodeId id);
  /// Doubles with each member that is avoided as slow, because then the load is the likelier cause.
  [[nodiscard]] std::uint32_t get_backoff_factor() const;
  /// True if a selection would replace one of `suspects`, which are among `replicas`, if they had `suitability`.
  [[nodiscard]] bool has_replacement(const ReplicaNodes& replicas, const std::vector<NodeId>& suspects,
                                     Suitability suitability) const;
  /// True if a new selection would span more failure domains than `replicas`.
  [[nodiscard]] bool can_add_failure_domain(const ReplicaNodes& replicas) const;
  /// True if `replicas` are the latest selection.
  [[nodiscard]] bool is_selected(const ReplicaNodes& replicas) const;

 private:
  [[nodiscard]] Suitability get_suitability(Rank rank) const;
  /// Prefers this node, then `current_replicas`, then this node's triple.
  [[nodiscard]] PlacementRequest create_request(const ReplicaNodes& current_replicas) const;
  void schedule_rebalancing(Duration min_delay);
  void rebalance_partners();
  void probe_unwritable_disks();

  StorageContext& context_;
  std::function<void()> on_disk_writable_;
  std::uint64_t ring_seed_ = 0;
  std::unique_ptr<PlacementRing> ring_;  ///< Null before the first view.
  ReplicaNodes selected_replicas_{};
  std::vector<Rank> late_ranks_;
  std::map<NodeId, std::string> disk_errors_;
  std::map<NodeId, TimePoint> slow_until_;
  std::uint64_t probe_size_bytes_ = 0;
  /// The probes since the last commit that have ended a shortage of disks. A probe can pass although batches fail.
  std::uint32_t retry_count_ = 0;
  Timer probe_timer_;
  Timer rebalancing_timer_;
};

}  // namespace nudge
