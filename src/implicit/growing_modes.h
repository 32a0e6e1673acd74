// A step that is long against the time scale of an unstable mode damps that mode. The error estimate does not show this
// while the mode is below the tolerance. So the stages' changes serve as the basis of a Rayleigh-Ritz estimate of the
// Jacobian's eigenvalues. See journal/bugs/solvers/damped-seed.md.
#pragma once

#include <array>
#include <span>

namespace nudge::mesh {

/// The inner products of two changes of the state, and of dt times the changes of the rate that go with them.
class StageProducts {
 public:
  static constexpr std::size_t kSize = 11;

  StageProducts() = default;
  /// `sums` are the sums of get_terms over all patches.
  explicit StageProducts(std::span<const double> sums);

  /// `vectors` are the two changes and then their images, in one unknown of the state `value`.
  void add_unknown(const std::array<double, 4>& vectors, double value) {
    std::size_t index = 0;
    for (std::size_t row = 0; row < 4; ++row) {
      for (std::size_t column = 0; column <= row; ++column) terms_[index++] += vectors[row] * vectors[column];
    }
    terms_.back() += value * value;
  }
  [[nodiscard]] std::span<const double> get_terms() const { return terms_; }

  [[nodiscard]] double get_last_image_square() const { return get_product(3, 3); }
  /// Returns dt times the largest modulus of an eigenvalue with a positive real part that the changes show, or 0.
  [[nodiscard]] double estimate_growth() const;

 private:
  [[nodiscard]] double get_product(std::size_t row, std::size_t column) const;

  std::array<double, kSize> terms_{};  ///< The lower triangle by rows, and the squared norm of the state.
};

}  // namespace nudge::mesh
