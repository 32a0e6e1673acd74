// A flux correction needs both substeps of the finer neighbors, and their second one needs every stage of this patch.
// So the corrections of a substep follow its last exchange, with the weight that each flux has in each field by then.
#pragma once

#include "mesh/stage_exchange.h"

namespace nudge::mesh {

/// Moves the corrections of a subcycle's body behind its last kernel with a stage exchange. Throws Error if the weights
/// are unknown.
void defer_flux_corrections(const Program& program, OperationList& body);

}  // namespace nudge::mesh
