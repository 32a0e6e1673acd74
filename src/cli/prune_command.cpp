// `prune`: deletes earlier kept steps of a running or stopped cluster, and of its archive.
#include <algorithm>
#include <deque>

#include "cli/commands.h"
#include "client/endpoint_file.h"
#include "client/operations.h"
#include "client/secret.h"
#include "platform/directory.h"
#include "platform/linux_disk.h"
#include "storage/archive_format.h"
#include "storage/prune_files.h"
#include "storage/segment_compaction.h"

namespace nudge {
namespace {

struct PruneOptions {
  ClusterLocation location;
  std::filesystem::path archive_directory;
  std::optional<std::uint64_t> keep_last;
  std::optional<std::uint64_t> keep_every;
  bool is_dry_run = false;
};

void bind_options(CLI::App& command, PruneOptions& options) {
  add_cluster_options(command, options.location);
  // Here the archive is not just another directory: it also goes with --connect.
  command.remove_option(command.get_option("--data-dir"));
  command.add_option("--data-dir", options.location.directories, "Data directories, running or stopped")
      ->excludes("--connect");
  command.add_option("--archive", options.archive_directory, "The run's archive; required if it has one");
  command.add_option("--keep-last", options.keep_last, "Keep the newest N steps; by default the run's setting")
      ->check(require_integer(1));
  command
      .add_option("--keep-every", options.keep_every,
                  "Keep every Mth step, or none with 0; by default the run's setting")
      ->check(require_integer(0));
  command.add_flag("--dry-run", options.is_dry_run, "Only say which steps would be deleted");
}

/// The newest of `archived_steps` stays, because a resume on empty disks starts from it.
PruneRule choose_prune_rule(const PruneOptions& options, const StatusReply& run,
                            const std::vector<Step>& archived_steps) {
  RunSettings settings = apply_settings({}, run.settings);
  settings.keep_last = options.keep_last.value_or(settings.keep_last);
  settings.keep_every = options.keep_every.value_or(settings.keep_every);
  if (settings.keep_last == 0 && settings.keep_every == 0) {
    throw_error("the run keeps every step: give --keep-last or --keep-every to say which steps remain");
  }
  return {compute_horizon(settings, run.variables, run.status.committed_step), settings.keep_every,
          archived_steps.empty() ? Step{} : archived_steps.back()};
}

std::string describe_pruned_steps(const PruneRule& rule) {
  std::string text = fmt::format("the steps up to {}", rule.last_step);
  if (rule.keep_every != 0) text += fmt::format(" that are not multiples of {}", rule.keep_every);
  if (PruneRule{rule.last_step, rule.keep_every}.deletes_step(rule.kept_step)) {
    text += fmt::format(", except the archive's newest step {}", rule.kept_step);
  }
  return text;
}

/// Throws Error unless `directory` is the archive of `run`, or both are absent.
std::vector<Step> list_steps_of_run_archive(const std::filesystem::path& directory, const StatusReply& run) {
  // The stored path is not used unasked, because a copy of a data directory shares it with the original.
  const std::string stored_directory = get_setting(run.settings, kArchiveSetting);
  if (directory.empty() && stored_directory.empty()) return {};
  if (directory.empty())
    throw_error("the run's kept steps are also in its archive: add --archive {}", stored_directory);
  const std::unique_ptr<Disk> archive = open_directory_read_only(directory);
  std::vector<Step> steps = list_archived_steps(*archive);
  if (steps.empty() && !std::filesystem::exists(directory / kArchiveIdentityName))
    throw_error("{} is not an archive", directory.string());
  const std::string difference = describe_identity_difference(
      run.identity, read_archive_identity(*archive, steps.empty() ? Step{} : steps.back()));
  if (!difference.empty()) throw_error("{} is the archive of another run: {}", directory.string(), difference);
  return steps;
}

/// Before any deletion, so that an interrupted command leaves no step that is listed as saved and is not.
void write_prune_file(const std::filesystem::path& directory, const PruneRule& rule) {
  DirectoryWriter writer(directory);
  if (const std::error_code error = capture_error([&] { writer.replace_file(format_prune_file_name(rule), {}); })) {
    throw_error("cannot write to {}: {}", directory.string(), error.message());
  }
}

/// The manifests stay, because they hold the digests of all steps.
void prune_archive(const std::filesystem::path& directory, const std::vector<Step>& steps, Variables variables) {
  limit_prune_rules(steps.back(), variables);
  const RetentionState retention = parse_retention_state(variables);
  for (const PruneRule& rule : retention.prune_rules) write_prune_file(directory, rule);
  for (const Step step : steps) {
    if (retention.is_pruned(step)) std::filesystem::remove_all(directory / format_step_directory_name(step));
  }
}

/// Returns false if the segment stays, because it could not be compacted.
bool prune_stopped_segment(const std::filesystem::path& directory, const SegmentIndex& segment,
                           const RetentionState& retention) {
  EventLoop loop;
  const std::unique_ptr<Disk> disk = open_data_directory(loop, directory);
  bool is_removed = false;
  const auto remove_segment = [&] {
    disk->remove(segment.get_file_name(), [&](std::error_code error) {
      is_removed = !error;
      loop.stop();
    });
  };
  loop.start_timer(Duration::zero(), [&] {
    if (!has_saved_step(segment, retention)) return remove_segment();
    compact_segment(*disk, segment, retention, 0,
                    [&](const auto& compacted) { compacted ? remove_segment() : loop.stop(); });
  });
  loop.run();
  return is_removed;
}

/// Returns the segment files that stay.
std::vector<std::string> prune_stopped_directory(const std::filesystem::path& directory,
                                                 const RetentionState& retention) {
  const std::unique_ptr<Disk> disk = open_directory_read_only(directory);
  std::vector<SegmentIndex> segments;
  for (const FileInfo& file : disk->list_files()) {
    std::optional<SegmentIndex> segment = is_segment_name(file.name) ? scan_segment(*disk, file) : std::nullopt;
    if (segment && count_pruned_bytes(*segment, retention) > 0) segments.push_back(std::move(*segment));
  }
  // Deletions come first, since a compaction needs free space.
  std::ranges::stable_partition(segments,
                                [&](const SegmentIndex& segment) { return !has_saved_step(segment, retention); });
  std::vector<std::string> remaining_files;
  for (const SegmentIndex& segment : segments) {
    const std::filesystem::path output_path = directory / format_segment_name(compute_compacted_id(segment, retention));
    const bool is_new_output = !std::filesystem::exists(output_path);
    if (prune_stopped_segment(directory, segment, retention)) continue;
    if (is_new_output && std::filesystem::exists(directory / segment.get_file_name()))
      std::filesystem::remove(output_path);
    remaining_files.push_back(directory / segment.get_file_name());
  }
  return remaining_files;
}

/// The data directories of a stopped run, locked so that no node starts in them.
class StoppedRun {
 public:
  explicit StoppedRun(const PruneOptions& options) {
    Step acknowledged_step;
    for (const std::filesystem::path& directory : expand_directories(options.location.directories)) {
      const std::optional<StoredRun> run = read_stored_run(*open_directory_read_only(directory));
      if (!run) continue;
      locks_.emplace_back(directories_.emplace_back(directory));
      acknowledged_step = std::max(acknowledged_step, run->acknowledged_step);
    }
    std::vector<std::filesystem::path> paths = options.location.directories;
    if (!options.archive_directory.empty()) paths.push_back(options.archive_directory);
    if (paths.empty()) throw_error("give --data-dir, --archive or --connect");
    if (directories_.empty() && !options.location.directories.empty())
      throw_error("{} has no data directory of a run", paths.front().string());
    const StoredCluster stored(paths);
    const StoredRun& run = stored.get_run();
    // A voter's log may end with a commit that a resume takes back.
    status_.status.committed_step = directories_.empty() ? run.committed_step : acknowledged_step;
    status_.identity = run.identity;
    status_.settings = read_stored_settings(run.settings, run.variables);
    status_.variables = run.variables;
  }

  [[nodiscard]] const StatusReply& get_status() const { return status_; }

  void prune_directories(const RetentionState& retention) const {
    for (const std::filesystem::path& directory : directories_) {
      for (const PruneRule& rule : retention.prune_rules) write_prune_file(directory, rule);
    }
    std::vector<std::string> remaining_files;
    for (const std::filesystem::path& directory : directories_) {
      std::ranges::move(prune_stopped_directory(directory, retention), std::back_inserter(remaining_files));
    }
    if (remaining_files.empty()) return;
    throw_error(
        "the steps are deleted, but {} segments such as {} still take their space, because they are corrupt or the "
        "disk is full. A running cluster repairs and compacts them",
        remaining_files.size(), remaining_files.front());
  }

 private:
  std::vector<std::filesystem::path> directories_;
  std::deque<EndpointFile> locks_;
  StatusReply status_;
};

/// The stored archive of a copy is the original's, so without --archive only the copy itself is pruned.
void drop_inherited_archive(const PruneOptions& options, StatusReply& run) {
  const std::string stored_directory = get_setting(run.settings, kArchiveSetting);
  if (!options.archive_directory.empty() || stored_directory.empty()) return;
  const auto is_copy = [](const std::filesystem::path& path) {
    return is_copied_directory(path) || is_copied_directory(path / "..");
  };
  if (std::ranges::none_of(options.location.directories, is_copy)) return;
  fmt::print(stderr,
             "{} was copied or moved, so its stored archive {}, which may belong to the original, is left unchanged\n",
             options.location.directories.front().string(), stored_directory);
  run.settings.erase(kArchiveSetting);
}

/// Only members know the run's settings.
StatusReply query_member_status(Cluster& cluster) {
  StatusReply reply = cluster.query_running_cluster(0);
  if (reply.epoch == Epoch{}) throw_error("the nodes have not formed a cluster: wait until they have, or stop them");
  return reply;
}

ExitCode execute_prune(const PruneOptions& options, const ApplicationFactory& /*create_application*/) {
  std::unique_ptr<Cluster> cluster;
  std::unique_ptr<StoppedRun> stopped_run;
  if (!options.location.addresses.empty() || find_endpoints(options.location.directories).is_in_use) {
    cluster = std::make_unique<Cluster>(options.location);
  } else {
    stopped_run = std::make_unique<StoppedRun>(options);
  }
  StatusReply run = cluster ? query_member_status(*cluster) : stopped_run->get_status();
  drop_inherited_archive(options, run);
  const std::vector<Step> archived_steps = list_steps_of_run_archive(options.archive_directory, run);
  const PruneRule rule = choose_prune_rule(options, run, archived_steps);
  if (rule.last_step == Step{} || options.is_dry_run) {
    fmt::print("{}\n", rule.last_step == Step{} ? "--keep-last or a consumer needs every step"
                                                : "would delete " + describe_pruned_steps(rule));
    return ExitCode::kFinished;
  }

  const std::string key = run.variables.insert(format_prune_variable(rule)).first->first;
  const RetentionState retention = parse_retention_state(run.variables);
  if (cluster) {
    repeat_command(*cluster, {.kind = CommandKind::kPrune, .name = key},
                   [&](const StatusReply& reply) { return reply.variables.contains(key); });
  }
  if (stopped_run) stopped_run->prune_directories(retention);
  if (!archived_steps.empty()) prune_archive(options.archive_directory, archived_steps, run.variables);
  fmt::print("deleted {}{}\n", describe_pruned_steps(rule),
             cluster ? ". The nodes free their space in the background" : "");
  return ExitCode::kFinished;
}

}  // namespace

void add_prune_command(CommandLine& command_line) {
  command_line.add_command("prune", "Delete earlier kept steps that a rule does not select", bind_options,
                           execute_prune);
}

}  // namespace nudge
