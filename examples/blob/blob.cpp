#include "blob.h"

#include <algorithm>
#include <cmath>
#include <numbers>

namespace blob {
namespace {

using namespace nudge::mesh;

/// Tabulates the flux of each component through the lower face of each cell along `Axis`, divided by the cell size:
/// third-order upwind advection, and diffusion. Each is computed once for its two cells.
template <int Axis>
InputView tabulate_fluxes(const Region& region, const InputView& plasma, const InputView& potential,
                          double diffusivity) {
  const double inverse_area = 1 / std::pow(region.get_geometry().cell_size[0], 2);
  const double advection_factor = (Axis == 0 ? -1 : 1) * inverse_area / (4 * 6);
  const double diffusion_rate = diffusivity * inverse_area;
  return region.tabulate_cells<Margins{.upper = shift_index({}, Axis, 1)}>([=](const Index& face) {
    // The E x B velocity, from the potential at the two ends of the face. Its discrete divergence is zero.
    const auto sum_across_face = [&](int distance) {
      const Index cell = shift_index(face, 1 - Axis, distance);
      return potential(cell) + potential(shift_index(cell, Axis, -1));
    };
    const double rate = advection_factor * (sum_across_face(1) - sum_across_face(-1));
    // A branch on the sign of `rate` would keep the loop from vectorizing.
    const double upward_rate = 0.5 * (rate + std::abs(rate));
    const auto compute_flux = [&](int component) {
      const auto get_value = [&](int distance) { return plasma(shift_index(face, Axis, distance), component); };
      const double from_lower = 5 * get_value(-1) + 2 * get_value(0) - get_value(-2);
      const double from_upper = 5 * get_value(0) + 2 * get_value(-1) - get_value(1);
      return upward_rate * from_lower + (rate - upward_rate) * from_upper -
             diffusion_rate * (get_value(0) - get_value(-1));
    };
    return PlasmaState{compute_flux(kDensity), compute_flux(kVorticity)};
  });
}

/// One stage of Heun's method: output = (1 - weight) state + weight (input + dt rate(input)).
struct RungeKuttaStage {
  Field input;
  Field output;
  double weight;
  double time_fraction;
};

/// The handles of the simulation, and its kernels.
struct Model {
  void initialize_patch(Region& region) const {
    const OutputView output = region.write(state);
    region.for_each_cell([&](const Index& cell) {
      const Point center = region.get_geometry().get_cell_center(cell);
      const PlasmaState values = settings.initial_state(center[0], center[1], 0);
      for (int component = 0; component < kComponentCount; ++component) output(cell, component) = values[component];
    });
  }

  void measure_flow(Region& region) const {
    const InputView plasma = region.read(state);
    const InputView phi = region.read(potential);
    const double dx = region.get_geometry().cell_size[0];
    // Both times 2 dx.
    const auto get_radial_velocity = [=](const Index& cell) {
      return phi(shift_index(cell, 1, -1)) - phi(shift_index(cell, 1, 1));
    };
    const auto get_speed = [=](const Index& cell) {
      return std::abs(get_radial_velocity(cell)) +
             std::abs(phi(shift_index(cell, 0, 1)) - phi(shift_index(cell, 0, -1)));
    };
    const auto get_density = [=](const Index& cell) { return plasma(cell, kDensity); };
    const auto get_flux = [=](const Index& cell) { return get_density(cell) * get_radial_velocity(cell); };
    region.contribute(moments, dx * dx * region.reduce_cells(nudge::Sum{}, get_density), kMass);
    region.contribute(moments, dx / 2 * region.reduce_cells(nudge::Sum{}, get_flux), kRadialFlux);
    const double max_speed = region.reduce_cells(nudge::Max{}, get_speed) / (2 * dx);
    // The sheath damps the longest wave fastest.
    const double sheath_rate = settings.sheath_conductivity * std::pow(settings.domain_size / std::numbers::pi, 2);
    const double rate = max_speed / dx + 4 * settings.diffusivity / (dx * dx) + sheath_rate / 2;
    region.contribute(stable_dt, std::min(settings.max_dt, settings.cfl_number / rate));
  }

  [[nodiscard]] double get_dt(const GlobalState& globals) const {
    return settings.schedule.limit_dt(globals.get_scalar(time), globals.get_reduction(stable_dt));
  }

  void advance_stage(const RungeKuttaStage& stage, Region& region) const {
    const InputView initial = region.read(state);
    const InputView input = region.read(stage.input);
    const InputView phi = region.read(potential);
    const OutputView output = region.write(stage.output);
    const PatchGeometry& geometry = region.get_geometry();
    const double dx = geometry.cell_size[0], dt = get_dt(region);
    const double conductivity = settings.sheath_conductivity, weight = stage.weight;
    const InputView x_flux = tabulate_fluxes<0>(region, input, phi, settings.diffusivity);
    const InputView y_flux = tabulate_fluxes<1>(region, input, phi, settings.diffusivity);
    const auto advance_cell = [=, gradient_factor = 0.5 / dx](const Index& cell, const PlasmaState& source) {
      const auto advance_component = [&](int component, double drive) {
        const double inflow = x_flux(cell, component) - x_flux(shift_index(cell, 0, 1), component) +
                              (y_flux(cell, component) - y_flux(shift_index(cell, 1, 1), component));
        const double advanced = input(cell, component) + dt * (inflow + drive);
        output(cell, component) = (1 - weight) * initial(cell, component) + weight * advanced;
      };
      const double density_gradient =
          gradient_factor * (input(shift_index(cell, 1, 1), kDensity) - input(shift_index(cell, 1, -1), kDensity));
      advance_component(kDensity, source[kDensity]);
      advance_component(kVorticity, source[kVorticity] + conductivity * phi(cell) - density_gradient);
    };
    // A loop that may call a std::function does not vectorize.
    if (!settings.source) return region.for_each_cell([&](const Index& cell) { advance_cell(cell, {}); });
    const double stage_time = region.get_scalar(time) + stage.time_fraction * dt;
    region.for_each_cell([&](const Index& cell) {
      const Point center = geometry.get_cell_center(cell);
      advance_cell(cell, settings.source(center[0], center[1], stage_time));
    });
  }

  [[nodiscard]] Refinement tag_patch(const Region& region) const {
    const InputView plasma = region.read(state);
    const double jump = region.reduce_cells(nudge::Max{}, [=](const Index& cell) {
      const auto get_jump = [&](int axis, int distance) {
        return std::abs(plasma(shift_index(cell, axis, distance), kDensity) - plasma(cell, kDensity));
      };
      return std::max(std::max(get_jump(0, -1), get_jump(0, 1)), std::max(get_jump(1, -1), get_jump(1, 1)));
    });
    if (jump > settings.refinement_threshold) return Refinement::kRefine;
    return jump < settings.refinement_threshold / 4 ? Refinement::kCoarsen : Refinement::kKeep;
  }

  Settings settings;
  Field state;
  Field potential;
  Reduction moments;
  Reduction stable_dt;
  Scalar time;
};

Field add_plasma_field(SimulationBase& simulation, const char* name, nudge::Lifetime lifetime) {
  const auto reflect_plasma = [](const WallGhost& ghost) {
    return ghost.component == kDensity ? reflect_even(ghost) : reflect_odd(ghost);
  };
  return simulation.add_field(name, {.halo_width = 2,
                                     .component_count = kComponentCount,
                                     .lifetime = lifetime,
                                     .prolongation = Prolongation::kQuadratic,
                                     .wall = reflect_plasma});
}

void add_stage(SimulationBase& simulation, const Model& model, const char* name, const RungeKuttaStage& stage) {
  simulation.add_kernel(name, vectorize_kernel([=](Region& region) { model.advance_stage(stage, region); }))
      .reads(stage.input)
      .reads(model.potential)
      .reads_local(model.state)
      .writes(stage.output)
      .awaits(model.stable_dt);
}

}  // namespace

PlasmaFunction create_gaussian_blob(double amplitude, double radius, double domain_size) {
  return [=](double x, double y, double /*time*/) {
    const double distance = std::hypot(x - 0.3 * domain_size, y - 0.5 * domain_size) / radius;
    return PlasmaState{amplitude * std::exp(-0.5 * distance * distance), 0};
  };
}

Simulation<2> create_simulation(const Settings& settings) {
  Simulation<2> simulation({.root_patches = {settings.root_patch_count, settings.root_patch_count},
                            .patch_cells = settings.patch_cells,
                            .max_level = settings.max_level,
                            .refine_initial_state = true,
                            .boundaries = {Boundary::kWall, Boundary::kPeriodic},
                            .upper = {settings.domain_size, settings.domain_size}});
  const Model model{
      .settings = settings,
      .state = add_plasma_field(simulation, "state", nudge::Lifetime::kPersistent),
      .potential = simulation.add_field(
          "potential",
          {.halo_width = 1, .corner_ghosts = true, .prolongation = Prolongation::kQuadratic, .wall = reflect_odd}),
      .moments = simulation.add_reduction("moments", nudge::Sum{}, {.size = kMomentCount}),
      .stable_dt = simulation.add_reduction("stable_dt", nudge::Min{}),
      .time = simulation.add_scalar("time")};
  const Field prediction = add_plasma_field(simulation, "prediction", nudge::Lifetime::kStep);
  const auto add_potential_solve = [&](Field plasma) {
    simulation.add_elliptic_solve("solve_potential", {.solution = model.potential,
                                                      .source = {plasma, kVorticity, -1.0},
                                                      .tolerance = settings.solver_tolerance,
                                                      .guess_history = settings.guess_history});
  };

  simulation.set_initializer(std::bind_front(&Model::initialize_patch, model));
  simulation.set_refinement_criterion(std::bind_front(&Model::tag_patch, model), {model.state});
  add_potential_solve(model.state);
  simulation.add_kernel("measure_flow", vectorize_kernel([=](Region& region) { model.measure_flow(region); }))
      .reads(model.potential)
      .reads_local(model.state)
      .contributes(model.moments)
      .contributes(model.stable_dt);
  add_stage(simulation, model, "predict_state",
            {.input = model.state, .output = prediction, .weight = 1, .time_fraction = 0});
  add_potential_solve(prediction);
  add_stage(simulation, model, "correct_state",
            {.input = prediction, .output = model.state, .weight = 0.5, .time_fraction = 1});
  const auto advance_time = [model](Control& control) {
    model.settings.schedule.advance_time(control, model.time, model.get_dt(control));
  };
  simulation.add_control(advance_time).awaits(model.stable_dt);
  return simulation;
}

}  // namespace blob
