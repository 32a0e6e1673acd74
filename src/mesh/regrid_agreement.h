// Neighbors agree on a 2:1 balanced regrid, by one-byte messages that overlap the step's first kernel or solve.
//
// 0. With a refinement_buffer, the tags first spread to the patches around them.
// 1. A patch refines if its criterion says so or a finer neighbor refines. Only finer patches are waited for, so the
//    flags travel from fine to coarse without iteration. Each patch sends its flag to all neighbors.
// 2. A patch may coarsen if its criterion says so and no neighbor is or becomes finer. Siblings combine these votes
//    along one axis after another, and send the result to all neighbors.
#pragma once

#include <array>

#include "mesh/patch_stage.h"

namespace nudge::mesh {

struct RegridPlan {
  Refinement tag;  ///< The criterion's result.
  Refinement change;
  std::array<Refinement, kMaxLinkCount> link_changes;
};

/// The block that holds the RegridPlan while the cursor has_regrid_plan.
[[nodiscard]] inline BlockId reserve_plan_block(Program& program) { return program.reserve_block("regrid plan"); }

/// Appends the program's agreement_operation. It has tasks unless an earlier stage has included them.
void add_agreement_operation(Program& program);
/// The agreement_operation if the current stage also runs the tasks of the agreement, or else null. That
/// is the step's first stage that computes or writes a field, so the criterion sees the fields as the step found them.
[[nodiscard]] const Operation* find_overlapped_agreement(const PatchStage& stage);

}  // namespace nudge::mesh
