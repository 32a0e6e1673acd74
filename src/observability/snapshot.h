// Everything that the dashboard shows at one moment.
#pragma once

#include <string>
#include <vector>

#include "client/protocol.h"
#include "telemetry/report.h"
#include "telemetry/timeline.h"

namespace nudge {

struct DashboardSnapshot {
  StatusReply cluster;
  std::vector<NodeTimeline> timelines;  ///< Their times are on one clock.
  bool is_simulated = false;
  Duration end_time{};  ///< Of cluster.totals, on the clock of the timelines.
  /// The calendar time of end_time. Unknown if the nodes were killed.
  std::optional<std::chrono::system_clock::time_point> end_date;
  std::vector<std::string> silent_names;  ///< Of the members that do not answer.
};

/// The data of the page: the status, and the timelines resampled to common columns.
[[nodiscard]] Json build_dashboard_data(const DashboardSnapshot& snapshot);
/// One HTML document that needs no other file. It polls for new data if `data` has the key refresh_interval_s.
[[nodiscard]] std::string format_dashboard_page(const Json& data);
/// JSON text that is also safe inside an HTML script element.
[[nodiscard]] std::string format_dashboard_json(const Json& data);

}  // namespace nudge
