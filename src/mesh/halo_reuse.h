// A field's halos are exchanged only if it may have changed since their last exchange in the step. Otherwise a kernel
// reads the copy that the earlier kernel has saved.
#pragma once

#include "mesh/program.h"

namespace nudge::mesh {

/// Sets the reused_halo_count and saved_halo_fields of each operation, and the halo_block of those fields.
void compile_halo_reuse(Program& program);

}  // namespace nudge::mesh
