// The ghost cells beyond walls: a field's wall function, then its boundary kernel.
#pragma once

#include "mesh/patch_stage.h"

namespace nudge::mesh {

struct PaddedField {
  Field field;
  OutputView values;
  std::optional<Box> bounds;  ///< Only the ghost cells within these are set.
};

/// `fields` have all other values. Applies all wall functions, and then the boundary kernels by field index and axis.
/// `task` must have declared reads of their boundary_inputs. Sorts `fields`.
/// `loop_depth` is that of the operation that reads the ghost cells.
void fill_walls(const PatchStage& stage, const TaskContext& task, std::span<PaddedField> fields, int loop_depth);

}  // namespace nudge::mesh
