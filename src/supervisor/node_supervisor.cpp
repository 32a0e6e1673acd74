#include "supervisor/node_supervisor.h"

#include <cstdio>

#include "consensus/resume_point.h"
#include "invocation/output.h"
#include "invocation/progress.h"
#include "observability/timeline_file.h"
#include "platform/blocking_call.h"
#include "supervisor/exit_deadlines.h"
#include "supervisor/node_watchdog.h"
#include "supervisor/slurm.h"

#include "archive/archive_state.h"

namespace nudge {
namespace {

using namespace std::chrono_literals;

/// Of a running cluster, which bounds the load on the shared file system.
constexpr std::size_t kActivityReporterCount = 7;
/// For the clients to get the announcement of an exit at --max-pause.
constexpr Duration kStopAnnouncementTime = 500ms;

}  // namespace

NodeSupervisor::NodeSupervisor(const NodeConfig& config, ProcessState& state, Host& host, Node& node,
                               Telemetry& telemetry, ClientService& service)
    : config_(config),
      state_(state),
      host_(host),
      node_(node),
      telemetry_(telemetry),
      service_(service),
      wall_timer_(host.get_event_loop(), [this] { request_stop(kWallTimeStopReason); }),
      activity_timer_(host.get_event_loop(), [this] { report_activity(); }),
      progress_timer_(host.get_event_loop(), [this] { check_progress(); }),
      exit_timer_(host.get_event_loop(), [this] { node_.get_control().exit_without_log(); }) {
  if (!state.setup_time) state.setup_time = std::chrono::steady_clock::now() - state.start_time;
  for (const int signal_number : kStopSignals) {
    host.set_signal_handler(signal_number,
                            [this, signal_number] { request_stop(describe_stop_signal(config_.name, signal_number)); });
  }
  node.get_control().set_exit_hooks({.complete_invocation = std::bind_front(&NodeSupervisor::complete_invocation, this),
                                     .exit_process = std::bind_front(&NodeSupervisor::exit_process, this),
                                     .needs_log = !config.run.archive_directory.empty(),
                                     .has_seen_end = state.end_status.has_value(),
                                     .may_have_missed_end = state.is_reexecuted});
  service.set_stop_callback(std::bind_front(&NodeSupervisor::request_stop, this));
  node.add_observer(*this);
}

void NodeSupervisor::start() {
  check_progress();
  if (state_.stop_reason) return request_stop(*state_.stop_reason);
  if (const std::optional<int> signal_number = state_.signal_latch.poll_signal()) {
    return request_stop(describe_stop_signal(config_.name, *signal_number));
  }
  if (state_.stop_heartbeat.is_enabled()) report_activity();
  if (const std::optional<TimePoint> stop_time = find_wall_stop_time(state_.start_time, config_.process.wall_time_s))
    wall_timer_.start(std::max<Duration>(*stop_time - std::chrono::steady_clock::now(), 0s));
}

void NodeSupervisor::on_view(const ViewPointer& view) {
  host_.get_process().log(LogLevel::kDebug, fmt::format("epoch {} begins", view->get_epoch()));
  is_activity_reporter_ = view->find_rank(host_.get_process().get_node_id()).value_or(0) < kActivityReporterCount;
  for (const std::string& consumer : config_.process.consumers) {
    if (final_step_ || kConsumerVariables[consumer].is_set(node_.get_control().get_variables())) continue;
    host_.get_process().log(
        LogLevel::kWarning,
        fmt::format("an added node does not register --consumer {0}: use `watch --consumer {0}`", consumer));
  }
  final_step_ = node_.get_control().get_settings().final_step;
  state_.is_reexecuted = false;
}

void NodeSupervisor::on_commit(const CommitRecord& commit) {
  host_.get_process().log(LogLevel::kDebug, fmt::format("step {} is committed", commit.step));
}

void NodeSupervisor::on_status_change() {
  const RunStatus status = node_.get_control().get_status();
  if (final_step_) final_step_ = node_.get_control().get_settings().final_step;  // end_run lowers it.
  if (has_ended(status.state) && (!end_status_ || status.state == RunState::kFailed)) {
    state_.end_status = end_status_ = status;
    state_.stop_heartbeat.start_updates();
    if (state_.end_totals.step_count == 0) state_.end_totals = telemetry_.get_totals();
  }
  // The reason of a running node is the progress of a recomputation, which changes with every step.
  const bool has_progress = status.state == RunState::kRunning && !status.reason.empty();
  const std::string summary =
      has_progress ? "recomputing" : fmt::format("{} {}", static_cast<int>(status.state), status.reason);
  if (std::exchange(printed_status_, summary) == summary || has_ended(status.state)) return;
  host_.get_process().log(LogLevel::kDebug, format_status(status));
  std::fputs(fmt::format("{}: {}\n", config_.name, format_status(status)).c_str(), stderr);
}

void NodeSupervisor::request_stop(const std::string& reason) {
  if (!state_.stop_reason) state_.stop_reason = reason;
  state_.stop_heartbeat.start_updates();
  service_.announce_stop(reason);
  node_.get_control().request_exit(reason);
}

void NodeSupervisor::report_activity() {
  if (state_.stop_reason || state_.end_status) return;
  const bool is_paused = node_.get_control().get_status().state == RunState::kPaused;
  if (is_paused || is_activity_reporter_) state_.stop_heartbeat.report_activity(is_paused);
  activity_timer_.start(state_.timeouts.activity_interval);
}

void NodeSupervisor::check_progress() {
  progress_timer_.start(state_.timeouts.activity_interval);
  report_to_watchdog(true);
  if (config_.process.max_pause_s == 0 || state_.stop_reason || state_.end_status) return;
  if (state_.pause_meter.add_interval(node_.get_control().get_status().state, state_.timeouts.activity_interval) <=
      from_seconds(config_.process.max_pause_s))
    return;
  state_.stop_heartbeat.report_expired_pause();
  const std::string reason =
      fmt::format("{} has been paused for the --max-pause of {:g} s", config_.name, config_.process.max_pause_s);
  if (node_.get_control().is_log_available()) return request_stop(reason);
  // The run may be healthy, and only this node cut off.
  state_.stop_reason = reason;
  state_.stop_heartbeat.start_updates();
  service_.announce_stop(reason) ? exit_timer_.start(kStopAnnouncementTime) : node_.get_control().exit_without_log();
}

void NodeSupervisor::complete_invocation(const std::function<void()>& callback) {
  if (!telemetry_.is_final()) return telemetry_.add_final_callback([this, callback] { complete_invocation(callback); });
  write_report();
  write_timeline();
  const bool has_failed = end_status_.value().state == RunState::kFailed;
  if (!final_step_ || (has_failed && config_.run.archive_directory.empty())) return callback();
  node_.get_storage().set_archive_deadline(compute_archive_deadline());
  if (const std::optional<TimePoint> deadline = find_exit_deadline())
    node_.get_storage().set_archive_time_limit(*deadline);
  node_.get_storage().prepare_exit([this, callback] {
    state_.is_archive_settled = true;
    callback();
  });
}

std::optional<TimePoint> NodeSupervisor::find_exit_deadline() const {
  return find_wall_deadline(state_.start_time, config_.process.wall_time_s);
}

TimePoint NodeSupervisor::compute_archive_deadline() const {
  const bool is_stopped = get_exit_code(end_status_.value(), final_step_.value()) == ExitCode::kResumable;
  return compute_retry_deadline(find_exit_deadline(), is_stopped, Duration::zero());
}

void NodeSupervisor::exit_process(ExitCause cause) {
  switch (cause) {
    case ExitCause::kCompleted:
      return service_.wait_for_clients(find_exit_deadline(), [this] { exit_with_outcome(end_status_.value()); });
    case ExitCause::kStoppedWhilePaused:
      write_timeline();
      return host_.get_process().exit(ExitCode::kResumable,
                                      fmt::format("{}, while the run was {}", state_.stop_reason.value_or(""),
                                                  format_status(node_.get_control().get_status())));
    case ExitCause::kLogLost:
      return exit_without_log();
  }
}

void NodeSupervisor::exit_without_log() {
  if (!state_.end_status) {
    // srun returns the highest exit code, so kResumable would requeue a run that the crash has failed.
    const bool has_crashed = !state_.incidents.empty() && state_.incidents.back().is_crash();
    return host_.get_process().exit(has_crashed ? ExitCode::kFailed : ExitCode::kResumable,
                                    "this node found no running cluster after its restart");
  }
  const RunStatus status = *state_.end_status;
  if (!telemetry_.is_final()) write_report();
  if (config_.run.archive_directory.empty()) return exit_with_outcome(status);
  host_.get_process().exit(ExitCode::kResumable,
                           fmt::format("too few nodes remain to confirm that step {} is archived. The same command "
                                       "archives it from the nodes' disks, and computes lost records again",
                                       status.committed_step));
}

bool NodeSupervisor::has_invocation_committed() const {
  const std::optional<ResumePoint> point = find_resume_point(node_.get_control().get_variables());
  return point && node_.get_control().get_status().committed_step > point->committed_step;
}

void NodeSupervisor::write_report() {
  if (config_.run.workload.report_path.empty()) return;
  RunTotals totals = telemetry_.get_totals();
  if (totals.first_epoch == Epoch{} || totals.step_count < state_.end_totals.step_count) totals = state_.end_totals;
  if (totals.first_epoch == Epoch{} || (totals.step_count == 0 && has_invocation_committed())) {
    return print_to_stderr("{}: no report was written, as this node joined after the end of the run\n", config_.name);
  }
  state_.end_totals = totals;
  totals.startup_time += state_.setup_time.value_or(Duration::zero());
  try {
    const std::filesystem::path& path = config_.run.workload.report_path;
    call_with_timeout(path, state_.timeouts.output_file, [path, totals] { write_report_file(path, totals); });
  } catch (const std::exception& error) {
    // `run` needs the report of only one node.
    if (config_.is_in_local_cluster)
      return print_to_stderr("{}{}{}\n", kWarningPrefix, kReportWarningPrefix, error.what());
    print_to_stderr("error: {}\n", error.what());
    is_report_failed_ = true;
  }
}

void NodeSupervisor::write_timeline() const {
  if (!final_step_) return;
  const bool has_steps = telemetry_.get_totals().step_count > 0;
  try {
    const std::filesystem::path path = config_.data_directory / kTimelineFileName;
    if (!has_steps && has_invocation_committed()) {
      // This node has joined after the end, so its file is of an earlier invocation.
      return call_with_timeout(path, state_.timeouts.output_file, [path] { std::filesystem::remove(path); });
    }
    // An invocation that starts at the final step keeps the timeline of the one that has computed it.
    if (!has_steps && end_status_.value_or(node_.get_control().get_status()).committed_step >= *final_step_) return;
    const SavedTimeline saved{telemetry_.get_timeline(), telemetry_.get_totals(),
                              find_resumed_generation(node_.get_control().get_variables())};
    call_with_timeout(path, state_.timeouts.output_file, [path, content = encode_timeline_file(saved)] {
      OutputFile file(path);
      file.write(content);
      file.commit();
    });
  } catch (const std::exception& error) {
    print_to_stderr("warning: {}\n", error.what());
  }
}

void NodeSupervisor::exit_with_outcome(const RunStatus& status) {
  const Step final_step = final_step_.value_or(Step{config_.run.workload.step_count.value_or(0)});
  const ExitCode code = get_exit_code(status, final_step);
  // `run` checks the archive itself, also if its nodes have ended without a quorum.
  if (code == ExitCode::kFinished && state_.is_archive_settled && !config_.run.archive_directory.empty() &&
      !config_.is_in_local_cluster) {
    const Variables& variables = node_.get_control().get_variables();
    const std::string loss =
        describe_final_loss(parse_archive_state(variables).lost_steps.list_steps(), status.committed_step, variables);
    if (!loss.empty()) return host_.get_process().exit(ExitCode::kFailed, loss);
  }
  host_.get_process().exit(is_report_failed_ ? ExitCode::kFailed : code, format_outcome(status, final_step));
}

}  // namespace nudge
