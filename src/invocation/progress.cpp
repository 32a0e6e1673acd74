#include "invocation/progress.h"

#include <unistd.h>

#include <cmath>
#include <cstdio>

#include "client/operations.h"
#include "telemetry/report.h"

namespace nudge {
namespace {

using namespace std::chrono_literals;

/// Shorter pauses are normal while nodes start or elect a coordinator.
constexpr Duration kMinShownPause = 2s;

std::string format_duration(double seconds) {
  const auto total_s = std::llround(seconds);
  return fmt::format("{}:{:02}:{:02}", total_s / 3600, total_s / 60 % 60, total_s % 60);
}

}  // namespace

ProgressDisplay::ProgressDisplay() : is_terminal_(isatty(STDERR_FILENO) != 0) {}

bool ProgressDisplay::is_update_due() const {
  return !update_time_ || std::chrono::steady_clock::now() - *update_time_ >= (is_terminal_ ? 250ms : 5s);
}

void ProgressDisplay::show_progress(Step committed_step, Step final_step, const RunTotals& totals) {
  const double steps_per_hour = compute_steps_per_hour(totals);
  if (steps_per_hour <= 0 || pause_time_) return;
  // The totals of an ended run omit the time since its last commit, which would raise the rate of a stalled run.
  if (committed_step == shown_step_ && totals.wall_time < shown_wall_time_) return;
  shown_step_ = committed_step;
  shown_wall_time_ = totals.wall_time;
  const auto remaining_count = static_cast<double>(std::max(final_step, committed_step).value - committed_step.value);
  update_time_ = std::chrono::steady_clock::now();
  const std::string line = fmt::format("at step {} of {}, {:.0f} steps per hour, {:.1f}% lost time, {} left",
                                       committed_step, final_step, steps_per_hour, 100 * compute_lost_fraction(totals),
                                       format_duration(3600 * remaining_count / forecast_steps_per_hour(totals)));
  if (!is_terminal_) {
    if (std::exchange(printed_line_, line) != line) show_message(line);
    return;
  }
  erase_line();
  line_ = line;
  draw_line();
}

void ProgressDisplay::show_status(const RunStatus& status) {
  if (status.state == RunState::kRecovering) return;
  if (status.state != RunState::kPaused) {
    pause_time_.reset();
    if (!std::exchange(shown_reasons_, {}).empty()) show_message(format_status(status));
    return;
  }
  const TimePoint now = std::chrono::steady_clock::now();
  if (!pause_time_) pause_time_ = now;
  erase_line();
  line_.clear();
  if (now - *pause_time_ < kMinShownPause || !shown_reasons_.insert(status.reason).second) return;
  pause_time_ = now;
  show_message(format_status(status));
}

void ProgressDisplay::show_terminal_line(const std::function<std::string()>& format_line) {
  if (!is_terminal_ || !is_update_due()) return;
  update_time_ = std::chrono::steady_clock::now();
  erase_line();
  line_ = format_line();
  draw_line();
}

void ProgressDisplay::show_message(const std::string& message) {
  erase_line();
  std::fputs((message + "\n").c_str(), stderr);
  draw_line();
}

void ProgressDisplay::erase_line() {
  if (std::exchange(is_line_drawn_, false)) std::fputs("\r\033[K", stderr);
}

void ProgressDisplay::draw_line() {
  if (!line_.empty() && !std::exchange(is_line_drawn_, true)) std::fputs(line_.c_str(), stderr);
}

std::string format_status(const RunStatus& status) {
  return fmt::format("{} at step {}{}{}", format_state(status.state), status.committed_step,
                     status.reason.empty() ? "" : ": ", status.reason);
}

ExitCode get_exit_code(const RunStatus& status, Step final_step) {
  if (status.state == RunState::kFailed) return ExitCode::kFailed;
  // A stop has a reason. A run that end_run has finished before `final_step` has none.
  const bool is_complete = status.state == RunState::kFinished && status.reason.empty();
  return is_complete || (status.committed_step >= final_step && !status.recomputed_step) ? ExitCode::kFinished
                                                                                         : ExitCode::kResumable;
}

std::string format_outcome(const RunStatus& status, Step final_step) {
  const ExitCode code = get_exit_code(status, final_step);
  if (code == ExitCode::kFinished) return fmt::format("finished at step {}", status.committed_step);
  if (code == ExitCode::kFailed)
    return fmt::format("the run failed after step {}: {}", status.committed_step, status.reason);
  return fmt::format("stopped at step {} of {}: {}. The same command resumes the run", status.committed_step,
                     final_step, status.reason);
}

}  // namespace nudge
