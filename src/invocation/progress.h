// What `run` and `watch` show on stderr.
#pragma once

#include <functional>
#include <optional>
#include <set>
#include <string>

#include "membership/control_plane.h"
#include "telemetry/run_totals.h"

namespace nudge {

/// On a terminal the progress line is redrawn in place. Elsewhere a line is appended every few seconds.
class ProgressDisplay {
 public:
  ProgressDisplay();
  ProgressDisplay(const ProgressDisplay&) = delete;
  ProgressDisplay& operator=(const ProgressDisplay&) = delete;
  ~ProgressDisplay() { erase_line(); }

  [[nodiscard]] bool is_update_due() const;
  /// Shows nothing during a pause, when the time left is unknown.
  void show_progress(Step committed_step, Step final_step, const RunTotals& totals);
  /// Prints the reason of a pause that lasts, and the end of that pause.
  void show_status(const RunStatus& status);
  /// Replaces the progress line. Shows nothing unless stderr is a terminal and is_update_due.
  void show_terminal_line(const std::function<std::string()>& format_line);
  void show_message(const std::string& message);
  /// Call both around output to stdout, which may be the same terminal.
  void erase_line();
  void draw_line();

 private:
  bool is_terminal_;
  bool is_line_drawn_ = false;
  Step shown_step_;
  Duration shown_wall_time_{};
  std::string printed_line_;  ///< The last progress line, if stderr is no terminal.
  std::string line_;
  std::optional<TimePoint> update_time_;
  std::optional<TimePoint> pause_time_;
  std::set<std::string> shown_reasons_;  ///< Of this pause, which nodes may word differently.
};

/// `paused at step 412: REASON`, and likewise for the other states.
[[nodiscard]] std::string format_status(const RunStatus& status);

/// For a run that has ended: whether it failed, reached `final_step`, or stopped before it.
[[nodiscard]] ExitCode get_exit_code(const RunStatus& status, Step final_step);
[[nodiscard]] std::string format_outcome(const RunStatus& status, Step final_step);

}  // namespace nudge
