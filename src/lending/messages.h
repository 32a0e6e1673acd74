// The messages between the owner of a task and a thief.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "collective/predicted_load.h"
#include "engine/ready_queue.h"
#include "graph/task_transfer.h"
#include "transport/messenger.h"

namespace nudge {

/// Numbers the tasks that one incarnation has lent.
using LentTaskId = std::uint64_t;

/// Asks for tasks of the stages before `end_stage`, in which the sender has more work of its own. There is no refusal.
struct StealRequest {
  static constexpr MessageTraits kTraits{Protocol::kStealing, 1};
  StageKey end_stage = 0;
  /// The elapsed time until the sender runs out of work. If it is zero, the request stands until it is served.
  CompactFloat busy_seconds;
  CompactFloat slowdown{1};
  NUDGE_FIELDS(end_stage, busy_seconds, slowdown)
};

struct LentTask {
  LentTaskId id = 0;
  TaskIndex index = 0;
  TaskPriority priority = 0;
  float estimated_seconds = 0;
  NUDGE_FIELDS(id, index, priority, estimated_seconds)
};

/// Ready tasks of one patch, with their inputs.
struct LentPatch {
  BufferChain encoded_execution;
  std::vector<LentTask> tasks;
  /// Set in an audit, which returns only the hash of the effects: the value of uninitialized bytes.
  std::optional<std::uint8_t> poison;
  NUDGE_FIELDS(encoded_execution, tasks, poison)
};

/// A loan outlasts an epoch, and so does its message.
struct LoanMessage {
  static constexpr MessageTraits kTraits{Protocol::kStealing, 2, Lane::kMigration, MessageScope::kAlways};
  std::vector<LentPatch> patches;
  NUDGE_FIELDS(patches)
};

struct TaskResult {
  LentTaskId id = 0;
  bool is_cancelled = false;         ///< The task has not run.
  bool is_lost = false;              ///< It was forwarded to a node that has failed, and is left to the owner's backup.
  std::optional<NodeId> last_thief;  ///< The node that has run the task, if it was forwarded.
  std::optional<std::string> error;
  Duration cpu_time{};
  Hash128 effects_hash;
  TaskEffects effects;
  NUDGE_FIELDS(id, is_cancelled, is_lost, last_thief, error, cpu_time, effects_hash, effects)
};

/// Within an epoch, a thief returns one result for each lent task. A result stays valid in later epochs.
struct ReturnMessage {
  static constexpr MessageTraits kTraits{Protocol::kStealing, 3, Lane::kHalo, MessageScope::kAlways};
  std::vector<TaskResult> results;
  NUDGE_FIELDS(results)
};

/// The owner has the results of the tasks from `begin_id` up to but excluding `end_id`. It follows the loan in its
/// lane.
struct CancelMessage {
  static constexpr MessageTraits kTraits{Protocol::kStealing, 4, Lane::kMigration};
  LentTaskId begin_id = 0;
  LentTaskId end_id = 0;
  NUDGE_FIELDS(begin_id, end_id)
};

}  // namespace nudge
