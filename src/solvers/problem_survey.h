// What the first round trip of a multigrid solve finds out: the anisotropy, the source's norm and the null space.
//
// The planes of a patch are its layers along the axis that is not coupled. If all are coupled, it is one plane. A plane
// is singular if no patch has a mass or a wall conductance in it.
#pragma once

#include "solvers/conductances.h"

namespace nudge::mesh {

[[nodiscard]] std::vector<double> sum_planes(const PatchGrid& grid, const ConstArray& values);
/// Subtracts `factor` times each plane's element of `plane_values`.
void subtract_from_planes(const PatchGrid& grid, std::span<const double> plane_values, double factor,
                          const MutableArray& values);

/// The mean conductance along each axis, in each quadrant or octant of the patch.
[[nodiscard]] std::vector<Point> sample_strengths(const Conductances& conductances);
/// The patch's terms of the sums that ProblemSurvey takes. `source_square` is the integral of the source's square.
[[nodiscard]] std::vector<double> survey_patch(const PatchStage& stage, const Conductances& conductances,
                                               const ConstArray& sources, double source_square);

struct ProblemSurvey {
  ProblemSurvey(std::string_view name, std::span<const double> sums);

  double source_norm = 0;
  /// By plane: 1 / volume if it is singular, else 0. Empty if none is singular.
  std::vector<double> mean_weights;
  std::vector<double> source_means;  ///< With those weights.
};

}  // namespace nudge::mesh
