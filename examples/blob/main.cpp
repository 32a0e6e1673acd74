#include "blob.h"

int main(int argc, char** argv) {
  return nudge::run_main(argc, argv, [](nudge::Parameters& input) {
    const blob::Settings defaults;
    blob::Settings settings{
        .root_patch_count = input.get_integer("mesh.root_patches", defaults.root_patch_count, 1, 4096),
        .patch_cells = input.get_integer("mesh.patch_cells", defaults.patch_cells, 4, 1024),
        .max_level = input.get_integer("mesh.max_level", defaults.max_level, 0, 8),
        .refinement_threshold = input.get_number("mesh.refinement_threshold", defaults.refinement_threshold, 0),
        .domain_size = input.get_number("mesh.domain_size", defaults.domain_size, 1e-6, 1e6),
        .diffusivity = input.get_number("plasma.diffusivity", defaults.diffusivity, 0),
        .sheath_conductivity = input.get_number("plasma.sheath_conductivity", defaults.sheath_conductivity, 0),
        .cfl_number = input.get_number("time.cfl_number", defaults.cfl_number, 0.01, 0.8),
        .max_dt = input.get_number("time.max_dt", defaults.max_dt, 1e-12),
        .schedule = {.stop_time = input.get_number("time.stop_time", defaults.schedule.stop_time, 0),
                     .output_interval = input.get_number("time.output_interval", 0, 0)},
        .solver_tolerance = input.get_number("solver.tolerance", defaults.solver_tolerance, 1e-12, 0.1),
        .guess_history = input.get_integer("solver.guess_history", defaults.guess_history, 0, 8),
    };
    const double amplitude = input.get_number("blob.amplitude", 1);
    const double radius = input.get_number("blob.radius", 1, 1e-6);
    settings.initial_state = blob::create_gaussian_blob(amplitude, radius, settings.domain_size);
    return blob::create_simulation(settings);
  });
}
