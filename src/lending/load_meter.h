// Measures how fast this node computes, and predicts its load.
#pragma once

#include "engine/engine_core.h"
#include "lending/loan_costs.h"

namespace nudge {

class LoadMeter {
 public:
  LoadMeter(EngineCore& core, std::size_t worker_count) : core_(core), worker_count_(worker_count) {}

  void add_tasks(Duration cpu_time, Duration elapsed_time);

  /// Those that run no task of the ready queue or of a loan.
  [[nodiscard]] std::size_t count_idle_workers() const;
  /// What is left of the tasks that the workers are running.
  [[nodiscard]] double estimate_running_seconds(TimePoint now) const;
  [[nodiscard]] PredictedLoad predict_load(const LoanCosts& costs);
  /// The earliest stage in which this node will have more ready tasks than it has now.
  [[nodiscard]] StageKey find_blocked_stage() const;
  /// Elapsed time per CPU time of recent tasks.
  [[nodiscard]] double get_slowdown() const;

 private:
  /// The task time of a step, from a small sample. Nothing unless nearly all of it is in inline patches.
  [[nodiscard]] std::optional<double> estimate_inline_seconds() const;

  EngineCore& core_;
  std::size_t worker_count_;
  /// Decaying sums over recent compute tasks.
  double elapsed_seconds_ = 0;
  double cpu_seconds_ = 0;
  double unpredicted_seconds_ = 0;  ///< In the ready queue's tasks since predict_load.
};

}  // namespace nudge
