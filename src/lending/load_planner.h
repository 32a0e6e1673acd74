// This node's part in planning loans: it keeps the loads of the groups that it plans, and receives its own plan.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <vector>

#include "lending/load_poll.h"
#include "lending/loan_plan.h"

namespace nudge {

class LoadPlanner final : public LoadExchange {
 public:
  struct Callbacks {
    std::function<PredictedLoad()> predict_load;
    std::function<void(const MemberPlan&)> on_plan;
  };

  /// Unless `is_enabled`, it drops all loads.
  LoadPlanner(const Platform& platform, Messenger& messenger, const LoanCosts& costs, bool is_enabled,
              Callbacks callbacks);

  void on_view(const ViewPointer& view);
  /// See Balancer::get_late_nodes.
  void set_late_nodes(const std::set<NodeId>& late_nodes);
  [[nodiscard]] bool is_late() const { return late_nodes_.contains(self_); }
  /// The run has reached `step`.
  void on_step(Step step) {
    if (is_enabled_) poll_.on_step(step);
  }
  /// After the first view.
  [[nodiscard]] const PartnerGraph& get_graph() const { return graph_.value(); }

  [[nodiscard]] PredictedLoad predict_load() override {
    return is_enabled_ ? callbacks_.predict_load() : PredictedLoad{};
  }
  void add_loads(const RankedLoads& loads, Step step, const TreePosition& tree) override;
  [[nodiscard]] RankedLoads take_unsent_loads() override;
  void add_plans(MemberPlans& plans, Step step) override;
  void apply_plan(const MemberPlans& plans) override;

 private:
  struct MemberLoad {
    PredictedLoad load;
    Step step;
    bool is_new = false;  ///< Since the last add_plans, or take_unsent_loads.
  };
  struct Group {
    GroupPlanner planner;
    std::vector<MemberLoad> members;
    Rank new_count = 0;
    std::optional<MemberPlans> plans;  ///< Of the present loads.
  };

  /// Null unless the group of `rank` lies in the subtree of `tree`.
  [[nodiscard]] Group* find_group(Rank rank, const TreePosition& tree);
  static void plan_group(Group& group, Step step);
  /// Runs while the reduction travels to the root and back.
  void plan_complete_groups();

  bool is_enabled_;
  Callbacks callbacks_;
  NodeId self_;
  Rank rank_ = 0;
  std::set<NodeId> late_nodes_;
  std::optional<PartnerGraph> graph_;
  std::vector<Group> groups_;                 ///< At most the own one and the last one.
  std::map<Rank, MemberLoad> relayed_loads_;  ///< Of a group that extends beyond the subtree.
  LoadPoll poll_;
  Timer plan_timer_;
};

}  // namespace nudge
