#include "platform/thread_executor.h"

#include <absl/cleanup/cleanup.h>
#include <pthread.h>
#include <semaphore.h>

#include <algorithm>
#include <future>
#include <thread>

#include "base/check.h"
#include "base/overhead_time.h"
#include "platform/cpu_clock.h"
#include "platform/crash_reporter.h"
#include "platform/process_tuning.h"

namespace nudge {
namespace {

/// With several workers the holder of the node lock runs on another core, and usually releases it sooner than a thread
/// can sleep and wake. With one worker they may share a core, so nothing spins. See journal/worker-scheduling.md.
constexpr Duration kMaxLockSpinTime = std::chrono::microseconds(50);
/// A worker that waits for the node lock looks for a job at these intervals.
constexpr Duration kLockBypassInterval = std::chrono::microseconds(20);
/// A pinned one does that for this long. Workers that sleep on the lock wake one after another.
constexpr Duration kMaxPinnedLockPollingTime = std::chrono::milliseconds(2);
/// A pinned worker that has no job polls for this long, which covers the waits between a solver's exchanges.
constexpr Duration kMaxJobPollingTime = std::chrono::milliseconds(2);
/// It polls a PollingLock for this long, which covers most safe points. Their end would otherwise wake each worker.
constexpr Duration kMaxSafePointPollingTime = std::chrono::microseconds(300);
/// A part whose wall time is within this fraction of the expected time was hardly preempted, and needs no system call.
constexpr int kExpectedTimeDivisor = 10;
constexpr Duration kWorkerStopTimeout = std::chrono::seconds(2);
/// A blocked worker checks this often whether the node has stopped.
constexpr Duration kBlockedWorkerPollInterval = std::chrono::milliseconds(50);

/// Returns the measured CPU time of all parts.
Duration run_parts(Job& job, std::atomic<std::uint64_t>& progress_count, ThreadCpuClock& cpu_clock) {
  job.prepare();
  bool is_measured = false;
  Duration time{};
  Duration part_time{};
  Duration total_time{};
  do {
    const bool was_measured = std::exchange(is_measured, job.is_measured());
    if (is_measured && !was_measured) time = cpu_clock.get_time();
    part_time = {};
    job.run();
    progress_count.fetch_add(1, std::memory_order_relaxed);
    const Duration overhead_time = take_overhead_time();
    if (!is_measured) continue;
    const Duration start_time = time;
    const Duration expected_time = job.get_expected_time() + overhead_time;
    time = std::max(time, cpu_clock.get_time(time + expected_time, expected_time / kExpectedTimeDivisor));
    part_time = std::max(time - start_time - overhead_time, Duration{});
    total_time += part_time;
  } while (job.advance(part_time));
  return total_time;
}

}  // namespace

/// Sleeps on a POSIX semaphore, because std::binary_semaphore spins and yields first.
struct alignas(2 * kCacheLineBytes) ThreadExecutor::Worker final : Waker {
  explicit Worker(std::size_t worker_index) : index(worker_index) { sem_init(&semaphore, 0, 0); }
  Worker(const Worker&) = delete;
  Worker& operator=(const Worker&) = delete;
  ~Worker() { sem_destroy(&semaphore); }

  void wake() override { sem_post(&semaphore); }
  /// Returns the CPU time that it took.
  Duration poll_for_wake_up() {
    const Duration start_cpu_time = read_cpu_clock(CLOCK_THREAD_CPUTIME_ID);
    const TimePoint deadline = std::chrono::steady_clock::now() + kMaxJobPollingTime;
    is_polling.store(true, std::memory_order_relaxed);
    for (int wake_up_count = 0; wake_up_count == 0 && std::chrono::steady_clock::now() < deadline;) {
      std::this_thread::yield();
      sem_getvalue(&semaphore, &wake_up_count);
    }
    is_polling.store(false, std::memory_order_relaxed);
    return read_cpu_clock(CLOCK_THREAD_CPUTIME_ID) - start_cpu_time;
  }
  void sleep() {
    while (sem_wait(&semaphore) != 0) continue;
    progress_count.fetch_add(1, std::memory_order_relaxed);
  }

  std::size_t index;
  sem_t semaphore{};
  std::thread thread;
  std::future<void> thread_end;
  std::atomic<bool> is_sleeping = true;
  std::atomic<bool> is_polling = false;
  std::atomic<CallSlot*> call_slot = nullptr;
  std::atomic<std::uint64_t> progress_count = 0;
};

ThreadExecutor::ThreadExecutor(EventLoop& loop, std::size_t worker_count, StealMonitor::ReadFunction read_time)
    : loop_(loop), monitor_(worker_count), steal_monitor_(std::move(read_time)), sleeping_count_(worker_count) {
  if (worker_count > 1) loop.get_lock().set_max_spin_time(kMaxLockSpinTime);
  for (std::size_t index = 0; index < worker_count; ++index) {
    workers_.push_back(std::make_unique<Worker>(index));
    sleeping_workers_.insert(sleeping_workers_.begin(), workers_.back().get());
  }
}

ThreadExecutor::~ThreadExecutor() = default;

void ThreadExecutor::wake_worker() {
  if (sleeping_count_ == 0) return;
  std::unique_lock guard(sleep_lock_);
  if (sleeping_workers_.empty()) return;
  Worker& worker = *sleeping_workers_.back();
  sleeping_workers_.pop_back();
  --sleeping_count_;
  worker.is_sleeping = false;
  guard.unlock();
  NodeLock& lock = loop_.get_lock();
  // A worker that polls needs no system call, and can start while the lock is held.
  const bool must_wait = lock.is_held_by_this_thread() && !worker.is_polling.load(std::memory_order_relaxed);
  must_wait ? lock.wake_after_unlock(worker) : worker.wake();
}

bool ThreadExecutor::cancel_sleep(Worker& worker) {
  const std::lock_guard guard(sleep_lock_);
  if (std::erase(sleeping_workers_, &worker) == 0) return false;
  --sleeping_count_;
  worker.is_sleeping = false;
  return true;
}

bool ThreadExecutor::run_under_node_lock(Duration timeout, absl::FunctionRef<void()> function) {
  NodeLock& lock = loop_.get_lock();
  if (!lock.try_lock_polling(timeout)) return false;
  const std::lock_guard guard(lock, std::adopt_lock);
  if (is_active()) function();
  return true;
}

void ThreadExecutor::block_worker(std::function<void(ResumeFunction)> request) {
  const auto promise = std::make_shared<std::promise<std::string>>();
  std::future<std::string> result = promise->get_future();
  loop_.post([request = std::move(request), promise] {
    request([promise](const std::string& error) { promise->set_value(error); });
  });
  while (result.wait_for(kBlockedWorkerPollInterval) != std::future_status::ready) {
    if (!is_active()) throw_error("the node has stopped");
    // The wait does not count toward the task timeout.
    for (const auto& worker : workers_) {
      if (worker->call_slot == CallSlot::find_for_this_thread()) ++worker->progress_count;
    }
  }
  if (const std::string error = result.get(); !error.empty()) throw Error(error);
}

// On a contended host, polling prolongs the stalls of the whole virtual machine. See journal/stalled-threads.md.
bool ThreadExecutor::may_poll() { return processors_.size() > 1 && !steal_monitor_.check_contention(loop_.get_time()); }

bool ThreadExecutor::is_active() const { return !loop_.is_stopped() && !CrashReporter::has_crashed(); }

std::optional<std::uint64_t> ThreadExecutor::get_progress_count(std::size_t worker_index) const {
  const Worker* worker = workers_.at(worker_index).get();
  if (worker->is_sleeping) return std::nullopt;
  // One part of a job can make several calls of the application, and the task timeout applies to each.
  const CallSlot* slot = worker->call_slot;
  return worker->progress_count.load(std::memory_order_relaxed) + (slot != nullptr ? slot->get_call_count() : 0);
}

void ThreadExecutor::inspect_call(std::size_t worker_index,
                                  const std::function<void(const ApplicationCall&)>& inspect) const {
  if (CallSlot* slot = workers_.at(worker_index)->call_slot) slot->inspect_call(inspect);
}

void ThreadExecutor::interrupt_worker(std::size_t worker_index) {
  CrashReporter::interrupt_thread(workers_.at(worker_index)->thread.native_handle());
}

void ThreadExecutor::run_with_loop() {
  const absl::Cleanup cleanup = [this] { stop_workers(); };
  for (const auto& worker : workers_) {
    std::packaged_task<void()> body([this, &worker] { run_worker(*worker); });
    worker->thread_end = body.get_future();
    worker->thread = std::thread(std::move(body));
  }
  loop_.run();
}

void ThreadExecutor::stop_workers() {
  loop_.stop();
  for (const auto& worker : workers_) worker->wake();
  const TimePoint deadline = loop_.get_time() + (CrashReporter::has_crashed() ? Duration::zero() : kWorkerStopTimeout);
  for (const auto& worker : workers_) {
    if (!worker->thread.joinable()) continue;
    const bool has_ended = worker->thread_end.wait_until(deadline) == std::future_status::ready;
    has_ended ? worker->thread.join() : worker->thread.detach();
    has_abandoned_workers_ |= !has_ended;
  }
}

void ThreadExecutor::run_worker(Worker& worker) {
  pthread_setname_np(pthread_self(), kWorkerThreadName);
  if (!processors_.empty()) pin_thread(processors_.at(worker.index));
  if (processors_.size() > 1) PollingLock::set_thread_polling_time(kMaxSafePointPollingTime);
  lower_thread_priority();
  if (workers_.size() <= kMaxWorkersWithOwnArenas) request_huge_pages();
  BufferCache buffer_cache(0);
  try {
    worker.call_slot = &CallSlot::get_for_this_thread();
    while (!loop_.is_stopped()) {
      worker.sleep();
      monitor_.record_wake_up(worker.index);
      run_jobs(worker, buffer_cache);
      monitor_.record_sleep(worker.index);
      if (may_poll()) loop_.add_polling_time(worker.poll_for_wake_up());
    }
  } catch (...) {
    loop_.post([error = std::current_exception()] { std::rethrow_exception(error); });
  }
}

void ThreadExecutor::run_jobs(Worker& worker, BufferCache& buffer_cache) {
  ThreadCpuClock cpu_clock;
  for (std::optional<Duration> cpu_time; is_active();) {
    Job* job = source_->try_next_job(worker.index, cpu_time.value_or(Duration{}));
    NodeLock& lock = loop_.get_lock();
    if (job == nullptr && !lock.try_lock()) {
      job = wait_for_lock_or_job(worker);
      cpu_clock.invalidate_reading();
    }
    if (job == nullptr) {
      const std::lock_guard guard(lock, std::adopt_lock);
      job = acquire_job(worker, cpu_time);
      if (job == nullptr) return;
      if (lock.has_pending_wake_ups()) cpu_clock.invalidate_reading();
    }
    buffer_cache.set_capacity(BufferCache::compute_worker_capacity(workers_.size(), source_->get_state_bytes()));
    // Outside a job the worker holds locks, so it must not block there.
    CallSlot& slot = *worker.call_slot.load(std::memory_order_relaxed);
    slot.set_listener(call_listener_.load(std::memory_order_acquire));
    cpu_time = run_parts(*job, worker.progress_count, cpu_clock);
    slot.set_listener(nullptr);
  }
}

Job* ThreadExecutor::wait_for_lock_or_job(Worker& worker) {
  NodeLock& lock = loop_.get_lock();
  if (workers_.size() > 1) {
    const TimePoint deadline = loop_.get_time() + (processors_.empty() ? Duration{} : kMaxPinnedLockPollingTime);
    do {
      if (lock.try_lock_polling(kLockBypassInterval)) return nullptr;
      if (Job* job = is_active() ? source_->bypass_node_lock(worker.index) : nullptr) return job;
      std::this_thread::yield();
    } while (loop_.get_time() < deadline);
  }
  lock.lock();
  return nullptr;
}

Job* ThreadExecutor::acquire_job(Worker& worker, std::optional<Duration> cpu_time) {
  if (cpu_time && is_active()) source_->complete_job(worker.index, *cpu_time);
  while (is_active()) {
    if (Job* job = source_->acquire_job(worker.index)) return job;
    {
      const std::lock_guard guard(sleep_lock_);
      sleeping_workers_.push_back(&worker);
      worker.is_sleeping = true;
      ++sleeping_count_;
    }
    if (!source_->has_queued_job() || !cancel_sleep(worker)) break;
  }
  return nullptr;
}

}  // namespace nudge
