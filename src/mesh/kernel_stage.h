// The tasks of a kernel's stage, and the tasks that send halos.
#pragma once

#include "mesh/patch_stage.h"

namespace nudge::mesh {

/// Declares the halo send unless it was prefetched, the boundary task, the next kernel's halo send and the interior
/// tasks.
void declare_kernel_tasks(const PatchStage& stage, StageBuilder& builder);
/// Makes the kernel's outputs current, and records its exchange and its contributions.
void finish_kernel(PatchStage& stage, PatchEditor& patch);

/// True if the current operation's stage sends the halos of its prefetch_target.
[[nodiscard]] bool should_prefetch(const PatchStage& stage);
void declare_prefetch_task(const PatchStage& stage, StageBuilder& builder);
void declare_midpoint_task(const PatchStage& stage, StageBuilder& builder);

void run_kernel_task(const PatchStage& stage, TaskContext& task);
void combine_contributions(const PatchStage& stage, TaskContext& task);
void send_halos(const PatchStage& stage, TaskContext& task);
void prefetch_halos(const PatchStage& stage, TaskContext& task);
void send_midpoint_halos(const PatchStage& stage, TaskContext& task);

}  // namespace nudge::mesh
