#include "stealing/dormancy.h"

#include <cmath>
#include <set>

namespace nudge {
namespace {

/// A node's work must change by this share of a balanced step.
constexpr float kMinChangeShare = 0.03F;
/// A node that loses its core to another program measures no change, so a round follows after this many steps anyway.
constexpr std::uint64_t kMaxDormantStepCount = 24;

}  // namespace

std::vector<Rank> list_round_neighbors(const std::vector<BrokerGroup>& groups, Rank rank, std::uint64_t round_index) {
  std::set<Rank> neighbors;
  for (std::size_t level = 0; level < groups.size(); ++level) {
    if (groups[level].get_broker(round_index) != rank) continue;
    if (level + 1 < groups.size()) neighbors.insert(groups[level + 1].get_broker(round_index));
    if (level == 0) continue;
    for (const BrokerGroup& child : groups[level].list_children()) neighbors.insert(child.get_broker(round_index));
  }
  neighbors.erase(rank);
  return {neighbors.begin(), neighbors.end()};
}

void LoadMonitor::set_baseline(const LoadSurvey& survey, Step step) {
  step_ = step;
  step_work_ = survey.step_work;
  movable_step_work_ = survey.movable_step_work;
}

bool LoadMonitor::is_round_needed(const LoadSurvey& survey, Step step, float mean_step_work) const {
  if (survey.movable_step_work == 0) return false;
  const float min_change = kMinChangeShare * mean_step_work;
  return movable_step_work_ == 0 || survey.movable_step_work - movable_step_work_ > min_change ||
         std::abs(survey.step_work - step_work_) > min_change || step >= step_ + kMaxDormantStepCount;
}

}  // namespace nudge
