// Runs the boundary kernels of a patch that refines, so that Prolongation::kLimited sees their wall condition.
// See journal/bugs/mesh/prolongation-ignored-boundary-kernel.md.
#pragma once

#include <vector>

#include "mesh/patch_stage.h"

namespace nudge::mesh {

/// `field`, and all that its boundary kernels and those of their inputs read. Empty if it has no such kernel, or if the
/// program reuses an input for another purpose before the regrid.
[[nodiscard]] std::vector<Field> list_wall_sources(const Program& program, Field field);

/// `sources` is a result of list_wall_sources, and `task` has declared reads of their current blocks. `neighbors` has
/// the first of them with one layer of ghost cells at each face. Returns that field with its ghost cells beyond walls,
/// or nothing if the patch has no wall with a kernel, or a source is unwritten. Valid until this thread's next call.
[[nodiscard]] std::optional<InputView> evaluate_walls(const PatchStage& stage, const TaskContext& task,
                                                      std::span<const Field> sources, const InputView& neighbors);

}  // namespace nudge::mesh
