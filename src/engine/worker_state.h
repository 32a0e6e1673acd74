// What the engine keeps for each worker, and the safe point in which it all stands still.
#pragma once

#include <deque>
#include <map>
#include <memory>
#include <vector>

#include "engine/step_counts.h"
#include "engine/worker_ledger.h"
#include "engine/worker_queues.h"
#include "routing/owner_cache.h"
#include "scheduler/cost_function.h"

namespace nudge {

/// What a worker has yet to add to the NodeCounters.
struct WorkerCounters {
  KernelTimes kernel_times;
  std::uint64_t reexecuted_task_count = 0;
  std::uint64_t amortized_migration_count = 0;
  DurationHistogram halo_task_wait;
  IdleTimes idle_times;
};

/// A worker alternates between a job, which calls the application and holds no lock, and *bookkeeping*, which completes
/// one job and takes the next. For bookkeeping it holds `lock` or the node lock. Other threads need both.
struct alignas(2 * kCacheLineBytes) WorkerState {
  explicit WorkerState(std::size_t worker_index) : index(worker_index) {}

  /// The worker starts tasks of the ready queue or of a loan.
  void start_tasks(TimePoint now, double estimated_seconds) {
    task_start_time.store(now, std::memory_order_relaxed);
    running_seconds.store(estimated_seconds, std::memory_order_relaxed);
  }
  void finish_tasks(TimePoint now, Duration cpu_time) {
    ledger->queued_tasks.cpu_time += cpu_time;
    ledger->queued_tasks.elapsed_time += now - task_start_time.load(std::memory_order_relaxed);
    running_seconds.store(0, std::memory_order_relaxed);
  }

  PollingLock lock;
  const std::size_t index;  ///< Of its queue.
  std::unique_ptr<WorkerLedger> ledger = std::make_unique<WorkerLedger>();
  WorkerCounters counters;
  std::map<Step, std::vector<ReleasedActivation>> gated;
  std::map<ReductionKey, std::vector<ReleasedActivation>> reduction_waiters;
  CostModel cost_model;
  LoanThreshold loan_threshold;
  OwnerCache owner_cache;
  Step newest_light_step;  ///< Of its last batch of compute visits, or of a light patch that it has started since.

  // Only for its own thread.
  std::size_t new_job_count = 0;  ///< The visits and tasks that it has queued, and woken nobody for.
  bool owes_flush = false;        ///< The router's batches may have become due through its work.
  // Are applied before its bookkeeping ends.
  StepCounts::Changes count_changes;
  double stage_seconds_change = 0;
  // Reused, so that the hot path does not allocate.
  std::vector<std::span<Activation* const>> destinations;
  std::vector<Activation*> popped_visits;
  std::vector<ReleasedActivation> released;
  std::vector<SentMessage> task_messages;
  MessageGrouper grouper;
  std::vector<TaskIndex> compute_tasks;
  std::vector<TaskIdentity> task_identities;

  // Any thread may read these.
  alignas(kCacheLineBytes) std::atomic<TimePoint> task_start_time;
  std::atomic<double> running_seconds = 0;  ///< The estimate of start_tasks, or zero.
};

/// One state per worker, and one for the code that runs under the node lock.
class WorkerStates {
 public:
  /// A single worker does all its bookkeeping under the node lock, so it shares its state.
  explicit WorkerStates(std::size_t worker_count) {
    while (states_.size() < worker_count) states_.emplace_back(states_.size());
    if (worker_count > 1) states_.emplace_back(0);
  }

  [[nodiscard]] WorkerState& get_worker(std::size_t worker_index) { return states_[worker_index]; }
  [[nodiscard]] WorkerState& get_control() { return states_.back(); }
  [[nodiscard]] std::deque<WorkerState>& get_all() { return states_; }
  /// Under the node lock. Calls `function` while the worker does no bookkeeping.
  template <typename Function>
  void access_worker(WorkerState& worker, Function function) {
    if (safe_point_depth_ > 0) return function();
    const std::lock_guard guard(worker.lock);
    function();
  }

 private:
  friend class SafePoint;

  std::deque<WorkerState> states_;
  std::size_t safe_point_depth_ = 0;
};

/// While it exists, no worker does bookkeeping. It waits some microseconds for that, and never for a job: a running
/// visit still owns its activation. It is created under the node lock and under no other, and may be nested.
class SafePoint {
 public:
  explicit SafePoint(WorkerStates& states) : states_(states) {
    if (states_.safe_point_depth_++ > 0) return;
    for (WorkerState& state : states_.states_) __builtin_prefetch(&state.lock, 1);
    for (WorkerState& state : states_.states_) state.lock.lock();
  }
  SafePoint(const SafePoint&) = delete;
  SafePoint& operator=(const SafePoint&) = delete;
  ~SafePoint() {
    if (--states_.safe_point_depth_ > 0) return;
    for (WorkerState& state : states_.states_) state.lock.unlock();
  }

 private:
  WorkerStates& states_;
};

}  // namespace nudge
