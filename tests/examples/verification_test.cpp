// Order of convergence, conservation and symmetry of advection, diffusion and the Euler equations, on meshes whose
// levels move. Every option that affects the numerics has its default.
#include <gtest/gtest.h>

#include <cmath>
#include <map>
#include <numbers>

#include "mesh/testing/snapshot.h"

namespace nudge::mesh {
namespace {

constexpr double kWavenumber = 2 * std::numbers::pi;
constexpr double kEndTime = 0.03;
constexpr double kDiffusivity = 0.02;
constexpr int kEnergy = 4;

enum class Equation { kAdvection, kDiffusion, kEuler };
using Values = std::array<double, 5>;

/// The sines and cosines of a point's coordinates times kWavenumber.
struct Phase {
  explicit Phase(const Point& point, int dimension_count) {
    for (int axis = 0; axis < dimension_count; ++axis) {
      sine[axis] = std::sin(kWavenumber * point[axis]);
      cosine[axis] = std::cos(kWavenumber * point[axis]);
    }
  }
  /// To first order, which a central difference makes second.
  [[nodiscard]] Phase shift_by(int axis, double distance) const {
    Phase shifted = *this;
    shifted.sine[axis] += kWavenumber * distance * cosine[axis];
    shifted.cosine[axis] -= kWavenumber * distance * sine[axis];
    return shifted;
  }

  Point sine{};
  Point cosine{1, 1, 1};
};

class Problem {
 public:
  explicit Problem(const std::tuple<Equation, int, Boundary, bool>& parameters) {
    std::tie(equation, dimension_count, boundary, is_subcycled) = parameters;
  }

  [[nodiscard]] int count_components() const { return equation == Equation::kEuler ? 5 : 1; }

  /// The manufactured solution. It is periodic, satisfies the wall conditions, and has the symmetries of the cube.
  [[nodiscard]] Values get_solution(const Phase& phase, double time) const {
    const auto [x, y, z] = phase.cosine;
    const double density = 1 + (0.2 * x * y * z + 0.05 * (x + y + z)) * (1 - 4 * time);
    Values values{density, 0, 0, 0, 2 + 0.4 * x * y * z};
    for (int axis = 0; axis < dimension_count; ++axis) values[1 + axis] = (0.3 + time) * phase.sine[axis] * density;
    return values;
  }

  [[nodiscard]] Values get_hyperbolic_flux(const Values& values, double sine, int axis) const {
    if (equation == Equation::kAdvection) return {sine * values[0]};
    const double velocity = values[1 + axis] / values[0];
    const double momentum_squared = values[1] * values[1] + values[2] * values[2] + values[3] * values[3];
    const double pressure = 0.4 * (values[kEnergy] - 0.5 * momentum_squared / values[0]);
    Values flux = values;
    flux[kEnergy] += pressure;
    for (double& value : flux) value *= velocity;
    flux[1 + axis] += pressure;
    return flux;
  }

  /// What makes get_solution solve the equation.
  [[nodiscard]] Values get_source(const Phase& phase, double time) const {
    constexpr double kStep = 1e-5;
    Values source{};
    const auto add_derivative = [&](const auto& evaluate) {
      const Values upper = evaluate(kStep), lower = evaluate(-kStep);
      for (int index = 0; index < count_components(); ++index)
        source[index] += (upper[index] - lower[index]) / (2 * kStep);
    };
    add_derivative([&](double offset) { return get_solution(phase, time + offset); });
    for (int axis = 0; axis < dimension_count; ++axis) {
      if (equation == Equation::kDiffusion) {
        Phase node = phase;
        node.cosine[axis] = 0;
        source[0] +=
            kDiffusivity * kWavenumber * kWavenumber * (get_solution(phase, time)[0] - get_solution(node, time)[0]);
        continue;
      }
      add_derivative([&](double offset) {
        const Phase shifted = phase.shift_by(axis, offset);
        return get_hyperbolic_flux(get_solution(shifted, time), shifted.sine[axis], axis);
      });
    }
    return source;
  }

  /// Central differences for diffusion. Otherwise Fromm's reconstruction with a Lax-Friedrichs flux.
  void compute_fluxes(Field field, Region& region, int axis, const OutputView& flux) const {
    const InputView u = region.read(field);
    const PatchGeometry& geometry = region.get_geometry();
    const double dx = geometry.cell_size[axis];
    region.for_each_face(axis, [&](const Index& face) {
      if (equation == Equation::kDiffusion) {
        flux(face) = kDiffusivity * (u(shift_index(face, axis, -1)) - u(face)) / dx;
        return;
      }
      Values left{}, right{};
      for (int index = 0; index < count_components(); ++index) {
        const auto get_value = [&](int distance) { return u(shift_index(face, axis, distance), index); };
        left[index] = get_value(-1) + 0.25 * (get_value(0) - get_value(-2));
        right[index] = get_value(0) - 0.25 * (get_value(1) - get_value(-1));
      }
      const double sine = std::sin(kWavenumber * (geometry.get_cell_center(face)[axis] - 0.5 * dx));
      const Values left_flux = get_hyperbolic_flux(left, sine, axis),
                   right_flux = get_hyperbolic_flux(right, sine, axis);
      for (int index = 0; index < count_components(); ++index) {
        flux(face, index) = 0.5 * (left_flux[index] + right_flux[index]) - 0.75 * (right[index] - left[index]);
      }
    });
  }

  /// The refined root patches are first the central one, then those at its faces, then again the central one.
  [[nodiscard]] std::vector<StepSnapshot> run_steps(int patch_cells, int max_level, bool has_source) const {
    const MeshOptions options = get_mesh_options(patch_cells, max_level);
    const int finest_cells = patch_cells << max_level;
    // A subcycle has the forward Euler method, whose error must also fall with the square of the cell size.
    const int step_count =
        is_subcycled || equation == Equation::kDiffusion ? finest_cells * finest_cells / 12 : finest_cells;
    const double dt = kEndTime / step_count;
    SimulationBase simulation(dimension_count, options);
    FieldOptions field_options{
        .halo_width = 2, .component_count = count_components(), .wall = [](const WallGhost& ghost) {
          return ghost.component == 1 + ghost.axis ? reflect_odd(ghost) : reflect_even(ghost);
        }};
    const Field state = simulation.add_field("state", field_options);
    const Scalar time = simulation.add_scalar("time");
    simulation.set_initializer([&](Region& region) {
      set_cells(region, state, [&](const Index&, const Phase& phase) { return get_solution(phase, 0); });
    });
    simulation.set_refinement_criterion([&](const Region& region) {
      const PatchGeometry& geometry = region.get_geometry();
      int distance = 0;
      for (int axis = 0; axis < dimension_count; ++axis)
        distance += std::abs((geometry.position[axis] >> geometry.level) - 1);
      const bool has_moved = std::abs(region.get_scalar(time) / kEndTime - 0.45) < 0.17;
      return distance == (has_moved ? 1 : 0) ? Refinement::kRefine : Refinement::kCoarsen;
    });
    const auto add_half_source = [&](double start) {
      const auto add_source = [&, start](Region& region) {
        const double substep_dt = dt * region.get_step_fraction();
        const double source_time =
            region.get_scalar(time) + dt * region.get_substep_start() + (start + 0.25) * substep_dt;
        const InputView input = region.read(state);
        set_cells(region, state, [&](const Index& cell, const Phase& phase) {
          Values values = get_source(phase, source_time);
          for (int index = 0; index < count_components(); ++index) {
            values[index] = input(cell, index) + 0.5 * substep_dt * values[index];
          }
          return values;
        });
      };
      if (has_source) simulation.add_kernel("add_source", add_source).reads_local(state).writes(state);
    };
    const auto add_stage = [&](const RungeKuttaOptions& stage) {
      simulation.add_flux_update("advance", state, dt,
                                 std::bind_front(&Problem::compute_fluxes, this, stage.input.value_or(state)), stage);
    };
    if (is_subcycled) {
      simulation.add_subcycle([&] {
        add_stage({});
        add_half_source(0);
        add_half_source(0.5);
      });
    } else {
      field_options.lifetime = Lifetime::kStep;
      const Field prediction = simulation.add_field("prediction", field_options);
      add_half_source(0);
      add_stage({.output = prediction});
      add_stage({.input = prediction, .weight = 0.5});
      add_half_source(0.5);
    }
    simulation.add_control([&](Control& control) { control.set_scalar(time, control.get_scalar(time) + dt); });
    return run_simulation(simulation, max_level + step_count);
  }

  /// Calls function(geometry, cell, values) for each cell of `step`.
  template <typename Function>
  void visit_cells(const StepSnapshot& step, int patch_cells, const Function& function) const {
    const Topology topology(dimension_count, get_mesh_options(patch_cells, 2));
    for (const PatchSnapshot& patch : step.patches) {
      const PatchGeometry geometry = topology.get_geometry(patch.id, patch.get_location());
      const InputView view = make_view(patch.get_values({}).data(), topology.get_cell_box(), count_components());
      topology.get_cell_box().for_each_index([&](const Index& cell) {
        Values values{};
        for (int index = 0; index < count_components(); ++index) values[index] = view(cell, index);
        function(geometry, cell, values);
      });
    }
  }

  Equation equation{};
  int dimension_count = 0;
  Boundary boundary{};
  bool is_subcycled = false;

 private:
  [[nodiscard]] MeshOptions get_mesh_options(int patch_cells, int max_level) const {
    return {.root_patches = {3, 3, 3},
            .patch_cells = patch_cells,
            .max_level = max_level,
            .refine_initial_state = true,
            .boundaries = {boundary, boundary, boundary},
            .lower = {-0.5, -0.5, -0.5},
            .upper = {0.5, 0.5, 0.5}};
  }

  template <typename Function>
  void set_cells(Region& region, Field field, const Function& compute_values) const {
    const OutputView output = region.write(field);
    region.for_each_cell([&](const Index& cell) {
      const Values values = compute_values(cell, Phase(region.get_geometry().get_cell_center(cell), dimension_count));
      for (int index = 0; index < count_components(); ++index) output(cell, index) = values[index];
    });
  }
};

class Verification : public testing::TestWithParam<std::tuple<Equation, int, Boundary, bool>> {
 protected:
  const Problem problem{GetParam()};
};

TEST_P(Verification, ConvergesAtSecondOrder) {
  const auto measure_errors = [&](int patch_cells) {
    double mean_error = 0;
    double max_error = 0;
    problem.visit_cells(problem.run_steps(patch_cells, 1, true).back(), patch_cells,
                        [&](const PatchGeometry& geometry, const Index& cell, const Values& values) {
                          const Values expected = problem.get_solution(
                              Phase(geometry.get_cell_center(cell), problem.dimension_count), kEndTime);
                          for (int index = 0; index < problem.count_components(); ++index) {
                            mean_error += std::abs(values[index] - expected[index]) * geometry.get_cell_volume();
                            max_error = std::max(max_error, std::abs(values[index] - expected[index]));
                          }
                        });
    return std::array{mean_error, max_error};
  };
  const auto [coarse_cells, fine_cells] = problem.dimension_count == 2 ? std::pair{12, 24} : std::pair{6, 10};
  const std::array coarse = measure_errors(coarse_cells), fine = measure_errors(fine_cells);
  const double log_ratio = std::log(1.0 * fine_cells / coarse_cells);
  const double mean_order = std::log(coarse[0] / fine[0]) / log_ratio,
               max_order = std::log(coarse[1] / fine[1]) / log_ratio;
  std::cout << "L1 error " << fine[0] << ", order " << mean_order << "; maximum " << fine[1] << ", order " << max_order
            << '\n';
  EXPECT_GT(mean_order, 1.85);
  EXPECT_GT(max_order, 1.6);
}

TEST_P(Verification, ConservesAndStaysSymmetric) {
  constexpr int kPatchCells = 4;
  std::optional<std::array<long double, 2>> initial_totals;
  std::size_t previous_patch_count = 0;
  int coarsening_count = 0;
  const std::vector<StepSnapshot> steps = problem.run_steps(kPatchCells, 2, false);
  // Step 2 is the last in which the initializer runs.
  for (const StepSnapshot& step : std::span(steps).subspan(1)) {
    std::array<long double, 2> totals{};
    std::map<Point, double> densities;  // By the image of a cell's center under the symmetries of the cube.
    double asymmetry = 0;
    std::size_t cell_count = 0;
    problem.visit_cells(step, kPatchCells, [&](const PatchGeometry& geometry, const Index& cell, const Values& values) {
      totals[0] += values[0] * geometry.get_cell_volume();
      totals[1] += values[kEnergy] * geometry.get_cell_volume();
      Point image = geometry.get_cell_center(cell);
      for (double& coordinate : image) coordinate = std::abs(coordinate);
      std::ranges::sort(image);
      asymmetry = std::max(asymmetry, std::abs(values[0] - densities.emplace(image, values[0]).first->second));
      ++cell_count;
    });
    initial_totals = initial_totals.value_or(totals);
    for (const int index : {0, 1}) ASSERT_LT(std::abs(totals[index] - (*initial_totals)[index]), 1e-14);
    ASSERT_LT(4 * densities.size(), cell_count);
    ASSERT_LT(asymmetry, 1e-13);
    coarsening_count += std::exchange(previous_patch_count, step.patches.size()) > step.patches.size() ? 1 : 0;
  }
  EXPECT_GT(coarsening_count, 0);
}

std::string get_case_name(const testing::TestParamInfo<Verification::ParamType>& info) {
  const Problem problem(info.param);
  return std::array{"Advection", "Diffusion", "Euler"}[static_cast<int>(problem.equation)] +
         std::to_string(problem.dimension_count) + (problem.boundary == Boundary::kWall ? "DWalls" : "DPeriodic") +
         (problem.is_subcycled ? "Subcycled" : "");
}

INSTANTIATE_TEST_SUITE_P(, Verification,
                         testing::Combine(testing::Values(Equation::kAdvection, Equation::kDiffusion, Equation::kEuler),
                                          testing::Values(2, 3), testing::Values(Boundary::kPeriodic, Boundary::kWall),
                                          testing::Bool()),
                         get_case_name);

}  // namespace
}  // namespace nudge::mesh
