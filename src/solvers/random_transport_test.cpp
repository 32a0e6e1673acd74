// Explicit updates, ghost cells and regrids on random meshes: volume_weight, wall and is_admissible hold in each.
#include <gtest/gtest.h>

#include <cmath>
#include <map>

#include "solvers/testing/random_scheme.h"
#include "solvers/testing/random_solution.h"

namespace nudge::mesh {
namespace {

/// Of a density, a momentum and an energy. The admissible states form a convex cone.
bool has_positive_pressure(std::span<const double> state) {
  return state[0] > 0 && 2 * state[0] * state[2] > state[1] * state[1];
}

void reverse_momentum(const ConnectionValues& crossing) {
  crossing.box.for_each_index([&](const Index& index) { crossing.values(index, 1) *= -1; });
}

/// Cold, fast gas of which a part is nearly a vacuum. `feature_size` is that of the regions of equal state.
double get_rough_gas(Point point, int component, double feature_size) {
  for (double& coordinate : point) coordinate = std::floor(coordinate / feature_size);
  const double density = get_noise(point) < 0.5 ? 1e-6 : 0.1 + get_noise({point[0], point[1], point[2] + 0.5});
  const double velocity = 4 * get_noise({point[0] + 0.5, point[1], point[2]}) - 2;
  return density * std::array{1.0, velocity, 0.5 * velocity * velocity + 1e-3}[component];
}

/// Upwind advection between closed walls. On a uniform mesh, each cell stays in any convex cone.
class RandomAdvection {
 public:
  RandomAdvection(RandomMesh& mesh, Field state, const FieldOptions& options)
      : mesh_(mesh), scheme_(mesh, state, options, std::bind_front(&RandomAdvection::get_flux, this)) {
    double outflow_rate = 0;
    for (int axis = 0; axis < mesh.dimension_count; ++axis) {
      velocity_[axis] = mesh.draw_value("velocity", {1.0, -1.0, 0.3, 0.0});
      outflow_rate += std::abs(velocity_[axis]) * find_max_weight_ratio(axis) /
                      mesh.get_cell_size(axis, scheme_.is_subcycled() ? 0 : mesh.options.max_level);
    }
    scheme_.add_update(mesh.draw_value("courant_number", {0.3, 0.95}) / std::max(outflow_rate, 1.0));
  }

 private:
  /// The greatest ratio of the weight of a face to that of its cell.
  [[nodiscard]] double find_max_weight_ratio(int axis) const {
    return std::array{1.0, 2.0, 3.0, 1.6, 1.6}[static_cast<int>(mesh_.metrics[axis])];
  }

  [[nodiscard]] double get_flux(const PatchGeometry& geometry, const InputView& values, const Index& face, int axis,
                                int component) const {
    if (mesh_.is_on_wall(get_face_center(geometry, face, axis), axis)) return 0;
    return velocity_[axis] * values(shift_index(face, axis, velocity_[axis] > 0 ? -1 : 0), component);
  }

  const RandomMesh& mesh_;
  RandomScheme scheme_;
  Point velocity_{};
};

/// Adds a kernel that calls visit(geometry, index, components) for each cell and ghost cell of `field`.
void add_ghost_check(RandomMesh& mesh, Field field, const FieldOptions& options,
                     const std::function<void(const PatchGeometry&, const Index&, std::span<const double>)>& visit) {
  const auto check_ghosts = [=, &mesh](Region& region) {
    const InputView values = region.read(field);
    const Box cells = mesh.topology.get_cell_box();
    Box padded = cells;
    for (int axis = 0; axis < mesh.dimension_count; ++axis) {
      padded.lower[axis] -= options.halo_width;
      padded.upper[axis] += options.halo_width;
    }
    std::vector<double> components(options.component_count);
    padded.for_each_index([&](const Index& index) {
      int outside_count = 0;
      for (int axis = 0; axis < 3; ++axis) outside_count += int{index[axis] < 0 || index[axis] >= cells.upper[axis]};
      if (outside_count > 1 && !options.corner_ghosts) return;
      for (int component = 0; component < options.component_count; ++component) {
        components[component] = *values.get_address(index, component);
      }
      visit(region.get_geometry(), index, components);
    });
  };
  mesh.simulation.add_kernel("check_ghosts", check_ghosts).reads(field);
}

/// Sums component 0 of `field`, with its weight.
void add_mass_reduction(RandomMesh& mesh, Field field) {
  const Reduction mass = mesh.simulation.add_reduction("mass", Sum{});
  const auto sum_mass = [=, &mesh](Region& region) {
    const PatchGeometry& geometry = region.get_geometry();
    const InputView values = region.read(field);
    const auto get_density = [&](const Index& cell) {
      return values(cell) * mesh.get_weight(geometry.get_cell_center(cell), geometry.cell_size);
    };
    region.contribute(mass, region.reduce_cells(Sum{}, get_density) * geometry.get_cell_volume());
  };
  mesh.simulation.add_kernel("mass", sum_mass).reads_local(field).contributes(mass);
}

Prolongation draw_prolongation(RandomMesh& mesh) {
  return static_cast<Prolongation>(mesh.draw_index("prolongation", 3));
}

TEST(RandomTransport, ConservesAGasAndKeepsItAdmissible) {
  for_each_seed(300, [](int seed) {
    RandomMesh mesh(seed, {.allows_twist_shift = true, .transform = reverse_momentum});
    FieldOptions options = mesh.draw_field_options();
    options.component_count = 3;
    options.prolongation = draw_prolongation(mesh);
    options.is_admissible = has_positive_pressure;
    options.wall = [](const WallGhost& ghost) { return (ghost.component == 1 ? -1 : 1) * ghost.mirror_value; };
    const double feature_size = mesh.draw_value("feature_size", {0.013, 0.11, 0.37});
    const Field gas = mesh.add_field("gas", options, [=](const PatchGeometry&, const Point& point, int component) {
      return get_rough_gas(point, component, feature_size);
    });
    int inadmissible_input_count = 0;
    add_ghost_check(mesh, gas, options, [&](const PatchGeometry&, const Index&, std::span<const double> state) {
      inadmissible_input_count += int{!has_positive_pressure(state)};
    });
    const RandomAdvection advection(mesh, gas, options);
    add_mass_reduction(mesh, gas);

    const std::vector<StepSnapshot> steps = mesh.run_steps(8);
    const bool has_transform = !mesh.options.connections.empty() && mesh.options.connections[0].transform;
    const double scale = mesh.integrate_component(steps[0], gas, 0) + mesh.integrate_component(steps[0], gas, 2);
    for (const StepSnapshot& step : steps) {
      for (int component = 0; component < 3; component += has_transform ? 2 : 1) {
        ASSERT_NEAR(mesh.integrate_component(step, gas, component), mesh.integrate_component(steps[0], gas, component),
                    1e-13 * scale);
      }
      ASSERT_NEAR(step.commit.reductions.at(0).values[0], mesh.integrate_component(steps[0], gas), 1e-13 * scale);
      int inadmissible_cell_count = 0;
      mesh.for_each_cell(step, gas, [&](const StoredCell& cell) {
        inadmissible_cell_count += int{!has_positive_pressure(cell.components)};
      });
      ASSERT_EQ(inadmissible_cell_count, 0) << "step " << step.commit.step.value;
    }
    EXPECT_EQ(inadmissible_input_count, 0);
  });
}

TEST(RandomTransport, KeepsFractionsBoundedAndTheirSumAtOne) {
  for_each_seed(300, [](int seed) {
    RandomMesh mesh(seed, {.allows_twist_shift = true});
    FieldOptions options = mesh.draw_field_options();
    options.component_count = 3;
    if (mesh.draw_flag("has_dirichlet_walls")) {
      options.wall = [](const WallGhost& ghost) {
        return 2 * std::array{0.0, 0.3, 0.7}[ghost.component] - ghost.mirror_value;
      };
    }
    const double feature_size = mesh.draw_value("feature_size", {0.013, 0.11, 0.37});
    const Field field = mesh.add_field("fractions", options, [=](const PatchGeometry&, const Point& point, int index) {
      const double first = get_rough_gas(point, 0, feature_size) / 1.1;
      const double second = (1 - first) * get_rough_gas(point, 0, 1.7 * feature_size) / 1.1;
      return std::array{first, second, 1 - first - second}[index];
    });
    const auto get_sum_error = [](std::span<const double> values) {
      return std::abs(values[0] + values[1] + values[2] - 1);
    };
    double max_sum_error = 0;
    add_ghost_check(mesh, field, options, [&](const PatchGeometry&, const Index&, std::span<const double> values) {
      max_sum_error = std::max(max_sum_error, get_sum_error(values));
    });
    double min_fraction = 0, max_stored_sum_error = 0;
    for (const StepSnapshot& step : mesh.run_steps(10)) {
      mesh.for_each_cell(step, field, [&](const StoredCell& cell) {
        min_fraction = std::min(min_fraction, std::ranges::min(cell.components));
        max_stored_sum_error = std::max(max_stored_sum_error, get_sum_error(cell.components));
      });
    }
    EXPECT_LT(max_sum_error, 1e-13);
    EXPECT_LT(max_stored_sum_error, 1e-13);
    EXPECT_GE(min_fraction, 0);
  });
}

double get_diffusive_flux(const PatchGeometry& geometry, const InputView& values, const Index& face, int axis,
                          int component) {
  return (values(shift_index(face, axis, -1), component) - values(face, component)) / geometry.cell_size[axis];
}

/// A stable timestep for get_diffusive_flux, with any wall condition and weight.
double get_diffusive_timestep(const RandomMesh& mesh) {
  double rate = 0;
  for (int axis = 0; axis < mesh.dimension_count; ++axis) {
    rate += 5 / std::pow(mesh.get_cell_size(axis, mesh.options.max_level), 2);
  }
  return 1 / rate;
}

/// Applies `get_ghost` by boundary kernels instead of as the field's wall function.
void set_boundary_kernels(RandomMesh& mesh, Field field, const std::function<double(const WallGhost&)>& get_ghost) {
  for (int axis = 0; axis < mesh.dimension_count; ++axis) {
    mesh.simulation.set_boundary_kernel(field, axis, {}, [=](WallRegion& wall) {
      const PatchGeometry& geometry = wall.get_geometry();
      const InputView values = wall.read(field);
      const OutputView ghosts = wall.write_ghosts();
      wall.get_ghost_box().for_each_index([&](const Index& ghost) {
        ghosts(ghost) = get_ghost({axis, wall.is_upper(), 0, geometry.get_cell_center(ghost), geometry.cell_size,
                                   values(wall.get_mirror_index(ghost))});
      });
    });
  }
}

TEST(RandomTransport, KeepsALinearSteadyStateBetweenItsWalls) {
  for_each_seed(300, [](int seed) {
    RandomMesh mesh(seed, {.min_patch_cells = 4});
    const LinearSolution solution(mesh);
    FieldOptions options = mesh.draw_field_options();
    options.prolongation = mesh.draw_value("is_quadratic", {Prolongation::kLimited, Prolongation::kQuadratic});
    const auto wall = draw_wall_function(mesh, solution);
    const bool has_boundary_kernels = mesh.draw_index("wall_kind", 3) == 0;
    if (!has_boundary_kernels) options.wall = wall;
    if (mesh.draw_flag("is_admissible")) options.is_admissible = [](auto values) { return values[0] > 0; };
    const Field field = mesh.add_field("temperature", options, create_profile(solution));
    if (has_boundary_kernels) set_boundary_kernels(mesh, field, wall);
    double max_error = 0;
    add_ghost_check(mesh, field, options, [&](const PatchGeometry& geometry, const Index& index, auto values) {
      max_error = std::max(max_error, std::abs(values[0] - solution(geometry.get_cell_center(index))));
    });
    RandomScheme scheme(mesh, field, options, get_diffusive_flux);
    scheme.add_update(get_diffusive_timestep(mesh));

    EXPECT_LT(measure_max_error(mesh, mesh.run_steps(8).back(), field, solution), 1e-11);
    EXPECT_LT(max_error, 1e-11);
  });
}

TEST(RandomTransport, ConvergesToAManufacturedSolution) {
  for_each_seed(30, [](int seed) {
    const auto measure_error = [=](int resolution) {
      RandomMesh mesh(seed, {.min_patch_cells = 6, .resolution = resolution, .allows_connection = false});
      const SmoothSolution solution(mesh);
      FieldOptions options = mesh.draw_field_options();
      options.prolongation = mesh.draw_value("is_quadratic", {Prolongation::kLimited, Prolongation::kQuadratic});
      options.wall = draw_wall_function(mesh, solution);
      const Field field = mesh.add_field("temperature", options, create_profile(solution));
      // The exact flux is subtracted, which makes the solution steady.
      RandomScheme scheme(
          mesh, field, options,
          [&](const PatchGeometry& geometry, const InputView& values, const Index& face, int axis, int component) {
            return get_diffusive_flux(geometry, values, face, axis, component) +
                   get_derivative(solution, get_face_center(geometry, face, axis), axis);
          });
      scheme.add_update(get_diffusive_timestep(mesh));
      return measure_mean_error(mesh, mesh.run_steps(4).back(), field, solution);
    };
    // The limiter's error depends on where an extremum lies in its cell, so 1% of the seeds need a finer pair of
    // meshes.
    const double error = measure_error(2);
    EXPECT_TRUE(measure_error(1) > 3 * error || error > 3 * measure_error(4)) << "error " << error;
  });
}

TEST(RandomTransport, KeepsAFaceFieldSolenoidalAndSingleValued) {
  for_each_seed(300, [](int seed) {
    RandomMesh mesh(seed, {});
    const Prolongation prolongation = draw_prolongation(mesh);
    // The curl of a potential along axis 2, which is periodic along the other axes.
    const auto get_potential = [&](Point point, int axis, double distance) {
      point[axis] += distance;
      return std::sin(kTwoPi * point[0] / mesh.get_length(0) + 1) *
             std::cos(kTwoPi * point[1] / mesh.get_length(1) + 2);
    };
    std::array<Field, 2> fields;
    for (const int axis : {0, 1}) {
      const auto get_curl = [=](const PatchGeometry& geometry, const Point& point, int /*component*/) {
        const double size = geometry.cell_size[1 - axis];
        return (1 - 2 * axis) * (get_potential(point, 1 - axis, size / 2) - get_potential(point, 1 - axis, -size / 2)) /
               size;
      };
      fields[axis] =
          mesh.add_field("field_" + std::to_string(axis), {.face_axis = axis, .prolongation = prolongation}, get_curl);
    }
    double max_divergence = 0;
    const auto measure_divergence = [&](Region& region) {
      const InputView x = region.read(fields[0]), y = region.read(fields[1]);
      const Point& size = region.get_geometry().cell_size;
      region.for_each_cell([&](const Index& cell) {
        const double divergence =
            (x(shift_index(cell, 0, 1)) - x(cell)) / size[0] + (y(shift_index(cell, 1, 1)) - y(cell)) / size[1];
        max_divergence = std::max(max_divergence, std::abs(divergence));
      });
    };
    mesh.simulation.add_kernel("divergence", measure_divergence).reads_local(fields[0]).reads_local(fields[1]);

    double max_jump = 0;
    for (const StepSnapshot& step : mesh.run_steps(10)) {
      for (const Field field : fields) {
        std::map<std::pair<int, Index>, double> values;  // By the level and the face's index on it.
        mesh.for_each_cell(step, field, [&](const StoredCell& face) {
          Index index = face.index;
          for (int axis = 0; axis < 3; ++axis)
            index[axis] += face.geometry.position[axis] * face.geometry.patch_shape[axis];
          const double first_value = values.try_emplace({face.geometry.level, index}, face.components[0]).first->second;
          max_jump = std::max(max_jump, std::abs(face.components[0] - first_value));
        });
      }
    }
    EXPECT_LT(max_jump, 1e-12);
    if (prolongation == Prolongation::kConstant) {
      EXPECT_LT(max_divergence, 1e-9);
    }
  });
}

}  // namespace
}  // namespace nudge::mesh
