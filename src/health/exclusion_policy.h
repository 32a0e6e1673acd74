// On the tree root: excludes the members for which the others wait, and readmits them.
#pragma once

#include "consensus/replicated_state.h"
#include "health/wait_analysis.h"
#include "membership/control_plane.h"

namespace nudge {

[[nodiscard]] const char* get_resource_name(Resource resource);

class ExclusionPolicy {
 public:
  ExclusionPolicy(const Platform& platform, ControlPlane& control, const HealthTimeouts& timeouts);

  void on_view(const ViewPointer& view);
  /// For a commit or a checkpoint.
  void on_durable_step() { uncommitted_overhead_seconds_ = 0; }
  /// `computed_step` is the root's newest step.
  void add_round(const std::map<NodeId, WaitSample>& samples, Step computed_step);

 private:
  struct Exclusion {
    int required_round_count = 0;
    int passed_round_count = 0;  ///< Less a penalty for each failed one.
    int failed_round_count = 0;
    std::optional<TimePoint> readmission_time;
  };

  [[nodiscard]] double estimate_replay_seconds() const;
  [[nodiscard]] double estimate_exclusion_seconds() const;
  [[nodiscard]] bool is_recently_readmitted(const Exclusion& exclusion) const;
  void exclude_suspects(const std::vector<Suspect>& suspects);
  void count_probe_round(NodeId node);
  void check_handovers(Step computed_step);
  void request_change(NodeId node, Resource slow_resource);
  /// Whether enough members and failure domains would be active without `excluded_nodes`.
  [[nodiscard]] bool can_exclude(const std::set<NodeId>& excluded_nodes) const;
  [[nodiscard]] const Member& get_member(NodeId node) const;

  const Platform& platform_;
  ControlPlane& control_;
  HealthTimeouts timeouts_;
  ViewPointer view_;
  std::set<NodeId> degraded_nodes_;
  WaitAnalyzer analyzer_;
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
