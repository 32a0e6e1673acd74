// What the engine tells the component that lends and borrows tasks.
#pragma once

#include "collective/load_exchange.h"
#include "engine/activation.h"
#include "platform/executor.h"

namespace nudge {

/// All calls are made under the node lock.
class TaskLender {
 public:
  /// Returns true if the activation, which is about to start its step, must use the ready queue so that it can be
  /// audited.
  [[nodiscard]] virtual bool select_for_audit(const Activation& activation) = 0;
  /// The compute task has entered the ready queue for the first time.
  virtual void on_task_ready(const Activation& activation, TaskIndex task) = 0;
  /// The compute task starts next, and no other task of the activation is running.
  virtual void on_task_start(Activation& activation, TaskIndex task) = 0;
  /// The worker starts compute tasks of `estimated_seconds`, or has found no work if that is zero.
  virtual void on_dispatch(std::size_t worker_index, double estimated_seconds) = 0;
  /// The worker has finished the compute tasks of on_dispatch, or the job of acquire_job.
  virtual void on_compute_end(std::size_t worker_index, Duration cpu_time) = 0;
  /// Returns a task on a private copy of its patch if one precedes the ready queue's compute tasks, or else null.
  [[nodiscard]] virtual Job* acquire_job(std::size_t worker_index) = 0;

  /// For the reductions, which carry loads and plans.
  [[nodiscard]] virtual LoadExchange& get_load_exchange() = 0;

 protected:
  ~TaskLender() = default;
};

}  // namespace nudge
