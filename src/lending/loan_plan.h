// The loans that even out the predicted loads of a group.
#pragma once

#include <array>
#include <set>
#include <span>
#include <vector>

#include "collective/load_exchange.h"
#include "lending/partner_graph.h"

namespace nudge {

class GroupPlanner {
 public:
  /// The view of `graph` must outlive this.
  GroupPlanner(const PartnerGraph& graph, RankRange group, const std::set<NodeId>& late_nodes = {});

  /// These members borrow nothing.
  void set_late_nodes(const std::set<NodeId>& late_nodes);

  [[nodiscard]] RankRange get_group() const { return group_; }
  /// Moves work from the member that would finish last to its earliest partner in the group, until no move is worth its
  /// cost. `loads` and the result are by rank, from the group's first.
  [[nodiscard]] MemberPlans plan_loans(std::span<const PredictedLoad> loads) const;

 private:
  /// By member, and then in the order of its partners. Negative for borrowed work.
  using LentSeconds = std::vector<std::array<double, PartnerGraph::kMaxPartnerCount>>;

  [[nodiscard]] LentSeconds compute_lent_seconds(std::span<const PredictedLoad> loads) const;

  std::span<const Member> roster_;
  std::vector<bool> may_borrow_;  ///< Parallel to `roster_`.
  RankRange group_;
  /// Here and in the planning, ranks count from the group's first. So those outside it are at least its size.
  std::vector<PartnerGraph::Partners> partners_;
};

}  // namespace nudge
