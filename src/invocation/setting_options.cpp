#include "invocation/setting_options.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_replace.h>
#include <fmt/ranges.h>

#include <algorithm>

#include "client/stored_cluster.h"
#include "platform/linux_process.h"

namespace nudge {
namespace {

/// Spellings of one directory are equal. Symbolic links stay, because resolving them would block on a hung mount.
/// The inverse of format_settings, for the values of `options.settings`.
void update_options(RunOptions& options) {
  const SettingMap values = options.settings.merge_values();
  const RunSettings settings = apply_settings({}, values);
  options.workload.step_count = settings.final_step == Step{} ? std::nullopt : std::optional(settings.final_step.value);
  options.workload.commit_interval = settings.commit_interval;
  options.keep_last = settings.keep_last;
  options.keep_every = settings.keep_every;
  options.archive_directory = get_setting(values, kArchiveSetting);
  options.archive_interval_s =
      options.archive_directory.empty() ? 0 : parse_archive_interval_s(get_setting(values, kArchiveIntervalSetting));
  options.policy = get_setting(values, kPolicySetting);
  if (!absl::SimpleAtod(get_setting(values, kAuditFractionSetting), &options.audit_fraction)) {
    throw_error("the setting --audit-fraction {} is not a number", get_setting(values, kAuditFractionSetting));
  }
}

}  // namespace

std::string normalize_directory(const std::string& directory) {
  if (directory.empty()) return directory;
  std::filesystem::path result;
  for (const std::filesystem::path& part : std::filesystem::absolute(directory)) {
    // The parent of a symbolic link is that of its target.
    if (std::error_code error; part == ".." && is_symlink(result, error)) result = weakly_canonical(result);
    if (part == "..") {
      result = result.parent_path();
    } else if (part != "." && !part.empty()) {
      result /= part;
    }
  }
  return result;
}

SettingMap format_settings(const RunOptions& options) {
  const WorkloadOptions& workload = options.workload;
  SettingMap values = read_stored_settings({{}, workload.commit_interval, options.keep_last, options.keep_every}, {});
  values[kStepsSetting] = workload.step_count ? std::to_string(*workload.step_count) : "";
  values[kArchiveSetting] = normalize_directory(options.archive_directory);
  values[kArchiveIntervalSetting] = options.archive_interval_s > 0 ? fmt::to_string(options.archive_interval_s) : "";
  values[kPolicySetting] = options.policy;
  values[kAuditFractionSetting] = fmt::to_string(options.audit_fraction);
  return values;
}

void initialize_settings(RunOptions& options, std::vector<std::string> consumers) {
  SettingsRequest& request = options.settings;
  const SettingMap values = format_settings(options);
  for (auto& [name, value] : request.named) value = values.at(name);
  request.assumed = format_settings({});
  std::ranges::sort(consumers);
  (consumers.empty() ? request.assumed : request.named)[kConsumerSetting] = fmt::to_string(fmt::join(consumers, ","));
  update_options(options);
}

void keep_stored_settings(const std::filesystem::path& directory, RunOptions& options) {
  if (options.settings.is_resume || !std::filesystem::is_directory(directory)) return;
  const StoredCluster stored({directory});
  if (!stored.has_run()) return;
  const StoredRun& run = stored.get_run();
  const SettingMap settings = read_stored_settings(run.settings, run.variables);
  resume_settings(settings, run.committed_step, options.settings);
  update_options(options);
  const std::string error = describe_uncommitted_period(options.keep_every, options.workload.commit_interval);
  if (!error.empty()) throw_error("--keep-every, with the stored settings of {}: {}", directory.string(), error);
}

bool adopt_settings(const SettingsRequest& run, RunOptions& options) {
  const RunOptions former = options;
  SettingsRequest named{.named = former.settings.named, .is_resume = true};
  named.named.erase(kConsumerSetting);
  if (const std::string conflict = describe_settings_conflict(run, named); !conflict.empty()) {
    print_to_stderr("{}an added node takes the settings of the run: {}\n", kWarningPrefix, conflict);
  }
  options.settings = run;
  options.settings.assumed.merge(format_settings({}));
  update_options(options);
  return options.policy != former.policy || options.audit_fraction != former.audit_fraction ||
         options.archive_directory != former.archive_directory;
}

void check_archive_interval(const RunOptions& options) {
  const bool is_given =
      options.archive_interval_s > 0 || !get_setting(options.settings.named, kArchiveIntervalSetting).empty();
  if (is_given && options.archive_directory.empty())
    throw_error("--archive-interval needs an archive: give --archive DIR");
}

std::string describe_uncommitted_period(std::uint64_t keep_every, std::uint64_t commit_interval) {
  if (keep_every % commit_interval == 0 || commit_interval % keep_every == 0) return {};
  return fmt::format("step {} is not stored with --commit-interval {}; use a multiple of {}", keep_every,
                     commit_interval, commit_interval);
}

std::string format_settings_text(const SettingMap& settings) {
  std::vector<std::string> options;
  for (const auto& [name, value] : settings) {
    if (!value.empty()) options.push_back(format_setting(name, value));
  }
  return fmt::to_string(fmt::join(options, " "));
}

Json format_settings_json(const SettingMap& settings) {
  Json object = Json::object();
  for (const auto& entry : format_settings({})) {
    const std::string value = get_setting(settings, entry.first);
    const bool is_text = entry.first == kArchiveSetting || entry.first == kPolicySetting;
    object[absl::StrReplaceAll(entry.first, {{"-", "_"}})] = value.empty() ? Json()
                                                             : is_text     ? Json(value)
                                                                           : Json::parse(value);
  }
  return object;
}

}  // namespace nudge
