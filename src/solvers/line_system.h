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
  double min_relative_pivot = kMinRelativePivot;  ///< A pivot below this part of its terms is an error.
  std::span<const double> slope_factors;          ///< For kShared, by face between levels. Empty if all are 1.
};

struct LineSolution {
  std::vector<double> replies;  ///< To one record after another: see line_records.h.
  /// For kShared, if the solution has left the range of its inputs: by face between levels, the part of the slope that
  /// would have kept the interpolated value in that range.
  std::vector<double> slope_ratios;
  bool has_level_faces = false;
};

/// Removes the arrays that it reads from `records`. Throws Error that names the operation if a line is singular.
[[nodiscard]] LineSolution solve_line_system(std::string_view name, const Topology& topology, const PatchGrid& grid,
                                             OuterCoupling coupling, std::span<GatheredRecord> records,
                                             const LineScheme& scheme);

}  // namespace nudge::mesh
