// An activation that a Shard runs through several steps.
#pragma once

#include <atomic>
#include <optional>
#include <vector>

#include "engine/finished_step.h"

namespace nudge {

/// The shard owns these members of `activation`: execution, inbox, neighbors, work, longest_task_time and
/// sent_message_count. The others stay under the node lock, where `id` follows the shard's effects.
struct ShardPatch {
  ShardPatch(Activation& held_activation, Step last_step_in_shard)
      : activation(held_activation), first_step(activation.id.step), last_step(last_step_in_shard) {}

  [[nodiscard]] bool includes_step(Step step) const {
    return first_step <= step && step <= last_step.load(std::memory_order_relaxed);
  }

  Activation& activation;
  Step first_step;
  /// The patch leaves the shard after this step at the latest. The engine may lower it while the shard runs.
  std::atomic<Step> last_step;
  Step stored_step;  ///< Needs records. Not before last_step.
  RecordContext* record_context = nullptr;
  Duration max_task_time = Duration::max();  ///< It leaves after a step with a longer task.

  // Owned by the shard that visits the patch.
  std::vector<TaskIndex> ready_tasks;
  std::optional<StepEnd> step_end;  ///< Between two steps.
  bool is_on_border = true;         ///< A message of its last visit left the shard.
  bool has_failed = false;

  // Owned by its home shard.
  bool is_lent = false;
  std::vector<PatchMessage> held_messages;  ///< Arrived while it was lent.
  std::optional<std::uint8_t> queue_class;
  ShardPatch* previous_in_queue = nullptr;
  ShardPatch* next_in_queue = nullptr;
};

}  // namespace nudge
