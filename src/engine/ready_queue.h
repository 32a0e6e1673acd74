// The work that can start now, in the order of the critical path.
#pragma once

#include <algorithm>
#include <deque>
#include <optional>
#include <tuple>
#include <vector>

#include "engine/activation.h"

namespace nudge {

struct ReadyWork {
  /// In place of a task: finish the activation's stage if it has one, and begin the next.
  static constexpr TaskIndex kAdvance = ~0U;

  Activation* activation = nullptr;
  std::uint64_t serial = 0;
  TaskIndex task = kAdvance;
};

/// Microsecond jobs come first, as they send halos and reveal more work. Then come the compute tasks that unblock a
/// remote send, whatever their stage, and then the others; both by oldest step and stage.
class ReadyQueue {
 public:
  void push_short_job(Activation& activation, TaskIndex task) {
    short_jobs_.push_back({&activation, activation.serial, task});
  }
  /// Replaces the task's entry, if it is queued already.
  void push_compute_task(Activation& activation, TaskIndex task, std::uint32_t order) {
    push_count_ = std::max(push_count_ + 1, 1U);
    activation.tasks[task].queue_entry = push_count_;
    const std::uint64_t urgency_bit = activation.tasks[task].unblocks_remote_send ? 0 : std::uint64_t{1} << 63U;
    const std::uint64_t stage_index = activation.execution.get_stage_info().stage_index;
    compute_tasks_.push_back({urgency_bit | activation.id.step.value << kStageBits | stage_index,
                              std::uint64_t{order} << 32U | push_count_,
                              {&activation, activation.serial, task}});
    std::push_heap(compute_tasks_.begin(), compute_tasks_.end(), RunsLater{});
  }

  [[nodiscard]] std::optional<ReadyWork> pop_short_job() {
    while (!short_jobs_.empty()) {
      const ReadyWork work = short_jobs_.front();
      short_jobs_.pop_front();
      if (work.serial == work.activation->serial) return work;
    }
    return std::nullopt;
  }
  [[nodiscard]] std::optional<ReadyWork> pop_compute_task() {
    while (!compute_tasks_.empty()) {
      std::pop_heap(compute_tasks_.begin(), compute_tasks_.end(), RunsLater{});
      const ReadyWork work = compute_tasks_.back().work;
      const auto entry = static_cast<std::uint32_t>(compute_tasks_.back().minor_key);
      compute_tasks_.pop_back();
      auto& tasks = work.activation->tasks;
      if (work.serial != work.activation->serial || work.task >= tasks.size() || tasks[work.task].queue_entry != entry)
        continue;
      tasks[work.task].queue_entry = 0;
      return work;
    }
    return std::nullopt;
  }

  /// Starts loading the activation that runs next. A node's activations exceed the cache, and without this each job
  /// waits for a chain of misses.
  void prefetch_next() const {
    if (short_jobs_.empty() && compute_tasks_.empty()) return;
    const ReadyWork& next = short_jobs_.empty() ? compute_tasks_.front().work : short_jobs_.front();
    for (std::size_t offset = 0; offset < sizeof(Activation); offset += kCacheLineBytes) {
      __builtin_prefetch(reinterpret_cast<const char*>(next.activation) + offset);
    }
  }

  /// Both counts include replaced entries, and the work of activations that have left.
  [[nodiscard]] std::size_t get_short_job_count() const { return short_jobs_.size(); }
  [[nodiscard]] std::size_t get_compute_task_count() const { return compute_tasks_.size(); }

 private:
  static constexpr unsigned kStageBits = 20;
  static constexpr std::size_t kCacheLineBytes = 64;

  struct ComputeTask {
    std::uint64_t major_key;
    std::uint64_t minor_key;
    ReadyWork work;
  };
  struct RunsLater {
    bool operator()(const ComputeTask& left, const ComputeTask& right) const {
      return std::tie(left.major_key, left.minor_key) > std::tie(right.major_key, right.minor_key);
    }
  };

  std::deque<ReadyWork> short_jobs_;
  std::vector<ComputeTask> compute_tasks_;
  std::uint32_t push_count_ = 0;
};

}  // namespace nudge
