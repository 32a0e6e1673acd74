#include "lending/task_selection.h"

#include <algorithm>

namespace nudge {
namespace {

/// Returns a heap of the activations with queued tasks, by their work per cost of transfer.
std::vector<std::pair<double, std::size_t>> rank_activations(const ActivationTable& table, const LoanCosts& costs,
                                                             const LoanLimits& limits) {
  std::vector<std::pair<double, std::size_t>> heap;
  for (const Activation* live : table.sample_live()) {
    const Activation& activation = *live;
    if (activation.phase != Activation::Phase::kInStage || activation.running_task_count > 0) continue;
    double seconds = 0;
    double size_bytes = 0;
    for (TaskIndex task = 0; task < activation.tasks.size(); ++task) {
      if (activation.tasks[task].queue_entry == 0) continue;
      seconds += activation.tasks[task].estimated_seconds;
      size_bytes = activation.get_task_bytes(task) * static_cast<double>(activation.cost.stage_tasks.size());
    }
    if (seconds == 0 || get_stage_key(activation) >= limits.end_stage) continue;
    heap.emplace_back(seconds / costs.estimate_transfer_seconds(size_bytes), activation.table_index);
  }
  std::ranges::make_heap(heap);
  return heap;
}

/// True if the thief would return the result long before the owner could finish the task. Slowdowns are noisy.
bool is_faster_on_thief(const Activation& activation, TaskIndex task, const LoanCosts& costs,
                        const LoanLimits& limits) {
  const double seconds = activation.tasks[task].estimated_seconds;
  const double return_seconds = limits.thief_busy_seconds + costs.get_reply_seconds() +
                                limits.thief_slowdown * seconds +
                                2 * costs.estimate_transfer_seconds(activation.get_task_bytes(task));
  return LoanCosts::kMinGainFactor * return_seconds < limits.owner_slowdown * seconds;
}

}  // namespace

std::vector<TaskGroup> select_tasks(const SafePoint& /*safe_point*/, const ActivationTable& table,
                                    const LoanCosts& costs, LoanLimits limits) {
  std::vector<TaskGroup> groups;
  for (auto heap = rank_activations(table, costs, limits); !heap.empty() && limits.seconds > 0; heap.pop_back()) {
    std::ranges::pop_heap(heap);
    TaskGroup group{table.get_live()[heap.back().second]};
    if (!limits.includes_reruns && group.activation->is_rerun()) continue;
    const auto& states = group.activation->tasks;
    // Halo tasks are declared first, and stay if only a part of the patch fits.
    for (auto task = static_cast<TaskIndex>(states.size()); task-- > 0;) {
      const bool is_first = groups.empty() && group.tasks.empty();
      const double seconds = states[task].estimated_seconds;
      if (states[task].queue_entry == 0 || !limits.admits_task(seconds, group.seconds, is_first)) continue;
      if (!group.activation->may_lend(task)) continue;
      if (group.tasks.size() >= limits.waiting_task_count &&
          !is_faster_on_thief(*group.activation, task, costs, limits))
        continue;
      group.tasks.push_back(task);
      group.seconds += seconds;
    }
    if (group.tasks.empty()) continue;
    group.size_bytes = table.count_loan_bytes(*group.activation, group.tasks);
    if (group.size_bytes > limits.size_bytes) continue;
    if (limits.requires_profit && !costs.is_profitable(group.seconds, static_cast<double>(group.size_bytes))) continue;
    limits.seconds -= group.seconds;
    limits.size_bytes -= group.size_bytes;
    limits.waiting_task_count -= std::min(limits.waiting_task_count, group.tasks.size());
    groups.push_back(std::move(group));
  }
  return groups;
}

}  // namespace nudge
