// The ready work of a node: one queue per worker, from which the others steal.
#pragma once

#include <atomic>
#include <optional>
#include <vector>

#include "engine/ready_queue.h"
#include "engine/visit_queue.h"

namespace nudge {

/// An activation for which a step has opened, or the result of a reduction has arrived.
struct ReleasedActivation {
  ActivationReference reference;
  bool is_gated = false;
};

struct WorkerQueue {
  VisitQueue visits;
  ReadyQueue tasks;
  /// Whoever takes work from this queue first turns these into visits, so the node lock is not held for that.
  std::vector<ReleasedActivation> released;
};

/// Thread-safe. Each queue has its own lock, and publishes a summary that is read without it. Outside a SafePoint the
/// summaries may be out of date, so they only guide decisions.
class WorkerQueues {
 public:
  /// The kinds of work, as bits.
  enum Kind : std::uint8_t { kReleased = 1, kShortVisit = 2, kStartVisit = 4, kComputeVisit = 8, kTask = 16 };

  /// Holds the lock of one queue, and publishes its summary before it releases it.
  class Guard {
   public:
    Guard(WorkerQueues& queues, std::size_t index) : queues_(queues), index_(index) {
      queues.slots_[index].lock.lock();
    }
    Guard(const Guard&) = delete;
    Guard& operator=(const Guard&) = delete;
    ~Guard() { queues_.publish_and_unlock(index_); }

    WorkerQueue* operator->() const { return &queues_.slots_[index_].queue; }

   private:
    WorkerQueues& queues_;
    std::size_t index_;
  };
  struct NextTask {
    std::size_t queue_index = 0;
    /// Its order has only the class and the power of two, so that similar tasks stay with their own workers.
    TaskRank rank;
  };

  explicit WorkerQueues(std::size_t worker_count) : slots_(worker_count), summaries_(worker_count) {}

  [[nodiscard]] Guard lock_queue(std::size_t index) { return {*this, index}; }

  [[nodiscard]] bool has_work(std::size_t index, unsigned kinds) const {
    return (summaries_[index].kinds & kinds) != 0;
  }
  /// The first queue with one of `kinds`, from `first_index` on, cyclically.
  [[nodiscard]] std::optional<std::size_t> find_queue(std::size_t first_index, unsigned kinds) const;
  /// The queue with the most start and compute visits, unless none has any.
  [[nodiscard]] std::optional<std::size_t> find_longest_visit_queue(std::size_t first_index) const;
  /// The task of the lowest rank. Among equals it is that of the first queue from `first_index` on.
  [[nodiscard]] std::optional<NextTask> find_next_task(std::size_t first_index = 0) const;

  // Sums over the queues.
  /// Includes the released activations.
  [[nodiscard]] std::size_t count_visits() const { return sum_over_slots(&Slot::visit_count); }
  [[nodiscard]] std::size_t count_compute_visits() const { return sum_over_slots(&Slot::compute_visit_count); }
  [[nodiscard]] std::size_t count_tasks() const { return sum_over_slots(&Slot::task_count); }
  [[nodiscard]] double sum_ready_seconds() const { return sum_over_slots(&Slot::ready_seconds); }

 private:
  struct alignas(2 * kCacheLineBytes) Slot {
    PollingLock lock;
    std::atomic<std::size_t> visit_count = 0;
    std::atomic<std::size_t> compute_visit_count = 0;
    std::atomic<std::size_t> task_count = 0;
    std::atomic<double> ready_seconds = 0;
    WorkerQueue queue;
  };
  /// Changes rarely, so every worker can read all of them before each job.
  struct Summary {
    std::atomic<TaskPriority> task_priority = 0;
    std::atomic<std::uint32_t> task_order = 0;
    /// Sequentially consistent. A worker that goes to sleep reads it after it has registered, and a producer looks for
    /// sleepers after it has written it.
    std::atomic<unsigned> kinds = 0;
  };

  void publish_and_unlock(std::size_t index);
  [[nodiscard]] std::size_t get_next_index(std::size_t index) const {
    return index + 1 == slots_.size() ? 0 : index + 1;
  }
  template <typename Value>
  [[nodiscard]] Value sum_over_slots(std::atomic<Value> Slot::*member) const {
    Value sum = 0;
    for (const Slot& slot : slots_) sum += (slot.*member).load(std::memory_order_relaxed);
    return sum;
  }

  std::vector<Slot> slots_;
  std::vector<Summary> summaries_;
};

}  // namespace nudge
