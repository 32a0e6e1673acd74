// An application that adopts the locale of its environment, which must have a decimal comma.
#include <nudge/mesh.h>

#include <locale>
#include <sstream>
#include <string>
#include <vector>

namespace {

using nudge::mesh::Region;

void check_locale(Region& /*region*/) {
  std::ostringstream text;
  text << 0.5 << ' ' << std::to_string(0.5);
  if (text.str() != "0,5 0,500000") throw nudge::Error("a kernel lacks the application's locale: " + text.str());
}

nudge::mesh::Simulation<2> create_simulation(nudge::Parameters& parameters) {
  const double width = parameters.get_number("width", 1, 0, 1e6);
  nudge::mesh::Simulation<2> simulation(
      {.root_patches = {2, 2}, .patch_cells = 4, .upper = {width, 0.5}, .step_count = 2});
  std::vector<nudge::mesh::Field> fields;
  for (const char* name : {"Größe", "ion density", "B_y", "amrexvec_u"}) fields.push_back(simulation.add_field(name));
  simulation.set_initializer([=](Region& region) {
    for (const nudge::mesh::Field field : fields) {
      region.for_each_cell([&](const nudge::mesh::Index& cell) { region.write(field)(cell) = field.index + 0.5; });
    }
  });
  simulation.add_kernel("check_locale", check_locale);
  return simulation;
}

}  // namespace

int main(int argc, char** argv) {
  std::locale::global(std::locale(""));
  return nudge::run_main(argc, argv, create_simulation);
}
