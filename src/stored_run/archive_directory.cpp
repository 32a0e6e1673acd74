#include "stored_run/archive_directory.h"

#include <unistd.h>

#include <atomic>
#include <limits>
#include <thread>

#include "archive/archive_owner.h"
#include "archive/archiver.h"
#include "client/endpoint_file.h"
#include "client/stored_cluster.h"
#include "node/invocation_settings.h"
#include "platform/blocking_call.h"
#include "platform/directory.h"
#include "platform/linux_disk.h"
#include "platform/linux_process.h"
#include "storage/timeout_disk.h"
#include "stored_run/offline_archiver.h"

namespace nudge {
namespace {

/// Creates the directory, and returns why it is not writable. Throws Error if its file system does not answer.
std::error_code probe_archive_directory(const std::filesystem::path& directory, Duration timeout = kArchiveTimeout) {
  return call_with_timeout("the --archive directory " + directory.string(), timeout, [directory] {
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

std::string describe_incomplete_archive(const std::filesystem::path& archive_directory, const Error& error) {
  return fmt::format("the --archive directory {} lacks steps, which stay on the nodes' disks: {}",
                     archive_directory.string(), error.what());
}

/// Calls its argument between file operations. It owns all that it uses, since it is left behind if it hangs.
using ArchiveAttempt = std::function<void(const std::function<void()>& report_progress)>;

/// Calls `on_stall` if an operation hangs. Throws Error if that lasts beyond both its timeout and `may_retry`.
void run_attempt(const ArchiveAttempt& attempt, std::optional<TimePoint> time_limit,
                 const std::function<bool()>& may_retry, const std::function<void()>& on_stall) {
  constexpr Duration kStallTime = std::chrono::seconds(5);
  const auto progress_time = std::make_shared<std::atomic<TimePoint>>(std::chrono::steady_clock::now());
  std::future<void> result = start_blocking_call(
      [attempt, progress_time] { attempt([&] { *progress_time = std::chrono::steady_clock::now(); }); });
  while (result.wait_for(std::chrono::seconds(1)) != std::future_status::ready) {
    const TimePoint start_time = *progress_time;
    const Duration wait_time = std::chrono::steady_clock::now() - start_time;
    const Duration timeout = limit_timeout(kArchiveTimeout, start_time, time_limit);
    if (wait_time >= kStallTime) on_stall();
    if (wait_time >= timeout && !may_retry()) throw_error("it has not answered for {:.0f} s", to_seconds(wait_time));
  }
  result.get();
}

/// Repeats `attempt` every second while it throws Error. Rethrows a PermanentArchiveError, or the last Error.
void retry_archiving(const std::filesystem::path& archive_directory, const std::filesystem::path& data_directory,
                     std::optional<TimePoint> time_limit, const std::function<bool()>& may_retry,
                     const ArchiveAttempt& attempt) {
  Step last_step;
  try {
    const StoredCluster stored({data_directory});
    if (stored.has_run()) last_step = stored.get_run().committed_step;
  } catch (const Error& error) {
    throw PermanentArchiveError(error.what());
  }
  if (last_step == Step{}) return;
  bool is_marked = false;
  const auto mark_unarchived_end = [&] {
    if (std::exchange(is_marked, true)) return;
    for (const std::filesystem::path& directory : expand_directories({data_directory}))
      capture_error([&] { DirectoryWriter(directory).replace_file(kUnarchivedEndName, encode(last_step)); });
  };
  for (bool is_first = true;; is_first = false, std::this_thread::sleep_for(std::chrono::seconds(1))) {
    try {
      probe_archive_directory(archive_directory,
                              limit_timeout(kArchiveTimeout, std::chrono::steady_clock::now(), time_limit));
      return run_attempt(attempt, time_limit, may_retry, mark_unarchived_end);
    } catch (const PermanentArchiveError&) {
      throw;
    } catch (const Error& error) {
      mark_unarchived_end();
      if (!may_retry()) throw;
      if (is_first)
        print_to_stderr("{}{}. Retrying\n", kWarningPrefix, describe_incomplete_archive(archive_directory, error));
    }
  }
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
    retry_archiving(archive_directory, data_directory, time_limit, may_retry, [=](const auto& report_progress) {
      archive_remaining_steps(data_directory, archive_directory, status, report_progress);
    });
    return std::nullopt;
  } catch (const Error& error) {
    return describe_incomplete_archive(archive_directory, error);
  }
}

void check_archive_is_complete(const std::filesystem::path& archive_directory,
                               const std::filesystem::path& data_directory, std::optional<TimePoint> time_limit) {
  if (archive_directory.empty()) return;
  if (!time_limit) return check_kept_steps(archive_directory, data_directory);
  const TimePoint deadline = std::max(*time_limit, std::chrono::steady_clock::now() + kMinFinalAuditTimeout);
  std::future<void> result = start_blocking_call([=] { check_kept_steps(archive_directory, data_directory); });
  if (result.wait_until(deadline) != std::future_status::ready) throw Error(describe_final_audit_timeout());
  result.get();
}

std::optional<std::string> contribute_to_archive(const std::filesystem::path& archive_directory,
                                                 const std::filesystem::path& data_directory, TimePoint deadline) {
  if (archive_directory.empty()) return std::nullopt;
  const auto may_retry = [deadline] { return std::chrono::steady_clock::now() < deadline; };
  try {
    retry_archiving(archive_directory, data_directory, deadline, may_retry, [=](const auto& report_progress) {
      const StepSet steps = contribute_remaining_steps(data_directory, archive_directory, report_progress);
      if (!steps.is_empty()) print_to_stderr("archived {} from the nodes' disks\n", steps.format_steps());
    });
  } catch (const PermanentArchiveError& error) {
    print_to_stderr("{}{}\n", kWarningPrefix, describe_incomplete_archive(archive_directory, error));
  } catch (const Error& error) {
    return describe_incomplete_archive(archive_directory, error);
  }
  return std::nullopt;
}

}  // namespace nudge
