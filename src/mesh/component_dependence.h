// What the cells of a halo or patch show about the relations between the components of a field.
// See journal/bugs/mesh/shared-limiter-flattens-components.md.
#pragma once

#include <vector>

#include "mesh/transfer.h"

namespace nudge::mesh {

struct ComponentTraits {
  /// A component of one sign can be a partial density, to which the momentum and the energy are nearly proportional.
  [[nodiscard]] bool is_independent() const { return changes_sign ? is_unrelated : is_uncorrelated; }

  bool changes_sign = false;
  /// The best linear fit by the other components misses much of this one.
  bool is_uncorrelated = false;
  /// It is uncorrelated, or no combination of components that vary is nearly constant.
  bool is_unrelated = false;
};

/// By component, for the cells of `box`. None is unrelated if a value is not finite.
[[nodiscard]] std::vector<ComponentTraits> classify_components(int component_count, const InputView& values,
                                                               const Box& box);

}  // namespace nudge::mesh
