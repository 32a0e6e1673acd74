// Collects and spreads the members' loads in a run whose steps have no reduction to carry them.
#pragma once

#include "collective/tree_request.h"
#include "engine/engine_context.h"
#include "engine/task_lender.h"
#include "lending/loan_costs.h"

namespace nudge {

class LoadPoll {
 public:
  LoadPoll(const EngineContext& context, const LoanCosts& costs, TaskLender& lender);

  void on_view(const View& view);
  /// The run has reached `step`.
  void on_step(Step step);
  /// The loads have arrived, by either way.
  void on_loads() { loads_step_ = newest_step_; }

 private:
  struct Request {
    Step step;
    NUDGE_FIELDS(step)
  };
  struct Result {
    RankedLoads loads;
    NUDGE_FIELDS(loads)

    void merge_result(const Result& other) { loads.insert(loads.end(), other.loads.begin(), other.loads.end()); }
  };
  struct LoadsMessage;

  void spread_loads(const LoadsMessage& message);

  const EngineContext& context_;
  const LoanCosts& costs_;
  TaskLender& lender_;
  TreePosition tree_;
  TreeRequest<Request, Result, MessageTraits{Protocol::kStealing, 5}> wave_;
  Step newest_step_;
  Step loads_step_;
  TimePoint next_poll_time_;  ///< The maximum while a poll runs.
};

}  // namespace nudge
