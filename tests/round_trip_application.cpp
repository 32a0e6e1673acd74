// A program whose mesh and fields are drawn from `seed`. Its cell values, refinement and time are random too, unless
// `is_blank` is set: then only an import can give them.
#include <nudge/mesh.h>

#include <algorithm>
#include <random>

using namespace nudge::mesh;

namespace {

/// Names that an export changes, or that collide in one.
std::vector<std::string> list_field_names() {
  return {
      "density", "B_x", "x",     "z",       "time", "step",        "ion density",  "a/b",        "a_b",
      "u",       "u/0", "-flux", "e\u0301", "\xff", "u_component", "vtkGhostType", "amrexvec_E", std::string(90, 'n')};
}

std::mt19937_64 create_patch_generator(const Region& region, int seed) {
  const PatchGeometry& geometry = region.get_geometry();
  std::seed_seq sequence{seed, geometry.level, geometry.position[0], geometry.position[1], geometry.position[2]};
  return std::mt19937_64(sequence);
}

SimulationBase create_simulation(nudge::Parameters& input) {
  const int seed = input.get_integer("seed", 0);
  const bool is_blank = input.get_boolean("is_blank", false);
  std::mt19937 generator(seed);
  const auto draw_integer = [&](int count) { return static_cast<int>(generator() % count); };
  const int dimension_count = 2 + draw_integer(2);
  MeshOptions options{.max_level = input.get_integer("max_level", 0), .refine_initial_state = true};
  options.refinement_buffer = 2 * draw_integer(2);
  const int refined_axis = draw_integer(dimension_count);
  for (int axis = 0; axis < dimension_count; ++axis) {
    options.refined_axes[axis] = axis == refined_axis || draw_integer(3) > 0;
    options.root_patches[axis] = 1 + draw_integer(3);
    options.patch_shape[axis] = 2 + 2 * draw_integer(3);
    options.lower[axis] = 0.1 * draw_integer(20) - 1;
    options.upper[axis] = options.lower[axis] + 0.3 * (1 + draw_integer(5));
  }
  SimulationBase simulation(dimension_count, options);
  std::vector<std::string> names = list_field_names();
  std::ranges::shuffle(names, generator);
  std::vector<std::pair<Field, int>> fields;
  for (const std::string& name : std::span(names).first(1 + draw_integer(12))) {
    const int component_count = 1 + draw_integer(2) * draw_integer(3);
    if (draw_integer(4) == 0) simulation.add_field("face " + name, {.face_axis = 0});
    if (draw_integer(4) == 0) simulation.add_field("temporary " + name, {.lifetime = nudge::Lifetime::kStep});
    fields.emplace_back(simulation.add_field(name, {.component_count = component_count}), component_count);
  }
  simulation.add_scalar("time", is_blank ? 0 : 0.1 * seed);
  simulation.add_scalar("density_0", 1);
  simulation.set_initializer([=](Region& region) {
    std::mt19937_64 values = create_patch_generator(region, seed);
    for (const auto& [field, component_count] : fields) {
      region.for_each_cell([&, count = component_count, output = region.write(field)](const Index& cell) {
        for (int component = 0; component < count; ++component)
          output(cell, component) = is_blank ? 0 : std::normal_distribution<>()(values);
      });
    }
  });
  simulation.set_refinement_criterion([=](const Region& region) {
    return !is_blank && create_patch_generator(region, seed)() % 3 == 0 ? Refinement::kRefine : Refinement::kKeep;
  });
  simulation.add_control([](Control& /*control*/) {});
  return simulation;
}

}  // namespace

int main(int argc, char** argv) { return nudge::run_main(argc, argv, create_simulation); }
