// Applies the agreed RegridPlan at the end of a step.
#pragma once

#include "mesh/patch_stage.h"

namespace nudge::mesh {

/// Ends the step, refining the patch or updating its links if it has a plan. If the patch coarsens, it instead gets
/// one more stage, in which the siblings send their data to the first of them.
void end_step(PatchStage& stage, StageOutcome& outcome);

void declare_coarsening_task(const PatchStage& stage, StageBuilder& builder);
void send_to_parent(const PatchStage& stage, TaskContext& task);
void assemble_parent(const PatchStage& stage, TaskContext& task);
/// Retires the patch. The first sibling spawns the parent.
void finish_coarsening(PatchStage& stage, StageOutcome& outcome);

}  // namespace nudge::mesh
