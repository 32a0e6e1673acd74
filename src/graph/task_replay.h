// Runs a task on a private copy of its patch, to compare executions.
#pragma once

#include "graph/patch_execution.h"

namespace nudge {

/// Fills the stack below the caller, where the uninitialized variables of its next call will lie.
void poison_stack(std::byte poison);

/// Runs the ready `task` of the encoded PatchExecution, with payloads and the stack filled with `poison`, and returns
/// the hash of its effects. Throws Error if the task throws.
[[nodiscard]] Hash128 replay_task(const Application& application, const BufferChain& encoded_execution, TaskIndex task,
                                  std::byte poison);

}  // namespace nudge
