// Conservative parallel simulation: machines are spread over queues, which run in parallel for one window at a time.
#pragma once

#include <atomic>
#include <exception>
#include <mutex>
#include <thread>
#include <vector>

#include "simulator/event_queue.h"

namespace nudge {

/// A window must not be longer than the least latency between machines, so that no event in it can cause another on a
/// different queue. Threads prefer their own queues and then take any other, so a descheduled thread delays little.
class ShardPool {
 public:
  /// The calling thread is one of the `thread_count`.
  explicit ShardPool(std::size_t thread_count);

  [[nodiscard]] EventQueue& get_queue(std::size_t machine_index) {
    return shards_[machine_index % shards_.size()].queue;
  }
  [[nodiscard]] Duration get_next_time() const;
  [[nodiscard]] std::uint64_t get_event_count() const;
  /// Runs all events that are due by `deadline`. Rethrows the exception of any event.
  void run_window(Duration deadline);
  void advance_time(Duration time);

 private:
  struct Shard {
    EventQueue queue;
    std::atomic<bool> is_pending{false};
  };

  void run_thread(const std::stop_token& stop, std::size_t thread_index);
  void run_pending_shards(std::size_t thread_index);

  std::vector<Shard> shards_;
  std::vector<Shard*> due_shards_;
  Duration deadline_{};
  alignas(64) std::atomic<std::uint64_t> window_count_{0};
  alignas(64) std::atomic<std::size_t> unfinished_count_{0};
  std::mutex exception_mutex_;
  std::exception_ptr exception_;
  std::vector<std::jthread> threads_;
};

}  // namespace nudge
