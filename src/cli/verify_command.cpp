// `verify`: checks the checksums and counts the copies of every saved step, without a cluster.
#include <algorithm>
#include <set>

#include "archive/archive_format.h"
#include "base/history_gap.h"
#include "cli/commands.h"
#include "client/deletion_detector.h"
#include "client/stored_cluster.h"
#include "invocation/progress.h"
#include "platform/process_tuning.h"

namespace nudge {
namespace {

struct VerifyOptions {
  std::vector<std::filesystem::path> directories;
  std::vector<std::filesystem::path> archive_directories;
  Shard shard;
};

void bind_options(CLI::App& command, VerifyOptions& options) {
  command.add_option("--data-dir", options.directories, "Data directories");
  command.add_option("--archive", options.archive_directories, "An archive, which must hold every kept step");
  add_shard_option(command, options.shard);
  command.parse_complete_callback([&options] {
    if (options.directories.empty() && options.archive_directories.empty())
      throw CLI::RequiredError("--data-dir or --archive");
  });
}

/// Prints one line. With `has_failed_read`, a copy that counts as corrupt or lost may be intact.
void print_verification(Step step, const char* location, const StepVerification& result, std::uint32_t required_count,
                        bool has_failed_read) {
  const char* prefix = has_failed_read ? "unreadable or " : "";
  std::string problems;
  if (result.min_copies < required_count) problems += fmt::format(", expected {}", required_count);
  if (result.corrupt_copy_count > 0)
    problems += fmt::format(", {} {}corrupt record copies", result.corrupt_copy_count, prefix);
  if (!result.loss.empty()) problems += fmt::format(", {}lost: {}", prefix, result.loss);
  fmt::print("step {}: {} copies {}{}\n", step, result.min_copies, location, problems);
}

/// The copies of one committed step. A result is absent if the step is not saved in that location.
struct CommitVerification {
  CommitVerification(StoredCluster& stored, const CommitRecord& commit, const Shard& shard)
      : on_nodes(stored.verify_on_nodes(commit, shard)),
        in_archive(stored.verify_in_archive(commit, shard)),
        read_error(stored.get_read_error()) {}

  [[nodiscard]] bool is_intact() const {
    return (!on_nodes || (on_nodes->min_copies >= kReplicaCount && on_nodes->corrupt_copy_count == 0)) &&
           (!in_archive || (in_archive->min_copies > 0 && in_archive->corrupt_copy_count == 0));
  }

  std::optional<StepVerification> on_nodes;
  std::optional<StepVerification> in_archive;
  std::string read_error;  ///< See StoredCluster::get_read_error.
};

using VerifiedCommits = std::vector<std::pair<CommitRecord, CommitVerification>>;

/// Verifies the damaged steps again, in the current files, until no concurrent `prune` can have caused the damage.
void confirm_damage(const std::vector<std::filesystem::path>& directories, DeletionDetector detector,
                    const Shard& shard, VerifiedCommits& results) {
  const auto is_intact = [](const auto& entry) { return entry.second.is_intact(); };
  while (!std::ranges::all_of(results, is_intact) && detector.needs_reread()) {
    StoredCluster current(directories);
    for (auto& [commit, result] : results) {
      if (!result.is_intact() && commit.step <= current.get_run().committed_step) result = {current, commit, shard};
    }
  }
}

/// Prints one line for each. Returns those that count as damage.
std::set<Step> print_absent_steps(const StoredCluster& stored) {
  std::set<Step> damaged_steps;
  for (const auto& [step, is_on_nodes, is_pending] : stored.list_absent_steps()) {
    if (is_pending) {
      fmt::print("step {}: not in the archive yet\n", step);
      continue;
    }
    fmt::print("step {}: 0 copies in the archive, expected 1{}: {} is missing\n", step, is_on_nodes ? "" : ", lost",
               format_manifest_name(step));
    damaged_steps.insert(step);
  }
  return damaged_steps;
}

std::string describe_repair(const std::set<Step>& damaged_steps, const std::set<Step>& readable_steps,
                            const std::set<Step>& archived_steps) {
  StepSet archive_only_steps;
  StepSet repairable_steps;
  StepSet lost_steps;
  for (const Step step : damaged_steps)
    (readable_steps.contains(step)   ? repairable_steps
     : archived_steps.contains(step) ? archive_only_steps
                                     : lost_steps)
        .append_step(step);
  std::string text;
  if (!repairable_steps.is_empty())
    text = fmt::format(
        ". A running cluster repairs {} from the intact copies within a scrubbing pass. If the run has finished, its "
        "command does so at once",
        repairable_steps.format_steps());
  if (!archive_only_steps.is_empty()) text += ". Only the archive has " + archive_only_steps.format_steps();
  if (lost_steps.is_empty()) return text;
  return text + fmt::format(
                    ". These directories have no complete copy of {}, which only other directories of the run or a "
                    "backup can restore",
                    lost_steps.format_steps());
}

ExitCode execute_verify(const VerifyOptions& options, const ApplicationFactory& /*create_application*/) {
  retain_freed_memory();
  std::vector<std::filesystem::path> directories = options.directories;
  std::ranges::copy(options.archive_directories, std::back_inserter(directories));
  DeletionDetector detector(directories);
  StoredCluster stored(directories);
  const std::vector<std::string> corrupt_files = stored.list_corrupt_control_files();
  for (const std::string& path : corrupt_files) fmt::print("{}: corrupt control file\n", path);
  const bool has_archive = stored.has_archive() || !options.archive_directories.empty();
  std::set<Step> damaged_steps = has_archive ? print_absent_steps(stored) : std::set<Step>{};
  std::set<Step> saved_steps = damaged_steps;
  std::set<Step> readable_steps;  // On the nodes, from which alone a cluster repairs.
  std::set<Step> archived_steps;
  std::string read_error;
  const auto count_step = [&](Step step, bool is_intact) {
    saved_steps.insert(step);
    if (!is_intact) damaged_steps.insert(step);
  };
  const auto report_commit = [&](const CommitRecord& commit, const CommitVerification& result) {
    if (is_history_gap(commit)) {
      fmt::print("step {}: {}\n", commit.step, describe_history_gap(commit));
      count_step(commit.step, false);
    }
    const auto& [on_nodes, in_archive, result_error] = result;
    if (read_error.empty()) read_error = result_error;
    if (on_nodes) print_verification(commit.step, "on nodes", *on_nodes, kReplicaCount, !result_error.empty());
    if (in_archive) print_verification(commit.step, "in the archive", *in_archive, 1, !result_error.empty());
    if (on_nodes && on_nodes->min_copies > 0) readable_steps.insert(commit.step);
    if (in_archive && in_archive->min_copies > 0) archived_steps.insert(commit.step);
    if (on_nodes || in_archive) count_step(commit.step, result.is_intact());
  };
  VerifiedCommits deferred_results;  // From the first damaged step on.
  const auto report_deferred_results = [&] {
    confirm_damage(directories, detector, options.shard, deferred_results);
    for (const auto& [commit, result] : std::exchange(deferred_results, {})) report_commit(commit, result);
  };
  Step next_step{1};
  ProgressDisplay progress;
  const auto verify_commit = [&](const CommitRecord& commit) {
    progress.show_terminal_line(
        [&] { return fmt::format("verifying step {} of {}", commit.step, stored.get_run().committed_step); });
    const CommitVerification result(stored, commit, options.shard);
    if (result.on_nodes || result.in_archive || is_history_gap(commit)) progress.erase_line();
    if (deferred_results.empty() && result.is_intact()) {
      report_commit(commit, result);
    } else {
      // The reductions may be large, and are not verified.
      deferred_results.emplace_back(commit, result).first.reductions = std::vector<ReductionResult>();
    }
    next_step = commit.step + 1;
    return true;
  };
  while (next_step <= stored.get_run().committed_step) {
    try {
      stored.read_commits(next_step, verify_commit);
    } catch (const Error& error) {
      progress.erase_line();
      report_deferred_results();
      // A damaged manifest holds the commits up to its own step only.
      const auto damaged_step = std::ranges::lower_bound(stored.get_archived_steps(), next_step);
      if (damaged_step == stored.get_archived_steps().end()) throw;
      if (read_error.empty()) read_error = stored.get_read_error();
      print_verification(*damaged_step, "in the archive", {.loss = error.what()}, 0, !read_error.empty());
      count_step(*damaged_step, false);
      next_step = *damaged_step + 1;
    }
  }
  progress.erase_line();
  report_deferred_results();
  const std::size_t saved_count = saved_steps.size();
  if (!damaged_steps.empty() && !read_error.empty()) {
    throw_error(
        "{} of {} saved steps have unreadable, corrupt or missing copies: {}. That proves no loss, because a read "
        "failed: {}",
        damaged_steps.size(), saved_count, StepSet(damaged_steps).format_steps(), read_error);
  }
  if (!damaged_steps.empty()) {
    throw_error("{} of {} saved steps have corrupt or missing copies: {}{}", damaged_steps.size(), saved_count,
                StepSet(damaged_steps).format_steps(), describe_repair(damaged_steps, readable_steps, archived_steps));
  }
  if (!has_archive && !stored.list_absent_steps().empty()) {
    print_to_stderr("the steps in the run's archive were not checked: add --archive DIR\n");
  }
  if (!corrupt_files.empty()) {
    throw_error("all {} saved steps are intact, but {} control files are corrupt", saved_count, corrupt_files.size());
  }
  const auto [shard_index, shard_count] = options.shard;
  fmt::print("all {} saved steps are intact{}; the last committed step is {}\n", saved_count,
             shard_count == 1 ? "" : fmt::format(" in shard {}/{}", shard_index, shard_count),
             stored.get_run().committed_step);
  return ExitCode::kFinished;
}

}  // namespace

void add_verify_command(CommandLine& command_line) {
  command_line.add_command("verify", "Check every saved step, offline", bind_options, execute_verify);
}

}  // namespace nudge
