// Divides the lost time of the report among its causes.
#pragma once

#include "telemetry/report.h"

namespace nudge {

/// Fractions of the worker time by cause, which add up to compute_lost_fraction.
[[nodiscard]] Json divide_lost_time(const RunTotals& totals);

}  // namespace nudge
