// Kernels that read only some ghost layers or components of a field.
//
// A selection changes no value that it includes. So a link between levels carries the whole halo or nothing, and a
// field whose ghost cells depend on each other is exchanged in full. Either way, the kernel finds NaNs in the other
// cells.
#pragma once

#include "mesh/program.h"

namespace nudge::mesh {

/// Sets the field_specs of the operations that have ghost_selections. Follows compile_halo_reuse. Throws Error.
void compile_ghost_selections(Program& program);

/// Sets the ghost cells of `padded` that are not among the read_ghosts of `field` to NaN.
void invalidate_unread_ghosts(const FieldSpec& field, const OutputView& padded);

}  // namespace nudge::mesh
