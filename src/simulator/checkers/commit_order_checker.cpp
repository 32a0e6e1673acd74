#include "simulator/checkers/commit_order_checker.h"

namespace nudge {

void CommitOrderChecker::on_node_start(Machine& machine, NodeEnvironment& /*environment*/) {
  histories_[machine.get_index()] = {.start_step = cluster_.get_acknowledged_step()};
}

void CommitOrderChecker::on_view(Machine& machine, const ViewPointer& view) {
  NodeHistory& history = histories_[machine.get_index()];
  history.has_view = true;
  if (view->get_base_step() < history.last_step) {
    report_violation("{} starts epoch {} from step {} after it announced step {}", machine.get_name(),
                     view->get_epoch(), view->get_base_step(), history.last_step);
  }
  if (view->get_base_step() < history.start_step) {
    report_violation("{} starts epoch {} from step {}, although step {} was acknowledged before the node started",
                     machine.get_name(), view->get_epoch(), view->get_base_step(), history.start_step);
  }
  history.last_step = view->get_base_step();
}

void CommitOrderChecker::on_commit(Machine& machine, const CommitRecord& commit) {
  NodeHistory& history = histories_[machine.get_index()];
  if (commit.step <= history.last_step || (history.has_view && commit.previous_step != history.last_step)) {
    report_violation("{} announces step {} after step {}", machine.get_name(), commit.step, history.last_step);
  }
  history.last_step = commit.step;
  digests_.emplace(commit.step, commit.digest);
}

void CommitOrderChecker::check_state() {
  constexpr std::size_t kMaxCommitCount = 3;
  const std::vector<Machine*> machines = cluster_.list_running_machines();
  if (machines.empty()) return;
  Machine& machine = *machines[poll_count_++ % machines.size()];
  if (machine.is_paused()) return;
  const Step last_step = client_step_;
  SimulatedCluster::find_node(machine)->get_control().read_commits(
      last_step + 1, kMaxCommitCount, [this, &machine, last_step](const std::vector<CommitRecord>& commits) {
        check_served_commits(machine, last_step, commits);
      });
}

void CommitOrderChecker::check_served_commits(const Machine& machine, Step last_step,
                                              const std::vector<CommitRecord>& commits) {
  for (const CommitRecord& commit : commits) {
    if (commit.previous_step != last_step || commit.step <= last_step) {
      report_violation("{} serves step {} to a client after step {}", machine.get_name(), commit.step, last_step);
    } else if (digests_.emplace(commit.step, commit.digest).first->second != commit.digest) {
      report_violation("{} serves step {} with another digest than was announced", machine.get_name(), commit.step);
    }
    last_step = commit.step;
  }
  client_step_ = std::max(client_step_, last_step);
}

}  // namespace nudge
