#include "supervisor/local_run.h"

#include <csignal>

#include "archive/archiver.h"
#include "client/endpoint_file.h"
#include "client/secret.h"
#include "invocation/output.h"
#include "invocation/progress.h"
#include "invocation/setting_options.h"
#include "membership/start_check.h"
#include "observability/snapshot_collector.h"
#include "platform/inherited_state.h"
#include "platform/process_tuning.h"
#include "stored_run/archive_directory.h"
#include "stored_run/source_options.h"
#include "stored_run/step_recomputation.h"
#include "supervisor/crash_report.h"
#include "supervisor/exit_deadlines.h"
#include "supervisor/local_cluster.h"
#include "supervisor/resume.h"
#include "supervisor/run_follower.h"

namespace nudge {
namespace {

/// A copy has the original's stored --archive, so both clusters would write to it.
void check_archive_is_not_inherited(const LocalRunOptions& options) {
  const RunOptions& run = options.run;
  if (run.archive_directory.empty() || run.settings.named.contains(kArchiveSetting)) return;
  if (is_original_directory(options.directory)) return;
  throw Error(describe_inherited_archive(options.directory, run.archive_directory));
}

/// A copy stays one until its logs no longer have the original's --archive, unless this invocation names that archive.
void claim_if_archive_is_stored(const LocalRunOptions& options) {
  if (is_original_directory(options.directory)) return;
  const StoredCluster stored({options.directory});
  const std::filesystem::path archive = stored.has_run() ? get_archive_directory(stored.get_run().variables) : "";
  if (archive.empty() || archive == options.run.archive_directory) claim_run_directory(options.directory);
}

/// True if the nodes have abandoned the archive, and no time remains for another attempt.
bool has_archive_timed_out(const LocalRunOptions& options, std::optional<TimePoint> time_limit) {
  if (!time_limit || std::chrono::steady_clock::now() < *time_limit) return false;
  const StoredCluster stored({options.directory});
  return stored.has_run() && kArchiveFailureVariable.is_set(stored.get_run().variables);
}

/// After the nodes have exited.
void save_dashboard(const LocalRunOptions& options, const RunStatus& status) {
  // The directories of the nodes, as this process holds the lock on their parent.
  ClusterLocation location;
  for (const auto& entry : std::filesystem::directory_iterator(options.directory)) {
    if (entry.is_directory()) location.directories.push_back(entry.path());
  }
  try {
    DashboardSnapshot snapshot = SnapshotCollector(location).collect_snapshot();
    if (snapshot.timelines.empty() && std::filesystem::is_regular_file(options.dashboard_path) &&
        status.committed_step >= snapshot.cluster.final_step) {
      throw_error("the nodes have no timeline of the finished run, so {} is kept", options.dashboard_path.string());
    }
    snapshot.cluster.status = status;
    write_text_file(options.dashboard_path, format_dashboard_page(build_dashboard_data(snapshot)));
  } catch (const Error& error) {
    print_to_stderr("no dashboard was written: {}\n", error.what());
  }
}

}  // namespace

ExitCode run_local_cluster(const LocalRunOptions& arguments, const ApplicationFactory& create_application) {
  const TimePoint start_time = std::chrono::steady_clock::now();
  redirect_application_output();
  ignore_broken_pipes();
  LocalRunOptions options = arguments;
  options.directory = std::filesystem::absolute(options.directory);
  check_source_is_separate(options.run, options.directory);
  EndpointFile endpoint_file(options.directory);
  endpoint_file.publish({.is_starting = true});
  const std::filesystem::path& report_path = options.run.workload.report_path;
  check_output_path(report_path);
  check_output_path(options.dashboard_path);
  plan_cluster_recomputation(options.run, create_application);
  initialize_settings(options.run, options.process.consumers);
  keep_stored_settings(options.directory, options.run);
  check_archive_is_not_inherited(options);
  prepare_archive_directory(options.run.archive_directory, options.directory);
  keep_stored_settings(options.run.archive_directory, options.run);
  check_archive_interval(options.run);
  prepare_run_source(options.directory, options.run, create_application);
  const Workload workload = load_or_resume_workload(options.directory, options.run, create_application);
  const bool is_copied = !is_original_directory(options.directory);
  const std::filesystem::path secret_file =
      prepare_run_secret(options.directory, StoredCluster({options.directory}).has_run());
  claim_if_archive_is_stored(options);
  apply_default_memory_budget(options.run, options.directory, options.run.node_count);
  raise_descriptor_limit();
  if (options.run.settings.is_resume)
    print_to_stderr("settings: {}\n", format_settings_text(format_settings(options.run)));

  install_stop_handlers();
  LocalCluster nodes(options.directory, is_copied, secret_file, options.run, options.process);
  endpoint_file.publish({.addresses = nodes.list_addresses(), .secret_file = secret_file, .is_starting = true});
  RunStatus status;
  std::optional<std::string> exit_failure;
  {
    RunFollower follower(workload.final_step, nodes,
                         options.process.wall_time_s > 0 || options.process.max_pause_s > 0);
    const std::optional<RunStatus> reported_status =
        follower.follow_nodes(secret_file, endpoint_file, [&] { claim_run_directory(options.directory); });
    const bool is_complete =
        reported_status && (reported_status->committed_step >= workload.final_step ||
                            get_exit_code(*reported_status, workload.final_step) == ExitCode::kFinished);
    exit_failure = follower.wait_for_nodes(is_complete || !options.run.archive_directory.empty());
    nodes.send_signal(SIGKILL);
    status = reported_status ? *reported_status : follower.follow_directories(options.directory);
  }
  claim_if_archive_is_stored(options);

  const ExitCode code = get_exit_code(status, workload.final_step);
  if (!report_path.empty()) {
    const std::optional<std::string> report = nodes.read_report();
    if (report) write_text_file(report_path, *report);
    if (!report) print_to_stderr("no report was written, as no node saw the end of the run\n");
  }
  if (!options.dashboard_path.empty()) save_dashboard(options, status);
  const std::optional<TimePoint> time_limit = find_wall_deadline(start_time, options.process.wall_time_s);
  const TimePoint deadline = compute_retry_deadline(time_limit, code == ExitCode::kResumable);
  // Nodes that have failed may have done so after their own retries.
  const bool has_failed = code == ExitCode::kFailed || exit_failure;
  const auto may_retry = [&] {
    return !has_failed && !is_abort_requested() && std::chrono::steady_clock::now() < deadline;
  };
  const std::optional<std::string> archive_failure =
      is_abort_requested() || (has_failed && has_archive_timed_out(options, time_limit))
          ? std::nullopt
          : complete_archive(options.run.archive_directory, options.directory, status, time_limit, may_retry);
  if (code == ExitCode::kFailed) {
    print_node_crash_report(options.directory, status.reason);
    throw Error(format_outcome(status, workload.final_step));
  }
  if (exit_failure) throw Error(*exit_failure);
  if (archive_failure) throw Error(*archive_failure);
  if (code == ExitCode::kFinished)
    check_archive_is_complete(options.run.archive_directory, options.directory, time_limit);
  print_to_stderr("{}\n", format_outcome(status, workload.final_step));
  return code;
}

}  // namespace nudge
