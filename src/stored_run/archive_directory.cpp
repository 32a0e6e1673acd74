#include "stored_run/archive_directory.h"

#include <unistd.h>

#include <algorithm>
#include <limits>
#include <random>

#include "archive/archive_owner.h"
#include "archive/archiver.h"
#include "archive/stopped_archiver.h"
#include "client/endpoint_file.h"
#include "client/stored_cluster.h"
#include "consensus/log_file.h"
#include "consensus/record_file.h"
#include "platform/blocking_call.h"
#include "platform/directory.h"
#include "platform/linux_disk.h"
#include "platform/linux_process.h"

namespace nudge {
namespace {

/// Creates the directory, and returns why it is not writable. Throws Error if its file system does not answer.
std::error_code probe_archive_directory(const std::filesystem::path& directory) {
  return call_with_timeout("the --archive directory " + directory.string(), kArchiveTimeout, [directory] {
    return capture_error([&] {
      create_shared_directory(std::filesystem::absolute(directory));
      check_system_call(::access((directory / ".").c_str(), R_OK));
      const std::unique_ptr<Disk> archive = open_directory_read_only(directory);
      static_cast<void>(read_or_return_empty(*archive, kArchiveIdentityName, 0, 1));
      const std::vector<Step> steps = list_archived_steps(*archive);
      if (!steps.empty()) static_cast<void>(read_or_return_empty(*archive, format_manifest_name(steps.back()), 0, 1));
      check_system_call(::access(directory.c_str(), W_OK));
    });
  });
}

/// For a data directory whose writes hang.
constexpr Duration kEndMarkTimeout = std::chrono::seconds(5);

std::string describe_incomplete_archive(const std::filesystem::path& archive_directory, const std::string& error) {
  return fmt::format("the --archive directory {} lacks steps, which stay on the nodes' disks: {}",
                     archive_directory.string(), error);
}

bool is_claimed_archive(const std::filesystem::path& directory, const Variables& variables) {
  std::error_code ignored_error;
  return parse_archive_state(variables).is_claimed &&
         weakly_canonical(get_archive_directory(variables) / kArchiveIdentityName, ignored_error) ==
             weakly_canonical(absolute(directory) / kArchiveIdentityName, ignored_error);
}

/// Nodes that were killed have not marked their last step themselves. A failure leaves the mark to the other disks.
void mark_last_step(const std::filesystem::path& data_directory, const StoredRun& run) {
  const Step step = run.committed_step;
  if (run.is_finished || run.is_failed || step >= run.settings.final_step || step == Step{}) return;
  const TimePoint deadline = std::chrono::steady_clock::now() + kEndMarkTimeout;
  std::vector<std::future<void>> results;
  for (const std::filesystem::path& directory : expand_directories({data_directory})) {
    results.push_back(start_blocking_call([directory, step] {
      if (!exists(directory / kControlLogFileName)) return;
      EndMarks marks = read_end_marks(*open_directory_read_only(directory));
      if (marks.insert(step).second)
        DirectoryWriter(directory).replace_file(kEndMarksFileName, encode_end_marks(marks));
    }));
  }
  for (const std::future<void>& result : results) result.wait_until(deadline);
}

/// Runs a StoppedArchiver on `data_directory`. With `run_status`, that holds the disks of all nodes.
/// Throws Error if the run in it cannot be read.
StoppedArchiveResult archive_stopped_nodes(const std::filesystem::path& archive_directory,
                                           const std::filesystem::path& data_directory,
                                           const std::optional<RunStatus>& run_status,
                                           std::optional<TimePoint> time_limit, const std::function<bool()>& may_retry,
                                           bool knows_last_step = true) {
  const StoredCluster stored({data_directory});
  if (!stored.has_run()) return {};
  const StoredRun& run = stored.get_run();
  if (run_status) mark_last_step(data_directory, run);
  EventLoop loop;
  const Duration timeout = limit_timeout(kArchiveTimeout, loop.get_time(), time_limit);
  // Opened as shared directories, whose blocking reads time out.
  std::vector<std::unique_ptr<Disk>> disks;
  StoppedNodes nodes{.run = run,
                     .status = run_status.value_or(stored.get_status()),
                     .has_all_disks = run_status.has_value(),
                     .knows_last_step = knows_last_step,
                     .is_archive_claimed = [&] { return is_claimed_archive(archive_directory, run.variables); }};
  for (const std::filesystem::path& directory : expand_directories({data_directory}))
    nodes.disks.push_back(disks.emplace_back(open_archive_directory(loop, directory, timeout)).get());

  bool has_warned = false;
  const auto should_retry = [&](const std::string& error) {
    if (!may_retry()) return false;
    if (!std::exchange(has_warned, true))
      print_to_stderr("{}{}. Retrying\n", kWarningPrefix, describe_incomplete_archive(archive_directory, error));
    return true;
  };
  const std::unique_ptr<Disk> archive = open_archive_directory(loop, archive_directory, timeout);
  std::random_device random;
  const ArchiveEnvironment environment{
      loop, [&] { return std::uniform_int_distribution<std::uint64_t>()(random); },
      [](const std::string& warning) { print_to_stderr("{}{}\n", kWarningPrefix, warning); }};
  StoppedArchiver archiver(environment, *archive, std::move(nodes),
                           {.time_limit = time_limit, .should_retry = should_retry});
  StoppedArchiveResult result;
  archiver.start([&](const StoppedArchiveResult& final_result) {
    result = final_result;
    loop.stop();
  });
  loop.run();
  return result;
}

/// Returns the error of a failing archive. Prints one that the other nodes may make up for.
std::optional<std::string> report_node_error(const std::filesystem::path& archive_directory,
                                             const StoppedArchiveResult& result) {
  if (!result.error) return std::nullopt;
  const std::string message = describe_incomplete_archive(archive_directory, result.error->message);
  if (result.error->kind == ArchiveError::Kind::kUnavailable) return message;
  print_to_stderr("{}{}\n", kWarningPrefix, message);
  return std::nullopt;
}

void check_kept_steps(const std::filesystem::path& archive_directory, const std::filesystem::path& data_directory) {
  StoredCluster stored({data_directory, archive_directory});
  std::set<Step> steps = stored.list_unarchived_steps(std::numeric_limits<std::size_t>::max());
  const Step last_step = stored.get_run().committed_step;
  const RetentionState retention = parse_retention_state(stored.get_run().variables);
  // The nodes have just read the last step back, unless it was released before.
  if (last_step > retention.origin_step && last_step <= retention.archived && !steps.contains(last_step)) {
    const std::optional<StepVerification> result = stored.verify_in_archive(stored.read_commit(last_step));
    if (!result || result->min_copies == 0) steps.insert(last_step);
  }
  const std::string loss = describe_final_loss({steps.begin(), steps.end()}, last_step, stored.get_run().variables);
  if (!loss.empty()) throw Error(loss);
}

/// Only the run's own build can resume it, and one that wrote version 1 of the log reads no later manifest or segment.
void check_archive_format(const std::filesystem::path& data_directory) {
  RecordReader reader(
      read_whole_file(*open_directory_read_only(data_directory), kControlLogFileName).value_or(Buffer{}));
  if (reader.read_file_header(kControlLogFileName, std::numeric_limits<std::uint32_t>::max()) != 1) return;
  throw_error(
      "{} holds a run of release 0.1, which could not read what this build would add to its archive. Resume the run "
      "with its own build, or continue it with --from",
      data_directory.string());
}

}  // namespace

std::string describe_unwritable_archive(const std::filesystem::path& archive_directory) {
  if (archive_directory.empty()) return {};
  const std::error_code error = probe_archive_directory(archive_directory);
  return error ? fmt::format("cannot write to the directory {}: {}", archive_directory.string(), error.message()) : "";
}

void prepare_archive_directory(const std::filesystem::path& archive_directory,
                               const std::filesystem::path& data_directory) {
  const std::string message = describe_unwritable_archive(archive_directory);
  if (message.empty()) return;
  std::error_code ignored_error;
  const bool has_run = std::filesystem::exists(archive_directory / kArchiveIdentityName, ignored_error) ||
                       find_stored_identity({data_directory});
  if (!has_run) throw Error(message);
  print_to_stderr("{}{}\n", kWarningPrefix, message);
}

std::optional<std::string> complete_archive(const std::filesystem::path& archive_directory,
                                            const std::filesystem::path& data_directory, const RunStatus& status,
                                            std::optional<TimePoint> time_limit,
                                            const std::function<bool()>& may_retry) {
  if (archive_directory.empty()) return std::nullopt;
  try {
    const StoppedArchiveResult result =
        archive_stopped_nodes(archive_directory, data_directory, status, time_limit, may_retry);
    if (!result.error) return std::nullopt;
    return describe_incomplete_archive(archive_directory, result.error->message);
  } catch (const Error& error) {
    return describe_incomplete_archive(archive_directory, error.what());
  }
}

void check_archive_is_complete(const std::filesystem::path& archive_directory,
                               const std::filesystem::path& data_directory, std::optional<TimePoint> time_limit) {
  if (archive_directory.empty()) return;
  if (!time_limit) return check_kept_steps(archive_directory, data_directory);
  const TimePoint deadline =
      std::max(*time_limit, std::chrono::steady_clock::now() + ArchiveTimeouts{}.min_final_audit);
  std::future<void> result = start_blocking_call([=] { check_kept_steps(archive_directory, data_directory); });
  if (result.wait_until(deadline) != std::future_status::ready) throw Error(describe_final_audit_timeout());
  result.get();
}

std::optional<std::string> contribute_to_archive(const std::filesystem::path& archive_directory,
                                                 const std::filesystem::path& data_directory, TimePoint deadline,
                                                 bool is_resumable) {
  if (archive_directory.empty()) return std::nullopt;
  const auto may_retry = [deadline] { return std::chrono::steady_clock::now() < deadline; };
  StoppedArchiveResult result;
  try {
    result = archive_stopped_nodes(archive_directory, data_directory, std::nullopt, deadline, may_retry);
  } catch (const Error& error) {
    result = {.error = ArchiveError{error.what()}, .has_unreadable_disk = true};
  }
  if (!result.written_steps.is_empty())
    print_to_stderr("archived {} from the nodes' disks\n", result.written_steps.format_steps());
  if (!result.error) return std::nullopt;
  // A resume finds out what the archive lacks, so a stop does not fail for this node's disk.
  if (is_resumable && result.has_unreadable_disk) {
    print_to_stderr("{}this node leaves the archive to the others: {}\n", kWarningPrefix, result.error->message);
    return std::nullopt;
  }
  return report_node_error(archive_directory, result);
}

void archive_killed_node(const std::filesystem::path& archive_directory, const std::filesystem::path& data_directory) {
  if (!exists(data_directory / kControlLogFileName)) return;
  check_archive_format(data_directory);
  const FileHandle lock = lock_stopped_directory(data_directory);
  const StoredCluster stored({data_directory});
  if (!stored.has_run()) return;
  // A killed node that was no voter has not written the commits of its last second.
  const StoredRun& run = stored.get_run();
  const bool is_voter = std::ranges::any_of(
      run.servers, [&](const Server& server) { return server.is_voter && server.disk == run.disk; });
  if (is_voter) mark_last_step(data_directory, run);
  const StoppedArchiveResult result = archive_stopped_nodes(
      archive_directory, data_directory, std::nullopt, std::nullopt, [] { return false; },
      /*knows_last_step=*/is_voter);
  if (const std::optional<std::string> failure = report_node_error(archive_directory, result)) throw Error(*failure);
}

StepSet list_pending_steps(const std::filesystem::path& archive_directory,
                           const std::vector<std::filesystem::path>& data_directories) {
  std::vector<std::filesystem::path> directories = data_directories;
  directories.push_back(archive_directory);
  StoredCluster stored(directories);
  const RetentionState retention = parse_retention_state(stored.get_run().variables);
  std::set<Step> steps = stored.list_unarchived_steps(kMaxStatusPartCount, /*needs_node_copies=*/true);
  // A recomputation may have found the archived copy of such a step corrupt.
  for (const std::uint64_t value : retention.unreleased_steps) {
    const std::optional<StepVerification> result = stored.verify_in_archive(stored.read_commit({value}));
    if (result && result->min_copies == 0 && stored.is_saved_on_nodes({value})) steps.insert(Step{value});
  }
  const Step last_step = stored.get_node_step();
  const std::vector<Step>& archived_steps = stored.get_archived_steps();
  const bool is_ahead = archived_steps.empty() || last_step > archived_steps.back();
  if (is_ahead && last_step > retention.origin_step) steps.insert(last_step);
  return StepSet(steps);
}

}  // namespace nudge
