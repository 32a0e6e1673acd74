// Group commit: short steps share their messages and syncs. See journal/storage-write-path.md.
#pragma once

#include <functional>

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
  Timer delay_timer_;
};

}  // namespace nudge
