// The end of a step, which applies the agreed RegridPlan.
#pragma once

#include "mesh/program.h"

namespace nudge::mesh {

/// Appends the operations that agree on a regrid, and that refine, coarsen or continue the patch.
void add_regrid_operations(Program& program);

}  // namespace nudge::mesh
