// The sign of a front that Runge-Kutta stages carry across the faces between levels.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <cmath>

#include "mesh/testing/profiles.h"

namespace nudge::mesh {
namespace {

/// Advects and diffuses a disc of 1 on a floor of 0 with the SSP method of third order, at 0.8 of the stable dt.
/// Returns the smallest stored value.
double measure_min_value(bool is_subcycled, bool checks_sign) {
  constexpr double kDiffusivity = 0.01, kRootCellSize = 1.0 / 16;
  constexpr std::array kVelocity{0.3, 1.0};
  const double max_rate = (kVelocity[0] + kVelocity[1] + 8 * kDiffusivity / kRootCellSize) / kRootCellSize;
  const double dt = (is_subcycled ? 0.8 : 0.4) / max_rate;
  Simulation<2> simulation({.root_patches = {4, 4},
                            .patch_cells = 4,
                            .max_level = 1,
                            .regrid_interval = 1000,
                            .refine_initial_state = true});
  simulation.set_refinement_criterion([](const Region& region) {
    const Index position = region.get_geometry().position;
    return position[0] == 1 && position[1] < 2 ? Refinement::kRefine : Refinement::kKeep;
  });
  FieldOptions options{.halo_width = 1};
  if (checks_sign) options.is_admissible = [](std::span<const double> values) { return values[0] >= 0; };
  const Field state = simulation.add_field("state", options);
  const Field stage = simulation.add_field("stage", {.halo_width = 1, .lifetime = Lifetime::kStep});
  simulation.set_initializer(create_profile_kernel(
      state, [](const Point& point) { return std::hypot(point[0] - 0.26, point[1] - 0.51) < 0.2 ? 1 : 0; }));
  const auto add_stage = [&](Field input, const RungeKuttaOptions& stage_options) {
    const auto compute_flux = [=](Region& region, int axis, const OutputView& flux) {
      region.for_each_face(axis, [&, u = region.read(input)](const Index& face) {
        const double lower = u(shift_index(face, axis, -1));
        flux(face) = kVelocity[axis] * lower + kDiffusivity * (lower - u(face)) / region.get_geometry().cell_size[axis];
      });
    };
    simulation.add_flux_update("transport", state, dt, compute_flux, stage_options);
  };
  const auto add_stages = [&] {
    add_stage(state, {.output = stage});
    add_stage(stage, {stage, stage, 0.25});
    add_stage(stage, {.input = stage, .weight = 2.0 / 3});
  };
  is_subcycled ? simulation.add_subcycle(add_stages) : add_stages();
  double min_value = 0;
  for (const StepSnapshot& step : run_simulation(simulation, 14))
    min_value = std::min(min_value, std::ranges::min(list_field_values(step, state)));
  return min_value;
}

TEST(StagePositivity, KeepsAnAdvectedFrontPositiveWithoutASubcycleOrWithIsAdmissible) {
  EXPECT_EQ(measure_min_value(false, false), 0);
  EXPECT_EQ(measure_min_value(true, true), 0);
}

// Expected to fail: see journal/bugs/mesh/subcycled-stages-undershoot.md.
TEST(StagePositivity, KeepsAnAdvectedFrontPositiveInASubcycle) {
  const double min_value = measure_min_value(true, false);
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(min_value, -1e-12), "min_value");
}

}  // namespace
}  // namespace nudge::mesh
