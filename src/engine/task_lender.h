// What the engine tells the component that lends and borrows tasks.
#pragma once

#include "collective/load_exchange.h"
#include "engine/worker_state.h"
#include "platform/executor.h"

namespace nudge {

/// All calls but the first two are made under the node lock. A single worker calls acquire_job before each job that
/// computes. Several workers do so before long tasks, before they sleep, at intervals, and as get_demand says.
class TaskLender {
 public:
  enum class Demand : std::uint8_t {
    kNone,
    kEveryTask,  ///< Before any task of the ready queue.
    kEveryJob,   ///< Before compute visits too.
  };

  /// While the node lock is busy, a worker may ignore it, unless must_see_every_task.
  [[nodiscard]] virtual Demand get_demand() const = 0;
  [[nodiscard]] virtual bool must_see_every_task() const = 0;
  /// NodeCounters::computed_step has grown.
  virtual void on_computed_step() = 0;
  /// For each ledger.
  virtual void on_tasks(const QueuedTaskTotals& totals) = 0;
  /// With must_see_every_task, under the activation's lock: the task starts next. Others of it may be running.
  virtual void on_task_start(Activation& activation, TaskIndex task) = 0;
  /// A worker starts compute tasks, or has found no work.
  virtual void on_dispatch() = 0;
  /// Returns a task on a private copy of its patch if one precedes the ready queue's compute tasks, or else null.
  [[nodiscard]] virtual Job* acquire_job(WorkerState& worker) = 0;
  /// For the job of acquire_job.
  virtual void complete_job(std::size_t worker_index) = 0;

  /// For the reductions, which carry loads and plans.
  [[nodiscard]] virtual LoadExchange& get_load_exchange() = 0;

 protected:
  ~TaskLender() = default;
};

}  // namespace nudge
