#include "simulator/testing/unattended_job.h"

#include <deque>

#include "supervisor/restart_policy.h"

namespace nudge {
namespace {

using namespace std::chrono_literals;

constexpr Duration kJobPollInterval = 500ms;
constexpr WatchdogTimeouts kJobWatchdogTimeouts{.hang = 20s};
/// Longer than any pause that restarts can end: a hang, the restart, and a wait for absent voters.
constexpr Duration kJobMaxPause = 120s;
/// Within which a job without faults commits a step or ends. It allows a recomputation.
constexpr Duration kJobProgressTimeout = 600s;

bool has_final_commit(SimulatedCluster& cluster) {
  return cluster.get_acknowledged_step() == cluster.get_options().node.control.settings.final_step;
}

/// The checkers inspect the nodes of a finished run.
void exit_unless_finished(SimulatedCluster& cluster, Machine& machine) {
  if (!has_final_commit(cluster)) machine.get_platform().process.exit(ExitCode::kResumable, "the job stops");
}

class UnattendedJob {
 public:
  UnattendedJob(SimulationRun& run, std::uint64_t seed)
      : run_(run), cluster_(run.get_cluster()), simulator_(cluster_.get_simulator()), random_(mix_bits(seed + 11)) {}

  void run_job() {
    const auto has_commit = [this] { return cluster_.get_acknowledged_step() > Step{}; };
    NUDGE_CHECK(simulator_.run_until(has_commit, kJobProgressTimeout));
    start_tasks();
    for (std::uint64_t count = random_.draw_integer(3, 20); count > 0 && !is_finished(); --count) {
      inject_fault();
      const Duration end_time = simulator_.get_time() + random_.draw_log_uniform(500ms, 200s);
      while (simulator_.get_time() < end_time && !is_finished()) poll_tasks();
    }
    while (!is_finished()) poll_tasks();
    for (Task& task : tasks_) {
      task.machine->resume();
      if (!task.machine->is_running()) cluster_.start_node(*task.machine);
    }
  }

 private:
  enum class Phase : std::uint8_t { kRunning, kRestarting, kEnded };

  /// The watchdog of one machine, and the state of its process.
  struct Task {
    Machine* machine = nullptr;
    Phase phase = Phase::kRunning;
    Duration deadline{};  ///< Of the restart delay, or of a hang.
    RestartLimit restart_limit{kJobWatchdogTimeouts.restart_period};
    RejoinGate gate;
    PauseMeter pause_meter;
    bool is_stopping = false;
    std::size_t hooked_incarnation = 0;
  };

  [[nodiscard]] bool is_finished() { return has_final_commit(cluster_); }
  void log_event(const Machine& machine, const char* event) {
    simulator_.log(LogLevel::kWarning, simulator_.get_time(), "job", fmt::format("{} {}", machine.get_name(), event));
  }

  void start_tasks() {
    tasks_.clear();
    for (MachineIndex index = 0; index < simulator_.get_machine_count(); ++index) {
      Machine& machine = *tasks_.emplace_back(Task{&simulator_.get_machine(index)}).machine;
      if (!machine.is_running()) cluster_.start_node(machine);
    }
    has_lost_task_ = is_stopping_ = false;
    progress_time_ = simulator_.get_time();
  }

  void inject_fault() {
    progress_time_ = last_fault_time_ = simulator_.get_time();
    const double choice = random_.draw_fraction();
    const std::size_t max_count = random_.draw_boolean(0.7) ? 2 : tasks_.size();
    for (std::size_t count = random_.draw_integer(1, max_count); count > 0; --count) {
      Task& task = tasks_[random_.draw_index(tasks_.size())];
      if (task.phase == Phase::kEnded) continue;
      if (choice < 0.6) {
        kill_process(task);
      } else if (choice < 0.8 && task.machine->is_running()) {
        log_event(*task.machine, "hangs");
        task.machine->pause();
        task.deadline = simulator_.get_time() + kJobWatchdogTimeouts.hang;
      } else {
        log_event(*task.machine, "loses power until the next job");
        task.machine->cut_power();
        task.phase = Phase::kEnded;
        has_lost_task_ = true;
      }
    }
  }

  void kill_process(Task& task) {
    log_event(*task.machine, "is killed");
    task.machine->kill();
    const bool is_restarted = !is_stopping_ && task.restart_limit.admit_restart(TimePoint(simulator_.get_time()));
    has_lost_task_ |= !is_restarted;
    task = {.machine = task.machine,
            .phase = is_restarted ? Phase::kRestarting : Phase::kEnded,
            .deadline = simulator_.get_time() + kJobWatchdogTimeouts.restart_delay,
            .restart_limit = task.restart_limit};
  }

  void poll_tasks() {
    const Step former_step = cluster_.get_acknowledged_step();
    run_.run_for(kJobPollInterval);
    const Duration now = simulator_.get_time();
    if (cluster_.get_acknowledged_step() > former_step) progress_time_ = now;
    if (now - progress_time_ > kJobProgressTimeout)
      throw_error("unattended job: it neither commits nor ends{}", cluster_.describe_nodes());
    for (Task& task : tasks_) {
      if (task.phase == Phase::kRestarting && now >= task.deadline && task.gate.may_rejoin(list_statuses())) {
        task.phase = Phase::kRunning;
        cluster_.start_node(*task.machine);
      } else if (task.phase == Phase::kRunning) {
        poll_process(task);
      }
    }
    if (std::ranges::all_of(tasks_, [](const Task& task) { return task.phase == Phase::kEnded; })) start_tasks();
  }

  void poll_process(Task& task) {
    Machine& machine = *task.machine;
    if (machine.get_exit_status()) task.phase = Phase::kEnded;
    if (machine.is_paused() && simulator_.get_time() >= task.deadline) return kill_process(task);
    Node* node = machine.is_paused() ? nullptr : SimulatedCluster::find_node(machine);
    if (node == nullptr) return;
    ControlPlane& control = node->get_control();
    if (!task.is_stopping &&
        task.pause_meter.add_interval(control.get_status().state, kJobPollInterval) > kJobMaxPause) {
      if (!has_lost_task_ && simulator_.get_time() - last_fault_time_ > kJobMaxPause)
        throw_error("unattended job: it stays paused although all nodes were restarted{}", cluster_.describe_nodes());
      log_event(machine, "has been paused for too long");
      task.is_stopping = is_stopping_ = true;
    }
    if (std::exchange(task.hooked_incarnation, machine.get_incarnation_count()) != machine.get_incarnation_count()) {
      control.set_exit_hooks(
          {.complete_invocation = [](const auto& callback) { callback(); },
           .exit_process = [&cluster = cluster_, &machine](ExitCause) { exit_unless_finished(cluster, machine); }});
    }
    if (task.is_stopping) control.request_exit("the pause has exceeded its limit");
  }

  [[nodiscard]] std::vector<RunStatus> list_statuses() {
    std::vector<RunStatus> statuses;
    for (const Machine* machine : cluster_.list_running_machines()) {
      if (!machine->is_paused()) statuses.push_back(SimulatedCluster::find_node(*machine)->get_control().get_status());
    }
    return statuses;
  }

  SimulationRun& run_;
  SimulatedCluster& cluster_;
  Simulator& simulator_;
  SeededRandom random_;
  std::deque<Task> tasks_;
  bool has_lost_task_ = false;  ///< A node of this job will not be restarted.
  bool is_stopping_ = false;
  Duration progress_time_{};
  Duration last_fault_time_{};
};

}  // namespace

void run_unattended_job(SimulationRun& run, std::uint64_t seed) { UnattendedJob(run, seed).run_job(); }

}  // namespace nudge
