#include "stealing/load_survey.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "stealing/pricing.h"

namespace nudge {
namespace {

/// A node is link-bound from this ratio of its replication time to its work.
constexpr double kMinLinkBoundShare = 0.85;
/// Its patches then need this much more work than replication time.
constexpr double kMinLinkBoundWorkFactor = 3;
/// A patch is large from this share of the largest movable patch's work.
constexpr float kCoarseFraction = 1.0F / 3;
/// The small patches that should follow the large ones, as a share of a large one.
constexpr float kMinFineWorkGrains = 0.5F;

struct CostSample {
  PatchId id;
  float factor = 1;
  double threshold_seconds = 0;  ///< The geometric mean of the step's work before and after the change.
};

/// A patch that is already on the far side of the sample's change does not change again.
float get_applicable_factor(const CostSample& sample, double step_seconds) {
  return (sample.factor > 1) == (step_seconds < sample.threshold_seconds) ? sample.factor : 1;
}

float interpolate_factor(const std::vector<CostSample>& samples, PatchId id, double step_seconds) {
  const auto next = std::ranges::lower_bound(samples, id, {}, &CostSample::id);
  const CostSample& right = next == samples.end() ? samples.back() : *next;
  const CostSample& left = next == samples.begin() ? samples.front() : *std::prev(next);
  if (left.id == right.id) return get_applicable_factor(left, step_seconds);
  const float right_weight =
      static_cast<float>(id.value - left.id.value) / static_cast<float>(right.id.value - left.id.value);
  return std::lerp(get_applicable_factor(left, step_seconds), get_applicable_factor(right, step_seconds), right_weight);
}

/// If sending a node's copies takes about as long as its tasks, the link determines the length of a step. Only a patch
/// with much work for its size may then move, since the thief gets more to send.
void pin_link_bound_patches(LoadSurvey& survey, const LinkEstimate& link) {
  double link_seconds = 0;
  for (const SurveyedPatch& entry : survey.patches) link_seconds += estimate_replication_seconds(entry.patch, link);
  if (link_seconds <= kMinLinkBoundShare * survey.step_work) return;
  for (SurveyedPatch& entry : survey.patches) {
    if (entry.step_work < kMinLinkBoundWorkFactor * estimate_replication_seconds(entry.patch, link))
      entry.price_seconds = INFINITY;
  }
}

}  // namespace

void infer_cost_changes(std::vector<LocalPatch> patches, const CostModel& model, TimePoint now) {
  std::vector<CostSample> samples;
  bool has_change = false;
  if (patches.empty()) return;
  const Step step = std::ranges::min(patches, {}, &LocalPatch::step).step;
  std::erase_if(patches, [&](const LocalPatch& patch) {
    if (patch.step != step) return true;
    const std::optional<float> factor = model.find_cost_change(*patch.cost);
    if (!factor) {
      // A patch that has just arrived keeps at least what its victim inferred.
      if (patch.cost->has_progressed) patch.cost->inferred_factor = 1;
      return false;
    }
    CostSample& sample = samples.emplace_back(CostSample{.id = patch.id});
    if (is_large_change(*factor)) {
      sample.factor = *factor;
      sample.threshold_seconds = model.estimate_work(*patch.cost, now).step_seconds / std::sqrt(*factor);
      has_change = true;
    }
    return true;
  });
  if (!has_change) return;
  std::ranges::sort(samples, {}, &CostSample::id);
  const CostSample largest = std::ranges::max(samples, {}, &CostSample::factor);
  for (const LocalPatch& patch : patches) {
    const float victims_factor = std::exchange(patch.cost->inferred_factor, 1.0F);
    const double step_seconds = model.estimate_work(*patch.cost, now).step_seconds;
    float factor = interpolate_factor(samples, patch.id, step_seconds);
    // The node's own measurements have become slow, so the charge spreads the patches over thieves that measure them.
    const float suspected_factor = get_applicable_factor(largest, step_seconds);
    if (suspected_factor > 1)
      factor = std::max(factor, std::lerp(1.0F, suspected_factor, model.get_recent_increase_share()));
    patch.cost->inferred_factor = patch.cost->has_progressed ? factor : std::max(factor, victims_factor);
  }
}

LoadSurvey survey_patches(PatchHost& host, Horizon horizon, TimePoint now, const LinkEstimate& link,
                          bool prices_moves) {
  const std::vector<LocalPatch> patches = host.list_patches();
  const CostModel& model = host.get_cost_model();

  LoadSurvey survey;
  survey.patches.reserve(patches.size());
  float unmeasured_work = 0;
  for (const LocalPatch& patch : patches) {
    const WorkEstimate estimate = model.estimate_work(*patch.cost, now);
    SurveyedPatch entry{.patch = patch, .step_work = static_cast<float>(estimate.step_seconds)};
    if (horizon.counts_whole_step) {
      entry.work = entry.step_work;
    } else if (patch.step <= horizon.step) {
      entry.work = static_cast<float>(estimate.remaining_seconds) +
                   static_cast<float>(horizon.step.value - patch.step.value) * entry.step_work;
    }
    if (prices_moves) {
      const MigrationPrice price = estimate_migration_price(patch, link);
      entry.price_seconds = static_cast<float>(price.transfer_seconds + price.cpu_seconds);
    }
    survey.work += entry.work;
    unmeasured_work += estimate.has_unmeasured_task ? entry.work : 0;
    survey.step_work += entry.step_work;
    survey.stage_count += static_cast<float>(std::max(patch.cost->stage_count, patch.cost->previous_stage_count));
    survey.reduction_count +=
        static_cast<float>(std::max(patch.cost->reduction_count, patch.cost->previous_reduction_count));
    survey.size_bytes += patch.size_bytes;
    survey.patches.push_back(entry);
  }
  if (prices_moves) pin_link_bound_patches(survey, link);
  for (const SurveyedPatch& entry : survey.patches) {
    const bool is_movable = std::max(entry.step_work, entry.patch.cost->overload_seconds) > entry.price_seconds;
    survey.movable_step_work += is_movable ? entry.step_work : 0;
  }
  if (unmeasured_work > 0) {
    survey.first_run_risk = std::max(model.get_first_run_error_seconds() - (survey.work - unmeasured_work), 0.0F);
  }
  return survey;
}

NodeLoad summarize_survey(const LoadSurvey& survey) {
  NodeLoad load{.work = survey.work, .step_work = survey.step_work};
  float largest_work = 0;
  for (const SurveyedPatch& entry : survey.patches) {
    if (entry.is_worth_moving()) largest_work = std::max(largest_work, entry.work);
  }
  std::size_t coarse_count = 0;
  for (const SurveyedPatch& entry : survey.patches) {
    if (!entry.is_worth_moving()) continue;
    const bool is_coarse = entry.work > kCoarseFraction * largest_work;
    (is_coarse ? load.coarse_work : load.fine_work) += entry.work;
    coarse_count += is_coarse ? 1 : 0;
  }
  load.grain = coarse_count > 0 ? load.coarse_work / static_cast<float>(coarse_count) : 0;
  load.work += std::max(survey.first_run_risk, kMinFineWorkGrains * load.grain - load.fine_work);
  return load;
}

}  // namespace nudge
