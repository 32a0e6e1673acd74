// Measures how fast this node computes, and predicts its load.
#pragma once

#include <vector>

#include "engine/engine.h"
#include "lending/loan_costs.h"

namespace nudge {

class LoadMeter {
 public:
  LoadMeter(Engine& engine, std::size_t worker_count) : engine_(engine), workers_(worker_count) {}

  void start_work(std::size_t worker_index, TimePoint now, double estimated_seconds) {
    workers_[worker_index] = {now, estimated_seconds};
  }
  void finish_work(std::size_t worker_index, TimePoint now, Duration cpu_time);

  /// Those that run no task of the ready queue or of a loan.
  [[nodiscard]] std::size_t count_idle_workers() const;
  /// What is left of the tasks that the workers are running.
  [[nodiscard]] double estimate_running_seconds(TimePoint now) const;
  [[nodiscard]] PredictedLoad predict_load(const LoanCosts& costs) const;
  /// The earliest stage in which this node will have more ready tasks than it has now.
  [[nodiscard]] StageKey find_blocked_stage() const;
  /// Elapsed time per CPU time of recent tasks.
  [[nodiscard]] double get_slowdown() const;

 private:
  struct RunningWork {
    TimePoint start_time;
    double estimated_seconds = 0;
  };

  Engine& engine_;
  std::vector<RunningWork> workers_;
  /// Decaying sums over recent compute tasks.
  double elapsed_seconds_ = 0;
  double cpu_seconds_ = 0;
};

}  // namespace nudge
