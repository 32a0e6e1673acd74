// Group commit: short steps share their messages and syncs. See journal/storage-write-path.md.
#pragma once

#include <functional>
#include <limits>

#include "storage/context.h"

namespace nudge {

/// Flushes after every step, or after every second or fourth if those take under half a second together. The groups end
/// at multiples of their size, so all nodes flush the same steps without agreeing on anything.
class FlushScheduler {
 public:
  /// `flush` sends the records up to a step.
  FlushScheduler(const StorageContext& context, std::function<void(Step)> flush);

  /// Flushes, and measures the steps anew.
  void on_view();
  void on_commit(const CommitRecord& commit);
  /// `is_urgent` if the engine may be waiting for the commit, or grouping would save nothing.
  void finish_step(Step step, bool is_urgent);

 private:
  void measure_step_time();
  void flush_finished_steps();

  const StorageContext& context_;
  std::function<void(Step)> flush_;
  Step finished_step_;
  Step flushed_step_;
  std::optional<std::pair<Step, TimePoint>> measurement_start_;
  Duration step_time_{};
  std::uint64_t group_step_count_ = 1;
  /// From this size of a step on, the member with the most workers flushes every step, and may wait for its commit.
  std::uint64_t min_large_step_bytes_ = std::numeric_limits<std::uint64_t>::max();
  bool has_large_steps_ = false;
  Timer delay_timer_;
};

}  // namespace nudge
