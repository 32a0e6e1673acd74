#include "simulator/checkers/status_checker.h"

#include <algorithm>

namespace nudge {
namespace {

constexpr Duration kStatusDetectionTimeout = std::chrono::seconds(30);
constexpr Duration kFinalCountTimeout = std::chrono::seconds(120);

}  // namespace

void StatusChecker::on_node_start(Machine& machine, NodeEnvironment& /*environment*/) {
  observations_.erase(machine.get_index());
}

void StatusChecker::on_view(Machine& machine, const ViewPointer& view) { observations_[machine.get_index()] = {view}; }

void StatusChecker::on_commit(Machine& machine, const CommitRecord& /*commit*/) {
  if (machine.is_running()) check_redundancy(machine, observations_[machine.get_index()]);
}

void StatusChecker::check_state() {
  const std::vector<Machine*> machines = cluster_.list_running_machines();
  const Step next_step =
      cluster_.get_acknowledged_step() + cluster_.get_options().node.control.settings.commit_interval;
  std::size_t writable_count = 0;
  bool is_next_step_computed = true;
  running_ids_.clear();
  for (Machine* machine : machines) {
    running_ids_.insert(machine->get_platform().process.get_node_id());
    if (!machine->get_volume().is_failing && machine->get_volume().get_free_bytes() > 0) ++writable_count;
    is_next_step_computed &= SimulatedCluster::find_node(*machine)->get_counters().computed_step >= next_step;
  }
  is_commit_blocked_ = is_next_step_computed && writable_count < 3;
  for (const Machine* machine : machines) {
    check_redundancy(*machine, observations_[machine->get_index()]);
    check_detection(*machine, observations_[machine->get_index()]);
  }
}

void StatusChecker::check_final_state() {
  const auto reports_three_copies = [](const Machine* machine) {
    return SimulatedCluster::find_node(*machine)->get_storage().get_redundancy().value_or(Redundancy{}).min_copies == 3;
  };
  Simulator& simulator = cluster_.get_simulator();
  const Duration deadline = simulator.get_time() + kFinalCountTimeout;
  while (std::ranges::none_of(cluster_.list_running_machines(), reports_three_copies)) {
    if (simulator.get_time() > deadline) {
      return report_violation("no node reports min_copies 3 after the repair{}", cluster_.describe_nodes());
    }
    simulator.run_for(std::chrono::milliseconds(100));
  }
  for (auto& [index, observation] : observations_) observation.verified_step = {};
  check_state();
}

void StatusChecker::check_redundancy(const Machine& machine, Observation& observation) {
  Node& node = *SimulatedCluster::find_node(machine);
  const Redundancy redundancy = node.get_storage().get_redundancy().value_or(Redundancy{});
  const std::pair counts(redundancy.min_copies, redundancy.min_failure_domains);
  if (std::exchange(observation.verified_counts, counts) != counts) observation.verified_step = {};
  if (redundancy.min_copies == 0) return;
  const Step committed_step =
      std::min(node.get_control().get_status().committed_step, cluster_.get_acknowledged_step());
  const Step verified_step = std::exchange(observation.verified_step, committed_step);
  if (verified_step == committed_step) return;

  std::vector<Step> steps = inspector_.list_saved_steps();
  std::erase_if(steps, [&](Step step) { return step <= verified_step || step > committed_step; });
  DiskSet set;
  inspector_.add_member_disks(*observation.view, set);
  set.add_volume(DiskSet::kArchiveOwner, cluster_.get_simulator().get_archive());
  std::string shortage = inspector_.find_shortage(set, steps, counts.first, counts.second,
                                                  observation.view->get_rack_layout() == RackLayout::kUsable);
  if (shortage.empty() && verified_step == Step{}) {
    // The later commits are on the voters, which may be members of a later epoch only.
    std::erase_if(steps, [&](Step step) { return step > observation.view->get_base_step(); });
    shortage = DiskInspector::find_commit_shortage(set, steps, counts.first);
  }
  if (shortage.empty()) return;
  report_violation("{} reports min_copies {} and min_failure_domains {} in epoch {}, but {}", machine.get_name(),
                   counts.first, counts.second, observation.view->get_epoch(), shortage);
}

void StatusChecker::check_detection(const Machine& machine, Observation& observation) {
  Node& node = *SimulatedCluster::find_node(machine);
  const RunStatus status = node.get_control().get_status();
  const bool is_running = status.state == RunState::kRunning && !machine.is_paused();
  if (is_running && status.committed_step > cluster_.get_acknowledged_step()) {
    report_violation("{} reports step {}, but the last acknowledged step is {}", machine.get_name(),
                     status.committed_step, cluster_.get_acknowledged_step());
  }
  if (has_persisted(is_running && is_commit_blocked_, observation.stall_start_time)) {
    report_violation("{} reports `running`, although fewer than 3 disks have been writable for {:.0f} s",
                     machine.get_name(), to_seconds(kStatusDetectionTimeout));
  }
  const auto is_dead = [this](const Member& member) { return !running_ids_.contains(member.id); };
  const bool counts_dead_member = is_running && node.get_storage().get_redundancy() &&
                                  std::ranges::any_of(observation.view->get_members(), is_dead);
  if (has_persisted(counts_dead_member, observation.dead_member_start_time)) {
    report_violation("{} has counted the copies of a dead member for {:.0f} s", machine.get_name(),
                     to_seconds(kStatusDetectionTimeout));
  }
}

bool StatusChecker::has_persisted(bool condition, std::optional<Duration>& start_time) const {
  const Duration now = cluster_.get_simulator().get_time();
  start_time = condition ? std::optional(start_time.value_or(now)) : std::nullopt;
  return now - start_time.value_or(now) > kStatusDetectionTimeout;
}

}  // namespace nudge
