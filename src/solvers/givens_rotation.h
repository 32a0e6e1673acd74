// A plane rotation, which eliminates a coefficient without amplifying rounding errors.
#pragma once

#include <cmath>

namespace nudge::mesh {

struct GivensRotation {
  /// Returns the rotation that maps `second` to 0. Both are coefficients of equations that are scaled to about 1, so a
  /// `second` whose square underflows counts as 0 already.
  [[nodiscard]] static GivensRotation create_for_pair(double first, double second) {
    constexpr double kMinCoefficient = 1e-150;
    if (std::abs(second) < kMinCoefficient) return {1, 0};
    const double inverse_norm = 1 / std::sqrt(first * first + second * second);
    return {first * inverse_norm, second * inverse_norm};
  }

  void rotate_pair(double& first, double& second) const {
    const double rotated_first = cosine * first + sine * second;
    second = cosine * second - sine * first;
    first = rotated_first;
  }

  double cosine;
  double sine;
};

}  // namespace nudge::mesh
