// On the tree root: excludes the members for which the others wait, and readmits them.
#pragma once

#include "health/wait_analysis.h"
#include "membership/control_plane.h"

namespace nudge {

[[nodiscard]] const char* get_resource_name(Resource resource);

class ExclusionPolicy {
 public:
  ExclusionPolicy(const Platform& platform, ControlPlane& control);

  void on_view(const ViewPointer& view);
  /// `computed_step` is the root's newest step.
  void add_round(const std::map<NodeId, WaitSample>& samples, Step computed_step);

 private:
  struct Exclusion {
    int required_round_count = 0;
    int passed_round_count = 0;  ///< Less a penalty for each failed one.
    std::optional<TimePoint> readmission_time;
  };
  /// Of the steps that a member had begun when it was excluded.
  struct Handover {
    NodeId node;
    std::optional<Step> end_step;
    double stalled_seconds = 0;
  };

  void exclude_suspects(const std::vector<Suspect>& suspects);
  void count_probe_round(NodeId node);
  void check_handover(Step computed_step);
  void request_change(NodeId node, Resource slow_resource);
  /// Whether enough members and failure domains would be active without `excluded_nodes`.
  [[nodiscard]] bool can_exclude(const std::set<NodeId>& excluded_nodes) const;
  [[nodiscard]] const Member& get_member(NodeId node) const;

  const Platform& platform_;
  ControlPlane& control_;
  ViewPointer view_;
  std::set<NodeId> degraded_nodes_;
  WaitAnalyzer analyzer_;
  std::map<NodeId, Resource> requested_changes_;  ///< In this epoch.
  std::map<std::string, Exclusion> exclusions_;   ///< By name, which outlasts an eviction.
  std::optional<Handover> handover_;
  std::set<NodeId> indispensable_nodes_;  ///< Slow members that this epoch has logged as such.
  Timer request_timer_;                   ///< The changes of one round share an epoch.
};

}  // namespace nudge
