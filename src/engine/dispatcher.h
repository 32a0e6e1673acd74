// Hands the engine's ready work to the workers, and accounts for their idle time.
#pragma once

#include <atomic>
#include <deque>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "engine/engine.h"
#include "engine/job_batch.h"
#include "platform/executor.h"

namespace nudge {

class Dispatcher final : private JobSource {
 public:
  Dispatcher(const EngineContext& context, Engine& engine);

  void submit_job(BackgroundJob job);
  /// While the run is finished or failed, no work starts.
  void set_halted(bool is_halted);
  /// While the run is paused or recovering, all idle time counts as recovery.
  void set_paused(bool is_paused);
  /// Adds the idle time so far to the node's counters.
  void update_idle_times();

  /// One line for each task that a worker is running.
  [[nodiscard]] std::string describe_running_tasks() const;
  [[nodiscard]] bool are_all_workers_idle() const { return idle_worker_count_ == workers_.size(); }
  [[nodiscard]] std::uint64_t get_started_job_count() const { return started_job_count_; }

 private:
  using IdleCause = Duration IdleTimes::*;

  struct Worker {
    Worker(const Application& application, TimePoint now)
        : batch(std::make_unique<JobBatch>(application)),
          reserve(std::make_unique<JobBatch>(application)),
          visits(application),
          idle_since(now) {}

    std::unique_ptr<JobBatch> batch;
    /// The worker's next compute tasks, if it has any items. They run early if the node lock is busy after `batch`.
    std::unique_ptr<JobBatch> reserve;
    VisitBatch visits;
    Job* job = nullptr;  ///< `batch`, `visits`, or one of the lender.
    std::atomic<bool> has_taken_reserve = false;
    std::optional<TimePoint> traced_start_time;  ///< Of a job that started while a trace was recorded.

    IdleCause idle_cause = &IdleTimes::recovery;  ///< Null while it has a job.
    TimePoint idle_since;
  };

  [[nodiscard]] Job* acquire_job(std::size_t worker_index) override;
  void complete_job(std::size_t worker_index, Duration cpu_time) override;
  [[nodiscard]] Job* take_reserve_job(std::size_t worker_index) override;
  [[nodiscard]] std::uint64_t get_state_bytes() const override { return core_.get_table().get_live_bytes(); }

  [[nodiscard]] bool is_stopped() const { return is_halted_ || !engine_.may_start_jobs(); }
  [[nodiscard]] Job* assign_job(std::size_t worker_index);
  void assign_compute_tasks(JobBatch& batch);
  void notify_lender(std::size_t worker_index);
  void complete_batch(JobBatch& batch);
  /// Queues the tasks from `first_index` on again, and empties `batch`.
  void cancel_items(JobBatch& batch, std::size_t first_index);
  void trace_jobs(std::size_t worker_index, std::vector<TracedJob> jobs);
  void set_idle_cause(Worker& worker, IdleCause cause);
  [[nodiscard]] IdleCause find_idle_cause() const {
    return is_paused_ ? &IdleTimes::recovery : engine_.find_idle_cause();
  }

  const EngineContext& context_;
  Engine& engine_;
  EngineCore& core_;
  std::deque<Worker> workers_;
  std::size_t idle_worker_count_;
  std::deque<BackgroundJob> background_jobs_;
  std::vector<ReadyWork> popped_work_;  ///< Reused, so that the hot path does not allocate.
  std::uint64_t started_job_count_ = 0;
  bool is_halted_ = false;
  bool is_paused_ = false;
};

}  // namespace nudge
