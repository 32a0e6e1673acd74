// An operator sees the options of the user's field in the fields that the library creates for it.
#include <gmock/gmock.h>

#include <numbers>

#include "implicit/testing/equations.h"

namespace nudge::mesh {
namespace {

/// Diffusion of a field with random options, on two levels. The unknown is the state or a Runge-Kutta stage of it.
class OptionProgram {
 public:
  explicit OptionProgram(int seed, bool is_linear) : seed_(seed), simulation(2, create_mesh_options()) {
    FieldOptions options{.halo_width = has_feature("wide_halo") ? 2 : 1};
    if (is_linear || has_feature("quadratic")) options.prolongation = Prolongation::kQuadratic;
    if (has_feature("constant")) options.prolongation = Prolongation::kConstant;
    if (has_feature("odd_wall")) options.wall = [](const WallGhost& ghost) { return 1 - ghost.mirror_value; };
    if (has_feature("weight")) options.volume_weight = [](const Point& center, const Point&) { return 1 + center[1]; };
    unknown = state = simulation.add_field("state", options);
    result = simulation.add_field("result");
    simulation.set_initializer(create_profile_kernel(state, [](const Point& point) {
      return std::cos(std::numbers::pi * (point[0] - 0.25)) + (point[1] < 0.4 ? 1 : 0);
    }));
    simulation.set_refinement_criterion(create_half_space_criterion(0, 0.3));
    if (has_feature("stage")) {
      unknown = simulation.add_field(
          "stage", {.halo_width = 1, .lifetime = Lifetime::kStep, .volume_weight = options.volume_weight});
      simulation.add_flux_update("predict", state, 0.0, [](Region&, int, const OutputView&) {}, {.output = unknown});
    }
    if (has_feature("state_kernel")) set_wall_value(state, -1);
    if (has_feature("own_kernel")) set_wall_value(unknown, 2);
  }

  /// Sets `output` to `input` plus `factor` times its Laplacian.
  void add_update(Field input, Field output, double factor) {
    add_copy(input, output);
    add_transport(simulation, input, output, -factor, 1, 0);
  }

  /// Updates the unknown itself, without any field of the library.
  void add_explicit_update(double factor) { add_transport(simulation, unknown, unknown, -factor, 1, 0); }

  void add_copy(Field input, Field output) {
    const auto copy_values = [=](Region& region) {
      region.for_each_cell(
          [u = region.read(input), v = region.write(output)](const Index& cell) { v(cell) = u(cell); });
    };
    simulation.add_kernel("copy", copy_values).reads_local(input).writes(output);
  }

  [[nodiscard]] std::vector<double> compute_result() {
    add_copy(unknown, result);
    return list_field_values(run_simulation(simulation, 2).back(), result);
  }

  [[nodiscard]] bool has_feature(std::string_view name) const {
    return hash_to_unit({seed_, std::ssize(name), name.front(), name.back()}) < (name == "constant" ? 0.2 : 0.5);
  }

 private:
  [[nodiscard]] MeshOptions create_mesh_options() const {
    MeshOptions options{.root_patches = {3, 2},
                        .patch_cells = 4,
                        .max_level = 1,
                        .refine_initial_state = true,
                        .boundaries = {Boundary::kPeriodic, Boundary::kWall}};
    if (!has_feature("transform")) return options;
    const auto transform = [jump = has_feature("jump") ? 3 : 0](const ConnectionValues& crossing) {
      if (crossing.field.index != 0) return;
      crossing.box.for_each_index(
          [&](const Index& index) { crossing.values(index) = (crossing.is_flux ? 0 : jump) - crossing.values(index); });
    };
    options.connections = {{.axis = 0, .from = {{2, 0, 0}, {3, 2, 1}}, .transform = transform}};
    return options;
  }

  void set_wall_value(Field field, double value) {
    simulation.set_boundary_kernel(field, 1, {}, [=](WallRegion& wall) {
      wall.get_ghost_box().for_each_index([&](const Index& ghost) {
        wall.write_ghosts()(ghost) = 2 * value - wall.read(field)(wall.get_mirror_index(ghost));
      });
    });
  }

  int seed_;

 public:
  SimulationBase simulation;
  Field state, unknown, result;
};

TEST(DerivedFields, MakeAKrylovSolveInvertTheUpdateOfItsUnknown) {
  for (int seed = 0; seed < 60; ++seed) {
    OptionProgram unchanged(seed, true), program(seed, true);
    program.add_explicit_update(-0.01);
    KrylovProblem problem{.solution = program.unknown, .source = program.unknown};
    problem.apply_operator = [&](Field input, Field output) { program.add_update(input, output, -0.01); };
    if (program.has_feature("preconditioner"))
      problem.precondition = [&](Field input, Field output) { program.add_update(input, output, 1e-4); };
    program.simulation.add_krylov_solve("solve", problem);
    EXPECT_THAT(program.compute_result(), testing::Pointwise(testing::DoubleNear(1e-7), unchanged.compute_result()))
        << seed;
  }
}

TEST(DerivedFields, MakeAnImplicitStepAgreeWithExplicitUpdatesOfItsState) {
  constexpr double kDuration = 2e-4;
  constexpr int kUpdateCount = 200;
  for (int seed = 0; seed < 40; ++seed) {
    OptionProgram reference(seed, false), program(seed, false);
    reference.simulation.add_do_while([&] { reference.add_explicit_update(kDuration / kUpdateCount); },
                                      [](Control& control) { return control.get_iteration() < kUpdateCount; });
    const double share = program.has_feature("explicit_rate") ? 0.5 : 1;
    const FieldMap add_rate = [&](Field input, Field output) {
      add_transport(program.simulation, input, output, -share, 1, 0);
    };
    program.simulation.add_implicit_step("advance", {.state = program.unknown,
                                                     .time = program.simulation.add_scalar("time"),
                                                     .dt = program.simulation.add_scalar("dt", kDuration),
                                                     .implicit_rate = add_rate,
                                                     .explicit_rate = share < 1 ? add_rate : nullptr,
                                                     .relative_tolerance = 1e-6,
                                                     .absolute_tolerance = {1e-6},
                                                     .duration = create_constant(kDuration)});
    // The limiter of an implicit rate ignores small differences.
    const double tolerance = program.has_feature("quadratic") || program.has_feature("constant") ? 5e-4 : 3e-3;
    EXPECT_THAT(program.compute_result(),
                testing::Pointwise(testing::DoubleNear(tolerance), reference.compute_result()))
        << seed;
  }
}

Simulation<2> create_two_level_simulation() {
  Simulation<2> simulation({.root_patches = {4, 4}, .patch_cells = 8, .max_level = 1, .refine_initial_state = true});
  simulation.set_refinement_criterion(create_half_space_criterion(0, 0.49));
  return simulation;
}

TEST(DerivedFields, KeepAJumpAlongAFaceBetweenLevelsWithinItsRange) {
  Simulation<2> simulation = create_two_level_simulation();
  const Field state = simulation.add_field("state", {.halo_width = 1});
  const auto get_profile = [](const Point& point) { return std::abs(point[1] - 0.5) < 0.125 ? 1 : 0.01; };
  simulation.set_initializer(create_profile_kernel(state, get_profile));
  const auto add_rate = [&](Field input, Field output) {
    const auto compute_flux = [=](Region& region, int axis, const OutputView& flux) {
      region.for_each_face(axis, [&, u = region.read(input)](const Index& face) {
        flux(face) = axis == 0 ? (u(shift_index(face, 0, -1)) - u(face)) / region.get_geometry().cell_size[0] : 0;
      });
    };
    simulation.add_flux_update("conduct", output, 1.0, compute_flux).reads(input);
  };
  simulation.add_implicit_step("advance", {.state = state,
                                           .time = simulation.add_scalar("time"),
                                           .dt = simulation.add_scalar("dt", 1e-4),
                                           .implicit_rate = add_rate,
                                           .duration = create_constant(0.01)});
  EXPECT_LT(compute_max_error(simulation, run_simulation(simulation, 2).back(), state, get_profile), 1e-6);
}

TEST(DerivedFields, GiveASmoothStateNoLimiter) {
  const auto compute_values = [](Prolongation prolongation) {
    Simulation<2> simulation = create_two_level_simulation();
    const Field state = simulation.add_field("state", {.halo_width = 1, .prolongation = prolongation});
    simulation.set_initializer(create_profile_kernel(state, [](const Point& point) {
      return 4 + std::cos(2 * std::numbers::pi * point[0]) * std::cos(2 * std::numbers::pi * point[1]);
    }));
    const auto add_rate = [&](Field input, Field output) { add_transport(simulation, input, output, -1, 1, 0); };
    simulation.add_implicit_step("advance", {.state = state,
                                             .time = simulation.add_scalar("time"),
                                             .dt = simulation.add_scalar("dt", 1e-3),
                                             .implicit_rate = add_rate});
    return list_field_values(run_simulation(simulation, 3).back(), state);
  };
  EXPECT_EQ(compute_values(Prolongation::kLimited), compute_values(Prolongation::kQuadratic));
}

TEST(DerivedFields, KeepTheOperatorOfAKrylovSolveLinearDespiteIsAdmissible) {
  const auto count_iterations = [](bool is_nonnegative) {
    Simulation<2> simulation = create_two_level_simulation();
    FieldOptions options{.halo_width = 1};
    if (is_nonnegative) options.is_admissible = [](std::span<const double> values) { return values[0] >= 0; };
    const Field solution = simulation.add_field("solution", options), source = simulation.add_field("source");
    const Reduction count = simulation.add_reduction("count", Max{});
    simulation.set_initializer(
        create_profile_kernel(source, [](const Point& point) { return 1 + point[0] * point[1]; }));
    const auto add_operator = [&](Field input, Field output) {
      const auto compute_flux = [=](Region& region, int axis, const OutputView& flux) {
        region.for_each_face(axis, [&, u = region.read(input)](const Index& face) {
          flux(face) = (u(face) - u(shift_index(face, axis, -1))) / region.get_geometry().cell_size[axis];
        });
      };
      simulation.add_flux_update("diffuse", input, 1e-3, compute_flux, {.output = output});
    };
    simulation.add_krylov_solve(
        "solve", {.solution = solution, .source = source, .apply_operator = add_operator, .iteration_count = count});
    return get_count(run_simulation(simulation, 2).back(), count);
  };
  EXPECT_EQ(count_iterations(true), count_iterations(false));
}

}  // namespace
}  // namespace nudge::mesh
