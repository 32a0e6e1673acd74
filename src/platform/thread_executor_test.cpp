// The races between a worker that looks for a job and the other threads. The job source decides when each happens.
#include "platform/thread_executor.h"

#include <gtest/gtest.h>
#include <sched.h>

#include <future>

namespace nudge {
namespace {

constexpr Duration kTestTimeout = std::chrono::seconds(20);

/// Has one job, which stops the loop.
class SingleJobSource : public JobSource, protected Job {
 public:
  SingleJobSource() {
    executor.set_job_source(*this);
    loop.start_timer(kTestTimeout, [this] { loop.stop(); });
    loop.post([this] { executor.wake_worker(); });
  }
  virtual ~SingleJobSource() = default;

  void complete_job(std::size_t /*worker_index*/, Duration /*cpu_time*/) override {}
  [[nodiscard]] bool wait_for_job(Duration timeout) const {
    return job_end_.wait_for(timeout) == std::future_status::ready;
  }

  // NOLINTBEGIN(readability-identifier-naming,misc-non-private-member-variables-in-classes)
  EventLoop loop;
  ThreadExecutor executor{loop, 2};
  // NOLINTEND(readability-identifier-naming,misc-non-private-member-variables-in-classes)

 private:
  void run() override {
    job_promise_.set_value();
    loop.stop();
  }
  [[nodiscard]] bool is_measured() const override { return false; }

  std::promise<void> job_promise_;
  std::future<void> job_end_ = job_promise_.get_future();
};

/// Another thread queues the job just after the worker has found none, and finds no sleeping worker to wake.
class LateJobSource final : public SingleJobSource {
  [[nodiscard]] Job* acquire_job(std::size_t /*worker_index*/) override {
    return std::exchange(is_queued_, true) ? this : nullptr;
  }
  [[nodiscard]] bool has_queued_job() const override { return is_queued_; }

  bool is_queued_ = false;
};

/// A callback of the event loop holds the node lock from before the worker needs it until the job has run.
class BusyLockSource final : public SingleJobSource {
 public:
  [[nodiscard]] bool has_run_during_callback() const { return has_run_during_callback_; }

 private:
  [[nodiscard]] Job* try_next_job(std::size_t /*worker_index*/, Duration /*cpu_time*/) override {
    executor.post_callback([this] {
      callback_start_.set_value();
      has_run_during_callback_ = wait_for_job(kTestTimeout);
    });
    callback_start_.get_future().wait();
    return nullptr;
  }
  [[nodiscard]] Job* bypass_node_lock(std::size_t /*worker_index*/) override { return this; }
  [[nodiscard]] Job* acquire_job(std::size_t /*worker_index*/) override { return nullptr; }

  std::promise<void> callback_start_;
  bool has_run_during_callback_ = false;
};

/// Has no jobs, and wakes a pinned worker again and again.
class EmptyJobSource final : public JobSource {
 public:
  /// Returns the time for which the workers poll after the second reading of the stolen time.
  static Duration measure_polling_time(Duration steal_time_per_reading) {
    EventLoop loop;
    std::atomic<int> reading_count = 0;
    ThreadExecutor executor(loop, 2, [&] { return ++reading_count * steal_time_per_reading; });
    EmptyJobSource source;
    executor.set_job_source(source);
    const auto core = static_cast<unsigned>(sched_getcpu());
    executor.set_processors({core, core});
    std::optional<Duration> initial_time;
    Timer timer(loop, [&] {
      if (reading_count >= 3 && !initial_time) initial_time = loop.get_polling_time();
      if (reading_count >= 4) return loop.stop();
      executor.wake_worker();
      timer.start(std::chrono::milliseconds(10));
    });
    timer.start({});
    loop.start_timer(kTestTimeout, [&] { loop.stop(); });
    executor.run_with_loop();
    return loop.get_polling_time() - initial_time.value();
  }

 private:
  void complete_job(std::size_t /*worker_index*/, Duration /*cpu_time*/) override {}
  [[nodiscard]] Job* acquire_job(std::size_t /*worker_index*/) override { return nullptr; }
};

TEST(ThreadExecutorTest, PinnedWorkerPollsOnlyWhileNoTimeIsStolen) {
  EXPECT_GT(EmptyJobSource::measure_polling_time({}), Duration{});
  EXPECT_EQ(EmptyJobSource::measure_polling_time(kTestTimeout), Duration{});
}

TEST(ThreadExecutorTest, WorkerLooksForAJobAgainOnceItCountsAsSleeping) {
  LateJobSource source;
  source.executor.run_with_loop();
  EXPECT_TRUE(source.wait_for_job({}));
}

TEST(ThreadExecutorTest, WorkerStartsAJobWhileACallbackHoldsTheNodeLock) {
  BusyLockSource source;
  source.executor.run_with_loop();
  EXPECT_TRUE(source.has_run_during_callback());
}

}  // namespace
}  // namespace nudge
