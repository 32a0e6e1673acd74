// Turns a node's patches into a load: their work up to a horizon, and which of them are worth moving.
#pragma once

#include <vector>

#include "stealing/matching.h"
#include "stealing/policy.h"

namespace nudge {

struct SurveyedPatch {
  LocalPatch patch;
  float work = 0;  ///< Seconds up to the end of the horizon step.
  float step_work = 0;
  float price_seconds = 0;

  /// The move repays its price within the horizon.
  [[nodiscard]] bool is_cheap() const { return price_seconds < work; }
  /// An expensive patch moves only once keeping it has cost more than its price.
  [[nodiscard]] bool is_worth_moving() const {
    return patch.is_movable && work > 0 && (is_cheap() || patch.cost->overload_seconds > price_seconds);
  }
};

struct LoadSurvey {
  std::vector<SurveyedPatch> patches;
  float work = 0;
  float step_work = 0;
  float movable_step_work = 0;  ///< Of the patches that are worth moving at the start of a step.
  float stage_count = 0;
  float reduction_count = 0;
  /// How far the tasks that have never run may overrun their estimates, less the known work that follows them.
  float first_run_risk = 0;
  std::uint64_t size_bytes = 0;
};

[[nodiscard]] LoadSurvey survey_patches(PatchHost& host, Horizon horizon, TimePoint now, const LinkEstimate& link,
                                        bool prices_moves = true);

/// Fills in the work, the grain and the movable work. A node that would end the step with a large or unknown task
/// reports more work than it has, so that such tasks end early and small ones fill the rest.
[[nodiscard]] NodeLoad summarize_survey(const LoadSurvey& survey);

/// Sets PatchCost::inferred_factor of the patches that have not run in the oldest step, from the measured cost changes
/// of the nearest patches in id order.
void infer_cost_changes(std::vector<LocalPatch> patches, const CostModel& model, TimePoint now);

}  // namespace nudge
