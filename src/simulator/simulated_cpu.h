// The cores of one simulated process: its event loop, timers and workers.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>
#include <optional>
#include <vector>

#include "base/simulated_time.h"
#include "platform/clock.h"
#include "platform/executor.h"
#include "platform/worker_monitor.h"
#include "simulator/coroutine.h"
#include "simulator/event_queue.h"
#include "simulator/hardware_profile.h"
#include "simulator/heap_account.h"
#include "simulator/host_stalls.h"
#include "simulator/random.h"

namespace nudge {

/// There is one core per worker. The event loop and each other *I/O thread* are serial, and preempt a job whenever no
/// core is idle. Callbacks and jobs may add to their own cost with charge_simulated_time. Must outlive the events that
/// it schedules.
class SimulatedCpu final : public Clock, public Executor, public WorkerMonitor {
 public:
  static constexpr std::size_t kLoopThreadIndex = 0;

  /// `task_slowdown` may change, and must outlive this. `host_seed` selects the machine's host stalls.
  SimulatedCpu(Timeline& timeline, const HardwareProfile& profile, std::size_t worker_count, double speed,
               const double& task_slowdown, Duration clock_offset, std::uint64_t host_seed);

  [[nodiscard]] TimePoint get_time() const override;
  TimerId start_timer(Duration delay, std::function<void()> callback) override;
  void cancel_timer(TimerId id) override { timers_.erase(id); }

  [[nodiscard]] std::size_t get_worker_count() const override { return workers_.size(); }
  void set_job_source(JobSource& source) override { source_ = &source; }
  void wake_worker() override;
  bool run_under_node_lock(Duration timeout, absl::FunctionRef<void()> function) override;
  void set_call_listener(CallListener* listener) override { call_listener_ = listener; }
  void post_from_worker(std::function<void()> callback) override;
  void block_worker(std::function<void(ResumeFunction)> request) override;

  [[nodiscard]] bool are_all_workers_awake() const override { return awake_count_ == workers_.size(); }
  [[nodiscard]] WorkerTimes measure_worker_times() const override;

  /// Runs `callback` in the event loop's next turn.
  void post_callback(std::function<void()> callback) override;
  /// As post_callback, but the turn starts inside this call if the loop is idle. Not for use inside a callback.
  void dispatch_callback(std::function<void()> callback);
  /// Returns the index of a new I/O thread. On one core, where no two threads run at once, that is kLoopThreadIndex.
  [[nodiscard]] std::size_t add_io_thread();
  /// Occupies an I/O thread for `cpu_time` at speed 1. Returns the virtual time at which it is free again.
  Duration charge_thread_time(std::size_t thread_index, Duration cpu_time);
  [[nodiscard]] Duration get_cpu_time() const { return cpu_time_; }
  /// The part of get_cpu_time that is not in compute tasks.
  [[nodiscard]] Duration get_runtime_cpu_time() const { return cpu_time_ - task_cpu_time_; }
  /// The most time that one callback, or one worker's call to the job source, has charged.
  [[nodiscard]] Duration get_longest_callback_time() const { return longest_callback_time_; }
  /// The same since the last call of this function.
  [[nodiscard]] Duration take_longest_recent_callback_time() {
    return std::exchange(longest_recent_callback_time_, {});
  }
  /// Of the callbacks and jobs.
  [[nodiscard]] HeapAccount& get_heap_account() const { return heap_account_; }

  /// Nothing runs after the current callback.
  void stop_execution();
  /// After stop_execution, and before the job source is destroyed: makes block_worker throw, and ends those jobs.
  void abort_blocked_jobs();
  [[nodiscard]] bool is_halted() const { return is_halted_; }
  /// True inside a callback, a job or a call to the job source.
  [[nodiscard]] bool is_executing() const { return is_executing_; }
  void pause();
  void resume();
  /// See Process::take_stalls.
  [[nodiscard]] std::vector<Duration> take_stalls();
  [[nodiscard]] bool is_paused() const { return pause_time_.has_value(); }
  /// Advances the monotonic clock, so that pending timers fire early.
  void jump_clock(Duration distance);

 private:
  struct PendingTimer {
    TimePoint deadline;
    std::function<void()> callback;
  };
  struct JobProgress {
    Duration duration{};          ///< Of the finished parts.
    Duration charged_duration{};  ///< How much of the job has been added to Worker::busy_until.
    const SimulatedTimeScope* part_scope = nullptr;
    bool is_batched = true;
  };
  struct Worker {
    bool is_awake = false;
    bool is_suspended = false;             ///< Its event came due during a pause.
    std::optional<Duration> job_cpu_time;  ///< Set while it has a job.
    Duration busy_until{};
    Duration latest_end_time{};  ///< Preemption delays the job no further.
    JobProgress progress;
    std::unique_ptr<Coroutine> coroutine;  ///< Of an unfinished job that started with a call listener.
    std::string resume_error;
  };

  [[nodiscard]] double get_slowdown() const;
  [[nodiscard]] Duration get_loop_free_time() const { return thread_free_times_[kLoopThreadIndex]; }
  /// The time from which the I/O threads leave a core to each awake worker.
  [[nodiscard]] Duration find_core_free_time() const;
  /// See HardwareProfile::has_lock_contention.
  [[nodiscard]] bool is_node_lock_busy(Duration timeout) const;
  [[nodiscard]] Duration draw_stall_interval();
  /// Delays the I/O threads and the awake workers by the stalls that have begun. Precedes whatever they execute.
  void apply_stalls();
  /// The part of apply_stalls for HardwareProfile::host_stalls. Workers have the first cores, and I/O threads the last.
  void apply_host_stalls();
  /// Discards the host stalls that have begun, because the process was not running.
  void skip_host_stalls();
  void schedule_timer(TimerId id, TimePoint deadline);
  void fire_timer(TimerId id);
  void schedule_turn();
  void run_turn();
  void schedule_worker(std::size_t worker_index);
  void run_worker(std::size_t worker_index);
  /// Completes the worker's job and starts the next. Returns true if that one may complete in the same event.
  bool advance_worker(std::size_t worker_index);
  void run_job(Worker& worker, Job& job);
  void add_callback_time(Duration time);
  /// Runs the worker's coroutine until it blocks or ends.
  void continue_job(Worker& worker);
  [[nodiscard]] Duration get_job_duration(const JobProgress& progress) const;
  void charge_worker_time(Worker& worker, Duration duration);

  Timeline& timeline_;
  const HardwareProfile& profile_;
  HeapAccount& heap_account_ = HeapAccount::create_account();
  double slowdown_;
  const double& task_slowdown_;
  Duration clock_offset_;
  SeededRandom stall_random_{static_cast<std::uint64_t>(clock_offset_.count())};
  Duration next_stall_time_ = timeline_.get_time() + draw_stall_interval();
  std::optional<HostStallSequence> host_stalls_;
  mutable TimePoint last_reading_;
  Duration cpu_time_{};
  Duration task_cpu_time_{};
  std::optional<std::vector<Duration>> recorded_stalls_;  ///< From the first call of take_stalls on.
  Duration longest_callback_time_{};
  Duration longest_recent_callback_time_{};
  Duration awake_time_offset_{};  ///< The times at which workers fell asleep, less those at which they woke.
  Duration lost_time_{};
  std::vector<Duration> thread_free_times_{Duration::zero()};
  std::optional<Duration> pause_time_;
  bool is_halted_ = false;
  bool is_executing_ = false;
  bool is_turn_scheduled_ = false;
  std::vector<std::function<void()>> ready_callbacks_;
  std::vector<std::function<void()>> turn_callbacks_;
  absl::flat_hash_map<TimerId, PendingTimer> timers_;
  TimerId last_timer_id_;
  JobSource* source_ = nullptr;
  CallListener* call_listener_ = nullptr;
  Worker* running_worker_ = nullptr;  ///< Whose coroutine runs.
  std::vector<Worker> workers_;
  std::size_t awake_count_ = 0;
  std::size_t preemption_count_ = 0;
};

}  // namespace nudge
