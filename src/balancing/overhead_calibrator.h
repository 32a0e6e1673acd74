// Corrects the cost function by the time that each node's workers really lose outside tasks.
#pragma once

#include <vector>

#include "balancing/survey.h"

namespace nudge {

class OverheadCalibrator {
 public:
  /// `survey` is indexed by rank, was requested with get_overhead_factor, and measured the last `step_count` steps.
  void add_survey(const Survey& survey, double step_count);

  /// See SurveyRequest.
  [[nodiscard]] double get_overhead_factor() const;
  /// Per step, by how much the overhead of the node with `rank` exceeds that of a typical node with its tiles. May be
  /// negative.
  [[nodiscard]] double estimate_excess_seconds(Rank rank) const;

 private:
  /// Sums over the steps, in which older ones weigh less.
  struct Totals {
    double step_count = 0;
    double measured_seconds = 0;
    double estimated_seconds = 0;
  };

  std::vector<Totals> totals_;  ///< By rank.
  double measured_ratio_ = 1;
};

}  // namespace nudge
