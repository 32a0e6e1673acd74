#include <cmath>
#include <numbers>

#include "edge.h"

namespace {

using nudge::mesh::Point;

/// A pedestal with a perturbation of several toroidal modes, and a source at the inner edge of the core.
void set_profiles(edge::Settings& settings, double perturbation, double source_rate) {
  const double separatrix = settings.grid.width * settings.grid.separatrix_fraction;
  const auto get_core_phase = [leg = settings.grid.leg_fraction](const Point& point) {
    return std::numbers::pi * (point[1] - leg) / (1 - 2 * leg);
  };
  const auto is_in_leg = [leg = settings.grid.leg_fraction](const Point& point) {
    return point[1] < leg || point[1] > 1 - leg;
  };
  settings.initial_state = [=, period = settings.period](const Point& point) {
    const double pedestal = is_in_leg(point) ? 0 : 0.5 - 0.5 * std::tanh(4 * (point[0] / separatrix - 0.8));
    double modes = 0;
    for (int mode = 1; mode <= 5; ++mode) {
      modes += std::sin(2 * std::numbers::pi * mode * point[2] / period + mode * mode);
    }
    modes *= perturbation * pedestal * (1 - pedestal) * std::sin(get_core_phase(point));
    return edge::Plasma{0.2 + pedestal + modes, 0, 0, 0.4 + 0.6 * pedestal, 0};
  };
  settings.is_source_axisymmetric = true;
  settings.source = [=](const Point& point) {
    const double rate = is_in_leg(point) ? 0 : source_rate * std::max(0.0, 1 - 3 * point[0] / separatrix);
    return edge::Plasma{rate, 0, 0, 0.6 * rate, 0};
  };
}

}  // namespace

int main(int argc, char** argv) {
  return nudge::run_main(argc, argv, [](nudge::Parameters& input) {
    const edge::Settings defaults;
    edge::Settings settings{
        .grid = edge::read_grid(input.get_file("mesh.grid_file", "grid.h5")),
        .period = input.get_number("mesh.period", defaults.period, 1e-3, 1e6),
        .root_patches = {input.get_integer("mesh.x_patches", defaults.root_patches[0], 1, 1024),
                         input.get_integer("mesh.y_patches", defaults.root_patches[1], 1, 1024), 1},
        .patch_shape = {input.get_integer("mesh.x_patch_cells", defaults.patch_shape[0], 4, 256),
                        input.get_integer("mesh.y_patch_cells", defaults.patch_shape[1], 4, 256),
                        input.get_integer("mesh.z_cells", defaults.patch_shape[2], 4, 1024)},
        .max_level = input.get_integer("mesh.max_level", defaults.max_level, 0, 4),
        .refinement_threshold = input.get_number("mesh.refinement_threshold", defaults.refinement_threshold, 0),
        .diffusivity = input.get_number("plasma.diffusivity", defaults.diffusivity, 0),
        .conductivity = input.get_number("plasma.conductivity", defaults.conductivity, 0),
        .electron_mass = input.get_number("plasma.electron_mass", defaults.electron_mass, 1e-12),
        .collision_rate = input.get_number("plasma.collision_rate", defaults.collision_rate, 0),
        .background_gradient = input.get_number("plasma.background_gradient", defaults.background_gradient),
        .cfl_number = input.get_number("time.cfl_number", defaults.cfl_number, 0.01, 1.7),
        .max_dt = input.get_number("time.max_dt", defaults.max_dt, 1e-12),
        .schedule = {.stop_time = input.get_number("time.stop_time", defaults.schedule.stop_time, 0),
                     .output_interval = input.get_number("time.output_interval", 0, 0)},
    };
    const double perturbation = input.get_number("plasma.perturbation", 0.1, 0, 0.2);
    set_profiles(settings, perturbation, input.get_number("plasma.source_rate", 0.004, 0));
    return edge::create_simulation(settings);
  });
}
