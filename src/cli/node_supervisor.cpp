#include "cli/node_supervisor.h"

#include <cstdio>

#include "cli/output.h"
#include "cli/progress.h"
#include "observability/timeline_file.h"
#include "platform/blocking_call.h"

namespace nudge {
namespace {

using namespace std::chrono_literals;

/// A paused run may be unable to log a stop. The node then exits on its own, which loses no committed step.
constexpr Duration kStopTimeout = 3s;
/// After the end, for clients that are between two nodes.
constexpr Duration kLingerTime = 2s;
/// After the end, the archive needs the log. A node exits once this many checks have found that unavailable.
constexpr int kMaxBlockedCheckCount = 8;
constexpr Duration kArchiveCheckInterval = 1s;
/// A node that was evicted after the end looks for the cluster for this long.
constexpr Duration kRejoinTimeout = 8s;
/// The run may also have ended while the program was being executed again, but all nodes may just be restarting.
constexpr Duration kReexecutedRejoinTimeout = 90s;
/// For the report and the timeline, which are written on the event loop.
constexpr Duration kOutputFileTimeout = 10s;
/// The stop begins a tenth of --wall-time before it ends, and at most this long, to leave time for the archive.
constexpr Duration kMaxWallTimeMargin = 10min;

}  // namespace

NodeSupervisor::NodeSupervisor(const NodeConfig& config, ProcessState& state, Host& host, Node& node,
                               Telemetry& telemetry, ClientService& service)
    : config_(config),
      state_(state),
      host_(host),
      node_(node),
      telemetry_(telemetry),
      service_(service),
      setup_time_(std::chrono::steady_clock::now() - state.start_time),
      wall_timer_(host.get_event_loop(), [this] { request_stop("the wall time is nearly over"); }),
      stop_timer_(host.get_event_loop(), [this] { exit_if_stop_is_blocked(); }),
      linger_timer_(host.get_event_loop(), [this] { exit_if_ready(); }),
      archive_timer_(host.get_event_loop(), [this] { exit_if_archive_is_blocked(); }),
      rejoin_timer_(host.get_event_loop(), [this] { exit_if_cluster_is_gone(); }) {
  for (const int signal_number : kStopSignals) {
    host.set_signal_handler(signal_number,
                            [this, signal_number] { request_stop(describe_stop_signal(config_.name, signal_number)); });
  }
  telemetry.add_final_callback([this] { begin_exit(); });
  node.add_observer(*this);
}

void NodeSupervisor::start() {
  if (state_.is_reexecuted) rejoin_timer_.start(kReexecutedRejoinTimeout);
  if (state_.end_status) rejoin_timer_.start(kRejoinTimeout);
  if (state_.stop_reason) return request_stop(*state_.stop_reason);
  if (const std::optional<int> signal_number = state_.signal_latch.poll_signal()) {
    return request_stop(describe_stop_signal(config_.name, *signal_number));
  }
  if (config_.process.wall_time_s <= 0) return;
  const Duration wall_time = from_seconds(config_.process.wall_time_s);
  const TimePoint stop_time = state_.start_time + wall_time - std::min(wall_time / 10, kMaxWallTimeMargin);
  wall_timer_.start(std::max<Duration>(stop_time - std::chrono::steady_clock::now(), 0s));
}

void NodeSupervisor::on_view(const ViewPointer& /*view*/) {
  final_step_ = node_.get_control().get_settings().final_step;
  state_.is_reexecuted = false;
}

void NodeSupervisor::on_status_change() {
  const RunStatus status = node_.get_control().get_status();
  if (has_ended(status.state) && (!end_status_ || status.state == RunState::kFailed)) {
    state_.end_status = end_status_ = status;
    if (state_.end_totals.step_count == 0) state_.end_totals = telemetry_.get_totals();
  }
  const std::string summary = fmt::format("{} {}", static_cast<int>(status.state), status.reason);
  if (std::exchange(printed_status_, summary) == summary || has_ended(status.state)) return;
  std::fputs(fmt::format("{}: {}\n", config_.name, format_status(status)).c_str(), stderr);
}

void NodeSupervisor::request_stop(const std::string& reason) {
  if (!state_.stop_reason) state_.stop_reason = reason;
  if (end_status_) return exit_if_ready();
  node_.get_control().request_stop(reason);
  stop_timer_.start_unless_pending(kStopTimeout);
}

void NodeSupervisor::exit_if_stop_is_blocked() {
  if (end_status_) return;
  const RunStatus status = node_.get_control().get_status();
  if (status.state != RunState::kPaused || (state_.end_status && rejoin_timer_.is_pending()))
    return stop_timer_.start(kStopTimeout);
  host_.get_process().exit(ExitCode::kResumable, fmt::format("{}, while the run was {}",
                                                             state_.stop_reason.value_or(""), format_status(status)));
}

void NodeSupervisor::begin_exit() {
  write_report();
  write_timeline();
  linger_timer_.start(kLingerTime);
  const auto on_archive_complete = [this] {
    is_archive_complete_ = true;
    exit_if_ready();
  };
  const bool has_failed = end_status_.value().state == RunState::kFailed;
  if (!final_step_ || (has_failed && config_.run.archive_directory.empty())) return on_archive_complete();
  node_.get_storage().prepare_exit(on_archive_complete);
  if (!config_.run.archive_directory.empty()) archive_timer_.start(kArchiveCheckInterval);
}

void NodeSupervisor::exit_if_archive_is_blocked() {
  if (is_archive_complete_) return;
  blocked_check_count_ = node_.get_control().is_log_available() ? 0 : blocked_check_count_ + 1;
  if (blocked_check_count_ < kMaxBlockedCheckCount) return archive_timer_.start(kArchiveCheckInterval);
  if (end_status_.value().state == RunState::kFailed) {
    is_archive_complete_ = true;
    return exit_if_ready();
  }
  exit_without_archive(end_status_.value().committed_step);
}

void NodeSupervisor::exit_if_cluster_is_gone() {
  if (end_status_ || final_step_) return;
  if (node_.get_control().is_log_available()) return rejoin_timer_.start(kRejoinTimeout);
  if (!state_.end_status) {
    return host_.get_process().exit(ExitCode::kResumable, "this node found no running cluster after its restart");
  }
  const RunStatus& status = *state_.end_status;
  write_report();
  config_.run.archive_directory.empty() ? exit_with_outcome(status) : exit_without_archive(status.committed_step);
}

void NodeSupervisor::exit_without_archive(Step step) {
  host_.get_process().exit(ExitCode::kResumable,
                           fmt::format("too few nodes remain to confirm that step {} is archived. It is on the nodes' "
                                       "disks, and the same command archives it",
                                       step));
}

void NodeSupervisor::write_report() {
  if (config_.run.workload.report_path.empty()) return;
  RunTotals totals = telemetry_.get_totals();
  if (totals.step_count < state_.end_totals.step_count) totals = state_.end_totals;
  state_.end_totals = totals;
  totals.startup_time += setup_time_;
  try {
    const std::filesystem::path& path = config_.run.workload.report_path;
    call_with_timeout(path, kOutputFileTimeout, [path, totals] { write_report_file(path, totals); });
  } catch (const std::exception& error) {
    fmt::print(stderr, "error: {}\n", error.what());
    is_report_failed_ = true;
  }
}

void NodeSupervisor::write_timeline() const {
  if (!final_step_) return;
  try {
    const std::filesystem::path path = config_.data_directory / kTimelineFileName;
    call_with_timeout(path, kOutputFileTimeout,
                      [path, content = encode_timeline_file({telemetry_.get_timeline(), telemetry_.get_totals()})] {
                        OutputFile file(path);
                        file.write(content);
                        file.commit();
                      });
  } catch (const std::exception& error) {
    fmt::print(stderr, "warning: {}\n", error.what());
  }
}

void NodeSupervisor::exit_if_ready() {
  if (!is_archive_complete_ || (linger_timer_.is_pending() && !state_.stop_reason)) return;
  service_.wait_for_clients([this] { exit_with_outcome(end_status_.value()); });
}

void NodeSupervisor::exit_with_outcome(const RunStatus& status) {
  const Step final_step = final_step_.value_or(Step{config_.run.workload.step_count.value_or(0)});
  host_.get_process().exit(is_report_failed_ ? ExitCode::kFailed : get_exit_code(status, final_step),
                           format_outcome(status, final_step));
}

}  // namespace nudge
