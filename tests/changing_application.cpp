// A mesh program whose input adds a field, a scalar and a lagged reduction before the others, as a new build might.
#include <cmath>
#include <cstdlib>
#include <cstring>

#include "nudge/mesh.h"

namespace {

using namespace nudge::mesh;

Simulation<2> create_simulation(nudge::Parameters& input) {
  const int root_count = input.get_integer("root_patches", 4);
  const bool has_refined_row = input.get_boolean("has_refined_row", false);
  Simulation<2> simulation({.root_patches = {root_count, root_count},
                            .patch_cells = input.get_integer("patch_cells", 4),
                            .max_level = input.get_integer("max_level", 2),
                            .regrid_interval = input.get_integer("regrid_interval", 2),
                            .refine_initial_state = input.get_boolean("refine_initial_state", false),
                            .boundaries = {has_refined_row ? Boundary::kWall : Boundary::kPeriodic},
                            .refined_axes = {true, !has_refined_row}});
  const bool is_extended = input.get_boolean("is_extended", false);
  const Field tracer = is_extended ? simulation.add_field("tracer", {.component_count = 3}) : Field{};
  const Scalar total = is_extended ? simulation.add_scalar("total", 100) : Scalar{};
  const Reduction marker =
      is_extended ? simulation.add_reduction("marker", nudge::Max{},
                                             {.size = 2, .lag = 2, .initial_value = 0.5, .cell_size_exponent = 0})
                  : Reduction{};
  const Field density = simulation.add_field("density", {.halo_width = 1,
                                                         .corner_ghosts = input.get_boolean("corner_ghosts", false),
                                                         .component_count = input.get_integer("component_count", 1)});
  const Scalar time = simulation.add_scalar("time");
  const int mass_size = input.get_integer("mass_size", 1);
  const Reduction mass =
      input.get_boolean("is_mass_a_minimum", false)
          ? simulation.add_reduction("mass", nudge::Min{}, {.size = mass_size, .lag = 4, .cell_size_exponent = 0})
          : simulation.add_reduction("mass", nudge::Sum{}, {.size = mass_size, .lag = 4});
  const double rate = input.get_number("rate", 0.25);
  // An input that the run's identity lacks.
  const char* hidden_source = std::getenv("CHANGING_APPLICATION_SOURCE");
  const double source_factor = hidden_source != nullptr ? std::stod(hidden_source) : 1e-6;
  const char* hidden_end_time = std::getenv("CHANGING_APPLICATION_END_TIME");
  const double end_time = hidden_end_time != nullptr ? std::stod(hidden_end_time) : -1;

  simulation.set_initializer([=](Region& region) {
    const PatchGeometry geometry = region.get_geometry();
    std::memcpy(region.create_payload(8).data(), "payload", 8);
    region.for_each_cell([&](const Index& cell) {
      const double x = geometry.get_cell_center(cell)[0];
      region.write(density)(cell) = x * (1 - x);
      if (is_extended) region.write(tracer)(cell) = x;
    });
  });
  simulation.set_refinement_criterion([](const Region& region) {
    const Point lower = region.get_geometry().lower;
    return lower[0] < 0.2 && lower[1] < 0.2 ? Refinement::kRefine : Refinement::kKeep;
  });
  const auto advect = [=](Region& region) {
    const InputView former = region.read(density);
    const OutputView next = region.write(density);
    const double source = source_factor * (region.get_reduction(mass) + region.get_scalar(time));
    double sum = 0;
    region.for_each_cell([&](const Index& cell) {
      sum += next(cell) = std::lerp(former(cell), former(shift_index(cell, 0, -1)), rate) + source;
    });
    region.contribute(mass, sum);
  };
  simulation.add_kernel("advect", advect).reads(density).writes(density).awaits(mass).contributes(mass);
  if (is_extended) {
    const auto mark_step = [=](Region& region) {
      region.contribute(marker, static_cast<double>(region.get_step().value));
    };
    simulation.add_kernel("mark", mark_step).contributes(marker);
    simulation
        .add_control([=](Control& control) {
          control.set_scalar(total, control.get_scalar(total) + control.get_reduction(marker));
        })
        .awaits(marker);
  }
  simulation.add_control([=](Control& control) {
    control.set_scalar(time, control.get_scalar(time) + 0.5);
    if (control.get_scalar(time) == end_time) control.end_run();
  });
  return simulation;
}

}  // namespace

int main(int argc, char** argv) { return nudge::run_main(argc, argv, create_simulation); }
