#include "supervisor/resume.h"

#include "archive/archive_owner.h"
#include "client/operations.h"
#include "consensus/run_origin.h"
#include "invocation/run_identity.h"
#include "platform/linux_disk.h"
#include "storage/segment_format.h"
#include "supervisor/local_cluster.h"

namespace nudge {
namespace {

/// A new run would mix its records with these, and its retention would delete them.
void check_no_segments(const std::filesystem::path& directory) {
  for (const std::uint32_t index : list_node_directories(directory)) {
    for (const auto& entry : std::filesystem::directory_iterator(directory / format_node_name(index))) {
      if (!is_segment_name(entry.path())) continue;
      throw_error(
          "{} has records of a run, but no node has a readable control.log. Restore one, or give a new --data-dir",
          entry.path().parent_path().string());
    }
  }
}

/// Zero if `directory` holds no run.
Step find_stored_step(const std::filesystem::path& directory) {
  const StoredCluster stored({directory});
  return stored.has_run() ? stored.get_run().committed_step : Step{};
}

/// The nodes resume from their disks if those hold a run, which would take back the archive's later commits.
void check_archive_is_not_newer(const std::filesystem::path& directory,
                                const std::filesystem::path& archive_directory) {
  if (archive_directory.empty()) return;
  const Step node_step = find_stored_step(directory);
  const Step archived_step = find_stored_step(archive_directory);
  if (node_step == Step{} || node_step >= archived_step) return;
  throw_error("{} ends at step {}, but the --archive directory has step {}. Give a new --data-dir to resume from there",
              directory.string(), node_step, archived_step);
}

/// An archive names its run before it has a step.
std::optional<RunIdentity> find_claimed_identity(const std::filesystem::path& archive_directory) {
  if (!std::filesystem::is_directory(archive_directory)) return std::nullopt;
  const std::optional<RunKey> key = find_archive_key(*open_directory_read_only(archive_directory));
  return key ? std::optional(key->identity) : std::nullopt;
}

}  // namespace

Workload load_or_resume_workload(const std::filesystem::path& directory, RunOptions& run,
                                 const ApplicationFactory& create_application) {
  if (run.node_count == 0) run.node_count = static_cast<std::uint32_t>(list_node_directories(directory).size());
  if (run.node_count == 0) throw_error("--nodes is required, as {} holds no run", directory.string());
  const std::optional<RunIdentity> stored = find_stored_identity({directory, run.archive_directory});
  const std::optional<RunIdentity> claimed = stored ? stored : find_claimed_identity(run.archive_directory);
  const std::uint64_t default_scale = claimed ? find_scale(*claimed).value_or(run.node_count) : run.node_count;
  Workload workload = load_workload(run.workload, default_scale, create_application);
  print_application_warnings(workload);
  run.workload.scale = workload.scale;
  if (!StoredCluster({directory}).has_run()) check_no_segments(directory);
  if (!stored) {
    if (run.source.directories.empty()) std::ignore = workload.application->check_initial_data({});
    return workload;
  }
  const std::string difference =
      describe_identity_difference(*stored, build_run_identity(*workload.application, workload.scale));
  if (!difference.empty()) throw_error("cannot resume the stored run: {}. {}", difference, kContinuationAdvice);
  check_input_files(directory);
  check_input_files(run.archive_directory);
  check_archive_is_not_newer(directory, run.archive_directory);
  return workload;
}

}  // namespace nudge
