// Keeps the Program::cache_blocks valid across a regrid that changes no patch, as most regrids do.
//
// Each patch contributes to a global maximum as soon as its RegridPlan is final, and awaits the result at the end of
// the step. So the reduction overlaps the step's other work.
#pragma once

#include "mesh/patch_stage.h"

namespace nudge::mesh {

/// A cache block is valid in `step` if its first word is this number.
[[nodiscard]] inline std::uint64_t get_cache_generation(const Program& program, Step step) {
  return (step.value - 1) / program.topology.get_options().regrid_interval;
}
[[nodiscard]] bool is_cache_valid(const PatchStage& stage, ConstBytes block);

/// For the task of the agreement that calls report_mesh_change.
void declare_mesh_change(const PatchStage& stage, StageBuilder& builder);
void report_mesh_change(const PatchStage& stage, TaskContext& task, Refinement change);

/// Appends the operation that renews the caches. It must follow the agreement_operation.
void add_cache_renewal(Program& program);

}  // namespace nudge::mesh
