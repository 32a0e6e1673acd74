// Chooses the steps to survey.
#pragma once

#include <cstdint>
#include <limits>
#include <optional>
#include <set>

#include "nudge/types.h"

namespace nudge {

inline constexpr std::uint64_t kNoIntervalLimit = std::numeric_limits<std::uint64_t>::max();

/// Costs change gradually or without notice, so periodic surveys follow them while the computation goes on. The set of
/// patches changes at regular steps, and its new load is known before it runs. If that pays, such a step is surveyed
/// with a barrier, so that the moves take effect at once.
class SurveySchedule {
 public:
  struct Entry {
    std::uint64_t step_count = 1;  ///< See Plan.
    std::uint64_t overlap_step_count = 0;
  };

  /// `spawn_steps` are recent steps that ended with a spawn.
  void add_survey(Step step, const std::set<Step>& spawn_steps);
  /// The moves after the last survey have shortened a step by `seconds`, which may be zero.
  void add_gain(double seconds);
  /// After a change of the layout.
  void forget_gains();

  /// Between the last two surveys.
  [[nodiscard]] double get_step_count() const { return step_count_; }
  /// The steps for which the patches of the last survey will probably stay, if it found them changed. Otherwise zero.
  [[nodiscard]] double predict_mesh_lifetime() const;

  /// The nodes may run up to `last_step` already. Two surveys are at most `max_interval` steps apart, if the overlap
  /// allows.
  [[nodiscard]] Entry choose_next_survey(Step last_step, double step_seconds, double survey_seconds,
                                         double unlendable_share, std::uint64_t max_interval = kNoIntervalLimit) const;

 private:
  [[nodiscard]] std::optional<Step> predict_spawn_step(Step last_step) const;

  Step surveyed_step_;
  double step_count_ = 0;
  double observed_step_count_ = 0;
  Step spawn_step_;
  std::uint64_t spawn_period_ = 0;
  double periodic_gain_seconds_ = 0;          ///< Per step, from moving tiles one step sooner.
  std::optional<double> spawn_gain_seconds_;  ///< Per survey of a step with spawns.
};

}  // namespace nudge
