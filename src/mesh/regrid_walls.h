// Runs the boundary kernels of a patch that refines, so that Prolongation::kLimited sees their wall condition.
// See journal/bugs/mesh/prolongation-ignored-boundary-kernel.md.
#pragma once

#include <vector>

#include "mesh/patch_stage.h"

namespace nudge::mesh {

/// Empty if `field` has no boundary kernel. Otherwise `field`, and all that its kernels and those of their inputs read.
[[nodiscard]] std::vector<Field> list_wall_sources(const Program& program, Field field);

/// True if the patch touches a wall at which `field` has a boundary kernel.
[[nodiscard]] bool touches_kernel_wall(const PatchStage& stage, Field field);

/// `sources` is a result of list_wall_sources, and `task` has declared reads of their current blocks. `neighbors` has
/// the first of them with one layer of ghost cells at each face. Returns that field with its ghost cells beyond walls,
/// or nothing if this step has not written one of `sources`. Valid until this thread's next call.
[[nodiscard]] std::optional<InputView> evaluate_walls(const PatchStage& stage, const TaskContext& task,
                                                      std::span<const Field> sources, const InputView& neighbors);

}  // namespace nudge::mesh
