// A program whose result depends on a shared library and on data files. test_run_identity.py varies them.
#include <dlfcn.h>
#ifdef __x86_64__
#include <pmmintrin.h>
#endif

#include "nudge/mesh.h"

extern "C" double get_rate();

int main(int argc, char** argv) {
  return nudge::run_main(argc, argv, [](nudge::Parameters& input) {
    input.get_file("rates", "rates.dat");
    input.get_string("grid", "grid.dat");
    if (dlopen("libplugin.so", RTLD_NOW) == nullptr) throw nudge::Error("cannot open libplugin.so");
    // It has the name of the linked library.
    if (dlopen("./plugins/libphysics.so", RTLD_NOW) == nullptr) throw nudge::Error("cannot open plugins/libphysics.so");
    input.get_string("summary", "summary.txt");
#ifdef __x86_64__
    if (std::filesystem::exists("denormals_are_zero")) _MM_SET_DENORMALS_ZERO_MODE(_MM_DENORMALS_ZERO_ON);
#endif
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
