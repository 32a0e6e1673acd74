// Hands the engine's ready work to the workers, and accounts for their idle time.
#pragma once

#include <atomic>
#include <deque>
#include <optional>
#include <string>
#include <vector>

#include "engine/engine.h"
#include "engine/job_batch.h"
#include "platform/executor.h"

namespace nudge {

/// A worker goes from job to job without the node lock. It takes that lock to *report* its ledger when that is due, for
/// the jobs of other components, and before it sleeps. If the lock is busy and the worker has another job, it
/// *delegates* the report to the event loop. The only worker of a node takes the lock for every job.
class Dispatcher final : private JobSource {
 public:
  Dispatcher(const EngineContext& context, Engine& engine);

  void submit_job(BackgroundJob job);
  /// While the run is finished or failed, no work starts.
  void set_halted(bool is_halted);
  /// While the run is paused or recovering, all idle time counts as recovery.
  void set_paused(bool is_paused);
  /// Adds the workers' counters, and their idle time so far, to the node's counters.
  void update_idle_times();

  /// One line for each task that a worker is running.
  [[nodiscard]] std::string describe_running_tasks() const;
  // In a safe point.
  [[nodiscard]] bool are_all_workers_idle() const { return core_.get_idle_worker_count() == workers_.size(); }
  [[nodiscard]] std::uint64_t get_started_job_count() const;

 private:
  using IdleCause = Duration IdleTimes::*;

  /// Accessed as its WorkerState is.
  struct alignas(2 * kCacheLineBytes) Worker {
    Worker(const Application& application, WorkerState& worker_state, TimePoint now)
        : state(worker_state), batch(application), visits(application), idle_since(now) {}

    WorkerState& state;
    JobBatch batch;
    VisitBatch visits;
    Job* job = nullptr;  ///< `batch`, `visits`, or one of the lender. Null once it is completed.
    std::optional<TimePoint> traced_start_time;  ///< Of a job that started while a trace was recorded.
    std::vector<ReadyWork> popped_work;          ///< Reused, so that the hot path does not allocate.
    std::uint64_t started_job_count = 0;
    Duration unreported_time{};  ///< In tasks since its last report.
    Duration overdue_time{};     ///< In tasks since a report has been due.
    std::atomic<bool> has_delegated_report = false;

    IdleCause idle_cause = &IdleTimes::recovery;  ///< Null while it has a job.
    TimePoint idle_since;
  };
  enum class ReportNeed : std::uint8_t {
    kNone,
    kDue,     ///< Unless the node lock is busy.
    kUrgent,  ///< Is delegated if the node lock is busy.
  };
  enum class LockState : std::uint8_t {
    kFree,  ///< The worker takes the node lock if the next job needs it.
    kBusy,
    kHeld,
  };

  [[nodiscard]] Job* try_next_job(std::size_t worker_index, Duration cpu_time) override;
  [[nodiscard]] Job* bypass_node_lock(std::size_t worker_index) override;
  void complete_job(std::size_t worker_index, Duration cpu_time) override;
  [[nodiscard]] Job* acquire_job(std::size_t worker_index) override;
  [[nodiscard]] bool has_queued_job() const override;
  [[nodiscard]] std::uint64_t get_state_bytes() const override { return core_.get_table().get_live_bytes(); }

  // In the worker's bookkeeping.
  /// True if its job, or the choice of the next one, needs the node lock.
  [[nodiscard]] bool needs_node_lock(Worker& worker) const;
  [[nodiscard]] ReportNeed find_report_need(const Worker& worker) const;
  /// Completes its visits or compute tasks, if it has any.
  void finish_engine_job(Worker& worker, Duration cpu_time);
  /// Without the node lock. Releases `guard`, which holds the worker's lock.
  [[nodiscard]] Job* start_engine_job(Worker& worker, LockState lock_state, std::unique_lock<PollingLock>& guard);
  /// Returns null if there is none, or if the next is a task that needs the node lock.
  [[nodiscard]] Job* assign_compute_job(Worker& worker, LockState lock_state);
  [[nodiscard]] Job* assign_compute_tasks(Worker& worker, LockState lock_state);
  /// Returns `job`, which may be null.
  Job* start_job(Worker& worker, Job* job);
  void set_idle_cause(Worker& worker, IdleCause cause);

  /// With no lock.
  void delegate_report(Worker& worker);

  // Under the node lock.
  void apply_delegated_reports();
  /// Returns the lender's job for the worker, if it has one.
  [[nodiscard]] Job* report_ledger(Worker& worker);
  [[nodiscard]] Job* assign_job(Worker& worker);
  void trace_jobs(Worker& worker, std::vector<TracedJob> jobs);
  void publish_demand() { has_demand_.store(is_halted_ || !background_jobs_.empty(), std::memory_order_relaxed); }
  [[nodiscard]] bool is_stopped() const { return is_halted_ || !engine_.may_start_jobs(); }
  [[nodiscard]] IdleCause find_idle_cause() { return is_paused_ ? &IdleTimes::recovery : engine_.find_idle_cause(); }

  const EngineContext& context_;
  Engine& engine_;
  EngineCore& core_;
  std::deque<Worker> workers_;
  std::atomic<bool> has_demand_ = false;  ///< Every worker must take the node lock before its next job.
  alignas(kCacheLineBytes) std::atomic<bool> is_collection_posted_ = false;  ///< Of apply_delegated_reports.
  alignas(kCacheLineBytes) std::deque<BackgroundJob> background_jobs_;
  bool is_halted_ = false;
  bool is_paused_ = false;
};

}  // namespace nudge
