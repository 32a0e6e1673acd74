// The --report file. docs/reference/status-and-report.md defines its keys.
#pragma once

#include <nlohmann/json.hpp>

#include "telemetry/run_totals.h"

namespace nudge {

/// Keys stay in insertion order.
using Json = nlohmann::ordered_json;

[[nodiscard]] double compute_steps_per_hour(const RunTotals& totals);
/// The same without the rare long gaps between commits, such as a pause or a recomputation.
[[nodiscard]] double forecast_steps_per_hour(const RunTotals& totals);
/// The share of all workers' time that is not in applied tasks. Zero before the first commit.
[[nodiscard]] double compute_lost_fraction(const RunTotals& totals);

/// One object with every key. Callers may add their own.
[[nodiscard]] Json build_report(const RunTotals& totals);

}  // namespace nudge
