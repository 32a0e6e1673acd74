// Gathers dashboard snapshots from a cluster's nodes, or from their directories once they have exited.
#pragma once

#include <map>
#include <optional>

#include "client/cluster.h"
#include "observability/snapshot.h"

namespace nudge {

/// Asks every node directly, so it needs no working tree, and each node's work is independent of the cluster's size.
class SnapshotCollector {
 public:
  explicit SnapshotCollector(const ClusterLocation& location)
      : directories_(location.directories), cluster_(location) {}

  /// A node that has stopped answering keeps its last timeline for an hour. Throws Error if the cluster is unreachable.
  [[nodiscard]] DashboardSnapshot collect_snapshot();

 private:
  /// Returns the names of the members that do not answer.
  std::vector<std::string> update_timelines(const std::vector<Member>& members);
  /// For a `status` that no member has sent.
  [[nodiscard]] DashboardSnapshot add_last_live_data(StatusReply status) const;
  /// From the timeline files of the invocation that has `status`, or else from the last live data.
  [[nodiscard]] DashboardSnapshot read_stopped_snapshot(StatusReply status) const;
  [[nodiscard]] std::vector<NodeTimeline> list_timelines() const;

  std::vector<std::filesystem::path> directories_;
  Cluster cluster_;
  std::map<std::string, NodeTimeline> timelines_;   ///< By name, on this process's monotonic clock.
  std::optional<DashboardSnapshot> live_snapshot_;  ///< The last one that nodes have answered.
  /// Kept until the directories change, because counting the copies of a stopped cluster lists every step.
  std::optional<DashboardSnapshot> stopped_snapshot_;
  std::pair<LogPosition, Step> stopped_position_;
};

}  // namespace nudge
