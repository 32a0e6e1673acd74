// A mesh program with a label field on a refined mesh. The file of the key "grid" has the second label.
#include <fstream>

#include "nudge/mesh.h"

namespace {

using namespace nudge::mesh;

Simulation<2> create_simulation(nudge::Parameters& input) {
  double second_label = 5;
  std::ifstream(input.get_string("grid", "")) >> second_label;
  Simulation<2> simulation({.root_patches = {2, 2}, .patch_cells = 4, .max_level = 1, .refine_initial_state = true});
  const Field region_label = simulation.add_field("region", {.restriction = Restriction::kMaximum});
  const Field total = simulation.add_field("total");
  simulation.set_initializer([=](Region& region) {
    region.for_each_cell([&](const Index& cell) {
      // The border is in the middle of a cell of level 0.
      region.write(region_label)(cell) = region.get_geometry().get_cell_center(cell)[0] < 5.0 / 16 ? 1 : second_label;
    });
  });
  simulation.set_refinement_criterion([](const Region&) { return Refinement::kRefine; });
  const auto add_label = [=](Region& region) {
    region.for_each_cell(
        [&](const Index& cell) { region.write(total)(cell) = region.read(total)(cell) + second_label; });
  };
  simulation.add_kernel("add_label", add_label).reads(total).writes(total);
  return simulation;
}

}  // namespace

int main(int argc, char** argv) { return nudge::run_main(argc, argv, create_simulation); }
