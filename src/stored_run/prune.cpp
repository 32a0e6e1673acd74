#include "stored_run/prune.h"

#include <algorithm>

#include "archive/archive_format.h"
#include "archive/archive_owner.h"
#include "archive/consumer_positions.h"
#include "archive/prune_files.h"
#include "client/endpoint_file.h"
#include "client/operations.h"
#include "client/secret.h"
#include "consensus/marked_steps.h"
#include "platform/directory.h"
#include "platform/linux_disk.h"
#include "stored_run/stopped_run.h"

namespace nudge {
namespace {

/// The newest of `archived_steps` stays, because a resume on empty disks starts from it.
PruneRule choose_prune_rule(const PruneOptions& options, const StatusReply& run,
                            const std::vector<Step>& archived_steps) {
  const bool is_archive_alone = options.location.directories.empty() && options.location.addresses.empty();
  const bool has_stored_rule = kSettingVariables[kKeepEverySetting].is_set(run.variables);
  if (is_archive_alone && !has_stored_rule && !(options.keep_last && options.keep_every)) {
    throw_error("the archive does not store the run's retention rule: give both --keep-last and --keep-every");
  }
  RunSettings settings = apply_settings({}, run.settings);
  settings.keep_last = options.keep_last.value_or(settings.keep_last);
  settings.keep_every = options.keep_every.value_or(settings.keep_every);
  if (settings.keep_last == 0 && settings.keep_every == 0) {
    throw_error("the run keeps every step: give --keep-last or --keep-every to say which steps remain");
  }
  return {compute_horizon(settings, run.variables, run.status.committed_step), settings.keep_every,
          archived_steps.empty() ? Step{} : archived_steps.back()};
}

/// Completes the marked steps in `variables` from the archive in `options`, if there is one.
bool needs_marked_steps(const PruneOptions& options, const PruneRule& rule, Variables& variables) {
  if (options.deletes_marked_steps) return false;
  if (!options.archive_directory.empty())
    add_archived_marks(*open_directory_read_only(options.archive_directory), rule, variables);
  return std::ranges::any_of(parse_marked_steps(variables).list_steps(),
                             [&](Step step) { return rule.deletes_step(step, true); });
}

std::string describe_pruned_steps(const PruneRule& rule) {
  std::string text = fmt::format("the steps up to {}", rule.last_step);
  if (rule.keep_every != 0) text += fmt::format(" that are not multiples of {}", rule.keep_every);
  if (PruneRule{rule.last_step, rule.keep_every}.deletes_step(rule.kept_step, false)) {
    text += fmt::format(", except the archive's newest step {}", rule.kept_step);
  }
  if (rule.keeps_marked_steps) text += ", but none that the program has kept";
  return text;
}

/// Throws Error unless `directory` is the archive of `run`, or both are absent.
void check_archive_owner(const std::filesystem::path& directory, const std::vector<Step>& steps,
                         const StatusReply& run) {
  // The stored path is not used unasked, because a copy of a data directory shares it with the original.
  const std::string stored_directory = get_setting(run.settings, kArchiveSetting);
  if (directory.empty() && stored_directory.empty()) return;
  if (directory.empty())
    throw_error("the run's kept steps are also in its archive: add --archive {}", stored_directory);
  if (steps.empty() && !std::filesystem::exists(directory / kArchiveIdentityName))
    throw_error("{} is not an archive", directory.string());
  const std::string difference =
      describe_owner_difference(*open_directory_read_only(directory), create_run_key(run.identity, run.variables));
  if (!difference.empty()) throw_error("{} is the archive of another run: {}", directory.string(), difference);
  if (!is_campaign_archive(directory, run.variables))
    throw_error("{} is the archive of another run with the same input", directory.string());
}

/// Before any deletion, so that an interrupted command leaves no step that is listed as saved and is not.
void write_archive_prune_file(const std::filesystem::path& directory, const PruneRule& rule) {
  const Buffer contents = format_prune_file(*open_directory_read_only(directory), rule);
  DirectoryWriter(directory, FileAccess::kShared).replace_file(format_prune_file_name(rule), {contents});
}

/// Ignores the archive's other rules, which may be from a pruned backup. The manifests stay, because they hold the
/// digests of all steps.
void prune_archive(const std::filesystem::path& directory, const std::vector<Step>& steps, PruneRule rule,
                   const StepSet& marked_steps) {
  rule.last_step = std::min(rule.last_step, steps.back() - 1);
  write_archive_prune_file(directory, rule);
  for (const Step step : steps) {
    if (rule.deletes_step(step, marked_steps.contains(step)))
      std::filesystem::remove_all(directory / format_step_directory_name(step));
  }
}

/// Throws Error unless a resume can start from `newest_step`. Otherwise an older step is the last intact one.
void check_newest_archived_step(const std::filesystem::path& directory, Step newest_step) {
  try {
    StoredCluster archive({directory});
    const std::optional<StepVerification> verification = archive.verify_in_archive(archive.read_commit(newest_step));
    if (!verification) throw_error("it was pruned. Delete {} first", format_manifest_name(newest_step));
    if (!verification->loss.empty()) throw Error(verification->loss);
  } catch (const Error& error) {
    throw_error("nothing is deleted, because the archive's newest step {} is damaged: {}", newest_step, error.what());
  }
}

/// Throws Error unless the newest step of `run` can be read from `cluster`, or later commits have replaced it.
void check_newest_committed_step(Cluster& cluster, const StatusReply& run) {
  const Step step = run.status.committed_step;
  try {
    cluster.read_step(step, [](const PatchRecord& /*record*/) {});
  } catch (const Error& error) {
    const StatusReply current = cluster.query_current_cluster();
    // Retention may drop every step before a client has read it. The nodes have then stored later ones.
    if (!Retention(current.run_settings, current.variables, current.status.committed_step).is_saved(step)) return;
    throw_error("nothing is deleted, because the newest step {} cannot be read: {}", step, error.what());
  }
}

/// The stored archive of a copy is the original's, so without --archive only the copy itself is pruned.
void drop_inherited_archive(const PruneOptions& options, const StoppedRun* stopped_run, StatusReply& run) {
  const std::string stored_directory = get_setting(run.settings, kArchiveSetting);
  if (!options.archive_directory.empty() || stored_directory.empty()) return;
  const auto is_copy = [](const std::filesystem::path& path) {
    return is_copied_directory(path) || is_copied_directory(path / "..");
  };
  if (std::ranges::none_of(options.location.directories, is_copy)) {
    if (stopped_run == nullptr || !stopped_run->are_logs_copied()) return;
    // A restored directory passes its rule on to the original run.
    if (!stopped_run->has_all_directories()) {
      throw_error(
          "{} was copied or restored. If it is a backup, give the directories of all its nodes. If the run uses it, "
          "add the run's --archive, whose steps are then deleted too",
          options.location.directories.front().string());
    }
  }
  print_to_stderr(
      "{} was copied or moved, so its stored archive {}, which may belong to the original, is left unchanged\n",
      options.location.directories.front().string(), stored_directory);
  run.settings.erase(kArchiveSetting);
}

/// Throws Error if `run` is older than the archive, whose settings and consumers it may then lack.
void merge_archive_status(const std::filesystem::path& directory, Step newest_step, const StoppedRun* stopped_run,
                          StatusReply& run) {
  const Step node_step = stopped_run != nullptr ? stopped_run->get_logged_step() : run.status.committed_step;
  if (node_step < newest_step) {
    throw_error(
        "the data directories end at step {}, but the archive has step {}. Give the run's current data directories, "
        "or --archive alone if they are gone",
        node_step, newest_step);
  }
  const std::unique_ptr<Disk> archive = open_directory_read_only(directory);
  // The run may have continued on other nodes, where a consumer may have been rewound.
  if (stopped_run != nullptr)
    lower_consumer_positions(read_consumer_positions(*archive, run.identity, node_step), run.variables);
  add_unknown_consumers(read_consumer_positions(*archive, run.identity, newest_step), run.variables);
}

}  // namespace

std::string prune_run(const PruneOptions& options) {
  const std::filesystem::path& archive_directory = options.archive_directory;
  std::unique_ptr<Cluster> cluster;
  std::unique_ptr<StoppedRun> stopped_run;
  if (!options.location.addresses.empty() || find_endpoints(options.location.directories).is_in_use) {
    cluster = std::make_unique<Cluster>(options.location);
  } else {
    stopped_run = std::make_unique<StoppedRun>(options.location.directories, archive_directory, options.is_dry_run);
  }
  // Listed first, so that the status of a running cluster is not older.
  const std::vector<Step> archived_steps = archive_directory.empty()
                                               ? std::vector<Step>{}
                                               : list_archived_steps(*open_directory_read_only(archive_directory));
  StatusReply run = cluster ? cluster->query_current_cluster() : stopped_run->get_status();
  if (run.settings.empty()) throw_error("the nodes have not formed a cluster: wait until they have, or stop them");
  drop_inherited_archive(options, stopped_run.get(), run);
  check_archive_owner(archive_directory, archived_steps, run);
  if (!archived_steps.empty()) {
    merge_archive_status(archive_directory, archived_steps.back(), stopped_run.get(), run);
    check_newest_archived_step(archive_directory, archived_steps.back());
  }
  PruneRule rule = choose_prune_rule(options, run, archived_steps);
  if (rule.last_step == Step{}) {
    return "--keep-last or a consumer needs every step";
  }
  rule.keeps_marked_steps = needs_marked_steps(options, rule, run.variables);
  const bool is_deferred = stopped_run && !stopped_run->check_newest_step() && !options.assumes_intact_step;
  // The coordinator would ignore the rule until the recomputation has ended.
  if (run.status.state == RunState::kRunning && !run.status.reason.empty())
    throw_error("nothing is deleted while the run is {}", run.status.reason);
  if (cluster) check_newest_committed_step(*cluster, run);
  if (options.is_dry_run) {
    return fmt::format("would delete {}{}", describe_pruned_steps(rule), is_deferred ? ", at the next resume" : "");
  }

  if (!archived_steps.empty()) check_is_writable(archive_directory);
  if (stopped_run) std::ranges::for_each(stopped_run->get_directories(), check_is_writable);
  const std::string key = run.variables.insert(format_prune_variable(rule)).first->first;
  if (cluster) {
    repeat_command(*cluster, {.kind = CommandKind::kPrune, .name = key},
                   [&](const StatusReply& reply) { return reply.variables.contains(key); });
  }
  try {
    if (stopped_run) is_deferred ? stopped_run->write_requests(rule) : stopped_run->write_marks(rule);
    if (!archived_steps.empty())
      prune_archive(archive_directory, archived_steps, rule, parse_marked_steps(run.variables));
    if (stopped_run && !is_deferred) stopped_run->prune_segments(parse_retention_state(run.variables));
  } catch (const std::runtime_error& error) {
    throw IncompleteCommandError(
        fmt::format("the deletion of {} has begun, but is incomplete: {}", describe_pruned_steps(rule), error.what()));
  }
  if (is_deferred) {
    return fmt::format(
        "the next resume deletes {}{}. The given directories hold only a part of the newest step {}, so an older one "
        "may be the last intact step. To delete them now, give all directories, or --assume-intact",
        describe_pruned_steps(rule), archived_steps.empty() ? "" : ". They are deleted from the archive already",
        stopped_run->get_logged_step());
  }
  return fmt::format("deleted {}{}", describe_pruned_steps(rule),
                     cluster ? ". The nodes free their space in the background" : "");
}

}  // namespace nudge
