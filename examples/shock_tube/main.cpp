#include "shock_tube.h"

int main(int argc, char** argv) {
  return nudge::run_main(argc, argv, [](nudge::Parameters& input) {
    const shock_tube::Settings defaults;
    return shock_tube::create_simulation({
        .root_patch_count = input.get_integer("mesh.root_patches", defaults.root_patch_count, 1, 4096),
        .patch_cells = input.get_integer("mesh.patch_cells", defaults.patch_cells, 8, 256),
        .max_level = input.get_integer("mesh.max_level", defaults.max_level, 0, 8),
        .cfl_number = input.get_number("time.cfl_number", defaults.cfl_number, 0.01, 0.8),
        .schedule = {.stop_time = input.get_number("time.end", defaults.schedule.stop_time, 0),
                     .output_interval = input.get_number("time.output_interval", 0, 0)},
        .refinement_threshold = input.get_number("mesh.refinement_threshold", defaults.refinement_threshold, 0),
    });
  });
}
