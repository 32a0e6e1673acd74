// Manufactured solutions on a RandomMesh, with wall conditions that they satisfy.
#pragma once

#include <cmath>

#include "solvers/testing/random_mesh.h"

namespace nudge::mesh {

/// Positive, and linear along those axes that have walls but no connection or varying weight. So it is a steady state
/// of diffusion, also in its discrete form.
class LinearSolution {
 public:
  explicit LinearSolution(RandomMesh& mesh) {
    for (int axis = 0; axis < mesh.dimension_count; ++axis) {
      const bool is_connected = axis == 1 && !mesh.options.connections.empty();
      if (mesh.has_wall(axis) && !is_connected && mesh.metrics[axis] == Metric::kUniform) {
        slopes_[axis] = mesh.draw_value("slope", {0.7, -0.4, 0.0});
      }
    }
  }
  double operator()(const Point& point) const {
    return 10 + slopes_[0] * point[0] + slopes_[1] * point[1] + slopes_[2] * point[2];
  }

 private:
  Point slopes_{};
};

/// Positive: a product of one wave along each periodic axis, and of a part of one along the others.
class SmoothSolution {
 public:
  explicit SmoothSolution(RandomMesh& mesh) {
    for (int axis = 0; axis < mesh.dimension_count; ++axis) {
      wave_numbers_[axis] = (mesh.has_wall(axis) ? 0.4 : 1) * kTwoPi / mesh.get_length(axis);
      phases_[axis] = mesh.draw_value("phase", {0.0, 1.0, 2.5});
    }
  }
  double operator()(const Point& point) const {
    double product = 1;
    for (int axis = 0; axis < 3; ++axis) product *= std::cos(wave_numbers_[axis] * point[axis] + phases_[axis]);
    return 3 + product;
  }

 private:
  Point wave_numbers_{};
  Point phases_{};
};

[[nodiscard]] inline RandomMesh::Profile create_profile(const PointFunction& function) {
  return [=](const PatchGeometry&, const Point& point, int /*component*/) { return function(point); };
}

[[nodiscard]] inline double get_derivative(const PointFunction& function, Point point, int axis) {
  constexpr double kDistance = 1e-4;
  point[axis] += kDistance;
  const double upper_value = function(point);
  point[axis] -= 2 * kDistance;
  return (upper_value - function(point)) / (2 * kDistance);
}

/// A Dirichlet, Neumann or Robin condition on each wall, which `solution` satisfies at each ghost cell.
[[nodiscard]] inline std::function<double(const WallGhost&)> draw_wall_function(RandomMesh& mesh,
                                                                                const PointFunction& solution) {
  std::array<double, 6> slopes{};
  for (int side = 0; side < 2 * mesh.dimension_count; ++side) slopes[side] = mesh.draw_value("wall", {-1.0, 1.0, 0.3});
  return [=, &options = mesh.options](const WallGhost& ghost) {
    Point mirror = ghost.coordinates;
    mirror[ghost.axis] = 2 * (ghost.is_upper ? options.upper : options.lower)[ghost.axis] - mirror[ghost.axis];
    const double slope = slopes[2 * ghost.axis + int{ghost.is_upper}];
    return slope * ghost.mirror_value + (solution(ghost.coordinates) - slope * solution(mirror));
  };
}

[[nodiscard]] inline double measure_max_error(const RandomMesh& mesh, const StepSnapshot& step, Field field,
                                              const PointFunction& expected) {
  double error = 0;
  mesh.for_each_cell(step, field, [&](const StoredCell& cell) {
    error = std::max(error, std::abs(cell.components[0] - expected(cell.center)));
  });
  return error;
}

/// The weighted mean of the error's magnitude.
[[nodiscard]] inline double measure_mean_error(const RandomMesh& mesh, const StepSnapshot& step, Field field,
                                               const PointFunction& expected) {
  double integral = 0, volume = 0;
  mesh.for_each_cell(step, field, [&](const StoredCell& cell) {
    integral += cell.weighted_volume * std::abs(cell.components[0] - expected(cell.center));
    volume += cell.weighted_volume;
  });
  return integral / volume;
}

}  // namespace nudge::mesh
