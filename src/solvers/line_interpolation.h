// How a coarse line's value is divided among the finer lines that continue it.
#pragma once

#include "nudge/mesh_options.h"

namespace nudge::mesh {

/// The two limited forms apply to lines that have a maximum principle. Other lines are interpolated linearly.
enum class LineInterpolation : std::uint8_t {
  kLinear,
  kBounded,   ///< Linear, unless that leaves the range of the inputs.
  kMonotone,  ///< Also without new local extrema.
  kConstant,
};

/// An operation computes one component of `result`, and does not know the final values of the others.
[[nodiscard]] inline LineInterpolation select_line_interpolation(const FieldOptions& result) {
  const bool has_components = result.component_count > 1;
  // Each component then gets the same convex combination of the cells.
  if (has_components && result.is_admissible) return LineInterpolation::kConstant;
  if (result.prolongation == Prolongation::kQuadratic && !result.is_admissible) return LineInterpolation::kLinear;
  // A limiter acts on each component alone, so it should act rarely: it changes their sum.
  return has_components ? LineInterpolation::kBounded : LineInterpolation::kMonotone;
}

}  // namespace nudge::mesh
