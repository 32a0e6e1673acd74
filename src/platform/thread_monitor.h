// The WorkerMonitor on Linux threads.
#pragma once

#include <atomic>
#include <ctime>
#include <vector>

#include "platform/worker_monitor.h"

namespace nudge {

/// Workers start asleep.
class ThreadMonitor final : public WorkerMonitor {
 public:
  explicit ThreadMonitor(std::size_t worker_count) : threads_(worker_count) {}

  /// Each worker calls these two alternately, on its own thread.
  void record_wake_up(std::size_t worker_index);
  void record_sleep(std::size_t worker_index);

  [[nodiscard]] bool are_all_workers_awake() const override { return awake_count_ == threads_.size(); }
  [[nodiscard]] WorkerTimes measure_worker_times() const override;

 private:
  struct ThreadState {
    /// The total awake time. While the thread is awake, the monotonic time is subtracted, which makes it negative.
    std::atomic<Duration> awake_offset{};
    std::atomic<clockid_t> cpu_clock_id{};
  };

  std::vector<ThreadState> threads_;
  std::atomic<std::size_t> awake_count_ = 0;
};

}  // namespace nudge
