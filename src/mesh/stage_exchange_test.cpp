// Runge-Kutta stages and coupled flux updates in a subcycle.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include <atomic>
#include <cmath>
#include <numbers>

#include "mesh/cell_fields.h"
#include "mesh/testing/profiles.h"

namespace nudge::mesh {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

double get_wave(const Point& point) { return 2 + std::sin(2 * std::numbers::pi * (point[0] + point[1])); }

/// Three levels, of which the finest covers x < 1/4. Two setup steps build them.
class StagedProgram {
 public:
  explicit StagedProgram(int patch_cells, Prolongation prolongation = Prolongation::kQuadratic)
      : simulation({.root_patches = {4, 2},
                    .patch_cells = patch_cells,
                    .max_level = 2,
                    .regrid_interval = 1000,
                    .refine_initial_state = true}),
        state(simulation.add_field("state", {.halo_width = 1, .prolongation = prolongation})) {
    simulation.set_refinement_criterion(create_half_space_criterion(0, 0.24));
    simulation.set_initializer(create_profile_kernel(state, get_wave));
  }

  /// Advances `target` by the centered flux of `carried` with the velocity (1, 0).
  KernelBuilder add_advection(Field target, Field carried, double dt, const RungeKuttaOptions& options = {}) {
    const auto compute_flux = [=](Region& region, int axis, const OutputView& flux) {
      region.for_each_face(axis, [&, u = region.read(carried)](const Index& face) {
        flux(face) = axis == 0 ? 0.5 * (u(shift_index(face, 0, -1)) + u(face)) : 0;
      });
    };
    return simulation.add_flux_update("advect", target, dt, compute_flux, options).reads(carried);
  }

  void add_runge_kutta_stages(int stage_count, double dt) {
    add_advection(state, state, dt, {.output = stage});
    if (stage_count == 3) add_advection(state, stage, dt, {stage, stage, 0.25});
    add_advection(state, stage, dt, {.input = stage, .weight = stage_count == 3 ? 2.0 / 3 : 0.5});
  }

  KernelBuilder add_increment(Field input, Field output, double amount) {
    const auto add_amount = [=](Region& region) {
      region.for_each_cell([&, u = region.read(input), v = region.write(output)](const Index& cell) {
        v(cell) = u(cell) + amount * region.get_step_fraction();
      });
    };
    return simulation.add_kernel("add_amount", add_amount).reads_local(input).writes(output);
  }

  /// The differences of the state from `get_expected` after `step_count` steps beyond the setup.
  [[nodiscard]] double compute_max_error(int step_count, const ScalarProfile& get_expected) const {
    const Topology topology = read_topology(simulation.get_configuration());
    double max_error = 0;
    for (const StepSnapshot step = run_simulation(simulation, 2 + step_count).back();
         const auto& patch : step.patches) {
      const double* value = patch.get_values(state).data();
      const PatchGeometry geometry = topology.get_geometry(patch.id, patch.get_location());
      topology.get_cell_box().for_each_index([&](const Index& cell) {
        max_error = std::max(max_error, std::abs(*value++ - get_expected(geometry.get_cell_center(cell))));
      });
    }
    return max_error;
  }

  void expect_integral(Field field, double growth_per_step) const {
    const std::vector<StepSnapshot> steps = run_simulation(simulation, 8);
    const double initial = integrate_field(steps[1], field, 2), root_cell_count = 8 * 4 * 4;
    EXPECT_NEAR(integrate_field(steps.back(), field, 2), initial + 6 * growth_per_step * root_cell_count, 1e-12);
    EXPECT_NE(list_field_values(steps.back(), field), list_field_values(steps[1], field));
  }

  void expect_error(const char* text) const {
    EXPECT_THAT([&] { return run_simulation(simulation, 3); }, ThrowsMessage<Error>(HasSubstr(text)));
  }

  Simulation<2> simulation;
  Field state;
  Field stage = simulation.add_field("stage", {.halo_width = 1, .lifetime = Lifetime::kStep});
};

TEST(StageExchange, GivesEachStageTheGhostValuesOfItsOwnTime) {
  // Every stage of a uniform state that grows at a constant rate is uniform, whatever the levels of its neighbors.
  // The mean time of the stages is 1/2, so all levels have the same total flux.
  StagedProgram program(4);
  program.simulation.set_initializer(create_profile_kernel(program.state, [](const Point&) { return 1; }));
  program.simulation.add_subcycle([&] {
    for (const double amount : {0.75, -1.0, 1.25}) {
      program.add_increment(program.state, program.state, amount).allow_uncorrected_fields();
      program.add_advection(program.state, program.state, 0.01);
    }
  });
  EXPECT_LT(program.compute_max_error(3, [](const Point&) { return 4; }), 1e-14);
}

TEST(StageExchange, KeepsTheSecondOrderOfRungeKuttaMethods) {
  for (const int stage_count : {2, 3}) {
    const auto compute_error = [&](int patch_cells, bool is_subcycled) {
      StagedProgram program(patch_cells);
      const int step_count = (is_subcycled ? 2 : 8) * patch_cells;
      const auto add_stages = [&] { program.add_runge_kutta_stages(stage_count, 0.25 / step_count); };
      is_subcycled ? program.simulation.add_subcycle(add_stages) : add_stages();
      return program.compute_max_error(step_count, [](const Point& point) {
        return get_wave({point[0] - 0.25, point[1]});
      });
    };
    const double fine_error = compute_error(16, true);
    EXPECT_GT(compute_error(8, true) / fine_error, 3.4) << stage_count;
    EXPECT_LT(fine_error, 1.3 * compute_error(16, false)) << stage_count;
  }
}

/// By how much the error falls if dt is halved on one mesh. A `stage_count` of 1 stands for the midpoint method.
double measure_convergence_in_dt(int stage_count, Prolongation prolongation) {
  const auto compute_values = [&](int step_count) {
    StagedProgram program(4, prolongation);
    const double dt = 0.1 / step_count;
    program.simulation.add_subcycle([&] {
      if (stage_count > 1) return program.add_runge_kutta_stages(stage_count, dt);
      program.add_advection(program.state, program.state, dt / 2, {.output = program.stage});
      program.add_advection(program.state, program.stage, dt);
    });
    return list_field_values(run_simulation(program.simulation, 2 + step_count).back(), program.state);
  };
  const std::array results{compute_values(40), compute_values(80), compute_values(160)};
  std::array<double, 2> differences{};
  for (const std::size_t run : {0, 1}) {
    for (std::size_t index = 0; index < results[0].size(); ++index)
      differences[run] = std::max(differences[run], std::abs(results[run][index] - results[run + 1][index]));
  }
  return differences[0] / differences[1];
}

TEST(StageExchange, IsOfSecondOrderInDtOnOneMesh) {
  for (const int stage_count : {1, 2, 3})
    EXPECT_GT(measure_convergence_in_dt(stage_count, Prolongation::kQuadratic), 3.7) << stage_count;
}

TEST(StageExchange, IsOfSecondOrderInDtWithALimiter) {
  EXPECT_GT(measure_convergence_in_dt(2, Prolongation::kLimited), 3.7);
  for (const int stage_count : {1, 3})
    EXPECT_GT(measure_convergence_in_dt(stage_count, Prolongation::kConstant), 3.7) << stage_count;
}

TEST(StageExchange, KeepsADiffusingFrontPositive) {
  for (const Prolongation prolongation : {Prolongation::kLimited, Prolongation::kConstant}) {
    Simulation<2> simulation({.root_patches = {4, 4},
                              .patch_cells = 8,
                              .max_level = 2,
                              .regrid_interval = 1000,
                              .refine_initial_state = true});
    simulation.set_refinement_criterion([](const Region& region) {
      const PatchGeometry& geometry = region.get_geometry();
      const int middle = 2 << geometry.level;
      return geometry.position == Index{middle, middle, 0} ? Refinement::kRefine : Refinement::kKeep;
    });
    const Field state = simulation.add_field("state", {.halo_width = 1, .prolongation = prolongation});
    const Field stage = simulation.add_field("stage", {.halo_width = 1, .lifetime = Lifetime::kStep});
    simulation.set_initializer(create_profile_kernel(
        state, [](const Point& point) { return std::hypot(point[0] - 0.42, point[1] - 0.5) < 0.15 ? 1 : 1e-6; }));
    std::atomic<bool> has_negative_input = false;
    const auto add_stage = [&](Field input, const RungeKuttaOptions& options) {
      const auto compute_flux = [&, input](Region& region, int axis, const OutputView& flux) {
        region.for_each_face(axis, [&, u = region.read(input)](const Index& face) {
          if (u(face) < 0) has_negative_input = true;
          flux(face) = (u(shift_index(face, axis, -1)) - u(face)) / region.get_geometry().cell_size[axis];
        });
      };
      simulation.add_flux_update("diffuse", state, 0.15 / 4096, compute_flux, options);
    };
    simulation.add_subcycle([&] {
      add_stage(state, {.output = stage});
      add_stage(stage, {stage, stage, 0.25});
      add_stage(stage, {.input = stage, .weight = 2.0 / 3});
    });
    EXPECT_GT(std::ranges::min(list_field_values(run_simulation(simulation, 10).back(), state)), 0);
    EXPECT_FALSE(has_negative_input);
  }
}

TEST(StageExchange, KeepsTheSumAndTheIntegralsOfFractionsInRandomPrograms) {
  for (int seed = 0; seed < 8; ++seed) {
    SCOPED_TRACE(seed);
    const auto draw_flag = [&](int index) { return hash_to_unit({seed, index}) < 0.5; };
    const int dimension_count = seed % 4 == 3 ? 3 : 2;
    MeshOptions mesh{.root_patches = {2, 2, 2}, .patch_cells = 4, .max_level = 4 - dimension_count};
    if (dimension_count == 2 && draw_flag(0)) add_twist_connection(mesh, 0.23);
    SimulationBase simulation(dimension_count, mesh);
    simulation.set_refinement_criterion(create_random_criterion(seed));
    FieldOptions options{.halo_width = 1, .component_count = 3};
    if (draw_flag(1)) options.prolongation = Prolongation::kConstant;
    if (draw_flag(2)) options.is_admissible = [](std::span<const double> u) { return std::ranges::min(u) >= 0; };
    const Field state = simulation.add_field("state", options);
    const Field stage =
        simulation.add_field("stage", {.halo_width = 1, .component_count = 3, .lifetime = Lifetime::kStep});
    simulation.set_initializer([=](Region& region) {
      region.for_each_cell([&, u = region.write(state)](const Index& cell) {
        u(cell, 0) = 0.5 * hash_to_unit({seed, cell[0], cell[1], cell[2]});
        u(cell, 1) = region.get_geometry().get_cell_center(cell)[1] < 0.4 ? 0.5 : 0;
        u(cell, 2) = 1 - u(cell, 0) - u(cell, 1);
      });
    });
    const auto add_stage = [&](Field input, const RungeKuttaOptions& stage_options) {
      const auto compute_flux = [=](Region& region, int axis, const OutputView& flux) {
        region.for_each_face(axis, [&, u = region.read(input)](const Index& face) {
          for (const int component : {0, 1, 2}) flux(face, component) = u(shift_index(face, axis, -1), component);
        });
      };
      simulation.add_flux_update("advect", state, 0.02, compute_flux, stage_options);
    };
    simulation.add_subcycle([&] {
      add_stage(state, {.output = stage});
      if (draw_flag(3)) add_stage(stage, {stage, stage, 0.25});
      add_stage(stage, {.input = stage, .weight = draw_flag(3) ? 2.0 / 3 : 0.5});
    });
    const std::vector<StepSnapshot> steps = run_simulation(simulation, 6);
    const auto integrate_first = [&](const StepSnapshot& step) {
      double integral = 0;
      for (const PatchSnapshot& patch : step.patches) {
        const std::span<const double> u = patch.get_values(state);
        const std::size_t cell_count = u.size() / 3;
        const int refined_axis_count = mesh.connections.empty() ? dimension_count : 1;
        for (std::size_t cell = 0; cell < cell_count; ++cell) {
          EXPECT_NEAR(u[cell] + u[cell_count + cell] + u[2 * cell_count + cell], 1, 1e-13);
          integral += std::ldexp(u[cell], -refined_axis_count * patch.get_location().level);
        }
      }
      return integral;
    };
    EXPECT_NEAR(integrate_first(steps.back()), integrate_first(steps.front()), 1e-11);
  }
}

TEST(StageExchange, ConservesAStateWithSourcesBetweenItsStages) {
  StagedProgram program(4);
  program.simulation.add_subcycle([&] {
    program.add_advection(program.state, program.state, 0.02, {.output = program.stage});
    program.add_increment(program.stage, program.stage, 0.5).allow_uncorrected_fields();
    program.add_advection(program.state, program.stage, 0.02, {.input = program.stage, .weight = 0.5});
    program.add_increment(program.state, program.state, 0.25);
  });
  program.expect_integral(program.state, 0.5);
}

TEST(StageExchange, ConservesFieldsThatAreUpdatedFromEachOther) {
  StagedProgram program(4);
  const Field partner = program.simulation.add_field("partner", {.halo_width = 1});
  program.simulation.set_initializer([&](Region& region) {
    for (const Field field : {program.state, partner}) create_profile_kernel(field, get_wave)(region);
  });
  program.simulation.add_subcycle([&] {
    program.add_advection(partner, program.state, 0.01);
    program.add_advection(program.state, partner, 0.02).set_interior_task_count(2);
    program.add_advection(partner, program.state, 0.01);
  });
  for (const Field field : {program.state, partner}) program.expect_integral(field, 0);
}

// Expected failure: see journal/bugs/mesh/subcycle-wave-grows.md.
TEST(StageExchange, KeepsAWaveWithoutDissipationBounded) {
  StagedProgram program(4);
  const Field partner =
      program.simulation.add_field("partner", {.halo_width = 1, .prolongation = Prolongation::kQuadratic});
  constexpr double kDt = 1.0 / 16;
  program.simulation.add_subcycle([&] {
    program.add_advection(partner, program.state, kDt / 2);
    program.add_advection(program.state, partner, kDt);
    program.add_advection(partner, program.state, kDt / 2);
  });
  const double amplitude = program.compute_max_error(400, [](const Point&) { return 2; });
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(amplitude, 5), "amplitude");
}

TEST(StageExchange, RefusesAFieldWithoutAValueAtTheStartOfTheSubstep) {
  StagedProgram program(4);
  const auto add_body = [&] {
    program.add_increment(program.state, program.stage, 1);
    program.add_advection(program.state, program.stage, 0.01);
  };
  EXPECT_THAT([&] { program.simulation.add_subcycle(add_body); },
              ThrowsMessage<Error>(HasSubstr("need 'stage' at the start of the substep")));
}

TEST(StageExchange, RefusesAKernelThatMayScaleAnUncorrectedField) {
  StagedProgram program(4);
  const auto add_body = [&] {
    program.add_advection(program.state, program.state, 0.01);
    program.add_increment(program.state, program.state, 1);
    program.add_advection(program.state, program.state, 0.01);
  };
  EXPECT_THAT([&] { program.simulation.add_subcycle(add_body); },
              ThrowsMessage<Error>(HasSubstr("declare allow_uncorrected_fields()")));
}

TEST(StageExchange, RefusesAnExchangeThatIsDeclaredAfterTheBody) {
  StagedProgram program(4);
  std::optional<KernelBuilder> second_kernel;
  program.simulation.add_subcycle([&] {
    program.add_increment(program.state, program.state, 1);
    second_kernel = program.add_increment(program.state, program.state, 1);
  });
  second_kernel.value().reads(program.state);
  program.expect_error("declare its accesses inside that body");
}

}  // namespace
}  // namespace nudge::mesh
