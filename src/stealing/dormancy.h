// While no move can pay, the rounds stop. Each node then monitors its own load, and any node can request a round.
#pragma once

#include <vector>

#include "stealing/broker_tree.h"
#include "stealing/load_survey.h"
#include "stealing/messages.h"

namespace nudge {

/// Asks for the reports of a round. Each node forwards the first one to its other neighbors in that round's tree.
struct RoundRequest {
  static constexpr MessageTraits kTraits = make_traits(StealingMessage::kRoundRequest);
  std::uint64_t round_index = 0;
  NUDGE_FIELDS(round_index)
};

/// The nodes with which `rank` exchanges reports in a global round. `groups` enclose `rank`.
[[nodiscard]] std::vector<Rank> list_round_neighbors(const std::vector<BrokerGroup>& groups, Rank rank,
                                                     std::uint64_t round_index);

/// Compares a node's load with that of its last report.
class LoadMonitor {
 public:
  void set_baseline(const LoadSurvey& survey, Step step);
  /// `mean_step_work` is the node's share of a balanced step. Never true on a node that has nothing worth moving.
  [[nodiscard]] bool is_round_needed(const LoadSurvey& survey, Step step, float mean_step_work) const;

 private:
  Step step_;
  float step_work_ = 0;
  float movable_step_work_ = 0;
};

}  // namespace nudge
