// Runs the boundary kernels of a patch that refines, so that Prolongation::kLimited sees their wall condition.
// See journal/bugs/mesh/prolongation-ignored-boundary-kernel.md.
#pragma once

#include <vector>

#include "mesh/patch_stage.h"

namespace nudge::mesh {

/// `field`, and all that its boundary kernels and those of their inputs read. Empty if it has no such kernel. Reserves
/// a backup for each input that the program reuses for another purpose before the regrid.
[[nodiscard]] std::vector<Field> list_wall_sources(Program& program, Field field);
/// Has the values of one of those `source` fields in a regrid.
[[nodiscard]] BlockId get_wall_source_block(const FieldSpec& field, Field source);
/// At the end of a kernel, before its outputs replace the fields: fills the backups of its boundary kernels' inputs.
void save_wall_inputs(const PatchStage& stage, PatchEditor& patch);

/// `sources` is a result of list_wall_sources, and `task` has declared reads of their source blocks. `neighbors` has
/// the first of them with one layer of ghost cells at each face. Returns that field with its ghost cells beyond walls,
/// or nothing if the patch has no wall with a kernel, or a source is unwritten. Valid until this thread's next call.
[[nodiscard]] std::optional<InputView> evaluate_walls(const PatchStage& stage, const TaskContext& task,
                                                      std::span<const Field> sources, const InputView& neighbors);

}  // namespace nudge::mesh
