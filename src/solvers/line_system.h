// The reduced system of a line solve, on the root of a gather tree: the first and last cell of each line of each patch.
#pragma once

#include <string_view>

#include "solvers/interfaces.h"
#include "solvers/level_interpolation.h"
#include "solvers/line_records.h"

namespace nudge::mesh {

/// Where the u_beyond of a LineEnd lies.
enum class OuterCoupling : std::uint8_t {
  kToFace,   ///< On the patch's side, through which the flux is continuous.
  kToGhost,  ///< In the ghost cell, which is interpolated linearly.
};

struct LineScheme {
  LevelInterpolation interpolation = LevelInterpolation::kLinear;
  double min_relative_pivot = kMinRelativePivot;  ///< As in LineEquations.
};

/// Returns the reply to one record after another: see line_records.h. Throws Error that names the operation if a line
/// is singular.
[[nodiscard]] std::vector<double> solve_line_system(std::string_view name, const Topology& topology,
                                                    const PatchGrid& grid, OuterCoupling coupling,
                                                    std::span<const GatheredRecord> records,
                                                    const LineScheme& scheme = {});

}  // namespace nudge::mesh
