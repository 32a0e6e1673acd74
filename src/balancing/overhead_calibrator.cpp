#include "balancing/overhead_calibrator.h"

#include <algorithm>
#include <cmath>

namespace nudge {
namespace {

/// Beyond this multiple of the estimate, lost time has causes that no placement changes.
constexpr double kMaxOverheadFactor = 3;
constexpr double kAveragedStepCount = 16;
/// A node counts as typical for this many steps before its first one, so that a single stall moves no tile.
constexpr double kPriorStepCount = 5;

}  // namespace

void OverheadCalibrator::add_survey(const Survey& survey, double step_count) {
  const double decay = std::exp(-std::min(step_count / kAveragedStepCount, 0.5));
  Totals sum;
  totals_.resize(survey.nodes.size());
  for (const NodeLoad& load : survey.nodes) {
    if (load.measured_overhead_seconds <= 0 || load.finished_task_seconds <= 0) continue;
    const double estimated_seconds = (load.finished_seconds - load.finished_task_seconds) / get_overhead_factor();
    Totals& totals = totals_[load.rank];
    totals = {decay * totals.step_count + step_count,
              decay * totals.measured_seconds + step_count * load.measured_overhead_seconds,
              decay * totals.estimated_seconds + step_count * estimated_seconds};
    sum.measured_seconds += totals.measured_seconds;
    sum.estimated_seconds += totals.estimated_seconds;
  }
  if (sum.estimated_seconds > 0) measured_ratio_ = sum.measured_seconds / sum.estimated_seconds;
}

double OverheadCalibrator::get_overhead_factor() const { return std::clamp(measured_ratio_, 1.0, kMaxOverheadFactor); }

double OverheadCalibrator::estimate_excess_seconds(Rank rank) const {
  if (rank >= totals_.size()) return 0;
  const auto [step_count, measured_seconds, estimated_seconds] = totals_[rank];
  return std::min(measured_ratio_, kMaxOverheadFactor) * (measured_seconds / measured_ratio_ - estimated_seconds) /
         (step_count + kPriorStepCount);
}

}  // namespace nudge
