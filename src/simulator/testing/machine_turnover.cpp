#include "simulator/testing/machine_turnover.h"

#include <algorithm>

#include "consensus/disk_label.h"
#include "consensus/log_file.h"
#include "simulator/voter_disks.h"

namespace nudge {
namespace {

using namespace std::chrono_literals;
using Machines = std::vector<Machine*>;

constexpr std::size_t kMaxTurnoverMachineCount = 14;
constexpr Duration kTurnoverRecoveryTimeout = 300s;
/// Longer than any wait for missing nodes.
constexpr Duration kMaxWaveGap = 60s;

class MachineTurnover {
 public:
  MachineTurnover(SimulationRun& run, std::uint64_t seed)
      : run_(run), cluster_(run.get_cluster()), simulator_(cluster_.get_simulator()), random_(seed) {
    for (MachineIndex index = 0; index < simulator_.get_machine_count(); ++index)
      active_.push_back(&simulator_.get_machine(index));
  }

  void run_events(std::size_t event_count) {
    wait_until_repaired();
    for (; event_count > 0 && !is_finished(); --event_count) {
      for (Machine* machine : active_) {
        if (!backups_.contains(machine) || random_.draw_boolean(0.2)) back_up_directory(*machine);
      }
      const double choice = random_.draw_fraction();
      if (choice < 0.7) {
        retire_machines();
      } else if (choice < 0.85) {
        return_machines();
      } else {
        restart_in_two_waves();
      }
      wait_until_repaired();
      run_.run_for(random_.draw_duration(5s));
    }
    start_machines(retired_);
    wait_until_repaired();
  }

 private:
  void retire_machines() {
    const std::size_t count = random_.draw_integer(1, count_tolerated_losses());
    Machines voters = list_voter_machines(active_);
    // Retiring the oldest first soon replaces a whole configuration.
    if (random_.draw_boolean(0.7)) voters.resize(count);
    const Machines machines = draw_machines(random_.draw_boolean(0.9) ? voters : active_, count);
    const std::size_t remaining_count = active_.size() - machines.size();
    const bool has_seed = std::ranges::any_of(
        active_, [&](Machine* machine) { return is_seed(*machine) && std::ranges::count(machines, machine) == 0; });
    const bool can_add = has_seed && simulator_.get_machine_count() < kMaxTurnoverMachineCount;
    if (remaining_count < kMinNodeCount && !can_add) return;
    for (Machine* machine : machines) {
      log_event("retires", *machine);
      random_.draw_boolean(0.5) ? machine->kill() : machine->cut_power();
      std::erase(active_, machine);
      retired_.push_back(machine);
    }
    if (can_add && (remaining_count < kMinNodeCount || random_.draw_boolean(0.3))) {
      for (std::uint64_t added_count = random_.draw_integer(1, 3); added_count > 0; --added_count)
        active_.push_back(&cluster_.add_node());
    }
    wait_until_repaired();
    for (Machine* machine : machines) {
      // Three empty seeds are a first start.
      const auto is_empty_seed = [&](Machine* other) { return is_seed(*other) && other->get_volume().files.empty(); };
      if (is_finished() || random_.draw_boolean(0.4) || std::ranges::count_if(retired_, is_empty_seed) == 2) continue;
      log_event("loses its disk", *machine);
      machine->get_volume().files.clear();
    }
  }

  /// The returning machines may at first reach only each other.
  void return_machines() {
    const Machines machines = draw_machines(retired_, random_.draw_integer(1, 2 * retired_.size() + 1));
    std::vector<MachineIndex> indexes(machines.size());
    std::ranges::transform(machines, indexes.begin(), &Machine::get_index);
    if (random_.draw_boolean(0.5)) {
      for (const Machine* machine : machines) log_event("is behind a partition", *machine);
      simulator_.get_fabric().partition(indexes);
    }
    start_machines(machines);
    run_.run_for(random_.draw_log_uniform(1s, kMaxWaveGap));
    simulator_.get_fabric().heal_partition();
  }

  /// The first wave has the oldest logs: the retired machines, the damaged ones, and maybe a few others.
  void restart_in_two_waves() {
    const Machines damaged =
        draw_machines(list_voter_machines(active_), random_.draw_integer(0, count_tolerated_losses()));
    const bool cuts_power = random_.draw_boolean(0.5);
    simulator_.log(LogLevel::kWarning, simulator_.get_time(), "turnover", "all machines stop");
    for (Machine* machine : active_) cuts_power ? machine->cut_power() : machine->kill();
    for (Machine* machine : damaged)
      machine == damaged.front() && random_.draw_boolean(0.5) ? restore_directory(*machine) : damage_log(*machine);
    start_machines(draw_machines(active_, random_.draw_boolean(0.6) ? 0 : random_.draw_index(active_.size())));
    start_machines(damaged);
    start_machines(retired_);
    run_.run_for(random_.draw_log_uniform(3s, kMaxWaveGap));
    start_machines(active_);
  }

  void back_up_directory(Machine& machine) {
    for (auto& [name, file] : (backups_[&machine] = machine.get_volume()).files) file.mark_as_copy();
  }

  void restore_directory(Machine& machine) {
    log_event("is restored from a backup", machine);
    run_.record_data_loss(machine);
    machine.get_volume().files = backups_.at(&machine).files;
  }

  void damage_log(Machine& machine) {
    log_event("has a damaged log", machine);
    auto& files = machine.get_volume().files;
    SimulatedFile& file = files.at(kControlLogFileName);
    const std::uint64_t offset = random_.draw_index(file.get_size_bytes());
    const double choice = random_.draw_fraction();
    if (choice < 0.5) {
      file.corrupt_byte(offset);
    } else if (choice < 0.8) {
      const Buffer prefix = file.read(0, offset);
      (file = {}).write(0, {prefix});
    } else {
      files.erase(random_.draw_boolean(0.5) ? kControlLogFileName : kLabelFileName);
    }
  }

  // NOLINTNEXTLINE(performance-unnecessary-value-param): `machines` may be a list that the loop changes.
  void start_machines(Machines machines) {
    const Duration max_delay = random_.draw_log_uniform(100us, 1s);
    for (Machine* machine : machines) {
      if (machine->is_running()) continue;
      log_event("starts", *machine);
      if (std::erase(retired_, machine) > 0) active_.push_back(machine);
      cluster_.start_node(*machine);
      simulator_.run_for(random_.draw_duration(max_delay));
    }
  }

  void wait_until_repaired() {
    const auto is_repaired = [this](const Machine* machine) {
      Node* node = SimulatedCluster::find_node(*machine);
      const ViewPointer& view = cluster_.get_newest_view();
      if (node == nullptr || !view || view->get_size() != active_.size()) return false;
      const std::optional<Rank> rank = view->find_rank(node->get_messenger().get_self());
      if (!rank || node->get_messenger().get_epoch() != view->get_epoch()) return false;
      return *rank > 0 || node->get_storage().get_redundancy().value_or(Redundancy{}).min_copies >= kMinNodeCount;
    };
    const Duration deadline = simulator_.get_time() + kTurnoverRecoveryTimeout;
    while (!is_finished() && !std::ranges::all_of(active_, is_repaired)) {
      if (simulator_.get_time() > deadline)
        throw_error("progress: the cluster does not recover from a change of machines{}", cluster_.describe_nodes());
      run_.run_for(100ms);
    }
  }

  /// A minority of the voters, so that no operator is needed.
  [[nodiscard]] std::size_t count_tolerated_losses() const { return list_voter_machines(active_).size() >= 5 ? 2 : 1; }

  [[nodiscard]] bool is_finished() const { return cluster_.get_acknowledged_step() == cluster_.get_final_step(); }

  [[nodiscard]] bool is_seed(const Machine& machine) const {
    return std::ranges::count(cluster_.get_options().node.control.join_addresses, machine.get_address()) > 0;
  }

  [[nodiscard]] Machines draw_machines(Machines candidates, std::size_t count) {
    while (candidates.size() > count) std::erase(candidates, random_.draw_element(candidates));
    return candidates;
  }

  void log_event(const char* event, const Machine& machine) {
    simulator_.log(LogLevel::kWarning, simulator_.get_time(), "turnover",
                   fmt::format("{} {}", machine.get_name(), event));
  }

  SimulationRun& run_;
  SimulatedCluster& cluster_;
  Simulator& simulator_;
  SeededRandom random_;
  Machines active_;
  Machines retired_;
  std::map<const Machine*, Volume> backups_;
};

}  // namespace

void run_machine_turnover(SimulationRun& run, std::size_t event_count, std::uint64_t seed) {
  MachineTurnover(run, seed).run_events(event_count);
}

}  // namespace nudge
