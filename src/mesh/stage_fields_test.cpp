// A stage field without options gives the results of one that repeats those of its state.
#include <gmock/gmock.h>

#include <cmath>

#include "mesh/testing/profiles.h"

namespace nudge::mesh {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

constexpr Field kHeat{0}, kHeatStage{1}, kWallValue{2};

FluxFunction create_diffusive_flux(Field field) {
  return [=](Region& region, int axis, const OutputView& flux) {
    const InputView values = region.read(field);
    region.for_each_face(axis,
                         [&](const Index& face) { flux(face) = values(shift_index(face, axis, -1)) - values(face); });
  };
}

double get_radius(const Point& center, const Point& /*cell_size*/) { return 0.5 + center[0]; }

void set_dirichlet_kernel(SimulationBase& simulation, Field field) {
  simulation.set_boundary_kernel(field, 0, {kWallValue}, [=](WallRegion& wall) {
    wall.get_ghost_box().for_each_index([&](const Index& ghost) {
      const Index cell = wall.get_mirror_index(ghost);
      wall.write_ghosts()(ghost) = 2 * wall.read(kWallValue)(cell) - wall.read(field)(cell);
    });
  });
}

struct StageCase {
  FieldOptions options{.halo_width = 1};
  bool has_boundary_kernel = false;
  bool has_transform = false;
};

/// Heun's method, or the midpoint method, whose stage is no input. The stage is configured only if `is_explicit`.
std::vector<double> diffuse_in_stages(const StageCase& test_case, bool is_explicit, bool is_midpoint) {
  MeshOptions mesh{.root_patches = {3, 2}, .patch_cells = 6, .max_level = 1, .boundaries = {Boundary::kWall}};
  const auto double_values = [=](const ConnectionValues& crossing) {
    if (crossing.field != kHeat && !(is_explicit && crossing.field == kHeatStage)) return;
    crossing.box.for_each_index([&](const Index& index) { crossing.values(index) *= crossing.is_upper ? 2 : 0.5; });
  };
  if (test_case.has_transform)
    mesh.connections = {{.axis = 1, .from = {{0, 1, 0}, {3, 2, 1}}, .transform = double_values}};
  Simulation<2> simulation(mesh);
  simulation.add_field("heat", test_case.options);
  FieldOptions stage_options = is_explicit ? test_case.options : FieldOptions{.halo_width = 1};
  stage_options.volume_weight = test_case.options.volume_weight;
  stage_options.lifetime = Lifetime::kStep;
  simulation.add_field("stage", stage_options);
  simulation.add_field("wall_value");
  simulation.set_initializer([](Region& region) {
    create_profile_kernel(kHeat,
                          [](const Point& point) { return std::exp(point[0] + std::sin(6 * point[1])); })(region);
    create_profile_kernel(kWallValue, [](const Point& point) { return point[1]; })(region);
  });
  simulation.set_refinement_criterion(create_half_space_criterion(0, 0.3));
  simulation.add_flux_update("predict", kHeat, 0.004, create_diffusive_flux(kHeat), {.output = kHeatStage});
  simulation
      .add_flux_update("correct", kHeat, 0.004, create_diffusive_flux(kHeatStage),
                       is_midpoint ? RungeKuttaOptions{} : RungeKuttaOptions{.input = kHeatStage, .weight = 0.5})
      .reads(kHeatStage);
  if (test_case.has_boundary_kernel) set_dirichlet_kernel(simulation, kHeat);
  if (test_case.has_boundary_kernel && is_explicit) set_dirichlet_kernel(simulation, kHeatStage);
  return list_field_values(run_simulation(simulation, 4).back(), kHeat);
}

TEST(StageFields, InheritTheOptionsOfTheirState) {
  const auto is_below_two = [](std::span<const double> components) { return components[0] < 2; };
  const std::vector<StageCase> cases{{{.halo_width = 1, .wall = reflect_odd}},
                                     {{.halo_width = 1, .prolongation = Prolongation::kConstant}},
                                     {{.halo_width = 1, .is_admissible = is_below_two}},
                                     {{.halo_width = 1, .wall = reflect_odd, .volume_weight = get_radius}},
                                     {.has_boundary_kernel = true},
                                     {.has_transform = true}};
  for (const bool is_midpoint : {false, true}) {
    for (std::size_t index = 0; index < cases.size(); ++index) {
      const std::vector<double> expected = diffuse_in_stages(cases[index], true, is_midpoint);
      EXPECT_NE(expected, diffuse_in_stages({}, true, is_midpoint)) << index;
      EXPECT_TRUE(diffuse_in_stages(cases[index], false, is_midpoint) == expected) << index << ", " << is_midpoint;
    }
  }
}

TEST(StageFields, KeepAnAssignedLimiter) {
  Simulation<2> simulation({.root_patches = {2, 1}, .patch_cells = 8, .max_level = 1, .refine_initial_state = true});
  simulation.set_refinement_criterion(create_half_space_criterion(0, 0.4));
  const Field state = simulation.add_field("state", {.halo_width = 1, .prolongation = Prolongation::kQuadratic});
  const Field stage = simulation.add_field("stage", {.halo_width = 1, .prolongation = Prolongation::kLimited});
  simulation.set_initializer(create_profile_kernel(state, [](const Point& point) { return point[1] < 0.25 ? 1 : 0; }));
  simulation.add_flux_update("predict", state, 0.0, create_diffusive_flux(state), {.output = stage});
  simulation.add_flux_update("correct", state, 1e-3, create_diffusive_flux(stage)).reads(stage);
  for (const double value : list_field_values(run_simulation(simulation, 2).back(), state)) ASSERT_GE(value, 0);
}

class AmbiguousStage : public testing::Test {
 protected:
  AmbiguousStage() {
    simulation.set_initializer([](Region&) {});
  }

  Field add_state(const std::string& name, const FieldOptions& options, Field stage) {
    const Field state = simulation.add_field(name, options);
    simulation.add_flux_update("predict", state, 0.1, create_diffusive_flux(state), {.output = stage});
    return state;
  }

  void expect_error(const std::string& message) const {
    EXPECT_THAT([this] { return simulation.get_configuration(); }, ThrowsMessage<Error>(HasSubstr(message)));
  }

  Simulation<2> simulation{{.root_patches = {1, 1}, .patch_cells = 4, .boundaries = {Boundary::kWall}}};
};

TEST_F(AmbiguousStage, IsRefusedIfItsStatesHaveDifferentWalls) {
  const Field stage = simulation.add_field("stage", {.halo_width = 1});
  add_state("density", {.halo_width = 1}, stage);
  add_state("velocity", {.halo_width = 1, .wall = reflect_odd}, stage);
  expect_error("'stage' is a stage of both 'density' and 'velocity', so it cannot inherit their wall");
}

TEST_F(AmbiguousStage, IsAcceptedIfItsStatesHaveOneWall) {
  const Field stage = simulation.add_field("stage", {.halo_width = 1});
  for (const char* name : {"first", "second"}) add_state(name, {.halo_width = 1, .wall = reflect_odd}, stage);
  EXPECT_NO_THROW(static_cast<void>(simulation.get_configuration()));
}

TEST_F(AmbiguousStage, KeepsAnExplicitEvenWall) {
  const Field stage = simulation.add_field("stage", {.halo_width = 1, .wall = reflect_even});
  const Field state = add_state("velocity", {.halo_width = 1, .wall = reflect_odd}, stage);
  simulation.set_initializer(create_profile_kernel(state, [](const Point&) { return 1.0; }));
  double ghost_ratio = 0;
  simulation
      .add_kernel("read", [&](Region& region) { ghost_ratio = region.read(stage)(-1, 0) / region.read(stage)(0, 0); })
      .reads(stage);
  static_cast<void>(run_simulation(simulation, 1));
  EXPECT_EQ(ghost_ratio, 1);
}

TEST_F(AmbiguousStage, IsRefusedWithAnotherVolumeWeight) {
  const Field stage = simulation.add_field("stage", {.volume_weight = [](const Point&, const Point&) { return 1.0; }});
  add_state("density", {.halo_width = 1, .volume_weight = get_radius}, stage);
  expect_error("needs the same volume_weight");
}

TEST_F(AmbiguousStage, IsRefusedWithAVolumeWeightAlongAnotherAxis) {
  const Field stage = simulation.add_field(
      "stage", {.volume_weight = [](const Point& center, const Point&) { return 0.5 + center[1]; }});
  add_state("density", {.halo_width = 1, .volume_weight = get_radius}, stage);
  expect_error("needs the same volume_weight");
}

TEST_F(AmbiguousStage, IsRefusedIfTheBoundaryKernelReadsAnotherStateWithStages) {
  const Field temperature = add_state("temperature", {.halo_width = 1}, simulation.add_field("new_temperature"));
  const Field velocity = add_state("velocity", {.halo_width = 1}, simulation.add_field("stage", {.halo_width = 1}));
  simulation.set_boundary_kernel(velocity, 0, {temperature}, [](WallRegion&) {});
  expect_error("call set_boundary_kernel for 'stage', with the matching stage of 'temperature'");
}

}  // namespace
}  // namespace nudge::mesh
