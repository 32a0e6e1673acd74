// Chooses the ready tasks that a loan takes.
#pragma once

#include <limits>
#include <vector>

#include "engine/activation_table.h"
#include "engine/ready_queue.h"
#include "lending/loan_costs.h"

namespace nudge {

/// Ready tasks of one activation.
struct TaskGroup {
  Activation* activation = nullptr;
  std::vector<TaskIndex> tasks;
  double seconds = 0;
  std::uint64_t size_bytes = 0;
};

struct LoanLimits {
  double seconds = 0;
  double first_task_seconds = 0;  ///< The first task may be this long, even if that exceeds `seconds`.
  std::uint64_t size_bytes = 0;
  StageKey end_stage = kMaxStageKey;  ///< Only tasks of earlier stages are taken.
  bool requires_profit = true;
  bool includes_reruns = true;  ///< See Activation::is_rerun.
  /// The owner's ready work beyond one task for each of its idle workers. It would start any further task at once.
  std::size_t waiting_task_count = std::numeric_limits<std::size_t>::max();
  // Only a much faster thief gets one of those.
  double owner_slowdown = 1;
  double thief_slowdown = 1;
  double thief_busy_seconds = 0;

  /// A task is taken if most of it fits, so that loans are on average neither too large nor too small.
  [[nodiscard]] bool admits_task(double task_seconds, double taken_seconds, bool is_first) const {
    constexpr double kMinFittingShare = 0.7;
    return kMinFittingShare * task_seconds <= seconds - taken_seconds ||
           (is_first && task_seconds <= first_task_seconds);
  }
};

/// Returns queued tasks within `limits`, those with the most work per byte first.
[[nodiscard]] std::vector<TaskGroup> select_tasks(const SafePoint& safe_point, const ActivationTable& table,
                                                  const LoanCosts& costs, LoanLimits limits);

}  // namespace nudge
