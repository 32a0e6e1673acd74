// Carries the effects of a task from a private copy of its patch to the original.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "graph/patch_execution.h"

namespace nudge {

/// What a task did to one block.
struct BlockEffect {
  /// The new contents if the task may resize the block, or those of its part of a scratch block. Otherwise runs of the
  /// XOR of old and new bytes, which leave the bytes of other writes_disjoint tasks alone.
  Buffer data;
  Lifetime lifetime = Lifetime::kStep;
  NUDGE_FIELDS(data, lifetime)
};

struct TaskEffects {
  std::vector<BlockEffect> blocks;  ///< In the order of the task's first write access to each.
  TaskOutputs outputs;
  NUDGE_FIELDS(blocks, outputs)

  /// Equal for all executions of a deterministic task, whichever other tasks have run on the copy.
  [[nodiscard]] Hash128 compute_hash() const;
};

/// Finds the changes that one task makes. No other task of the execution may run meanwhile.
class EffectRecorder {
 public:
  /// After prepare_task, and before run_task.
  void save_blocks(const PatchExecution& execution, TaskIndex task);
  [[nodiscard]] std::vector<BlockEffect> extract_effects(const PatchExecution& execution, TaskIndex task);

 private:
  std::vector<std::vector<std::uint64_t>> saved_words_;  ///< By written block.
  std::vector<std::uint64_t> new_words_;
  std::vector<std::uint64_t> runs_;
};

/// Changes the blocks as running `task` would. Other tasks may be running. Throws Error if `effects` does not match the
/// task's declarations.
void apply_block_effects(PatchExecution& execution, TaskIndex task, const TaskEffects& effects);

/// The bytes of the inputs of `tasks` that have arrived, plus those that they may write. No task may be running.
[[nodiscard]] std::uint64_t count_transfer_bytes(const PatchExecution& execution, std::span<const TaskIndex> tasks);

}  // namespace nudge
