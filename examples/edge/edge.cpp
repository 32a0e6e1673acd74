#include "edge.h"

#include <algorithm>
#include <cmath>
#include <numbers>
#include <vector>

namespace edge {
namespace {

using namespace nudge::mesh;
using nudge::Lifetime;

enum MetricComponent : int { kLength, kCurvature };
enum ConductionComponent : int { kImplicitConductance, kExplicitFlux };
constexpr double kMinTemperature = 0.1;

/// The strong-stability-preserving RK3: each stage's weight against the old state, and its share in the whole step.
constexpr std::array kStageWeights{1.0, 1.0 / 4, 2.0 / 3};
constexpr std::array kStageShares{1.0 / 6, 1.0 / 6, 2.0 / 3};

double get_sound_speed(double temperature) { return std::sqrt(std::max(temperature, kMinTemperature)); }

/// The current into a sheath, linearized about the floating potential, which is 0.
double get_sheath_current(const InputView& u, const InputView& phi, const Index& cell) {
  return u(cell, kDensity) * phi(cell) / get_sound_speed(u(cell, kTemperature));
}

double get_pressure(const InputView& u, const Index& cell) { return u(cell, kDensity) * u(cell, kTemperature); }

/// The cells or faces with index `row` along y.
Box get_row_box(const PatchGeometry& geometry, int row) {
  return {{0, row, 0}, {geometry.patch_shape[0], row + 1, geometry.patch_shape[2]}};
}

/// The stencils around the lower face of the cell `upper`.
struct Face {
  Face(const Index& index, int face_axis) : upper(index), lower(shift_index(index, face_axis, -1)), axis(face_axis) {}

  [[nodiscard]] double get_mean(const InputView& u, int component = 0) const {
    return 0.5 * (u(lower, component) + u(upper, component));
  }
  [[nodiscard]] double get_difference(const InputView& u, int component) const {
    return u(upper, component) - u(lower, component);
  }
  [[nodiscard]] double get_mean_pressure(const InputView& u) const {
    return 0.5 * (get_pressure(u, lower) + get_pressure(u, upper));
  }
  /// Four times the mean difference per cell along the other perpendicular axis. z wraps around, as there are no
  /// corner ghosts.
  [[nodiscard]] double get_cross_difference(const auto& get_value, int z_count) const {
    const auto get_neighbor = [&](const Index& cell, int distance) {
      const auto [i, j, k] = shift_index(cell, 2 - axis, distance);
      return get_value(Index{i, j, k + (k < 0 ? z_count : 0) - (k >= z_count ? z_count : 0)});
    };
    return get_neighbor(lower, 1) - get_neighbor(lower, -1) + (get_neighbor(upper, 1) - get_neighbor(upper, -1));
  }
  /// Of the second cells from the face.
  [[nodiscard]] double get_outer_sum(const InputView& u, int component) const {
    return u(shift_index(upper, axis, 1), component) + u(shift_index(lower, axis, -1), component);
  }
  [[nodiscard]] double get_outer_difference(const InputView& u, int component) const {
    return u(shift_index(upper, axis, 1), component) - u(shift_index(lower, axis, -1), component);
  }

  Index upper;
  Index lower;
  int axis;
};

/// The values of a function at a patch's cell centers. A loop that called the function itself would not vectorize.
class CellSamples {
 public:
  /// Evaluates only the first plane along z if the function `is_axisymmetric`.
  CellSamples(const PatchGeometry& geometry, const PlasmaFunction& function, bool is_axisymmetric) {
    Box cells{{}, geometry.patch_shape};
    if (is_axisymmetric) cells.upper[2] = 1;
    row_stride_ = cells.upper[0];
    plane_stride_ = is_axisymmetric ? 0 : row_stride_ * cells.upper[1];
    for (std::vector<double>& values : values_) values.reserve(cells.count_indices());
    cells.for_each_index([&](const Index& cell) {
      const Plasma plasma = function(geometry.get_cell_center(cell));
      for (int component = 0; component < kComponentCount; ++component) values_[component].push_back(plasma[component]);
    });
  }

  [[nodiscard]] double get_value(const Index& cell, int component) const {
    return values_[component][cell[0] + row_stride_ * cell[1] + plane_stride_ * cell[2]];
  }

 private:
  std::ptrdiff_t row_stride_ = 0;
  std::ptrdiff_t plane_stride_ = 0;
  std::array<std::vector<double>, kComponentCount> values_;
};

/// The fields and the kernels.
struct Model {
  Model(SimulationBase& simulation, Settings model_settings) : settings(std::move(model_settings)) {
    const auto reflect_plasma = [](const WallGhost& ghost) {
      return ghost.axis == 0 && ghost.component == kVorticity ? reflect_odd(ghost) : reflect_even(ghost);
    };
    const auto reflect_odd_in_x = [](const WallGhost& ghost) {
      return ghost.axis == 0 ? reflect_odd(ghost) : reflect_even(ghost);
    };
    FieldOptions plasma{.halo_width = 2,
                        .component_count = kComponentCount,
                        .limits_components_separately = true,
                        .wall = reflect_plasma,
                        .volume_weight = [get_length = settings.grid.line_length](
                                             const Point& center, const Point&) { return get_length(center); },
                        .volume_weight_axes = {true, true, false}};
    state = simulation.add_field("state", plasma);
    potential = simulation.add_field(
        "potential", {.halo_width = 1, .prolongation = Prolongation::kQuadratic, .wall = reflect_odd_in_x});
    metric = simulation.add_field("metric",
                                  {.halo_width = 1, .component_count = 2, .prolongation = Prolongation::kQuadratic});
    plasma.lifetime = Lifetime::kStep;
    stage_inputs = {state, simulation.add_field("stage_1", plasma), simulation.add_field("stage_2", plasma)};
    temperature = simulation.add_field("temperature", {.halo_width = 1, .lifetime = Lifetime::kStep});
    heat = simulation.add_field("heat", {.lifetime = Lifetime::kStep});
    conductance = simulation.add_field("conductance",
                                       {.component_count = 2, .face_axis = kParallelAxis, .lifetime = Lifetime::kStep});
    particles = simulation.add_reduction("particles", nudge::Sum{});
    particles_added = simulation.add_reduction("particles_added", nudge::Sum{});
    dt = simulation.add_reduction("dt", nudge::Min{});
    time = simulation.add_scalar("time");
  }

  void write_metric(Region& region) const {
    const OutputView output = region.write(metric);
    region.for_each_cell([&](const Index& cell) {
      const Point center = region.get_geometry().get_cell_center(cell);
      output(cell, kLength) = settings.grid.line_length(center);
      output(cell, kCurvature) = settings.grid.curvature(center);
    });
  }

  void initialize_patch(Region& region) const {
    write_metric(region);
    const OutputView output = region.write(state);
    region.for_each_cell([&](const Index& cell) {
      const Plasma plasma = settings.initial_state(region.get_geometry().get_cell_center(cell));
      for (int component = 0; component < kComponentCount; ++component) output(cell, component) = plasma[component];
    });
  }

  /// The Bohm condition: ions enter the sheath at the sound speed.
  void apply_sheath(Field input, WallRegion& wall) const {
    const InputView u = wall.read(input), phi = wall.read(potential);
    const OutputView ghosts = wall.write_ghosts();
    const double outward = wall.is_upper() ? 1 : -1;
    wall.get_ghost_box().for_each_index([&](const Index& ghost) {
      const Index cell = wall.get_mirror_index(ghost);
      ghosts(ghost, kVelocity) = 2 * outward * get_sound_speed(u(cell, kTemperature)) - u(cell, kVelocity);
      ghosts(ghost, kCurrent) = 2 * outward * get_sheath_current(u, phi, cell) - u(cell, kCurrent);
    });
  }

  /// Converts to (direction -1) or from (1) the coordinates of each plane in which the Laplacian is Cartesian.
  void shift_to_potential(FieldComponent source, double direction, Region& region) const {
    const auto get_distance = [&grid = settings.grid, direction](const Point& point) {
      return direction * grid.get_tilt(point[1]) * grid.get_separatrix_distance(point);
    };
    shift_along_axis(region, source, potential, {2, get_distance});
  }

  /// The E x B velocity through a face along x or z, times the Jacobian. It has no divergence.
  [[nodiscard]] static double get_drift(const InputView& phi, const InputView& g, const PatchGeometry& geometry,
                                        const Face& face) {
    const auto get_stream_function = [&](const Index& cell) {
      return *g.get_address(cell, kLength) * *phi.get_address(cell);
    };
    return face.get_cross_difference(get_stream_function, geometry.patch_shape[2]) *
           (0.25 * (face.axis - 1) / geometry.cell_size[2 - face.axis]);
  }

  void limit_timestep(Region& region) const {
    const InputView u = region.read(state), phi = region.read(potential), g = region.read(metric);
    const PatchGeometry geometry = region.get_geometry();
    const Point size = geometry.cell_size;
    // The electrons' wave and the sheath act fastest on the longest radial wavelength.
    const double radial_scale = settings.grid.width / std::numbers::pi;
    const double wave_speed = std::hypot(1, radial_scale) / std::sqrt(settings.electron_mass);
    const double wave_number = 2 * std::hypot(1 / size[0] + std::abs(settings.grid.get_tilt(0)) / size[2], 1 / size[2]);
    const double damping_rate = settings.collision_rate + settings.diffusivity * wave_number * wave_number;
    const double max_rate = region.reduce_cells(nudge::Max{}, [&](const Index& cell) {
      const double sheath_speed =
          radial_scale * radial_scale * u(cell, kDensity) / get_sound_speed(u(cell, kTemperature));
      const double parallel_speed = std::abs(u(cell, kVelocity)) + std::max(wave_speed, 0.5 * sheath_speed);
      return (std::abs(get_drift(phi, g, geometry, Face(cell, 0))) / size[0] + parallel_speed / size[1] +
              std::abs(get_drift(phi, g, geometry, Face(cell, 2))) / size[2]) /
             g(cell, kLength);
    });
    const double stable_dt = std::min(settings.max_dt, settings.cfl_number / (max_rate + damping_rate));
    region.contribute(dt, settings.schedule.limit_dt(region.get_scalar(time), stable_dt));
  }

  /// True if the faces with index `row` along y have a twist-shift.
  [[nodiscard]] bool is_on_branch_cut(const PatchGeometry& geometry, int row) const {
    const double y = geometry.lower[1] + row * geometry.cell_size[1];
    return settings.grid.get_separatrix_distance(geometry.get_cell_center({})) < 0 &&
           std::abs(std::min(y, 1 - y) - settings.grid.leg_fraction) < 0.5 * geometry.cell_size[1];
  }

  template <int Axis>
  void compute_perpendicular_flux(Field input, Region& region, const OutputView& flux) const {
    const InputView u = region.read(input), phi = region.read(potential), g = region.read(metric);
    const PatchGeometry geometry = region.get_geometry();
    const double gradient = settings.background_gradient;
    const double normal_speed = settings.diffusivity / geometry.cell_size[Axis],
                 cross_speed = 0.25 * settings.diffusivity / geometry.cell_size[2 - Axis];
    const double first_tilt = settings.grid.get_tilt(geometry.get_cell_center({})[1]),
                 tilt_step = settings.grid.get_tilt(geometry.get_cell_center({0, 1, 0})[1]) - first_tilt;
    region.for_each_face(Axis, [&](const Index& index) {
      const Face face(index, Axis);
      const double tilt = first_tilt + index[1] * tilt_step;
      const double drift = get_drift(phi, g, geometry, face), length = face.get_mean(g, kLength);
      // The weights of third-order upwinding and of diffusion, which all components share.
      const double outer_weight = drift * (1.0 / 12), dissipation = std::abs(outer_weight);
      const double normal_weight = 3 * dissipation + (Axis == 0 ? 1 : 1 + tilt * tilt) * normal_speed * length;
      const double cross_weight = tilt * cross_speed * length;
      const auto get_flux = [&](int component) {
        const auto get_value = [&](const Index& cell) { return *u.get_address(cell, component); };
        const double inner_sum = u(face.lower, component) + u(face.upper, component);
        return outer_weight * (7 * inner_sum - face.get_outer_sum(u, component)) +
               (dissipation * face.get_outer_difference(u, component) -
                normal_weight * face.get_difference(u, component)) +
               cross_weight * face.get_cross_difference(get_value, geometry.patch_shape[2]);
      };
      // g++ would not unroll so long a loop over the components, and the loop over the faces would not vectorize.
      Plasma fluxes{get_flux(kDensity), get_flux(kVorticity), get_flux(kVelocity), get_flux(kTemperature),
                    get_flux(kCurrent)};
      if constexpr (Axis == 2) {
        fluxes[kDensity] += length * gradient * face.get_mean(phi);
        fluxes[kVorticity] += length * face.get_mean(g, kCurvature) * face.get_mean_pressure(u);
      }
      for (int component = 0; component < kComponentCount; ++component) flux(index, component) = fluxes[component];
    });
  }

  void compute_parallel_flux(Field input, Region& region, const OutputView& flux) const {
    const InputView u = region.read(input), phi = region.read(potential);
    const double inverse_mass = 1 / settings.electron_mass;
    region.for_each_face(kParallelAxis, [&](const Index& index) {
      const Face face(index, kParallelAxis);
      const double v = face.get_mean(u, kVelocity), current = face.get_mean(u, kCurrent),
                   pressure = face.get_mean_pressure(u);
      // That of third-order upwinding.
      const double dissipation = (std::abs(v) + get_sound_speed(face.get_mean(u, kTemperature))) * (1.0 / 12);
      const auto set_flux = [&](int component, double centered_flux) {
        flux(index, component) = centered_flux + dissipation * (face.get_outer_difference(u, component) -
                                                                3 * face.get_difference(u, component));
      };
      set_flux(kDensity, face.get_mean(u, kDensity) * v - current);
      set_flux(kVorticity, -current);
      set_flux(kVelocity, 0.5 * v * v + pressure);
      set_flux(kTemperature, face.get_mean(u, kTemperature) * v);
      set_flux(kCurrent, (face.get_mean(phi) - pressure) * inverse_mass);
    });
  }

  /// Adds the source and the friction to a stage's output, and counts the particles that enter and leave the domain.
  void add_sources(int stage, Field output_field, Region& region) const {
    const InputView u = region.read(stage_inputs[stage]), advanced = region.read(output_field),
                    phi = region.read(potential), g = region.read(metric);
    const OutputView output = region.write(output_field);
    const PatchGeometry geometry = region.get_geometry();
    const double dy = geometry.cell_size[1], step_length = region.get_reduction(dt);
    const double stage_length = kStageWeights[stage] * step_length, collision_rate = settings.collision_rate;
    const CellSamples sources(geometry, settings.source, settings.is_source_axisymmetric);
    for (const int component : {kDensity, kVorticity, kVelocity, kTemperature}) {
      region.for_each_independent_cell([&](const Index& cell) {
        output(cell, component) = advanced(cell, component) + stage_length * sources.get_value(cell, component);
      });
    }
    region.for_each_independent_cell([&](const Index& cell) {
      const double rate = sources.get_value(cell, kCurrent) - collision_rate * u(cell, kCurrent);
      output(cell, kCurrent) = advanced(cell, kCurrent) + stage_length * rate;
    });
    double particle_rate = region.reduce_cells(
        nudge::Sum{}, [&](const Index& cell) { return g(cell, kLength) * sources.get_value(cell, kDensity); });
    for (const int row : {0, geometry.patch_shape[1] - 1}) {
      if (const double y = geometry.get_cell_center({0, row, 0})[1]; y > dy && y < 1 - dy) continue;
      get_row_box(geometry, row).for_each_index([&](const Index& cell) {
        particle_rate -=
            (u(cell, kDensity) * get_sound_speed(u(cell, kTemperature)) - get_sheath_current(u, phi, cell)) / dy;
      });
    }
    region.contribute(particles_added, kStageShares[stage] * step_length * particle_rate * geometry.get_cell_volume());
  }

  /// The halo of this copy is a tenth of the state's.
  void copy_temperature(Region& region) const {
    const InputView u = region.read(state);
    region.for_each_independent_cell(
        [&, t = region.write(temperature)](const Index& cell) { t(cell) = u(cell, kTemperature); });
  }

  /// A line solve cannot cross a twist-shift, so that face conducts explicitly, at most until its cells are equal.
  void prepare_conduction(Region& region) const {
    const InputView t = region.read(temperature), g = region.read(metric);
    const OutputView cells = region.write(heat), faces = region.write(conductance);
    const PatchGeometry geometry = region.get_geometry();
    const double dy = geometry.cell_size[1], step_length = region.get_reduction(dt);
    region.for_each_independent_cell([&](const Index& cell) { cells(cell) = g(cell, kLength) * t(cell); });
    // The Spitzer heat flux per unit of dT/dy.
    const auto get_conductivity = [&, factor = settings.conductivity](const Face& face) {
      const double mean = face.get_mean(t);
      return factor * mean * mean * get_sound_speed(mean) / face.get_mean(g, kLength);
    };
    region.for_each_face(kParallelAxis, [&](const Index& index) {
      faces(index, kExplicitFlux) = 0;
      faces(index, kImplicitConductance) = step_length * get_conductivity(Face(index, kParallelAxis));
    });
    for (const int row : {0, geometry.patch_shape[1]}) {
      if (!is_on_branch_cut(geometry, row)) continue;
      get_row_box(geometry, row).for_each_index([&](const Index& index) {
        const Face face(index, kParallelAxis);
        const double max_speed = 0.5 * face.get_mean(g, kLength) * dy / step_length;
        faces(index, kExplicitFlux) = -std::min(get_conductivity(face) / dy, max_speed) * face.get_difference(t, 0);
        faces(index, kImplicitConductance) = 0;
      });
    }
  }

  void copy_branch_cut_flux(Region& region, int axis, const OutputView& flux) const {
    if (axis != kParallelAxis) return;
    const InputView faces = region.read(conductance);
    region.for_each_face(axis, [&](const Index& index) { flux(index) = faces(index, kExplicitFlux); });
  }

  /// The solve has replaced `heat` by the new temperature.
  void finish_step(Region& region) const {
    const InputView u = region.read(state), t = region.read(heat), g = region.read(metric);
    const OutputView output = region.write(state);
    for (const int component : {kDensity, kVorticity, kVelocity, kCurrent}) {
      region.for_each_independent_cell([&](const Index& cell) { output(cell, component) = u(cell, component); });
    }
    region.for_each_independent_cell([&](const Index& cell) { output(cell, kTemperature) = t(cell); });
    const double sum =
        region.reduce_cells(nudge::Sum{}, [&](const Index& cell) { return g(cell, kLength) * u(cell, kDensity); });
    region.contribute(particles, sum * region.get_geometry().get_cell_volume());
  }

  /// The equilibrium does not depend on z, so a derivative along z measures the turbulence.
  [[nodiscard]] Refinement tag_patch(const Region& region) const {
    const InputView u = region.read(state);
    const double difference = region.reduce_cells(
        nudge::Max{}, [&](const Index& cell) { return std::abs(Face(cell, 2).get_difference(u, kDensity)); });
    const double threshold = settings.refinement_threshold * region.get_geometry().cell_size[2];
    if (difference > threshold) return Refinement::kRefine;
    return difference < 0.7 * threshold ? Refinement::kCoarsen : Refinement::kKeep;
  }

  Settings settings;
  Field state, potential, metric, temperature, heat, conductance;
  std::array<Field, 3> stage_inputs;
  Reduction particles, particles_added, dt;
  Scalar time;
};

/// Unlike with std::bind_front, the compiler sees which member function the kernel calls, and can copy it for AVX2.
template <auto Member, typename... Arguments>
KernelFunction bind_kernel(const std::shared_ptr<const Model>& model, Arguments... arguments) {
  return vectorize_kernel([=](Region& region) { ((*model).*Member)(arguments..., region); });
}

void add_stage(SimulationBase& simulation, const std::shared_ptr<const Model>& model, int stage) {
  const Field input = model->stage_inputs[stage], output = model->stage_inputs[(stage + 1) % 3];
  const Field potential = model->potential, metric = model->metric;
  simulation.set_boundary_kernel(input, kParallelAxis, {potential},
                                 std::bind_front(&Model::apply_sheath, model, input));
  const auto add_shift = [&](FieldComponent source, double direction) {
    simulation.add_kernel("shift", std::bind_front(&Model::shift_to_potential, model, source, direction))
        .reads_local(source.field)
        .writes(potential);
  };
  add_shift({input, kVorticity}, -1);
  simulation.add_elliptic_solve("potential", {.solution = potential, .source = {potential, 0, -1.0}, .axes = {0, 2}});
  add_shift(potential, 1);
  const GhostSelection perpendicular_ghosts{.widths = Index{1, 0, 1}};
  if (stage == 0) {
    simulation.add_kernel("timestep", bind_kernel<&Model::limit_timestep>(model))
        .reads_local(input)
        .reads(potential, perpendicular_ghosts)
        .reads(metric, perpendicular_ghosts)
        .contributes(model->dt);
  }
  const auto compute_flux = [=](Region& region, int axis, const OutputView& flux) {
    if (axis == 0) model->compute_perpendicular_flux<0>(input, region, flux);
    if (axis == 1) model->compute_parallel_flux(input, region, flux);
    if (axis == 2) model->compute_perpendicular_flux<2>(input, region, flux);
  };
  simulation.add_flux_update("transport", model->state, model->dt, compute_flux, {input, output, kStageWeights[stage]})
      .reads(potential)
      .reads(metric, perpendicular_ghosts);
  KernelBuilder sources = simulation.add_kernel("sources", bind_kernel<&Model::add_sources>(model, stage, output));
  for (const Field field : {input, output, potential, metric}) sources.reads_local(field);
  sources.writes(output).awaits(model->dt).contributes(model->particles_added);
}

}  // namespace

SimulationBase create_simulation(const Settings& settings) {
  SimulationBase simulation(3, create_mesh_options(settings));
  const auto model = std::make_shared<const Model>(simulation, settings);
  const Field state = model->state, metric = model->metric, heat = model->heat;
  simulation.set_initializer(std::bind_front(&Model::initialize_patch, model));
  simulation.set_regrid_hook(std::bind_front(&Model::write_metric, model));
  simulation.set_refinement_criterion(std::bind_front(&Model::tag_patch, model), {state});
  for (int stage = 0; stage < 3; ++stage) add_stage(simulation, model, stage);
  simulation.add_kernel("copy_temperature", bind_kernel<&Model::copy_temperature>(model))
      .reads_local(state)
      .writes(model->temperature);
  simulation.add_kernel("prepare_conduction", bind_kernel<&Model::prepare_conduction>(model))
      .reads(model->temperature, {.widths = Index{0, 1, 0}})
      .reads(metric, {.widths = Index{0, 1, 0}})
      .writes(heat)
      .writes(model->conductance)
      .awaits(model->dt);
  simulation
      .add_flux_update("branch_cut_conduction", heat, model->dt, std::bind_front(&Model::copy_branch_cut_flux, model))
      .reads_local(model->conductance);
  simulation.add_elliptic_solve(
      "conduction",
      {.solution = heat, .source = heat, .a = {metric, kLength}, .b = {model->conductance}, .axes = {kParallelAxis}});
  KernelBuilder finish = simulation.add_kernel("finish_step", bind_kernel<&Model::finish_step>(model));
  finish.reads_local(state).reads_local(heat).reads_local(metric).writes(state).contributes(model->particles);
  const auto advance_time = [model](Control& control) {
    model->settings.schedule.advance_time(control, model->time, control.get_reduction(model->dt));
  };
  simulation.add_control(advance_time).awaits(model->dt);
  return simulation;
}

}  // namespace edge
