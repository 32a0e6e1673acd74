// A mesh program that prints to stdout. Its input selects the texts that the tests need.
#include <cstdio>
#include <filesystem>
#include <stdexcept>

#include "nudge/mesh.h"

int main(int argc, char** argv) {
  return nudge::run_main(argc, argv, [](nudge::Parameters& input) {
    std::puts("loaded the tables");
    nudge::mesh::Simulation<2> simulation(
        {.root_patches = {2, 2}, .patch_cells = 8, .upper = {input.get_number("length", 1), 1, 1}, .step_count = 3});
    const auto field = simulation.add_field("u");
    simulation.set_initializer([](nudge::mesh::Region&) { std::puts("initialized a patch"); });
    const bool prints_steps = input.get_boolean("prints_steps", false);
    const bool throws_with_locked_stdout = input.get_boolean("throws_with_locked_stdout", false);
    const std::string failure_trigger = input.get_string("failure_trigger", "");
    if (!failure_trigger.empty()) std::fputs("waiting for the trigger\n", stderr);
    const auto fill_field = [=, fails = input.get_boolean("fails", false)](nudge::mesh::Region& region) {
      if (throws_with_locked_stdout) {
        flockfile(stdout);
        throw std::out_of_range("the table has no row 7");
      }
      if (!failure_trigger.empty() && std::filesystem::exists(failure_trigger)) throw nudge::Error("triggered");
      if (fails) throw nudge::Error("relative error: 0.003");
      if (prints_steps) {
        const nudge::mesh::Index position = region.get_geometry().position;
        std::fprintf(stderr, "filled %d %d %d\n", static_cast<int>(region.get_step().value), position[0], position[1]);
      }
      const auto values = region.write(field);
      region.for_each_cell([&](const nudge::mesh::Index& cell) { values(cell) = 1; });
    };
    simulation.add_kernel(input.get_boolean("has_latin_1_name", false) ? "temp\xe9rature" : "fill", fill_field)
        .writes(field);
    return simulation;
  });
}
