// Reads this node's commit files in the background, to find damage before a second copy fails.
#pragma once

#include <functional>
#include <optional>

#include "consensus/commit_history.h"
#include "consensus/log_timeouts.h"
#include "platform/clock.h"

namespace nudge {

/// The first pass starts at once and is fast, because the audit does not count this history before its end.
class HistoryScrubber {
 public:
  /// `on_damage` runs after `history` has recorded a damaged file.
  HistoryScrubber(Clock& clock, CommitHistory& history, const LogTimeouts& timeouts, std::function<void()> on_damage);

  /// Every file has been written or read at or after this time. Nothing during the first pass.
  [[nodiscard]] std::optional<TimePoint> get_verification_time() const { return verification_time_; }
  /// See HistoryHealth::unchecked_file_count.
  [[nodiscard]] std::uint64_t count_unchecked_files() const;

 private:
  void check_next_segment();
  void advance_pass();

  Clock& clock_;
  CommitHistory& history_;
  LogTimeouts timeouts_;
  std::function<void()> on_damage_;
  Step next_base_step_;
  Step last_base_step_;  ///< Of this pass. Later files were written after its start.
  TimePoint pass_start_time_;
  std::optional<TimePoint> verification_time_;
  Timer timer_;
};

}  // namespace nudge
