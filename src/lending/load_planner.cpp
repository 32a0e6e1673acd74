#include "lending/load_planner.h"

#include "nudge/core.h"

namespace nudge {

LoadPlanner::LoadPlanner(const Platform& platform, Messenger& messenger, const LoanCosts& costs, bool is_enabled,
                         Callbacks callbacks)
    : is_enabled_(is_enabled),
      callbacks_(std::move(callbacks)),
      self_(messenger.get_self()),
      poll_(platform.clock, messenger, costs, *this),
      plan_timer_(platform.clock, [this] { plan_complete_groups(); }) {}

void LoadPlanner::on_view(const ViewPointer& view) {
  groups_.clear();
  relayed_loads_.clear();
  graph_.emplace(view);
  rank_ = view->find_rank(self_).value();
  poll_.on_view(*view);
}

void LoadPlanner::set_late_nodes(const std::set<NodeId>& late_nodes) {
  late_nodes_ = late_nodes;
  for (Group& group : groups_) group.planner.set_late_nodes(late_nodes);
}

LoadPlanner::Group* LoadPlanner::find_group(Rank rank, const TreePosition& tree) {
  const auto found =
      std::ranges::find_if(groups_, [&](const Group& group) { return group.planner.get_group().contains(rank); });
  if (found != groups_.end()) return &*found;
  const RankRange range = graph_->find_group(rank);
  if (range.begin < tree.rank || range.end > tree.subtree_end) return nullptr;
  return &groups_.emplace_back(
      Group{GroupPlanner(*graph_, range, late_nodes_), std::vector<MemberLoad>(range.get_size())});
}

void LoadPlanner::add_loads(const RankedLoads& loads, Step step, const TreePosition& tree) {
  if (!is_enabled_) return;
  for (const auto& [rank, load] : loads) {
    if (rank < tree.rank || rank >= tree.subtree_end) continue;
    Group* group = find_group(rank, tree);
    MemberLoad& member =
        group != nullptr ? group->members[rank - group->planner.get_group().begin] : relayed_loads_[rank];
    // Mirrors deliver each load twice.
    if (step < member.step || (step == member.step && load == member.load)) continue;
    const bool was_new = std::exchange(member, {load, step, true}).is_new;
    if (group == nullptr) continue;
    group->plans.reset();
    if (!was_new && ++group->new_count == group->members.size()) plan_timer_.start(Duration::zero());
  }
}

RankedLoads LoadPlanner::take_unsent_loads() {
  RankedLoads loads;
  for (auto& [rank, member] : relayed_loads_) {
    if (std::exchange(member.is_new, false)) loads.emplace_back(rank, member.load);
  }
  return loads;
}

void LoadPlanner::plan_complete_groups() {
  for (Group& group : groups_) {
    if (group.new_count == group.members.size()) plan_group(group, group.members.front().step);
  }
}

void LoadPlanner::plan_group(Group& group, Step step) {
  if (group.plans) return;
  std::vector<PredictedLoad> loads;
  loads.reserve(group.members.size());
  // A member without patches sends nothing.
  for (const MemberLoad& member : group.members)
    loads.push_back(member.step + kMaxReductionLag < step ? PredictedLoad{} : member.load);
  group.plans = group.planner.plan_loans(loads);
}

void LoadPlanner::add_plans(MemberPlans& plans, Step step) {
  poll_.on_plans();
  for (Group& group : groups_) {
    plan_group(group, step);
    std::ranges::move(*std::exchange(group.plans, std::nullopt), std::back_inserter(plans));
    group.new_count = 0;
    for (MemberLoad& member : group.members) member.is_new = false;
  }
}

void LoadPlanner::apply_plan(const MemberPlans& plans) {
  const auto plan = std::ranges::find(plans, rank_, &MemberPlan::rank);
  if (plan != plans.end()) callbacks_.on_plan(*plan);
}

}  // namespace nudge
