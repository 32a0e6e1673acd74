// Frees a temporary field after its last use in a step. The next patch then reuses the memory while it is in the cache.
#pragma once

#include "mesh/program.h"

namespace nudge::mesh {

/// True if an operation that can follow `source` may use the values that `field` has after it.
[[nodiscard]] bool is_live_after(const Program& program, const Operation& source, Field field);
/// True if all values that `input` can have in a regrid are ones on which the program can run the boundary kernel of
/// `field` or of its stages. Otherwise `input` may hold another quantity by then.
[[nodiscard]] bool is_wall_input_in_regrid(const Program& program, Field field, Field input);
/// Sets the dead_fields of each operation.
void compile_field_liveness(Program& program);

}  // namespace nudge::mesh
