#include "balancing/survey_schedule.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace nudge {
namespace {

/// Surveys that lead to no move take this share of the root's time.
constexpr double kSurveyTimeShare = 0.0025;
/// Beyond its messages, a barrier costs this share of a step, because no node can run ahead.
constexpr double kBarrierTimeShare = 0.1;
/// Gains are averaged over this many steps or spawn periods, and a period is forgotten after as many without a spawn.
constexpr std::uint64_t kHistoryLength = 8;

}  // namespace

void SurveySchedule::add_survey(Step step, const std::set<Step>& spawn_steps) {
  step_count_ = surveyed_step_ == Step{} ? 1 : static_cast<double>(step.value - surveyed_step_.value);
  surveyed_step_ = step;
  observed_step_count_ += step_count_;
  periodic_gain_seconds_ *= std::exp(-step_count_ / kHistoryLength);
  for (const Step spawn_step : spawn_steps) {
    if (spawn_step <= spawn_step_ || spawn_step > step) continue;
    spawn_period_ = spawn_step_ == Step{} ? 1 : spawn_step.value - spawn_step_.value;
    spawn_step_ = spawn_step;
  }
}

void SurveySchedule::add_gain(double seconds) {
  if (surveyed_step_ != spawn_step_) {
    periodic_gain_seconds_ += seconds / kHistoryLength;
  } else {
    spawn_gain_seconds_ = std::max(seconds, spawn_gain_seconds_.value_or(0) / 2);
  }
}

void SurveySchedule::forget_gains() {
  observed_step_count_ = 1;
  periodic_gain_seconds_ = 0;
  spawn_gain_seconds_.reset();
}

double SurveySchedule::predict_mesh_lifetime() const {
  return surveyed_step_ == spawn_step_ ? static_cast<double>(spawn_period_) : 0;
}

SurveySchedule::Entry SurveySchedule::choose_next_survey(Step last_step, double step_seconds, double survey_seconds,
                                                         double unlendable_share, std::uint64_t max_interval) const {
  const double seconds_per_step = kSurveyTimeShare * step_seconds + periodic_gain_seconds_ / 2;
  const bool is_affordable = survey_seconds < observed_step_count_ * seconds_per_step;
  const auto interval = std::min(
      max_interval,
      static_cast<std::uint64_t>(is_affordable ? std::ceil(survey_seconds / seconds_per_step) : observed_step_count_));
  const std::uint64_t overlap_step_count = std::max<std::uint64_t>(interval / kHistoryLength, 1);
  const Step periodic_step = std::max(surveyed_step_ + interval, last_step + 1);

  const std::optional<Step> spawn_step = predict_spawn_step(last_step);
  if (spawn_step && *spawn_step <= periodic_step + overlap_step_count) {
    // Until that is measured, spawns are expected to double some node's load.
    const bool pays_barrier = spawn_gain_seconds_.value_or(unlendable_share * step_seconds) >
                              survey_seconds + kBarrierTimeShare * step_seconds;
    if (pays_barrier || *spawn_step >= periodic_step) {
      return {spawn_step->value - last_step.value, pays_barrier ? 0 : overlap_step_count};
    }
  }
  return {periodic_step.value - last_step.value, overlap_step_count};
}

std::optional<Step> SurveySchedule::predict_spawn_step(Step last_step) const {
  if (spawn_period_ == 0) return std::nullopt;
  const std::uint64_t period_count = (last_step.value - spawn_step_.value) / spawn_period_ + 1;
  return period_count <= kHistoryLength ? std::optional(spawn_step_ + period_count * spawn_period_) : std::nullopt;
}

}  // namespace nudge
