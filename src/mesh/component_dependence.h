// Whether a limiter must keep a linear relation between the components of a field.
// See journal/bugs/mesh/shared-limiter-flattens-components.md.
#pragma once

#include "mesh/transfer.h"

namespace nudge::mesh {

/// False only if no linear combination of the components is nearly constant in `box`, apart from components that are
/// constant themselves.
[[nodiscard]] bool can_have_relation(int component_count, const InputView& values, const Box& box);

}  // namespace nudge::mesh
