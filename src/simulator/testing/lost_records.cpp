#include "simulator/testing/lost_records.h"

#include "archive/offline_reader.h"
#include "simulator/voter_disks.h"
#include "storage/segment_format.h"

namespace nudge {
namespace {

using namespace std::chrono_literals;

constexpr Duration kRecordLossTimeout = 1h;
constexpr std::size_t kMinSurvivorCount = 4;

class RecordLoss {
 public:
  RecordLoss(SimulationRun& run, const ExpectedRun& expected, std::uint64_t seed)
      : run_(run),
        cluster_(run.get_cluster()),
        simulator_(cluster_.get_simulator()),
        inspector_(cluster_, expected),
        random_(mix_bits(seed + 7)) {}

  void run_events() {
    const Step first_step = cluster_.get_acknowledged_step() + 1;
    const Step loss_step{random_.draw_integer(first_step.value, get_final_step().value)};
    wait_until([&] { return cluster_.get_acknowledged_step() >= loss_step; }, "reach the step of the loss");
    simulator_.run_for(random_.draw_log_uniform(1us, 100ms));
    lose_replica_set();
    wait_until([&] { return find_recomputation(cluster_) || has_continued(); }, "begin a recomputation");
    const std::optional<Recomputation> recomputation = find_recomputation(cluster_);
    for (std::uint64_t count = recomputation ? random_.draw_integer(0, 3) : 0; count > 0; --count) inject_fault();
    wait_until([&] { return has_continued(); }, "finish the recomputation");
    if (recomputation && loss_count_ == 1 && !lost_machines_.empty()) check_recomputed_steps(*recomputation);
    return_machines();
  }

 private:
  void lose_replica_set() {
    ++loss_count_;
    for (Machine* machine : cut_power_of_replica_set(cluster_, random_)) lost_machines_.push_back(machine);
    // The log may already have some later commits.
    run_.run_for(1s);
    loss_step_ = cluster_.get_acknowledged_step();
  }

  void inject_fault() {
    // Most faults hit the execution, and the others the restart before it.
    if (random_.draw_boolean(0.8)) {
      wait_until([&] { return has_continued() || is_executing(); }, "execute the recomputation");
      const Step step = find_verified_step() + random_.draw_index(3);
      wait_until([&] { return has_continued() || find_verified_step() >= step; }, "advance the recomputation");
    }
    simulator_.run_for(random_.draw_log_uniform(10us, 300ms));
    wait_until([&] { return !is_any_node_restarting(); }, "restart its nodes");
    const std::vector<Machine*> machines = cluster_.list_running_machines();
    if (random_.draw_boolean(0.4)) return inject_outage_or_command(machines);
    const double choice = random_.draw_fraction();
    if (choice < 0.45) {
      const Rank root_or_other = random_.draw_boolean(0.4) ? 0 : random_.draw_index(machines.size());
      restart_machines({machines[root_or_other]});
    } else if (choice < 0.6) {
      restart_machines(machines);
    } else if (choice < 0.8) {
      return_machines();
    } else if (is_executing() && list_voter_machines(machines).size() == 5) {
      lose_replica_set();
    }
  }

  void inject_outage_or_command(const std::vector<Machine*>& machines) {
    Machine& machine = *random_.draw_element(machines);
    const std::uint64_t kind = random_.draw_index(5);
    simulator_.log(LogLevel::kWarning, simulator_.get_time(), "fault",
                   fmt::format("outage or command {}, on {}", kind, machine.get_name()));
    if (kind == 0) return drain_machine(machine);
    if (kind == 1) return stop_and_resume(machine);
    std::function<void()> end_fault;
    if (kind == 2) {
      end_fault = degrade_machine(simulator_, machine, draw_degradation(random_));
    } else if (kind == 3) {
      const auto set_mount_states = [machines](MountState state) {
        for (Machine* other : machines) other->set_mount_state(state);
      };
      set_mount_states(MountState::kUnmounted);
      end_fault = std::bind_front(set_mount_states, MountState::kMounted);
    } else {
      const std::vector kinds{OutageKind::kSilence, OutageKind::kFreeze, OutageKind::kNoNewLinks, OutageKind::kDeadLink,
                              OutageKind::kDeadPaths};
      end_fault = begin_outage(simulator_, random_.draw_element(kinds), {machine.get_index()}, random_);
    }
    // The end of a run needs its archive.
    simulator_.run_until([&] { return has_continued(); }, random_.draw_log_uniform(100ms, 20s));
    end_fault();
  }

  void drain_machine(Machine& machine) {
    if (!is_executing() || cluster_.get_newest_view()->get_size() <= kMinSurvivorCount) return;
    ControlPlane& control = SimulatedCluster::find_node(machine)->get_control();
    control.request_drain(control.get_disk_id());
    // A restart of the node forgets the request.
    simulator_.run_until([&] { return machine.get_exit_status().has_value(); }, 60s);
    if (machine.get_exit_status()) lost_machines_.push_back(&machine);
  }

  void stop_and_resume(Machine& machine) {
    SimulatedCluster::find_node(machine)->get_control().request_stop("stop");
    simulator_.run_for(random_.draw_log_uniform(1ms, 10s));
    wait_until([&] { return !is_any_node_restarting(); }, "restart its nodes");
    restart_machines(cluster_.list_running_machines());
  }

  void restart_machines(const std::vector<Machine*>& machines) {
    simulator_.log(LogLevel::kWarning, simulator_.get_time(), "fault",
                   fmt::format("{} machines stop, from {} on", machines.size(), machines.front()->get_name()));
    for (Machine* machine : machines) random_.draw_boolean(0.5) ? machine->kill() : machine->cut_power();
    simulator_.run_for(random_.draw_log_uniform(1ms, 10s));
    for (Machine* machine : machines) cluster_.start_node(*machine);
  }

  void return_machines() {
    simulator_.log(LogLevel::kWarning, simulator_.get_time(), "fault", "the lost machines return");
    for (Machine* machine : std::exchange(lost_machines_, {})) cluster_.start_node(*machine);
  }

  /// The other checkers count the disks of the lost machines.
  void check_recomputed_steps(const Recomputation& recomputation) {
    std::string shortage;
    const auto has_all_copies = [&] {
      DiskSet set;
      for (Machine* machine : cluster_.list_running_machines())
        set.add_volume(machine->get_index(), machine->get_volume());
      set.add_volume(DiskSet::kArchiveOwner, simulator_.get_archive());
      std::vector<Step> steps = inspector_.list_saved_steps();
      std::erase_if(steps, [&](Step step) { return step <= recomputation.source_step; });
      shortage = inspector_.find_shortage(set, steps, kReplicaCount);
      return shortage.empty();
    };
    // A machine that has failed meanwhile may have left work for repair.
    for (Duration delay = 1s; !has_all_copies(); delay *= 2) {
      if (delay > 200s) throw_error("recomputation: {}{}", shortage, cluster_.describe_nodes());
      run_.run_for(delay);
    }
  }

  void wait_until(const std::function<bool()>& condition, const char* goal) {
    const Duration deadline = simulator_.get_time() + kRecordLossTimeout;
    while (!simulator_.run_until(condition, 1s)) {
      run_.run_for(1ms);
      if (simulator_.get_time() > deadline)
        throw_error("progress: the run does not {}{}", goal, cluster_.describe_nodes());
    }
  }

  [[nodiscard]] Step get_final_step() const { return cluster_.get_final_step(); }
  [[nodiscard]] bool has_continued() const {
    return cluster_.get_acknowledged_step() > loss_step_ || cluster_.get_acknowledged_step() == get_final_step();
  }
  [[nodiscard]] const ControlPlane& get_first_control() const {
    return SimulatedCluster::find_node(*cluster_.list_running_machines().front())->get_control();
  }
  [[nodiscard]] Step find_verified_step() const {
    return cluster_.list_running_machines().empty() ? Step{} : get_first_control().get_recovery_point().checkpoint.step;
  }
  [[nodiscard]] bool is_any_node_restarting() const {
    return cluster_.list_running_machines().size() + lost_machines_.size() < simulator_.get_machine_count();
  }
  [[nodiscard]] bool is_executing() const {
    return !cluster_.list_running_machines().empty() && get_first_control().get_status().state == RunState::kRunning;
  }

  SimulationRun& run_;
  SimulatedCluster& cluster_;
  Simulator& simulator_;
  DiskInspector inspector_;
  SeededRandom random_;
  std::vector<Machine*> lost_machines_;
  std::size_t loss_count_ = 0;
  Step loss_step_;
};

}  // namespace

std::vector<Machine*> cut_power_of_replica_set(SimulatedCluster& cluster, SeededRandom& random) {
  const std::vector<Machine*> machines = cluster.list_running_machines();
  const std::vector<Machine*> voters = list_voter_machines(machines);
  const Step recomputed_step =
      SimulatedCluster::find_node(*machines.front())->get_control().get_recovery_point().checkpoint.step;
  const Step step = find_recomputation(cluster) ? recomputed_step : cluster.get_acknowledged_step();
  std::map<PatchId, std::vector<Machine*>> holders;
  for (Machine* machine : machines) {
    VolumeReader disk(machine->get_volume());
    for (const RecordSummary& record : OfflineReader({&disk}).list_intact_records(0, step)) {
      std::vector<Machine*>& set = holders[record.patch];
      if (set.empty() || set.back() != machine) set.push_back(machine);
    }
  }
  std::vector<std::vector<Machine*>> candidates;
  for (const auto& [patch, set] : holders) {
    const auto is_voter = [&](Machine* machine) { return std::ranges::count(voters, machine) > 0; };
    const std::size_t voter_count = std::ranges::count_if(set, is_voter);
    if (2 * voter_count < voters.size() && set.size() + kMinSurvivorCount <= machines.size()) candidates.push_back(set);
  }
  if (candidates.empty()) return {};
  std::vector<Machine*> victims = random.draw_element(candidates);
  for (Machine* machine : victims) {
    Simulator& simulator = cluster.get_simulator();
    simulator.log(LogLevel::kWarning, simulator.get_time(), "fault", machine->get_name() + " is lost");
    machine->cut_power();
  }
  return victims;
}

std::optional<Recomputation> find_recomputation(SimulatedCluster& cluster) {
  for (const Machine* machine : cluster.list_running_machines()) {
    const RecoveryPoint& point = SimulatedCluster::find_node(*machine)->get_control().get_recovery_point();
    if (point.recomputation) return point.recomputation;
  }
  return std::nullopt;
}

void run_record_loss(SimulationRun& run, const ExpectedRun& expected, std::uint64_t seed) {
  RecordLoss(run, expected, seed).run_events();
}

}  // namespace nudge
