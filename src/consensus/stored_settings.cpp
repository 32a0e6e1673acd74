#include "consensus/stored_settings.h"

#include <absl/strings/numbers.h>
#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <cstring>
#include <vector>

#include "base/check.h"

namespace nudge {
namespace {

/// Zero if the option is off.
std::uint64_t parse_count_setting(const SettingMap& values, const std::string& name) {
  const std::string text = get_setting(values, name);
  std::uint64_t count = 0;
  if (!text.empty() && !absl::SimpleAtoi(text, &count)) throw_error("the setting --{} {} is not a count", name, text);
  return count;
}

std::string format_count_setting(std::uint64_t count) { return count == 0 ? "" : std::to_string(count); }

/// Translates the values that only earlier versions stored.
void upgrade_settings(SettingMap& values) {
  if (get_setting(values, kPolicySetting) == "brokered") values[kPolicySetting] = "tiles";
}

}  // namespace

SettingMap SettingsRequest::merge_values() const {
  SettingMap values = named;
  values.insert(assumed.begin(), assumed.end());
  return values;
}

std::string get_setting(const SettingMap& settings, const std::string& name) {
  const auto found = settings.find(name);
  return found == settings.end() ? "" : found->second;
}

double parse_archive_interval_s(const std::string& value) {
  double interval_s = 0;
  if (!value.empty() && !absl::SimpleAtod(value, &interval_s))
    throw_error("the setting --{} {} is not a number", kArchiveIntervalSetting, value);
  return interval_s;
}

RunSettings apply_settings(RunSettings settings, const SettingMap& values) {
  if (const std::uint64_t step_count = parse_count_setting(values, kStepsSetting)) settings.final_step = {step_count};
  if (const std::uint64_t interval = parse_count_setting(values, kCommitIntervalSetting))
    settings.commit_interval = interval;
  if (values.contains(kKeepLastSetting)) settings.keep_last = parse_count_setting(values, kKeepLastSetting);
  if (values.contains(kKeepEverySetting)) settings.keep_every = parse_count_setting(values, kKeepEverySetting);
  return settings;
}

SettingMap read_stored_settings(const RunSettings& settings, const std::map<std::string, std::string>& variables) {
  SettingMap values{{kCommitIntervalSetting, format_count_setting(settings.commit_interval)},
                    {kKeepLastSetting, format_count_setting(settings.keep_last)},
                    {kKeepEverySetting, format_count_setting(settings.keep_every)}};
  for (const auto& [name, value] : kSettingVariables.list_values(variables)) values[name] = value;
  upgrade_settings(values);
  return values;
}

void write_stored_settings(const SettingMap& values, std::map<std::string, std::string>& variables) {
  // Empty values are stored too, so that they override what a node with a stale disk assumes.
  for (const auto& [name, value] : values) {
    if (name != kConsumerSetting) kSettingVariables[name].set_value(variables, value);
  }
}

void resume_settings(SettingMap stored, Step committed_step, SettingsRequest& request) {
  if (parse_count_setting(stored, kStepsSetting) <= committed_step.value) stored[kStepsSetting].clear();
  stored.insert(request.assumed.begin(), request.assumed.end());
  request.assumed = std::move(stored);
  request.is_resume = true;
}

std::string format_setting(const std::string& name, const std::string& value) {
  return value.empty() ? fmt::format("no --{}", name) : fmt::format("--{} {}", name, value);
}

std::string describe_settings_conflict(const SettingsRequest& root, const SettingsRequest& local) {
  const SettingMap root_values = root.merge_values();
  std::vector<std::string> conflicts;
  for (const auto& [name, value] : root.is_resume || local.is_resume ? local.named : local.merge_values()) {
    // A root that has adopted the settings of a live cluster has no value for it, since consumers are not stored as
    // one.
    if (name == kConsumerSetting && !root_values.contains(name)) continue;
    const std::string root_value = get_setting(root_values, name);
    if (root_value == value) continue;
    conflicts.push_back(fmt::format("the run has {} and this node has {}", format_setting(name, root_value),
                                    format_setting(name, value)));
  }
  return fmt::format("{}", fmt::join(conflicts, "; "));
}

}  // namespace nudge
