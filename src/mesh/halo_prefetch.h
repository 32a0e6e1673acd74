// Sends a kernel's halos from an earlier stage, as soon as their values are final.
#pragma once

#include "mesh/patch_stage.h"

namespace nudge::mesh {

/// Sets the prefetch_target of each operation.
void compile_prefetches(Program& program);

/// True if the current operation's stage sends the halos of its prefetch_target.
[[nodiscard]] bool should_prefetch(const PatchStage& stage);
/// If the operation writes a prefetched field, the task that computes its halos must write the ordering_block.
void declare_prefetch_task(const PatchStage& stage, StageBuilder& builder);
/// Records the halos that the current operation's stage has received and prefetched.
void count_halo_exchanges(PatchStage& stage);
/// For a branch that takes its unlikely way: halos that were prefetched for the other are never received.
void abandon_prefetch(PatchStage& stage);

}  // namespace nudge::mesh
