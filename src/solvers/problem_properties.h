// What the first round trip of a multigrid solve finds out: the anisotropy, the source's norm, the constant modes and
// the bounds of the solution.
//
// The planes of a patch are its layers along the axis that is not coupled. If all are coupled, it is one plane. A plane
// is singular if no patch has a mass or a wall conductance in it.
#pragma once

#include "solvers/conductances.h"
#include "solvers/solution_bounds.h"

namespace nudge::mesh {

[[nodiscard]] std::optional<int> find_normal_axis(const PatchGrid& grid);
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

/// The mean conductance along each axis in `count` quadrants or octants of patches. It is rounded, so that a large mesh
/// has few different samples.
struct StrengthSample {
  Point strengths{};
  std::uint64_t count = 1;
};

/// The summary of the first round trip, for one patch or a subtree.
struct Survey {
  Survey() = default;
  /// The part that depends only on the operator. `volume_weights` is empty unless they are applied.
  Survey(const PatchStage& stage, const Conductances& conductances, std::span<const double> row_sums,
         std::span<const double> volume_weights);
  /// Completes one patch's bounds and sums.
  void add_sources(const PatchStage& stage, const PatchGrid& grid, std::span<const double> row_sums,
                   std::span<const double> sources);

  explicit Survey(ArrayUnpacker packed);
  void add_summary(ArrayUnpacker packed);
  void pack_summary(ArrayPacker& packer) const;

  ScaledSquare source_square;
  SolutionBounds bounds;
  std::vector<double> sums;
  std::vector<double> guess_products;     ///< For GuessPrediction.
  std::vector<StrengthSample> strengths;  ///< Sorted and distinct.
};

/// `row_sums` is compute_row_sums.
[[nodiscard]] SolutionBounds find_solution_bounds(std::span<const double> row_sums, std::span<const double> sources);

/// A constant has no fluxes, so its image is the row sums. Where those are far below the conductances, the diagonals of
/// the preconditioner round them away, and a small residual allows a large error of the constant.
enum class PlaneKind : std::uint8_t { kRegular, kNearlySingular, kSingular };

struct ProblemProperties {
  ProblemProperties(std::string_view name, const Survey& survey);

  [[nodiscard]] bool has_plane(PlaneKind kind) const { return std::ranges::count(plane_kinds, kind) > 0; }

  std::size_t patch_count = 0;
  bool has_level_faces = false;
  /// True if the rounding errors of the largest fluxes can hide an error of the solution elsewhere.
  bool is_stiff = false;
  std::vector<PlaneKind> plane_kinds;  ///< Like the following vectors, it is empty if all planes are regular.
  std::vector<double> mean_weights;    ///< By plane: 1 / (sum of its ConstantModes weights), or 0 if it is regular.
  std::vector<double> source_means;    ///< The sum of each plane's source, times its mean weight.
};

}  // namespace nudge::mesh
