#include "blob.h"

#include <algorithm>
#include <cmath>
#include <numbers>
#include <vector>

namespace blob {
namespace {

using namespace nudge::mesh;

/// The E x B velocity through a face, from the potential at its two ends. Its discrete divergence is zero.
double compute_face_velocity(const InputView& potential, const Index& face, int axis, double cell_size) {
  const auto sum_across_face = [&](int distance) {
    const Index cell = shift_index(face, 1 - axis, distance);
    return potential(cell) + potential(shift_index(cell, axis, -1));
  };
  return (axis == 0 ? -1 : 1) * (sum_across_face(1) - sum_across_face(-1)) / (4 * cell_size);
}

/// Third-order upwind advection, and diffusion.
double compute_face_flux(const InputView& state, int component, const Index& face, int axis, double velocity,
                         double diffusion_speed) {
  const auto get_value = [&](int distance) { return state(shift_index(face, axis, distance), component); };
  const double from_lower = (5 * get_value(-1) + 2 * get_value(0) - get_value(-2)) / 6;
  const double from_upper = (5 * get_value(0) + 2 * get_value(-1) - get_value(1)) / 6;
  // A branch on the sign of `velocity` would keep the loop from vectorizing.
  const double upward_velocity = 0.5 * (velocity + std::abs(velocity));
  return upward_velocity * from_lower + (velocity - upward_velocity) * from_upper -
         diffusion_speed * (get_value(0) - get_value(-1));
}

/// The fluxes through a patch's faces along `Axis`, divided by the cell size. Each is computed once for its two cells.
template <int Axis>
class FaceFluxes {
 public:
  FaceFluxes(const Region& region, const InputView& plasma, const InputView& potential, double diffusivity)
      : row_size_(region.get_geometry().patch_cells + 1), values_(kComponentCount * row_size_ * row_size_) {
    const double dx = region.get_geometry().cell_size[0];
    region.for_each_face(Axis, [&](const Index& face) {
      const double velocity = compute_face_velocity(potential, face, Axis, dx);
#pragma GCC unroll 2
      for (int component = 0; component < kComponentCount; ++component) {
        values_[get_offset(face, component)] =
            compute_face_flux(plasma, component, face, Axis, velocity, diffusivity / dx) / dx;
      }
    });
  }

  /// Returns `rate` plus what enters `cell`, minus what leaves it.
  [[nodiscard]] double add_inflow(double rate, const Index& cell, int component) const {
    return rate + values_[get_offset(cell, component)] - values_[get_offset(shift_index(cell, Axis, 1), component)];
  }

 private:
  [[nodiscard]] std::ptrdiff_t get_offset(const Index& face, int component) const {
    return (component * row_size_ + face[1]) * row_size_ + face[0];
  }

  std::ptrdiff_t row_size_;
  std::vector<double> values_;
};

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
    double max_speed = 0;
    std::array<double, kMomentCount> sums{};
    region.for_each_cell([&](const Index& cell) {
      const auto [i, j, k] = cell;
      const double radial_velocity = (phi(i, j - 1) - phi(i, j + 1)) / (2 * dx);
      max_speed = std::max(max_speed, std::abs(radial_velocity) + std::abs(phi(i + 1, j) - phi(i - 1, j)) / (2 * dx));
      sums[kMass] += plasma(cell, kDensity);
      sums[kRadialFlux] += plasma(cell, kDensity) * radial_velocity;
    });
    for (int index = 0; index < kMomentCount; ++index) region.contribute(moments, dx * dx * sums[index], index);
    // The sheath damps the longest wave fastest.
    const double sheath_rate = settings.sheath_conductivity * std::pow(settings.domain_size / std::numbers::pi, 2);
    const double rate = max_speed / dx + 4 * settings.diffusivity / (dx * dx) + sheath_rate / 2;
    region.contribute(stable_dt, std::min(settings.max_dt, settings.cfl_number / rate));
  }

  [[nodiscard]] double get_dt(const GlobalState& globals) const {
    return std::clamp(settings.end_time - globals.get_scalar(time), 0.0, globals.get_reduction(stable_dt));
  }

  void advance_stage(const RungeKuttaStage& stage, Region& region) const {
    const InputView initial = region.read(state);
    const InputView input = region.read(stage.input);
    const InputView phi = region.read(potential);
    const OutputView output = region.write(stage.output);
    const PatchGeometry& geometry = region.get_geometry();
    const double dx = geometry.cell_size[0], dt = get_dt(region);
    const double conductivity = settings.sheath_conductivity, weight = stage.weight;
    const FaceFluxes<0> x_fluxes(region, input, phi, settings.diffusivity);
    const FaceFluxes<1> y_fluxes(region, input, phi, settings.diffusivity);
    const auto advance_cell = [&](const Index& cell, const PlasmaState& source) {
      const double density_gradient =
          (input(shift_index(cell, 1, 1), kDensity) - input(shift_index(cell, 1, -1), kDensity)) / (2 * dx);
      const PlasmaState drive{0, conductivity * phi(cell) - density_gradient};
#pragma GCC unroll 2
      for (int component = 0; component < kComponentCount; ++component) {
        const double rate =
            y_fluxes.add_inflow(x_fluxes.add_inflow(drive[component], cell, component), cell, component);
        const double advanced = input(cell, component) + dt * (rate + source[component]);
        output(cell, component) = (1 - weight) * initial(cell, component) + weight * advanced;
      }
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
    double jump = 0;
    for (int axis = 0; axis < 2; ++axis) {
      region.for_each_face(axis, [&](const Index& face) {
        jump = std::max(jump, std::abs(plasma(face, kDensity) - plasma(shift_index(face, axis, -1), kDensity)));
      });
    }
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
  simulation.add_kernel(name, std::bind_front(&Model::advance_stage, model, stage))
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
  simulation.add_kernel("measure_flow", std::bind_front(&Model::measure_flow, model))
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
    control.set_scalar(model.time, control.get_scalar(model.time) + model.get_dt(control));
  };
  simulation.add_control(advance_time).awaits(model.stable_dt);
  return simulation;
}

}  // namespace blob
