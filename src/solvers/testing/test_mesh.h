// A simulation with a fixed refinement and fields given by formulas, for the tests of the solvers.
#pragma once

#include <numbers>

#include "mesh/testing/snapshot.h"

namespace nudge::mesh {

inline constexpr double kTwoPi = 2 * std::numbers::pi;
inline constexpr std::array kAllWalls{Boundary::kWall, Boundary::kWall, Boundary::kWall};

using PointFunction = std::function<double(const Point&)>;

[[nodiscard]] inline double get_zero(const Point& /*point*/) { return 0; }
/// A pseudorandom value from 0 to 1.
[[nodiscard]] double get_noise(const Point& point);

class TestMesh {
 public:
  /// The patches near an off-center point, and near a corner, are refined to max_level.
  TestMesh(int dimension_count, const MeshOptions& options);

  Field add_field(const PointFunction& function, const FieldOptions& options = {});
  /// Runs the steps that refine, and `step_count` more.
  void run_steps(int step_count = 1);
  /// The message of the Error with which the first step fails, or an empty string.
  [[nodiscard]] std::string get_error_message();

  /// Calls visit(geometry, center, value) for component 0 of each cell of last_step.
  void for_each_cell(Field field, const std::function<void(const PatchGeometry&, const Point&, double)>& visit) const;
  /// Of component 0.
  [[nodiscard]] double measure_max_error(Field field, const PointFunction& expected) const;

  SimulationBase simulation;
  StepSnapshot last_step;

 private:
  Topology topology_;
  std::vector<std::pair<FieldSpec, PointFunction>> fields_;
};

}  // namespace nudge::mesh
