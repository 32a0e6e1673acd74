// A program whose result depends on a shared library and on data files. test_run_identity.py varies them.
#include <dlfcn.h>

#include "nudge/mesh.h"

extern "C" double get_rate();

int main(int argc, char** argv) {
  return nudge::run_main(argc, argv, [](nudge::Parameters& input) {
    input.get_file("rates", "rates.dat");
    input.get_string("grid", "grid.dat");
    if (dlopen("libplugin.so", RTLD_NOW) == nullptr) throw nudge::Error("cannot open libplugin.so");
    nudge::mesh::Simulation<2> simulation({.root_patches = {2, 2}, .patch_cells = 8});
    const auto field = simulation.add_field("u");
    const auto fill_field = [=](nudge::mesh::Region& region) {
      const auto values = region.write(field);
      region.for_each_cell([&](const nudge::mesh::Index& cell) { values(cell) = get_rate(); });
    };
    simulation.set_initializer(fill_field);
    simulation.add_kernel("fill", fill_field).writes(field);
    return simulation;
  });
}
