// The ghost cells beyond walls: a field's wall function, then its boundary kernel.
#pragma once

#include "mesh/patch_stage.h"

namespace nudge::mesh {

/// `padded` has all other values of `field`. `task` must have declared reads of the field's boundary_inputs.
void fill_walls(const PatchStage& stage, const TaskContext& task, Field field, const OutputView& padded);

}  // namespace nudge::mesh
