// A program with results that are easily misreported. It prints in `main`, and its configuration lacks its --set
// values.
#include <nudge/main.h>
#include <nudge/mesh.h>

#include <cstdio>
#include <cstdlib>
#include <memory>

using namespace nudge::mesh;

namespace {

struct Ion {
  std::array<double, 2> position;
  ParticleId id;
  std::array<double, 2> velocity;
  double birth_speed;
  double weight;
  double origin;
};

void add_ions(Simulation<2>& simulation) {
  const auto ions = simulation.add_particles<Ion>(
      "ions",
      {.attributes = {
           {"v", &Ion::velocity}, {"v_0", &Ion::birth_speed}, {"cpu", &Ion::weight}, {"position_x", &Ion::origin}}});
  simulation.set_particle_initializer(ions, [=](ParticleRegion& region) {
    const Point center = region.get_geometry().get_cell_center({});
    region.create_particle(ions, Ion{{center[0], center[1]}, {}, {3, 4}, 5, 6, 7});
  });
}

/// In every third step, each of the 4 patches contributes 1 to "mass". "rejected" has only a rejected contribution.
void add_reductions(Simulation<2>& simulation) {
  const auto add_conditional_kernel = [&](const std::string& name, int size, auto is_due) {
    const Reduction reduction = simulation.add_reduction(name, nudge::Sum{}, {.size = size});
    simulation.add_while(
        [=](Control& control) { return control.get_iteration() == 0 && is_due(control); },
        [&] {
          simulation.add_kernel(name, [=](Region& region) { region.contribute(reduction, 1); }).contributes(reduction);
        });
  };
  add_conditional_kernel("mass", 1, [](Control& control) { return control.get_step().value % 3 == 0; });
  simulation.add_retry(
      [&] { add_conditional_kernel("rejected", 1, [](Control& control) { return control.get_attempt() == 0; }); },
      [](Control& control) { return control.get_attempt() == 0; });
  add_conditional_kernel("B", 2, [](Control& /*control*/) { return true; });
  simulation.add_reduction("transient", nudge::Sum{}, {.lifetime = nudge::Lifetime::kStep});
}

std::shared_ptr<const nudge::Application> create_application(const nudge::ApplicationOptions& options) {
  nudge::Parameters input(options.workload_path);
  const auto simulation = std::make_shared<Simulation<2>>(
      MeshOptions{.root_patches = {2, 2}, .patch_cells = 4, .max_level = 2, .refine_initial_state = true});
  simulation->add_field("density");
  simulation->add_scalar("B", input.get_number("unrecorded", 5));
  simulation->add_scalar("B[0]", 3);
  simulation->add_scalar("B[1]", 4);
  simulation->add_scalar("B_[1]", 6);
  simulation->add_configuration("recorded", std::to_string(input.get_integer("recorded", 0)));
  simulation->set_initializer([](Region& /*region*/) {});
  simulation->set_refinement_criterion([](const Region& /*region*/) { return Refinement::kKeep; });
  add_ions(*simulation);
  add_reductions(*simulation);
  return simulation;
}

}  // namespace

int main(int argc, char** argv) {
  std::printf("A banner\n");
  if (std::getenv("NUDGE_TEST_FLUSH") != nullptr) std::fflush(stdout);
  const int exit_code = nudge::run_main(argc, argv, create_application);
  std::printf("A farewell\n");
  return exit_code;
}
