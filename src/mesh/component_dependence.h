// What the cells of a halo or patch show about the relations between the components of a field.
// See journal/bugs/mesh/shared-limiter-flattens-components.md.
#pragma once

#include <vector>

#include "mesh/transfer.h"

namespace nudge::mesh {

struct ComponentTraits {
  bool changes_sign = false;
  /// No linear combination of the other components approximates this one, and no combination of components that vary
  /// is nearly constant.
  bool is_independent = false;
};

/// By component, for the cells of `box`. None is independent if a value is not finite.
[[nodiscard]] std::vector<ComponentTraits> classify_components(int component_count, const InputView& values,
                                                               const Box& box);

}  // namespace nudge::mesh
