// A program that changes no field, so its steps show what it has imported. It has no initializer unless `fill` is set.
#include <nudge/mesh.h>

using namespace nudge::mesh;

namespace {

SimulationBase create_simulation(nudge::Parameters& input) {
  const auto get_index = [&](const std::string& key, int default_value) {
    return Index{input.get_integer(key + ".x", default_value), input.get_integer(key + ".y", default_value),
                 input.get_integer(key + ".z", default_value)};
  };
  const double size = input.get_number("size", 1);
  SimulationBase simulation(input.get_integer("dimensions", 2, 2, 3),
                            {.root_patches = get_index("roots", 2),
                             .patch_cells = input.get_integer("cells", 8),
                             .max_level = input.get_integer("max_level", 0),
                             .upper = {size, size, size},
                             .step_count = 4,
                             .refined_axes = {true, input.get_boolean("refines_y", true), true}});
  const Field density = simulation.add_field("density", {.halo_width = 1});
  const Field momentum = simulation.add_field("momentum", {.component_count = 2});
  if (input.get_boolean("has_neutrals", false)) simulation.add_field("neutrals");
  const Scalar time = simulation.add_scalar("time");
  const double time_factor = input.get_number("time_factor", 0);
  if (const double value = input.get_number("fill", 0); value != 0) {
    simulation.set_initializer([=](Region& region) {
      region.for_each_cell([&, rho = region.write(density), m = region.write(momentum)](const Index& cell) {
        rho(cell) = m(cell, 0) = m(cell, 1) = value + time_factor * region.get_scalar(time);
      });
    });
  }
  simulation.set_refinement_criterion([](const Region& /*region*/) { return Refinement::kKeep; });
  simulation.add_kernel("exchange", [](Region& /*region*/) {}).reads(density);
  simulation.add_control([=](Control& control) { control.set_scalar(time, control.get_scalar(time) + 1); });
  return simulation;
}

}  // namespace

int main(int argc, char** argv) { return nudge::run_main(argc, argv, create_simulation); }
