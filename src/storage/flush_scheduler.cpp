#include "storage/flush_scheduler.h"

namespace nudge {
namespace {

/// Half of the engine's window, so that one group is computed while the previous one commits.
constexpr std::uint64_t kMaxGroupStepCount = 4;
constexpr Duration kMaxGroupTime = std::chrono::milliseconds(500);

}  // namespace

FlushScheduler::FlushScheduler(const StorageContext& context, std::function<void(Step)> flush)
    : context_(context),
      flush_(std::move(flush)),
      delay_timer_(context.platform.clock, [this] { flush_finished_steps(); }) {}

void FlushScheduler::on_view() {
  measurement_start_.reset();
  group_step_count_ = 1;
  std::uint64_t max_worker_count = 1;
  std::uint64_t total_worker_count = 0;
  for (const Member& member : context_.view->get_members()) {
    max_worker_count = std::max<std::uint64_t>(max_worker_count, member.worker_count);
    total_worker_count += member.worker_count;
  }
  const WriteLimits limits = choose_write_limits(max_worker_count);
  min_large_step_bytes_ = limits.flushes_large_steps ? limits.group_bytes * total_worker_count / max_worker_count
                                                     : std::numeric_limits<std::uint64_t>::max();
  flush_finished_steps();
}

void FlushScheduler::on_commit(const CommitRecord& commit) {
  has_large_steps_ = commit.size_bytes >= min_large_step_bytes_;
  if (has_large_steps_ && delay_timer_.is_pending()) flush_finished_steps();
}

void FlushScheduler::finish_step(Step step, bool is_urgent) {
  if (step > finished_step_) {
    finished_step_ = step;
    measure_step_time();
  }
  if (step <= flushed_step_) return flush_(step);
  const RunSettings& settings = context_.control.get_settings();
  if (is_urgent || has_large_steps_ ||
      finished_step_.value / group_step_count_ > flushed_step_.value / group_step_count_ ||
      finished_step_ == settings.final_step || settings.commit_interval > 1) {
    return flush_finished_steps();
  }
  delay_timer_.start_unless_pending(std::min<Duration>(2 * group_step_count_ * step_time_, kMaxGroupTime));
}

void FlushScheduler::measure_step_time() {
  const TimePoint now = context_.platform.clock.get_time();
  if (measurement_start_) {
    const auto [start_step, start_time] = *measurement_start_;
    if (finished_step_ < start_step + kMaxGroupStepCount) return;
    step_time_ = (now - start_time) / (finished_step_.value - start_step.value);
    group_step_count_ = kMaxGroupStepCount;
    while (group_step_count_ > 1 && step_time_ * group_step_count_ > kMaxGroupTime) group_step_count_ /= 2;
  }
  measurement_start_ = {finished_step_, now};
}

void FlushScheduler::flush_finished_steps() {
  delay_timer_.cancel();
  flushed_step_ = finished_step_;
  flush_(finished_step_);
}

}  // namespace nudge
