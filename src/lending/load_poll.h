// Collects the members' loads and spreads the plans in a run whose steps have no reduction to carry them.
#pragma once

#include "collective/load_exchange.h"
#include "collective/tree_aggregator.h"
#include "lending/loan_costs.h"

namespace nudge {

class LoadPoll {
 public:
  LoadPoll(Clock& clock, Messenger& messenger, const LoanCosts& costs, LoadExchange& exchange);

  void on_view(const View& view);
  /// The run has reached `step`.
  void on_step(Step step);
  /// The plans have come down the tree, by either way.
  void on_plans() { plans_step_ = newest_step_; }

 private:
  struct PollMessage;
  struct PlansMessage;

  void answer_poll(const PollMessage& poll);
  void finish_poll(Step step);
  void spread_plans(PlansMessage message);

  Clock& clock_;
  Messenger& messenger_;
  const LoanCosts& costs_;
  LoadExchange& exchange_;
  TreePosition tree_;
  TreeAggregator<Step, RankedLoads, MessageTraits{Protocol::kStealing, 6}> loads_;
  Step newest_step_;
  Step plans_step_;
  TimePoint next_poll_time_;  ///< The maximum while a poll runs.
};

}  // namespace nudge
