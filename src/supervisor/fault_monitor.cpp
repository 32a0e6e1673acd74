#include "supervisor/fault_monitor.h"

#include <algorithm>

#include "supervisor/crash_report.h"

namespace nudge {
namespace {

/// A task is overdue after this fraction of its timeout, so that all nodes know of each other's before any acts.
constexpr int kOverdueTimeDivisor = 3;
/// The time of the longest overdue task that has finished.
constexpr Variable<Duration> kLongestTaskVariable{"tasks/longest_ns"};

}  // namespace

FaultMonitor::FaultMonitor(const NodeConfig& config, const Workload& workload, ProcessState& state, Host& host,
                           Node& node, const std::string& secret)
    : config_(config),
      workload_(workload),
      state_(state),
      host_(host),
      node_(node),
      workers_(host.get_executor().get_worker_count()),
      tick_timer_(host.get_event_loop(), [this] { handle_tick(); }),
      relay_(node, secret),
      crash_reporter_(std::in_place, [this](const CallFault& fault) { handle_fault(fault); }) {
  node.add_observer(*this);
}

void FaultMonitor::finish_reports() {
  CrashReporter::set_emergency_restart(nullptr);
  crash_reporter_.reset();
}

void FaultMonitor::on_view(const ViewPointer& view) {
  view_ = view;
  relay_.select_recipients(*view);
  if (state_.first_epoch == Epoch{}) {
    state_.first_epoch = find_first_epoch(node_.get_control().get_variables(), *view);
    if (view->get_id(0) == host_.get_process().get_node_id()) erase_earlier_invocations();
  }
  {
    const std::lock_guard guard(reporter_mutex_);
    reporter_state_ = static_cast<const ImageState&>(state_);
    incident_template_ = {.node_name = config_.name,
                          .node_id = host_.get_process().get_node_id(),
                          .epoch = view->get_epoch(),
                          .step = view->get_base_step() + 1};
  }
  if (!tick_timer_.is_pending()) {
    tick_timer_.start(state_.timeouts.monitor_tick);
    // The previous image may have been unable to.
    if (!state_.incidents.empty()) publish_incidents();
  }
  on_status_change();
}

void FaultMonitor::on_commit(const CommitRecord& commit) {
  const std::lock_guard guard(reporter_mutex_);
  incident_template_.step = commit.step + 1;
}

void FaultMonitor::on_status_change() {
  if (!view_) return;
  {
    const Step step = node_.get_control().get_status().get_completed_step() + 1;
    const std::lock_guard guard(reporter_mutex_);
    incident_template_.step = step;
  }
  IncidentLog log = read_incident_log();
  // Before the first task, so that a node whose incidents never reach the log does not restart forever.
  if (phase_ != Phase::kLeaving) log.replace_incidents_of(config_.name, state_.incidents);
  if (const auto failure = log.find_step_failure()) node_.fail_step(failure->step, failure->reason);
}

void FaultMonitor::handle_fault(const CallFault& fault) {
  if (!fault.is_fatal()) {
    // The run reports the earliest step that fails.
    if (reported_exception_step_ && *reported_exception_step_ <= fault.call->get_step()) return;
    reported_exception_step_ = fault.call->get_step();
  }
  CrashReport report(fault, workload_);
  if (fault.is_fatal()) handle_crash(fault, report.get_call_description());
  report.publish_backtrace(config_.data_directory);
  report.copy_task_inputs(config_.run.workload);
  report.publish_saved_task(config_.data_directory);
}

void FaultMonitor::handle_crash(const CallFault& fault, const std::string& task) {
  Incident incident = create_incident();
  if (incident.epoch == Epoch{}) throw_error("the application {} before the node joined", fault.describe_cause());
  if (fault.kind == CallFault::Kind::kOutOfMemory) incident.kind = Incident::Kind::kOutOfMemory;
  if (fault.kind == CallFault::Kind::kInterruption) incident.kind = Incident::Kind::kTimeout;
  if (fault.call != nullptr) incident.step = fault.call->get_step();
  incident.task = task;
  incident.cause = fault.describe_cause();
  {
    const std::lock_guard guard(reporter_mutex_);
    reporter_state_.incidents.push_back(incident);
    CrashReporter::set_emergency_restart(reporter_state_.prepare_reexecution());
    if (incident.is_crash()) relay_.send_incidents(reporter_state_.incidents);
  }
  host_.get_event_loop().post([this, incident] {
    if (phase_ == Phase::kLeaving) return;
    incident_ = incident;
    begin_leaving();
  });
}

void FaultMonitor::handle_tick() {
  tick_timer_.start(state_.timeouts.monitor_tick);
  CrashReporter::report_liveness();
  // The NodeSupervisor ends the process, after the archive is complete.
  if (state_.end_status) return;
  if (phase_ == Phase::kLeaving) return leave_if_due();
  update_stalled_times();
  phase_ == Phase::kOverdue ? check_overdue_job() : check_for_overdue_job();
}

void FaultMonitor::update_stalled_times() {
  for (std::size_t index = 0; index < workers_.size(); ++index) {
    WorkerWatch& worker = workers_[index];
    const std::optional<std::uint64_t> count = host_.get_executor().get_progress_count(index);
    worker.stalled_time =
        count == worker.progress_count ? worker.stalled_time + state_.timeouts.monitor_tick : Duration{};
    worker.progress_count = count.value_or(worker.progress_count);
  }
}

void FaultMonitor::check_for_overdue_job() {
  const auto worker = std::ranges::max_element(workers_, {}, &WorkerWatch::stalled_time);
  if (worker->stalled_time <
      std::max(from_seconds(config_.process.task_timeout_s) / kOverdueTimeDivisor, get_longest_task_time() * 5 / 4)) {
    return;
  }
  phase_ = Phase::kOverdue;
  overdue_worker_index_ = worker - workers_.begin();
  incident_ = create_incident();
  incident_.kind = Incident::Kind::kOverdue;
  host_.get_executor().inspect_call(overdue_worker_index_, [this](const ApplicationCall& call) {
    incident_.task = call.describe_call(*workload_.application, true);
    incident_.step = call.get_step();
  });
  incident_.elapsed_time = worker->stalled_time;
  incident_.cause = fmt::format("has been running for over {} s", to_seconds(worker->stalled_time));
  host_.get_process().log(LogLevel::kWarning, incident_.format_message());
  publish_incidents();
}

void FaultMonitor::check_overdue_job() {
  const Duration stalled_time = workers_[overdue_worker_index_].stalled_time;
  if (stalled_time < incident_.elapsed_time) {
    const Duration task_time = incident_.elapsed_time + 2 * state_.timeouts.monitor_tick;
    host_.get_process().log(LogLevel::kInfo,
                            fmt::format("{} finished within {} s", incident_.task, to_seconds(task_time)));
    if (task_time > get_longest_task_time()) {
      node_.get_control().submit_variable(kLongestTaskVariable.create_command(task_time));
    }
    phase_ = Phase::kWatching;
    return publish_incidents();
  }
  incident_.elapsed_time = stalled_time;
  // Without the log no other node could take the task over, or learn of the timeout.
  if (!node_.get_control().is_log_available() ||
      stalled_time < read_incident_log().compute_timeout(incident_, get_base_timeout())) {
    return;
  }
  incident_.kind = Incident::Kind::kTimeout;
  incident_.cause = fmt::format("is being run again, because it did not finish within {} s", to_seconds(stalled_time));
  host_.get_executor().interrupt_worker(overdue_worker_index_);
  begin_leaving();
}

void FaultMonitor::begin_leaving() {
  phase_ = Phase::kLeaving;
  remaining_time_ = state_.timeouts.incident_log;
  state_.incidents.push_back(incident_);
  publish_incidents();
  host_.get_process().log(LogLevel::kWarning, incident_.format_message());
}

void FaultMonitor::leave_if_due() {
  const IncidentLog log = read_incident_log();
  const bool is_logged = std::ranges::any_of(log.list_incidents_of(config_.name), [this](const Incident& logged) {
    return logged.node_id == incident_.node_id && logged.kind == incident_.kind;
  });
  if (is_logged) remaining_time_ = std::min(remaining_time_, state_.timeouts.leave_delay);
  remaining_time_ -= state_.timeouts.monitor_tick;
  if (remaining_time_ > Duration::zero()) return;

  Process& process = host_.get_process();
  // execve would wait for that thread.
  if (!CrashReporter::has_crashed()) {
    return process.exit(ExitCode::kFailed,
                        incident_.format_message() + ". This node exits: the thread does not respond to signals");
  }
  if (log.should_node_exit(incident_, get_longest_task_time())) {
    return process.exit(ExitCode::kFailed, incident_.format_message() + ". This node exits");
  }
  if (!incident_.is_crash() && log.has_enough_healthy_members()) state_.rejoin_delay = state_.timeouts.rejoin_delay;
  process.restart();
}

Incident FaultMonitor::create_incident() const {
  const std::lock_guard guard(reporter_mutex_);
  return incident_template_;
}

void FaultMonitor::publish_incidents() {
  std::vector<Incident> incidents = state_.incidents;
  if (phase_ == Phase::kOverdue) incidents.push_back(incident_);
  node_.get_control().submit_variable(kIncidentVariables[config_.name].create_command(incidents));
}

void FaultMonitor::erase_earlier_invocations() {
  const IncidentLog log = read_incident_log();
  ControlPlane& control = node_.get_control();
  for (const auto& [name, incidents] : kIncidentVariables.list_values(control.get_variables())) {
    if (log.list_incidents_of(name).empty()) control.submit_variable(kIncidentVariables[name].create_erase_command());
  }
}

IncidentLog FaultMonitor::read_incident_log() const {
  const ControlPlane& control = node_.get_control();
  return {control.get_variables(), *view_, control.get_status().committed_step, state_.first_epoch,
          control.get_recovery_point()};
}

Duration FaultMonitor::get_longest_task_time() const {
  return kLongestTaskVariable.get_value(node_.get_control().get_variables());
}

Duration FaultMonitor::get_base_timeout() const {
  return std::max(from_seconds(config_.process.task_timeout_s), 2 * get_longest_task_time());
}

}  // namespace nudge
