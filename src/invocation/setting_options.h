// Converts between the options of `run` and `node`, and the settings that the run stores.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "invocation/options.h"
#include "telemetry/report.h"

namespace nudge {

/// Every stored setting, with its value in `options`.
[[nodiscard]] SettingMap format_settings(const RunOptions& options);

/// Completes `options.settings` after parsing, which has only recorded the names of the given options.
void initialize_settings(RunOptions& options, std::vector<std::string> consumers);

/// Takes the settings that the command line does not name from the run in `directory`, a data directory or an archive.
/// Does nothing if there is none, or if `options` already has stored settings.
void keep_stored_settings(const std::filesystem::path& directory, RunOptions& options);

/// Replaces the settings of a node with `run`, and warns of those that it had named otherwise. Returns true if that
/// changes one that a node reads only at its start.
bool adopt_settings(const SettingsRequest& run, RunOptions& options);

/// Throws Error if the command line has --archive-interval, and the run has no archive.
void check_archive_interval(const RunOptions& options);

/// Only committed steps are stored, so one of the two must divide the other. Empty if it does.
[[nodiscard]] std::string describe_uncommitted_period(std::uint64_t keep_every, std::uint64_t commit_interval);

/// As on a command line, without the options that are off.
[[nodiscard]] std::string format_settings_text(const SettingMap& settings);
/// With null for an option that is off or unknown.
[[nodiscard]] Json format_settings_json(const SettingMap& settings);

/// The absolute path of the same directory, without `.`, `..` and a final slash. Only a symbolic link before `..` is
/// resolved. An empty `directory` stays empty.
[[nodiscard]] std::string normalize_directory(const std::string& directory);

}  // namespace nudge
