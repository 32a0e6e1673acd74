#include "consensus/history_scrubber.h"

#include <algorithm>

namespace nudge {
namespace {

/// The pauses after a file of kHistorySegmentBytes: at most 128 MiB/s in the first pass, and 2 to 16 MiB/s later.
constexpr Duration kFirstPassFileDelay = std::chrono::milliseconds(4);
constexpr Duration kMinFileDelay = std::chrono::milliseconds(32);
constexpr Duration kMaxFileDelay = std::chrono::milliseconds(250);

}  // namespace

HistoryScrubber::HistoryScrubber(Clock& clock, CommitHistory& history, const LogTimeouts& timeouts,
                                 std::function<void()> on_damage)
    : clock_(clock),
      history_(history),
      timeouts_(timeouts),
      on_damage_(std::move(on_damage)),
      last_base_step_(history.get_closed_segments().get_last_step()),
      timer_(clock, [this] { check_next_segment(); }) {
  // The constructor of `history` has read the last file.
  if (last_base_step_ == Step{}) verification_time_ = clock.get_time();
  timer_.start(verification_time_ ? timeouts_.scrub_interval : Duration::zero());
}

std::uint64_t HistoryScrubber::count_unchecked_files() const {
  if (verification_time_) return 0;
  const ClosedSegments& segments = history_.get_closed_segments();
  return segments.count_segments(next_base_step_) - segments.count_segments(last_base_step_);
}

void HistoryScrubber::check_next_segment() {
  if (next_base_step_ == Step{}) {
    pass_start_time_ = clock_.get_time();
    last_base_step_ = history_.get_closed_segments().get_last_step();
  }
  history_.check_segment(next_base_step_, [this, damage_count = history_.get_damage_count()](bool is_checked) {
    is_checked ? advance_pass() : timer_.start(kMaxFileDelay);
    if (history_.get_damage_count() != damage_count) on_damage_();
  });
}

void HistoryScrubber::advance_pass() {
  const ClosedSegments& segments = history_.get_closed_segments();
  const std::optional<Step> base_step = segments.find_next_base(next_base_step_);
  if (!base_step || *base_step > last_base_step_) {
    next_base_step_ = {};
    verification_time_ = pass_start_time_;
    return timer_.start(timeouts_.scrub_interval);
  }
  next_base_step_ = *base_step;
  const Duration delay = timeouts_.scrub_duration / static_cast<Duration::rep>(segments.count_segments({}));
  timer_.start(verification_time_ ? std::clamp(delay, kMinFileDelay, kMaxFileDelay) : kFirstPassFileDelay);
}

}  // namespace nudge
