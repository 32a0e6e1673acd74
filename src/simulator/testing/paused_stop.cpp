#include "simulator/testing/paused_stop.h"

#include <array>

#include "archive/stopped_archiver.h"
#include "simulator/checkers/paused_stop_checker.h"
#include "simulator/voter_disks.h"

namespace nudge {
namespace {

using namespace std::chrono_literals;

constexpr Duration kPausedStopPollInterval = 100ms;
constexpr Duration kPausedStopTimeout = 1000s;
/// Longer than any temporary fault.
constexpr Duration kPausedStopRetryTime = 150s;

class PausedStop {
 public:
  PausedStop(SimulationRun& run, const ExpectedRun& expected, std::uint64_t seed)
      : run_(run),
        cluster_(run.get_cluster()),
        simulator_(cluster_.get_simulator()),
        expected_(expected),
        random_(seed) {
    for (MachineIndex index = 0; index < simulator_.get_machine_count(); ++index)
      machines_.push_back(&simulator_.get_machine(index));
  }

  std::vector<Step> run_phases() {
    prepare_run();
    // A run that has logged its end is not paused.
    if (!pause_run()) return resume_run(false);
    stop_survivors();
    std::vector<ArchivedNode> archived_nodes;
    for (const Survivor& survivor : survivors_) {
      if (survivor.result && !survivor.result->error) archived_nodes.push_back({survivor.machine, *survivor.head});
      if (survivor.result && survivor.result->error && !is_archive_lost_)
        throw_error("paused stop: {} has failed: {}", survivor.machine->get_name(), survivor.result->error->message);
    }
    check_paused_stop(cluster_, expected_, archived_nodes, consumers_);
    return resume_run(true);
  }

 private:
  struct Survivor {
    Machine* machine = nullptr;
    Duration stop_time{};
    std::size_t stopped_incarnation = 0;
    std::optional<LogHead> head;  ///< Set when the node exits.
    std::vector<std::unique_ptr<StoppedArchiver>> archivers;
    std::optional<StoppedArchiveResult> result;
    bool is_lost = false;  ///< Killed while it archived, and not started again.
  };

  template <typename Condition>
  void wait_until(const Condition& condition, const char* description) {
    for (const Duration deadline = simulator_.get_time() + kPausedStopTimeout; !condition();) {
      if (simulator_.get_time() > deadline) throw_error("paused stop: {}{}", description, cluster_.describe_nodes());
      run_.run_for(kPausedStopPollInterval);
    }
  }

  template <typename Predicate>
  [[nodiscard]] bool test_all_nodes(const Predicate& predicate) {
    const std::vector<Machine*> machines = cluster_.list_running_machines();
    return !machines.empty() && std::ranges::all_of(machines, [&](const Machine* machine) {
      return predicate(SimulatedCluster::find_node(*machine)->get_control());
    });
  }

  void log_event(const std::string& message) {
    simulator_.log(LogLevel::kWarning, simulator_.get_time(), "paused stop", message);
  }

  /// A full archive leaves a backlog of steps and consumers to the stopped nodes.
  void prepare_run() {
    const auto is_claimed = [](ControlPlane& control) {
      return parse_archive_state(control.get_variables()).is_claimed;
    };
    wait_until([&] { return cluster_.list_running_machines() == machines_ && test_all_nodes(is_claimed); },
               "the archive is not claimed");
    for (std::uint64_t count = random_.draw_integer(0, 4); count > 0; --count) {
      if (random_.draw_boolean(0.3)) fill_archive();
      change_consumer(random_.draw_element(std::array{"first", "second"}));
    }
    if (random_.draw_boolean(0.5)) fill_archive();
  }

  void fill_archive() { simulator_.get_archive().capacity_bytes = simulator_.get_archive().get_used_bytes(); }

  /// Registers, moves or removes it.
  void change_consumer(const std::string& name) {
    const bool is_removal = consumers_.contains(name) && random_.draw_boolean(0.5);
    // Some consumers are ahead, so that retention deletes steps.
    const Step position = cluster_.get_acknowledged_step() + random_.draw_index(2 * get_final_step().value);
    const auto consumer = kConsumerVariables[name];
    const std::optional<Step> value = is_removal ? std::nullopt : std::optional(position);
    is_removal ? void(consumers_.erase(name)) : void(consumers_[name] = position);
    ControlPlane& control = SimulatedCluster::find_node(*machines_.front())->get_control();
    if (is_removal) control.submit_variable(kRemovedConsumerVariables[name].create_command(1));
    control.submit_variable(is_removal ? consumer.create_erase_command() : consumer.create_command(position));
    const auto is_logged = [&](ControlPlane& node) { return consumer.find_value(node.get_variables()) == value; };
    wait_until([&] { return test_all_nodes(is_logged); }, "a consumer is not logged");
  }

  [[nodiscard]] Step get_final_step() { return cluster_.get_final_step(); }

  /// Leaves 1 or 2 nodes, or a minority of the voters. Returns false if the run has finished first.
  bool pause_run() {
    const Step step{random_.draw_integer(1, get_final_step().value / 2)};
    simulator_.run_until([&] { return cluster_.get_acknowledged_step() >= step; }, kPausedStopTimeout);
    const bool has_many_survivors = machines_.size() > 5 && random_.draw_boolean(0.8);
    std::vector<Machine*> victims = has_many_survivors ? list_voter_machines(machines_) : machines_;
    const std::size_t count =
        has_many_survivors ? victims.size() / 2 + 1 : victims.size() - 1 - (random_.draw_index(5) > 0);
    while (victims.size() > count) std::erase(victims, random_.draw_element(victims));
    simulator_.run_for(random_.draw_log_uniform(100us, 1s));
    if (random_.draw_boolean(0.8)) wait_for_unacknowledged_commit(victims);
    for (Machine* machine : victims) {
      log_event(machine->get_name() + " dies");
      random_.draw_boolean(0.5) ? machine->kill() : machine->cut_power();
    }
    const auto is_paused = [](ControlPlane& control) { return control.get_status().state == RunState::kPaused; };
    const auto has_logged_end = [&](const Machine* machine) {
      const std::optional<LogHead> head = SimulatedCluster::find_node(*machine)->get_control().build_log_head();
      return head && head->committed_step == get_final_step();
    };
    const auto is_finished = [&] { return std::ranges::any_of(cluster_.list_running_machines(), has_logged_end); };
    wait_until([&] { return is_finished() || test_all_nodes(is_paused); }, "the run does not pause");
    return !is_finished();
  }

  /// In the log of a survivor. The survivors then differ in their last step, unless all of them are voters.
  void wait_for_unacknowledged_commit(const std::vector<Machine*>& victims) {
    const auto has_unacknowledged_commit = [&](Machine* machine) {
      Node* node = std::ranges::count(victims, machine) > 0 ? nullptr : SimulatedCluster::find_node(*machine);
      const std::optional<LogHead> head = node == nullptr ? std::nullopt : node->get_control().build_log_head();
      return head && head->committed_step > cluster_.get_acknowledged_step();
    };
    const std::vector<Machine*> voters = list_voter_machines(machines_);
    const Step step = cluster_.get_acknowledged_step();
    simulator_.run_until(
        [&] {
          return cluster_.get_acknowledged_step() > step || std::ranges::any_of(voters, has_unacknowledged_commit);
        },
        kPausedStopTimeout);
  }

  void stop_survivors() {
    is_archive_lost_ = random_.draw_boolean(0.25);
    is_archive_lost_ ? fill_archive() : void(simulator_.get_archive().capacity_bytes = Volume().capacity_bytes);
    const Duration max_delay = random_.draw_element(std::array<Duration, 3>{0s, 1s, 60s});
    for (Machine* machine : machines_) {
      if (machine->get_incarnation_count() > 0 && machine->is_running())
        survivors_.push_back({machine, simulator_.get_time() + random_.draw_duration(max_delay)});
    }
    const auto is_done = [](const Survivor& survivor) { return survivor.result || survivor.is_lost; };
    wait_until(
        [&] {
          for (Survivor& survivor : survivors_) request_stop_if_due(survivor);
          return std::ranges::all_of(survivors_, is_done) && active_fault_count_ == 0;
        },
        "a node does not exit");
    simulator_.get_archive().capacity_bytes = Volume().capacity_bytes;
  }

  void request_stop_if_due(Survivor& survivor) {
    Machine& machine = *survivor.machine;
    Node* node = SimulatedCluster::find_node(machine);
    if (node == nullptr || simulator_.get_time() < survivor.stop_time ||
        std::exchange(survivor.stopped_incarnation, machine.get_incarnation_count()) == machine.get_incarnation_count())
      return;
    const auto exit_process = [this, &survivor, node](ExitCause) {
      survivor.head = node->get_control().build_log_head();
      survivor.machine->get_platform().process.exit(ExitCode::kResumable, "stopped while paused");
      simulator_.schedule(1ms, [this, &survivor] { start_archiver(survivor); });
    };
    node->get_control().set_exit_hooks({.complete_invocation = [](const auto& callback) { callback(); },
                                        .exit_process = exit_process,
                                        .needs_log = true});
    node->get_control().request_exit("the scenario stops the run");
  }

  /// As `node` does after its last incarnation.
  void start_archiver(Survivor& survivor) {
    Machine& machine = *survivor.machine;
    VolumeReader disk(machine.get_volume());
    StoredRun run = read_stored_run(disk).value();
    keep_end_steps(read_end_marks(disk), run.committed_step, run.variables);
    log_event(fmt::format("{} archives, at the steps {} and {}", machine.get_name(), run.acknowledged_step,
                          run.committed_step));
    const auto should_retry = [this, &machine,
                               deadline = simulator_.get_time() + kPausedStopRetryTime](const std::string& error) {
      log_event(fmt::format("{} has failed: {}", machine.get_name(), error));
      return simulator_.get_time() < std::max(deadline, last_fault_time_ + kPausedStopRetryTime);
    };
    machine.start([&](const Platform& platform) {
      StoppedNodes nodes{.disks = {&platform.disk}, .run = run, .is_archive_claimed = [] { return true; }};
      survivor.archivers.push_back(std::make_unique<StoppedArchiver>(
          create_archive_environment(platform), *platform.archive, std::move(nodes),
          StoppedArchiverOptions{.timeouts = cluster_.get_options().node.archive_timeouts,
                                 .should_retry = should_retry}));
      survivor.archivers.back()->start([this, &survivor](const StoppedArchiveResult& result) {
        log_event(survivor.machine->get_name() + " has finished");
        survivor.result = result;
        survivor.machine->kill();
      });
      // The machine has no node.
      return nullptr;
    });
    if (survivor.archivers.size() > 2) return;
    for (std::uint64_t count = random_.draw_element(std::array{0, 0, 1, 1, 2}); count > 0; --count) {
      ++active_fault_count_;
      simulator_.schedule(random_.draw_log_uniform(100us, 300ms), [this, &survivor] { inject_fault(survivor); });
    }
  }

  void inject_fault(Survivor& survivor) {
    const Duration duration = random_.draw_log_uniform(1ms, random_.draw_boolean(0.8) ? 3s : 90s);
    const std::function<void()> end_fault = begin_fault(survivor);
    last_fault_time_ = std::max(last_fault_time_, simulator_.get_time() + duration);
    log_event(fmt::format("that fault of {} lasts {:.3f} s", survivor.machine->get_name(), to_seconds(duration)));
    simulator_.schedule(duration, [this, end_fault] {
      if (end_fault) end_fault();
      --active_fault_count_;
    });
  }

  /// Returns what ends the fault.
  std::function<void()> begin_fault(Survivor& survivor) {
    Machine& machine = *survivor.machine;
    Volume& archive = simulator_.get_archive();
    switch (random_.draw_index(7)) {
      case 0:
        return kill_archiver(survivor);
      case 1:
      case 2: {
        const bool is_unmounted = random_.draw_boolean(0.7);
        log_event(is_unmounted ? "the archive is unmounted" : "the archive is read-only");
        machine.set_mount_state(is_unmounted ? MountState::kUnmounted : MountState::kReadOnly);
        return [&machine] { machine.set_mount_state(MountState::kMounted); };
      }
      case 3:
        log_event("the archive's writes fail");
        archive.is_failing = true;
        return [&archive] { archive.is_failing = false; };
      case 4:
        log_event("the archive hangs");
        archive.is_hung = true;
        return [&archive] { archive.is_hung = false; };
      case 5:
        log_event("the archive's reads fail");
        return fail_reads(archive);
      default:
        log_event("the data directory's reads fail");
        return fail_reads(machine.get_volume());
    }
  }

  std::function<void()> fail_reads(Volume& volume) {
    volume.intercept_read = [this, probability = random_.draw_element(std::array{0.05, 0.3, 1.0})](const std::string&,
                                                                                                   std::uint64_t) {
      return random_.draw_boolean(probability) ? std::make_error_code(std::errc::io_error) : std::error_code();
    };
    return [&volume] { volume.intercept_read = {}; };
  }

  std::function<void()> kill_archiver(Survivor& survivor) {
    if (!survivor.machine->is_running()) return {};
    log_event("the process is killed");
    random_.draw_boolean(0.5) ? survivor.machine->kill() : survivor.machine->cut_power();
    survivor.is_lost = random_.draw_boolean(0.3);
    if (survivor.is_lost) return {};
    return [this, &survivor] { start_archiver(survivor); };
  }

  /// The nodes that have the marks may join after retention has passed the step of the stop.
  std::vector<Step> resume_run(bool was_stopped) {
    simulator_.get_archive().capacity_bytes = Volume().capacity_bytes;
    VolumeReader archive(simulator_.get_archive());
    const std::vector<Step> archived_steps = list_archived_steps(archive);
    // Nodes whose logs end before the archive refuse to start.
    const bool has_late_nodes = was_stopped && random_.draw_boolean(0.5) &&
                                (archived_steps.empty() || archived_steps.back() < cluster_.get_acknowledged_step());
    const Epoch former_epoch = cluster_.get_newest_view()->get_epoch();
    Step acknowledged_step;
    for (Machine* machine : machines_) {
      const auto survivor = std::ranges::find(survivors_, machine, &Survivor::machine);
      if (survivor != survivors_.end())
        acknowledged_step = std::max(acknowledged_step, survivor->head->acknowledged_step);
      if (machine->is_running()) continue;
      const bool is_late = has_late_nodes && survivor != survivors_.end();
      simulator_.schedule(is_late ? 60s : random_.draw_duration(1s),
                          [&cluster = cluster_, machine] { cluster.start_node(*machine); });
    }
    simulator_.run_until([&] { return cluster_.get_newest_view()->get_epoch() > former_epoch; }, kPausedStopTimeout);
    const Step resume_step = cluster_.get_newest_view()->get_base_step();
    wait_until([&] { return cluster_.get_newest_view()->get_size() == machines_.size(); }, "a node does not join");
    if (!was_stopped) return {};
    std::vector steps{resume_step, acknowledged_step};
    std::erase(steps, Step{});
    return steps;
  }

  SimulationRun& run_;
  SimulatedCluster& cluster_;
  Simulator& simulator_;
  const ExpectedRun& expected_;
  SeededRandom random_;
  std::vector<Machine*> machines_;
  std::map<std::string, Step> consumers_;
  std::deque<Survivor> survivors_;
  bool is_archive_lost_ = false;  ///< It stays full until the nodes have given up.
  std::size_t active_fault_count_ = 0;
  Duration last_fault_time_{};  ///< When the last fault ends.
};

}  // namespace

std::vector<Step> run_paused_stop(SimulationRun& run, const ExpectedRun& expected, std::uint64_t seed) {
  return PausedStop(run, expected, seed).run_phases();
}

}  // namespace nudge
