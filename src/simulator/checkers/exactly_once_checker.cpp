#include "simulator/checkers/exactly_once_checker.h"

#include <algorithm>

#include "balancing/placement_benchmark.h"
#include "lending/borrower.h"
#include "simulator/intercepted_application.h"

namespace nudge {

void ExactlyOnceChecker::on_node_start(Machine& machine, NodeEnvironment& environment) {
  const NodeId id = machine.get_platform().process.get_node_id();
  const auto application = std::make_shared<InterceptedApplication>(
      *environment.application, [this, &machine, id](const Application& inner, TaskContext& task) {
        if (!is_running_task_copy() && !is_running_benchmark()) record_execution(machine, id, get_task_key(task));
        inner.run_task(task);
      });
  environment.add_decorator(environment.application, application);
}

void ExactlyOnceChecker::on_commit(Machine& /*machine*/, const CommitRecord& commit) {
  applied_counts_.emplace(commit.step, commit.work.task_count);
  executors_.erase(executors_.begin(), executors_.lower_bound({.step = commit.step + 1}));
}

void ExactlyOnceChecker::record_execution(const Machine& machine, NodeId executor, const TaskKey& task) {
  const ViewPointer& view = cluster_.get_newest_view();
  const auto is_member = [&](NodeId id) { return view && view->find_rank(id).has_value(); };
  if (!is_member(executor)) return;
  const auto report = [&](const char* problem) {
    report_violation("in epoch {}, {} runs kernel {} ({}) of stage {} of patch {} in step {}, {}", view->get_epoch(),
                     machine.get_name(), task.kernel, task.argument, task.stage_index, task.patch, task.step, problem);
  };
  const RecoveryPoint& point = SimulatedCluster::find_node(machine)->get_control().get_recovery_point();
  const bool is_recomputed = point.recomputation && task.step > point.checkpoint.step;
  if (!is_recomputed && !applied_counts_.empty() && task.step <= applied_counts_.rbegin()->first)
    return report("which is acknowledged");
  const auto expected = expected_.task_counts.find(task);
  if (expected == expected_.task_counts.end()) return report("which the reference does not run");
  std::vector<NodeId>& executors = executors_[task];
  std::erase_if(executors, [&](NodeId id) { return !is_member(id); });
  executors.push_back(executor);
  if (executors.size() > expected->second) report("although a surviving node has run it");
}

void ExactlyOnceChecker::check_final_state() {
  if (applied_counts_.size() < expected_.steps.size()) return;
  std::uint64_t applied_count = 0;
  for (const auto& [step, count] : applied_counts_) applied_count += count;
  if (applied_count != expected_.compute_task_count) {
    report_violation("the commits account for {} tasks, and the reference runs {}", applied_count,
                     expected_.compute_task_count);
  }
}

}  // namespace nudge
