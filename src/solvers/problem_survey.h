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

/// The iteration squares its vectors, so it scales them by 2^(-64 scale_index), which is exact.
inline constexpr int kMaxScaleIndex = 15;
/// 0 if the largest of `values` is between about 1e-19 and 1e19.
[[nodiscard]] int find_scale_index(std::span<const double> values);
/// Multiplies by 2^(64 scale_index).
void scale_values(int scale_index, std::span<double> values);

/// A sum of squares that neither underflows nor overflows: `square` times 2^(128 scale_index).
struct ScaledSquare {
  /// The sum of the squares of `values`, divided by `cell_volume`.
  [[nodiscard]] static ScaledSquare sum_squares(std::span<const double> values, double cell_volume);
  void add_square(const ScaledSquare& other);

  double square = 0;
  std::int64_t scale_index = -kMaxScaleIndex;
};

/// The mean conductance along each axis, in each quadrant or octant of the patch.
[[nodiscard]] std::vector<Point> sample_strengths(const Conductances& conductances);
/// The patch's terms of the sums that ProblemSurvey takes.
[[nodiscard]] std::vector<double> survey_patch(const PatchStage& stage, const Conductances& conductances,
                                               const ConstArray& sources);

struct ProblemSurvey {
  ProblemSurvey(std::string_view name, std::span<const double> sums);

  /// By plane: 1 / volume if it is singular, else 0. Empty if none is singular.
  std::vector<double> mean_weights;
  std::vector<double> source_means;  ///< With those weights.
};

}  // namespace nudge::mesh
