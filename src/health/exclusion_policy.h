// On the tree root: excludes the members for which the others wait, and readmits them.
#pragma once

#include "consensus/replicated_state.h"
#include "health/health_callbacks.h"
#include "health/late_node_selector.h"
#include "health/wait_analysis.h"
#include "membership/control_plane.h"

namespace nudge {

[[nodiscard]] const char* get_resource_name(Resource resource);

class ExclusionPolicy {
 public:
  /// `callbacks` must outlive this.
  ExclusionPolicy(const Platform& platform, ControlPlane& control, const HealthTimeouts& timeouts,
                  const HealthCallbacks& callbacks);

  void on_view(const ViewPointer& view);
  /// For a commit or a checkpoint.
  void on_durable_step() { uncommitted_overhead_seconds_ = 0; }
  void add_round(const std::map<NodeId, WaitSample>& samples);
  /// Instead of add_round on the other members, each of which may become the root.
  void check_handovers();

 private:
  struct Exclusion {
    int required_round_count = 0;
    int passed_round_count = 0;  ///< Less a penalty for each failed one.
    int failed_round_count = 0;
    std::optional<TimePoint> readmission_time;
    bool is_for_role = false;
  };
  struct Progress {
    TimePoint time;
    Step step;
    std::uint64_t reduction_count = 0;
  };

  [[nodiscard]] Progress read_progress() const;
  [[nodiscard]] double estimate_replay_seconds() const;
  [[nodiscard]] double estimate_epoch_seconds() const;
  [[nodiscard]] double estimate_exclusion_seconds() const;
  [[nodiscard]] bool is_recently_readmitted(const Exclusion& exclusion) const;
  void exclude_suspects(const std::vector<Suspect>& suspects);
  void select_late_nodes(const std::map<NodeId, WaitSample>& samples, const Progress& start);
  /// A late member has no work, but still delays the others as a tree parent or as the coordinator.
  void exclude_late_role_holders();
  /// The share of the stalls of `node` that delays the steps through its roles.
  [[nodiscard]] double get_role_weight(NodeId node) const;
  /// Returns true if the node has passed enough rounds.
  [[nodiscard]] bool count_probe_round(NodeId node);
  void readmit_nodes(const std::vector<NodeId>& nodes);
  void request_change(NodeId node, Resource slow_resource);
  /// Whether enough members and failure domains would be active without `excluded_nodes`.
  [[nodiscard]] bool can_exclude(const std::set<NodeId>& excluded_nodes) const;
  [[nodiscard]] const Member& get_member(NodeId node) const;

  const Platform& platform_;
  ControlPlane& control_;
  HealthTimeouts timeouts_;
  const HealthCallbacks& callbacks_;
  ViewPointer view_;
  std::set<NodeId> degraded_nodes_;
  WaitAnalyzer analyzer_;
  LateNodeSelector selector_;
  Progress progress_;                   ///< At the last round.
  double role_stall_seconds_ = 0;       ///< The stalls of late members with a role, in this epoch.
  double unused_capacity_seconds_ = 0;  ///< The cluster's time that members ready for readmission would have saved.
  double uncommitted_overhead_seconds_ = 0;       ///< Of the median node.
  TimePoint replay_end_time_;                     ///< Estimated.
  std::map<NodeId, Resource> requested_changes_;  ///< In this epoch.
  std::map<std::string, Exclusion> exclusions_;   ///< By name, which outlasts an eviction.
  /// The degraded members that may still have uncommitted steps, with the step by which they have none.
  std::map<NodeId, Step> handover_end_steps_;
  std::set<NodeId> indispensable_nodes_;  ///< Slow members that this epoch has logged as such.
  Timer request_timer_;                   ///< The changes of one round share an epoch.
};

}  // namespace nudge
