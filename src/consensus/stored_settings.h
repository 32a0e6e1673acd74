// The options that all nodes of a run share. The run stores them, and a resume keeps those that it does not name.
#pragma once

#include <map>
#include <string>

#include "consensus/run_settings.h"

namespace nudge {

/// Values by option name, without the dashes. An empty or absent value means that the option is off.
using SettingMap = std::map<std::string, std::string>;

inline constexpr const char* kStepsSetting = "steps";
inline constexpr const char* kCommitIntervalSetting = "commit-interval";
inline constexpr const char* kKeepLastSetting = "keep-last";
inline constexpr const char* kKeepEverySetting = "keep-every";
inline constexpr const char* kArchiveSetting = "archive";
/// In seconds.
inline constexpr const char* kArchiveIntervalSetting = "archive-interval";
inline constexpr const char* kPolicySetting = "policy";
inline constexpr const char* kAuditFractionSetting = "audit-fraction";
/// Sorted names, separated by commas. It is not stored: the run stores the position of each consumer instead.
inline constexpr const char* kConsumerSetting = "consumer";

/// By the name of a setting.
inline constexpr VariableFamily<std::string> kSettingVariables{"setting/"};

/// The settings with which one node would start an invocation.
struct SettingsRequest {
  SettingMap named;        ///< Given on its command line.
  SettingMap assumed;      ///< For the others: the stored ones if `is_resume`, or else the defaults.
  bool is_resume = false;  ///< The node knows the settings of an earlier invocation.

  [[nodiscard]] SettingMap merge_values() const;
  friend bool operator==(const SettingsRequest&, const SettingsRequest&) = default;
  NUDGE_FIELDS(named, assumed, is_resume)
};

/// Empty if the option is off.
[[nodiscard]] std::string get_setting(const SettingMap& settings, const std::string& name);

/// Zero if `value` is empty. Throws Error if it is not a number.
[[nodiscard]] double parse_archive_interval_s(const std::string& value);

/// Returns `settings` with the entries of `values` applied. Throws Error if one of them is not a number.
[[nodiscard]] RunSettings apply_settings(RunSettings settings, const SettingMap& values);

/// The settings of the last invocation. Release 0.1 stored only those in `settings`, and an archive has only
/// `variables`.
[[nodiscard]] SettingMap read_stored_settings(const RunSettings& settings,
                                              const std::map<std::string, std::string>& variables);
void write_stored_settings(const SettingMap& values, std::map<std::string, std::string>& variables);

/// Makes `stored` the assumed settings of `request`. A stored --steps lapses once `committed_step` has reached it.
void resume_settings(SettingMap stored, Step committed_step, SettingsRequest& request);

/// For example "--keep-last 2" or "no --archive".
[[nodiscard]] std::string format_setting(const std::string& name, const std::string& value);

/// Names each setting of `local` that an invocation started by `root` would override. Empty if there is none. In a
/// new run that includes the defaults. In a resume, a node has no preference about a setting that it does not name.
[[nodiscard]] std::string describe_settings_conflict(const SettingsRequest& root, const SettingsRequest& local);

}  // namespace nudge
