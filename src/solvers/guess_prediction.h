// Improves the initial guess u of a solve by the combination of some vectors that minimizes its residual r. The vectors
// are u itself and the corrections of earlier solves, so this extrapolates in time without knowing the timesteps.
#pragma once

#include <span>
#include <vector>

namespace nudge::mesh {

/// The inner products of each pair of `arrays`, divided by `cell_volume`. The arrays have `size` values each, and are
/// the images of the vectors and then r.
[[nodiscard]] std::vector<double> compute_pair_products(std::span<const double> arrays, std::size_t size,
                                                        double cell_volume);

struct GuessPrediction {
  /// `products` is the sum of compute_pair_products over all patches. Vectors that are 0 or not finite are ignored.
  GuessPrediction(std::span<const double> products, std::size_t vector_count);

  std::vector<double> factors;   ///< By vector: the multiple to add to u.
  double max_residual_norm = 0;  ///< An upper bound after that, or NaN.
  /// The correction without which the residual would grow least. The first vector is no correction.
  std::size_t spare_correction_index = 0;
};

}  // namespace nudge::mesh
