// Subcycled stages and implicit steps on random meshes that stay fixed.
#include <gmock/gmock.h>

#include <cmath>

#include "mesh/testing/profiles.h"
#include "solvers/testing/random_mesh.h"

namespace nudge::mesh {
namespace {

/// Advection and diffusion over about the time in which the flow crosses a finest cell.
class TransportProgram {
 public:
  TransportProgram(int seed, Prolongation prolongation, double amplitude)
      : mesh(seed, {.allows_twist_shift = true, .transform = transform_values, .is_static = true}),
        options_(mesh.draw_field_options()) {
    options_.prolongation = prolongation;
    state_ = mesh.add_field("state", options_, [=](const PatchGeometry&, const Point& point, int) {
      return 2 + amplitude * std::sin(5 * point[0] + 3 * point[1]);
    });
    for (int axis = 0; axis < mesh.dimension_count; ++axis)
      cell_size_ = std::min(cell_size_, mesh.get_cell_size(axis, mesh.options.max_level));
  }

  void add_subcycled_stages(int step_count) {
    FieldOptions stage_options = options_;
    stage_options.lifetime = Lifetime::kStep;
    const Field stage = mesh.simulation.add_field("stage", stage_options);
    const int stage_count = mesh.draw_value("stage_count", {1, 2, 3});
    const double dt = cell_size_ / step_count;
    const auto add_stages = [&] {
      add_update(state_, state_, stage_count == 1 ? dt / 2 : dt, {.output = stage});
      if (stage_count == 1) return add_update(state_, stage, dt);
      if (stage_count == 3) add_update(state_, stage, dt, {stage, stage, 0.25});
      add_update(state_, stage, dt, {.input = stage, .weight = stage_count == 3 ? 2.0 / 3 : 0.5});
    };
    mesh.simulation.add_do_while([&] { mesh.simulation.add_subcycle(add_stages); },
                                 [=](Control& control) { return control.get_iteration() < step_count; });
  }

  void add_implicit_step() {
    mesh.simulation.add_implicit_step(
        "advance", {.state = state_,
                    .time = mesh.simulation.add_scalar("time"),
                    .dt = mesh.simulation.add_scalar("dt", cell_size_),
                    .implicit_rate = [&](Field input, Field output) { add_update(output, input, 1); },
                    .relative_tolerance = 1e-6});
  }

  [[nodiscard]] std::vector<double> compute_values() const {
    return list_field_values(mesh.run_steps(1).back(), state_);
  }

  RandomMesh mesh;

 private:
  /// Mirrors the state about its mean.
  static void transform_values(const ConnectionValues& crossing) {
    if (crossing.field.index != 0) return;
    crossing.box.for_each_index(
        [&](const Index& index) { crossing.values(index) = (crossing.is_flux ? 0 : 4) - crossing.values(index); });
  }

  void add_update(Field target, Field input, double dt, const RungeKuttaOptions& stage = {}) {
    const auto compute_flux = [=, this](Region& region, int axis, const OutputView& flux) {
      const PatchGeometry& geometry = region.get_geometry();
      region.for_each_face(axis, [&, u = region.read(input)](const Index& face) {
        const double lower = u(shift_index(face, axis, -1)) - 2, upper = u(face) - 2;
        flux(face) = mesh.get_face_weight(geometry, face, axis) *
                     (0.1 * (lower + upper) + 0.1 * cell_size_ * (lower - upper) / geometry.cell_size[axis]);
      });
    };
    mesh.simulation.add_flux_update("transport", target, dt, compute_flux, stage).reads(input);
  }

  FieldOptions options_;
  Field state_;
  double cell_size_ = 1;
};

double find_max_difference(std::span<const double> left, std::span<const double> right) {
  double difference = 0;
  for (std::size_t index = 0; index < left.size(); ++index)
    difference = std::max(difference, std::abs(left[index] - right[index]));
  return difference;
}

TEST(RandomIntegration, IsOfSecondOrderInDtWithSubcycledStages) {
  for_each_seed(20, [](int seed) {
    std::vector<std::vector<double>> results;
    for (const int step_count : {8, 16, 32}) {
      TransportProgram program(seed, Prolongation::kQuadratic, 1);
      program.add_subcycled_stages(step_count);
      results.push_back(program.compute_values());
    }
    EXPECT_GT(find_max_difference(results[0], results[1]), 3.5 * find_max_difference(results[1], results[2]));
  });
}

TEST(RandomIntegration, HasNoLimiterInTheImplicitRateOfANearlyUniformState) {
  for_each_seed(30, [](int seed) {
    std::vector<std::vector<double>> results;
    for (const Prolongation prolongation : {Prolongation::kQuadratic, Prolongation::kLimited}) {
      TransportProgram program(seed, prolongation, 1e-3);
      program.add_implicit_step();
      results.push_back(program.compute_values());
    }
    EXPECT_EQ(find_max_difference(results[0], results[1]), 0);
  });
}

}  // namespace
}  // namespace nudge::mesh
