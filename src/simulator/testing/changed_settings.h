// The resume of a fault scenario with other settings, and with pruned steps.
#pragma once

#include "simulator/simulation_run.h"

namespace nudge {

struct SettingsChange {
  SettingMap named;
  PruneRule prune_rule;  ///< Applied while the cluster is stopped. By default it deletes nothing.
};

/// For a run with `settings`, whose final step is a multiple of its commit interval.
[[nodiscard]] SettingsChange draw_settings_change(SeededRandom& random, const RunSettings& settings);
[[nodiscard]] std::string describe_settings_change(const SettingsChange& change);

/// As compute_expected_run, for a run with `settings` that is resumed with `change` up to `final_step`.
[[nodiscard]] ExpectedRun compute_expected_resumed_run(const Application& application, const RunSettings& settings,
                                                       const SettingsChange& change, Step final_step);

/// Prepares the finished `cluster` for a restart of all nodes that continues up to `final_step`.
void apply_settings_change(const SettingsChange& change, Step final_step, SimulatedCluster& cluster);

}  // namespace nudge
