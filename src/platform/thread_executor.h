// The Executor on Linux threads.
#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "base/buffer_cache.h"
#include "base/prefetch.h"
#include "platform/call_scope.h"
#include "platform/event_loop.h"
#include "platform/executor.h"
#include "platform/polling_lock.h"
#include "platform/stall_probe.h"
#include "platform/steal_monitor.h"
#include "platform/thread_monitor.h"

namespace nudge {

inline constexpr const char* kWorkerThreadName = "nudge-worker";

class ThreadExecutor final : public Executor {
 public:
  ThreadExecutor(EventLoop& loop, std::size_t worker_count, StealMonitor::ReadFunction read_time = read_steal_time);
  ~ThreadExecutor() override;

  [[nodiscard]] std::size_t get_worker_count() const override { return workers_.size(); }
  void set_job_source(JobSource& source) override { source_ = &source; }
  void wake_worker() override;
  bool run_under_node_lock(Duration timeout, absl::FunctionRef<void()> function) override;
  void post_callback(std::function<void()> callback) override { loop_.post(std::move(callback)); }
  void set_call_listener(CallListener* listener) override { call_listener_ = listener; }
  void block_worker(std::function<void(ResumeFunction)> request) override;
  [[nodiscard]] const WorkerMonitor& get_monitor() const { return monitor_; }

  /// Before run_with_loop. If `processors` is not empty, each worker binds itself to the element at its index.
  void set_processors(std::vector<unsigned> processors) { processors_ = std::move(processors); }
  /// Runs the workers, and the loop on the calling thread. Returns when the loop has stopped and the running jobs have
  /// returned, or 2 s later. Rethrows an exception of a callback or of the job source.
  void run_with_loop();
  /// After run_with_loop. If true, a worker still refers to this object and to its job, so neither may be destroyed.
  [[nodiscard]] bool has_abandoned_workers() const { return has_abandoned_workers_; }

  // For the detection of hung jobs, under the node lock.
  /// Changes with each part of a job. Nothing while the worker has no job and has not been woken.
  [[nodiscard]] std::optional<std::uint64_t> get_progress_count(std::size_t worker_index) const;
  void inspect_call(std::size_t worker_index,
                    const std::function<void(const ApplicationCall&)>& inspect) const override;
  /// See CrashReporter::interrupt_thread.
  void interrupt_worker(std::size_t worker_index);

 private:
  struct Worker;

  void run_worker(Worker& worker);
  void run_jobs(Worker& worker, BufferCache& buffer_cache);
  /// Acquires the node lock, unless it returns a job that the worker can start without it.
  [[nodiscard]] Job* wait_for_lock_or_job(Worker& worker);
  /// Returns null if the worker must sleep. `cpu_time` is that of the job that it has run, if any.
  [[nodiscard]] Job* acquire_job(Worker& worker, std::optional<Duration> cpu_time);
  /// Returns false if the worker has been woken already.
  bool cancel_sleep(Worker& worker);
  /// True if the worker has a core to itself, so that polling costs no other thread anything.
  [[nodiscard]] bool may_poll();
  [[nodiscard]] bool is_active() const;
  void stop_workers();

  EventLoop& loop_;
  ThreadMonitor monitor_;
  StealMonitor steal_monitor_;
  JobSource* source_ = nullptr;
  std::atomic<CallListener*> call_listener_ = nullptr;
  std::vector<unsigned> processors_;
  std::vector<std::unique_ptr<Worker>> workers_;
  bool has_abandoned_workers_ = false;
  alignas(kCacheLineBytes) PollingLock sleep_lock_;
  std::vector<Worker*> sleeping_workers_;  ///< Under `sleep_lock_`. The last one has the warmest cache.
  std::atomic<std::size_t> sleeping_count_;
};

}  // namespace nudge
