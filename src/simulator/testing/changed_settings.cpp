#include "simulator/testing/changed_settings.h"

#include <fmt/ranges.h>

#include "archive/prune_files.h"

namespace nudge {

SettingsChange draw_settings_change(SeededRandom& random, const RunSettings& settings) {
  SettingsChange change;
  const std::uint64_t step_count = settings.final_step.value;
  const std::uint64_t interval = random.draw_integer(1, 6);
  if (step_count % interval == 0) change.named[kCommitIntervalSetting] = std::to_string(interval);
  for (const char* name : {kKeepLastSetting, kKeepEverySetting}) {
    const std::uint64_t count = random.draw_integer(0, 4);
    if (random.draw_boolean(0.5)) change.named[name] = count == 0 ? "" : std::to_string(count);
  }
  if (random.draw_boolean(0.3)) change.named[kPolicySetting] = random.draw_element(list_policy_names());
  if (random.draw_boolean(0.3)) change.prune_rule = {{random.draw_index(step_count)}, random.draw_integer(0, 3)};
  return change;
}

std::string describe_settings_change(const SettingsChange& change) {
  return fmt::format("resumed with {}, prune rule {}", change.named, format_prune_rule(change.prune_rule));
}

ExpectedRun compute_expected_resumed_run(const Application& application, const RunSettings& settings,
                                         const SettingsChange& change, Step final_step) {
  const std::uint64_t resumed_interval = apply_settings(settings, change.named).commit_interval;
  ExpectedRun expected = compute_expected_run(application, final_step, resumed_interval);
  if (resumed_interval == settings.commit_interval) return expected;
  expected.steps.erase(expected.steps.begin(), expected.steps.upper_bound(settings.final_step));
  expected.steps.merge(compute_expected_run(application, settings.final_step, settings.commit_interval).steps);
  return expected;
}

void apply_settings_change(const SettingsChange& change, Step final_step, SimulatedCluster& cluster) {
  ClusterOptions& options = cluster.get_options();
  ControlOptions& control = options.node.control;
  options.former_settings = std::exchange(control.settings, apply_settings(control.settings, change.named));
  control.settings.final_step = final_step;
  // The assumed values would drop kept steps, so the checkers notice if they override the stored ones.
  control.settings_request = {change.named, {{kKeepLastSetting, "1"}, {kKeepEverySetting, ""}}};
  if (change.named.contains(kPolicySetting)) options.node.policy = change.named.at(kPolicySetting);

  options.prune_rule = change.prune_rule;
  if (change.prune_rule == PruneRule{}) return;
  Simulator& simulator = cluster.get_simulator();
  for (MachineIndex index = 0; index < simulator.get_machine_count(); ++index) {
    simulator.get_machine(index).get_volume().files.try_emplace(format_prune_file_name(change.prune_rule));
  }
}

}  // namespace nudge
