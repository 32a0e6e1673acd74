// Upwind advection of random data on a randomly regridded periodic mesh.
#include <gmock/gmock.h>

#include <cmath>

#include "mesh/testing/cell_visits.h"

namespace nudge::mesh {
namespace {

struct FluxCase {
  int dimension_count;
  int root_side;
  bool corner_ghosts;
  bool subcycles;
  bool corrects_flux = true;
};

void add_advection(SimulationBase& simulation, const FluxCase& test_case, Field state,
                   const std::vector<Field>& fluxes) {
  const auto compute_fluxes = [=](Region& region) {
    const InputView input = region.read(state);
    for (int axis = 0; axis < test_case.dimension_count; ++axis) {
      const OutputView flux = region.write(fluxes[axis]);
      const double distance = (axis == 1 ? -0.002 : 0.003) * region.get_step_fraction();
      region.for_each_face(axis, [&](const Index& face) {
        const Index upwind = shift_index(face, axis, distance > 0 ? -1 : 0);
        for (const int component : {0, 1}) flux(face, component) = distance * input(upwind, component);
      });
    }
  };
  const auto update_state = [=](Region& region) {
    const OutputView output = region.write(state);
    copy_values({{.component_count = 2}}, region.read(state), output, region.get_boxes()[0]);
    for (int axis = 0; axis < test_case.dimension_count; ++axis) {
      const InputView flux = region.read(fluxes[axis]);
      const double cell_size = region.get_geometry().cell_size[axis];
      region.for_each_cell([&](const Index& cell) {
        for (const int component : {0, 1}) {
          output(cell, component) += (flux(cell, component) - flux(shift_index(cell, axis, 1), component)) / cell_size;
        }
      });
    }
  };
  KernelBuilder flux_kernel = simulation.add_kernel("compute_fluxes", compute_fluxes).reads(state);
  KernelBuilder update_kernel = simulation.add_kernel("update_state", update_state).reads_local(state).writes(state);
  for (const Field flux : fluxes) {
    flux_kernel.writes(flux);
    update_kernel.reads(flux);
  }
  if (test_case.corrects_flux) simulation.add_flux_correction(state, fluxes);
}

/// Returns the largest relative change of the state's integral.
double measure_drift(const FluxCase& test_case) {
  const int side = test_case.root_side;
  const bool is_2d = test_case.dimension_count == 2;
  SimulationBase simulation(test_case.dimension_count, {.root_patches = {side, side, side},
                                                        .patch_cells = is_2d ? 8 : 4,
                                                        .max_level = is_2d ? 3 : 2,
                                                        .upper = {1, 1.5, 2}});
  const Field state =
      simulation.add_field("state", {.halo_width = 1, .corner_ghosts = test_case.corner_ghosts, .component_count = 2});
  std::vector<Field> fluxes(test_case.dimension_count);
  for (int axis = 0; axis < test_case.dimension_count; ++axis) {
    fluxes[axis] = simulation.add_field("flux_" + std::to_string(axis),
                                        {.component_count = 2, .face_axis = axis, .lifetime = Lifetime::kStep});
  }
  simulation.set_initializer([=](Region& region) {
    region.for_each_cell([&](const Index& cell) {
      for (const int component : {0, 1}) {
        region.write(state)(cell, component) = hash_to_unit({cell[0], cell[1], cell[2], component});
      }
    });
  });
  // The first refinement is certain, so that a single root has levels too.
  simulation.set_refinement_criterion([criterion = create_random_criterion(5), side](const Region& region) {
    return side == 1 && region.get_geometry().level == 0 ? Refinement::kRefine : criterion(region);
  });
  const auto add_body = [&] { add_advection(simulation, test_case, state, fluxes); };
  test_case.subcycles ? simulation.add_subcycle(add_body) : add_body();

  const std::vector<StepSnapshot> steps = run_simulation(simulation, 10);
  const double initial_integral = integrate_field(steps.front(), state, test_case.dimension_count);
  double drift = 0;
  for (const StepSnapshot& step : steps) {
    const double change = std::abs(integrate_field(step, state, test_case.dimension_count) / initial_integral - 1);
    if (std::isnan(change) || change > drift) drift = change;
  }
  return drift;
}

TEST(FluxCorrection, ConservesToRoundOff) {
  for (const int dimension_count : {2, 3}) {
    for (const int root_side : {1, 2, 3}) {
      for (const bool corner_ghosts : {false, true}) {
        EXPECT_LT(measure_drift({dimension_count, root_side, corner_ghosts, false}), 1e-13);
        EXPECT_LT(measure_drift({dimension_count, root_side, corner_ghosts, true}), 1e-13);
      }
    }
  }
}

TEST(FluxCorrection, IsNeededForConservation) {
  EXPECT_GT(measure_drift({2, 1, false, true, false}), 1e-7);
  EXPECT_GT(measure_drift({3, 2, true, true, false}), 1e-7);
}

/// Advects blocks of 1 in a background of 1e-6 with upwind fluxes, on a mesh whose features `seed` selects.
void check_bounded_advection(int seed) {
  const auto draw_number = [&](int index) { return hash_to_unit({seed, index}); };
  const int dimension_count = seed % 8 == 7 ? 3 : 2;
  const bool subcycles = draw_number(0) < 0.7, has_twist_shift = seed % 4 == 1;
  MeshOptions mesh{.root_patches = {3, 3, 3}, .patch_cells = 4 + 2 * (seed % 3), .max_level = 4 - dimension_count};
  mesh.regrid_interval = 2;
  if (has_twist_shift) add_twist_connection(mesh, 0.23);
  FieldOptions options{.halo_width = 1, .corner_ghosts = !has_twist_shift && draw_number(1) < 0.5};
  options.is_admissible = [](std::span<const double> values) { return values[0] > 0 && values[0] < 1 + 1e-9; };
  // The weight is constant along the flow.
  const bool is_weighted = seed % 4 == 2;
  if (is_weighted) options.volume_weight = [](const Point& center, const Point&) { return center[0]; };
  SimulationBase simulation(dimension_count, mesh);
  const Field density = simulation.add_field("density", options);
  simulation.set_initializer(create_profile_kernel(density, [=](const Point& point) {
    return hash_point({std::floor(9 * point[0]), std::floor(9 * point[1]), std::floor(3 * point[2])}, seed) < 0.3
               ? 1
               : 1e-6;
  }));
  simulation.set_refinement_criterion(create_random_criterion(seed));
  const double x_share = is_weighted || has_twist_shift || seed % 3 == 0 ? 0 : draw_number(2);
  const Point velocity{x_share, (draw_number(3) < 0.5 ? -1 : 1) * (1 - x_share), 0};
  const auto compute_flux = [=](Region& region, int axis, const OutputView& flux) {
    const InputView values = region.read(density);
    region.for_each_face(axis, [&](const Index& face) {
      flux(face) = (is_weighted ? region.get_geometry().get_cell_center(face)[0] : 1) * velocity[axis] *
                   values(shift_index(face, axis, velocity[axis] > 0 ? -1 : 0));
    });
  };
  const double dt = 0.98 / (3 * mesh.patch_cells << (subcycles ? 0 : mesh.max_level));
  const auto add_body = [&] { simulation.add_flux_update("advect", density, dt, compute_flux); };
  subcycles ? simulation.add_subcycle(add_body) : add_body();
  const Reduction mass = simulation.add_reduction("mass", Sum{});
  const auto add_mass = [=](Region& region) {
    const PatchGeometry& geometry = region.get_geometry();
    const InputView values = region.read(density);
    region.contribute(mass, geometry.get_cell_volume() * region.reduce_cells(Sum{}, [&](const Index& cell) {
      return values(cell) * (is_weighted ? geometry.get_cell_center(cell)[0] : 1);
    }));
  };
  simulation.add_kernel("mass", add_mass).reads_local(density).contributes(mass);
  std::vector<double> masses;
  simulation.add_control([&](Control& control) { masses.push_back(control.get_reduction(mass)); }).awaits(mass);
  for (const StepSnapshot& step : run_simulation(simulation, 12)) {
    const auto [min_value, max_value] = std::ranges::minmax(list_field_values(step, density));
    ASSERT_GT(min_value, 0);
    ASSERT_LT(max_value, 1 + 1e-9);
  }
  EXPECT_NEAR(std::ranges::min(masses), std::ranges::max(masses), 1e-14);
}

TEST(FluxCorrection, KeepsCellsAdmissibleAndConserves) {
  for (int seed = 0; seed < 120; ++seed) {
    SCOPED_TRACE(seed);
    EXPECT_NO_THROW(check_bounded_advection(seed));
  }
}

void run_with_excessive_flux(bool applies_floor) {
  Simulation<2> simulation({.root_patches = {2, 1}, .patch_cells = 4, .max_level = 1, .refine_initial_state = true});
  const Field density = simulation.add_field(
      "density", {.halo_width = 1, .is_admissible = [](std::span<const double> values) { return values[0] > 0; }});
  simulation.set_initializer(create_profile_kernel(density, [](const Point&) { return 1; }));
  simulation.set_refinement_criterion(create_half_space_criterion(0, 0.49));
  // Only the fine level has a flow, of many cells per step.
  simulation.add_flux_update("advect", density, 1.0, [](Region& region, int axis, const OutputView& flux) {
    region.for_each_face(axis, [&](const Index& face) { flux(face) = region.get_geometry().level; });
  });
  if (applies_floor)
    simulation.add_kernel("floor", create_profile_kernel(density, [](const Point&) { return 1; })).writes(density);
  static_cast<void>(run_simulation(simulation, 3));
}

TEST(FluxCorrection, FailsIfNeitherLevelCanSupplyAFluxAndTheResultWouldBeStored) {
  EXPECT_THAT([] { run_with_excessive_flux(false); },
              testing::ThrowsMessage<Error>(testing::HasSubstr("is_admissible")));
  EXPECT_NO_THROW(run_with_excessive_flux(true));
}

}  // namespace
}  // namespace nudge::mesh
