// One patch's part of the constant modes of singular and nearly singular planes, which the iteration leaves out.
//
// Each cell has a weight: its row sum in a nearly singular plane, and its volume in a singular one. A multiple c of the
// weights is removed from the source, so that it sums to 0. The solution of the rest has a weighted mean of 0. In a
// nearly singular plane c is added to it, since the image of the constant c is exactly what was removed.
#pragma once

#include "solvers/problem_properties.h"

namespace nudge::mesh {

class ConstantModes {
 public:
  /// `row_sums` is compute_row_sums. `plane_kinds` and `source_means` are those of
  /// ProblemProperties. `volume_weights` is empty unless they are applied.
  static void pack_modes(const PatchStage& stage, const PatchGrid& grid, std::span<const double> row_sums,
                         std::span<const PlaneKind> plane_kinds, std::span<const double> source_means,
                         std::span<const double> volume_weights, ArrayPacker& packer);
  ConstantModes(const PatchStage& stage, const PatchGrid& grid, ArrayUnpacker& unpacker)
      : grid_(grid),
        cell_volume_(stage.get_geometry().get_cell_volume()),
        source_means_(unpacker.read_array()),
        constants_(unpacker.read_array()),
        weights_(unpacker.read_array()) {}

  [[nodiscard]] std::vector<double> get_weights() const;
  /// The weighted sum of each plane.
  [[nodiscard]] std::vector<double> integrate_planes(const ConstArray& values) const;
  /// Subtracts the weights, times each plane's element of `factors`, which may be empty.
  void subtract_weights(std::span<const double> factors, std::span<double> values) const;
  void subtract_source_means(std::span<double> sources) const { subtract_weights(source_means_, sources); }
  /// Adds `factor` times the constant of each nearly singular plane.
  void add_constants(double factor, const MutableArray& values) const {
    subtract_from_planes(grid_, constants_, -factor, values);
  }

 private:
  PatchGrid grid_;
  double cell_volume_;
  std::span<const double> source_means_;
  std::span<const double> constants_;  ///< Empty if no plane is nearly singular.
  std::span<const double> weights_;    ///< Empty if all are the cell volume.
};

/// Rounding errors, and the removal of the directions' means, give a plane's residual a sum that no direction can
/// reduce. Removes it from the gathered `residual`, and returns the factors for ConstantModes::subtract_weights.
/// `weights` are the gathered weights, and `grid` is that of one patch's part.
[[nodiscard]] std::vector<double> remove_residual_sums(const PatchGrid& grid, std::span<const double> mean_weights,
                                                       std::span<const double> weights, std::span<double> residual);

}  // namespace nudge::mesh
