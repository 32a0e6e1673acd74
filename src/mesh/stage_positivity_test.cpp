// The sign of a front that Runge-Kutta stages carry across the faces between levels.
#include <gmock/gmock.h>

#include <cmath>
#include <numbers>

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

TEST(StagePositivity, KeepsAnAdvectedFrontPositiveInASubcycle) { EXPECT_EQ(measure_min_value(true, false), 0); }

/// Upwind advection by Heun's method or three stages, in a subcycle over three levels.
struct AdvectionProgram {
  [[nodiscard]] std::vector<StepSnapshot> run_steps(int step_count) {
    Simulation<2> simulation({.root_patches = {4, 4},
                              .patch_cells = patch_cells,
                              .max_level = 2,
                              .regrid_interval = 1000,
                              .refine_initial_state = true});
    simulation.set_refinement_criterion(criterion);
    state = simulation.add_field("state", options);
    const Field stage = simulation.add_field(
        "stage", {.halo_width = 1, .component_count = options.component_count, .lifetime = Lifetime::kStep});
    simulation.set_initializer([&](Region& region) {
      region.for_each_cell([&, u = region.write(state)](const Index& cell) {
        for (int component = 0; component < options.component_count; ++component)
          u(cell, component) = profile(region.get_geometry().get_cell_center(cell), component);
      });
    });
    const double dt = courant_number / (4 * patch_cells * (velocity[0] + velocity[1]));
    const auto add_stage = [&](Field input, const RungeKuttaOptions& stage_options) {
      const auto compute_flux = [this, input](Region& region, int axis, const OutputView& flux) {
        region.for_each_face(axis, [&, u = region.read(input)](const Index& face) {
          for (int component = 0; component < options.component_count; ++component) {
            const double lower = u(shift_index(face, axis, -1), component), upper = u(face, component);
            min_input = std::min({min_input, lower, upper});
            const double speed = has_axis_per_component && axis != component ? 0 : velocity[axis];
            flux(face, component) = speed * (lower + downwind_share * (upper - lower));
          }
        });
      };
      simulation.add_flux_update("advect", state, dt, compute_flux, stage_options);
    };
    simulation.add_subcycle([&] {
      add_stage(state, {.output = stage});
      if (stage_count == 3) add_stage(stage, {stage, stage, 0.25});
      add_stage(stage, {.input = stage, .weight = stage_count == 3 ? 2.0 / 3 : 0.5});
    });
    return run_simulation(simulation, step_count);
  }

  int patch_cells = 4;
  int stage_count = 3;
  double courant_number = 0.95;
  double downwind_share = 0;
  std::array<double, 2> velocity{1, 0};
  bool has_axis_per_component = false;  ///< Component i moves only along axis i.
  FieldOptions options{.halo_width = 1};
  RefinementCriterion criterion = create_half_space_criterion(0, 0.24);
  std::function<double(const Point&, int component)> profile;
  Field state;
  double min_input = 0;  ///< Of the values that the flux function has read.
};

TEST(StagePositivity, KeepsRandomFractionsPositiveWithTheirSumAndIntegral) {
  for (int seed = 0; seed < 60; ++seed) {
    SCOPED_TRACE(seed);
    const auto draw_unit = [=](int index) { return hash_to_unit({seed, index}); };
    const auto get_fraction = [=](const Point& point, int component) {
      const double first = std::hypot(point[0] - draw_unit(0), point[1] - draw_unit(1)) < 0.2 ? 0.5 : 0;
      const double second = std::hypot(point[0] - draw_unit(2), point[1] - draw_unit(3)) < 0.3 ? 0.4 : 0;
      return std::array{first, second, 1 - first - second}[component];
    };
    AdvectionProgram program{.stage_count = 2 + seed % 2,
                             .velocity = {draw_unit(4), draw_unit(5)},
                             .options = {.halo_width = 1, .component_count = seed % 3 == 0 ? 1 : 3},
                             .criterion = create_random_criterion(seed),
                             .profile = get_fraction};
    const std::vector<StepSnapshot> steps = program.run_steps(12);
    EXPECT_GT(program.min_input, -1e-14);
    std::vector<double> integrals;
    double max_sum_error = 0;
    for (const StepSnapshot& step : steps) {
      EXPECT_GT(std::ranges::min(list_field_values(step, program.state)), -1e-14);
      integrals.push_back(0);
      for (const PatchSnapshot& patch : step.patches) {
        const std::span<const double> u = patch.get_values(program.state);
        for (std::size_t cell = 0; cell < 16; ++cell) {
          integrals.back() += std::ldexp(u[cell], -2 * patch.get_location().level);
          if (u.size() > 16)
            max_sum_error = std::max(max_sum_error, std::abs(u[cell] + u[16 + cell] + u[32 + cell] - 1));
        }
      }
    }
    EXPECT_LT(max_sum_error, 1e-13);
    EXPECT_NEAR(integrals.back(), integrals[2], 1e-12);
  }
}

/// Of component 0, in patches of 4 by 4 cells.
std::array<double, 16> integrate_root_rows(const StepSnapshot& step, Field field) {
  std::array<double, 16> integrals{};
  for (const PatchSnapshot& patch : step.patches) {
    const PatchLocation& location = patch.get_location();
    for (int cell = 0; cell < 16; ++cell) {
      integrals.at((4 * location.position[1] + cell / 4) >> location.level) +=
          std::ldexp(patch.get_values(field)[cell], -2 * location.level);
    }
  }
  return integrals;
}

TEST(StagePositivity, KeepsTheIntegralOfEachRowWithoutAFluxBetweenRows) {
  for (int seed = 0; seed < 20; ++seed) {
    const auto get_value = [=](const Point& point, int) {
      const double distance = std::hypot(point[0] - hash_to_unit({seed, 0}), point[1] - hash_to_unit({seed, 1}));
      return distance < 0.3 ? 1.0 : 0.0;
    };
    // This scheme undershoots behind a front, so the flux corrections change signs.
    AdvectionProgram program{.downwind_share = 0.3, .profile = get_value};
    const std::vector<StepSnapshot> steps = program.run_steps(20);
    EXPECT_THAT(integrate_root_rows(steps.back(), program.state),
                testing::Pointwise(testing::DoubleNear(1e-13), integrate_root_rows(steps[2], program.state)))
        << seed;
  }
}

TEST(StagePositivity, KeepsTheIntegralOfEachRowBesideAComponentThatCrossesRows) {
  for (int seed = 0; seed < 40; ++seed) {
    const auto get_value = [=](const Point& point, int component) {
      const double x = hash_to_unit({seed, component, 0}), y = hash_to_unit({seed, component, 1});
      return std::hypot(point[0] - x, point[1] - y) < 0.3 ? 1.0 : 0.0;
    };
    AdvectionProgram program{.downwind_share = 0.3,
                             .velocity = {1, 1},
                             .has_axis_per_component = true,
                             .options = {.halo_width = 1, .component_count = 2},
                             .criterion = create_random_criterion(seed),
                             .profile = get_value};
    const std::vector<StepSnapshot> steps = program.run_steps(12);
    EXPECT_THAT(integrate_root_rows(steps.back(), program.state),
                testing::Pointwise(testing::DoubleNear(1e-13), integrate_root_rows(steps[2], program.state)))
        << seed;
  }
}

TEST(StagePositivity, KeepsTheSecondOrderAtASmoothChangeOfSign) {
  // An offset removes the zeros, so the difference is the effect of the sign limits.
  const auto compute_change = [](int patch_cells) {
    const auto compute_values = [=](double offset) {
      AdvectionProgram program{
          .patch_cells = patch_cells, .downwind_share = 0.5, .profile = [=](const Point& point, int) {
            return offset + std::sin(2 * std::numbers::pi * point[0] + 1);
          }};
      const std::vector<StepSnapshot> steps = program.run_steps(2 + 2 * patch_cells);
      return list_field_values(steps.back(), program.state);
    };
    const std::vector<double> values = compute_values(0), offset_values = compute_values(2);
    double max_change = 0;
    for (std::size_t index = 0; index < values.size(); ++index)
      max_change = std::max(max_change, std::abs(values[index] + 2 - offset_values[index]));
    return max_change;
  };
  EXPECT_LT(compute_change(12), compute_change(6) / 3.7 + 1e-13);
}

}  // namespace
}  // namespace nudge::mesh
