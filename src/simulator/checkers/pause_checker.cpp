#include "simulator/checkers/pause_checker.h"

#include <algorithm>
#include <utility>

namespace nudge {
namespace {

constexpr Duration kDetectionTimeout = std::chrono::seconds(20);

}  // namespace

bool PauseChecker::must_be_paused() const {
  return shortage_start_time_ && cluster_.get_simulator().get_time() - *shortage_start_time_ > kDetectionTimeout &&
         cluster_.list_running_machines().size() < 3;
}

void PauseChecker::on_node_start(Machine& /*machine*/, NodeEnvironment& /*environment*/) {
  shortage_start_time_.reset();
}

void PauseChecker::on_acknowledgement(Machine& machine, const CommitRecord& commit) {
  if (must_be_paused())
    report_violation("{} acknowledges step {} with fewer than 3 nodes", machine.get_name(), commit.step);
}

void PauseChecker::check_state() {
  const std::vector<Machine*> machines = cluster_.list_running_machines();
  if (machines.size() >= 3 || std::ranges::any_of(machines, &Machine::is_paused)) return shortage_start_time_.reset();
  if (std::exchange(running_machines_, machines) != machines || !shortage_start_time_)
    shortage_start_time_ = cluster_.get_simulator().get_time();
  if (!must_be_paused()) return;
  for (const Machine* machine : machines) {
    const RunStatus status = SimulatedCluster::find_node(*machine)->get_control().get_status();
    if (status.state == RunState::kFinished || (status.state == RunState::kPaused && !status.reason.empty())) continue;
    report_violation(
        "{} reports no pause with a reason, although only {} nodes have been running for {:.0f} s. "
        "It shows \"{}\" with the coordinator \"{}\"",
        machine->get_name(), machines.size(), to_seconds(kDetectionTimeout), status.reason, status.coordinator);
  }
}

}  // namespace nudge
