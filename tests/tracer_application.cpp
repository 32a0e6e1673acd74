// Particles with every kind of attribute, beside a species that stays empty, on a mesh that refines its lower half.
#include <nudge/mesh.h>

using namespace nudge::mesh;

namespace {

enum class Charge : std::int8_t { kNegative = -1, kPositive = 1 };

struct Tracer {
  bool is_marked;
  Point position;
  float weight;
  ParticleId id;
  std::array<std::uint16_t, 3> cell;
  Charge charge;
  double unnamed;
};

SimulationBase create_simulation(nudge::Parameters& input) {
  const int dimension_count = static_cast<int>(input.get_integer("dimension_count", 2, 2, 3));
  SimulationBase simulation(
      dimension_count,
      {.root_patches = {2, 2, 2}, .patch_cells = 4, .max_level = 2, .lower = {-1, 2, 0}, .upper = {1, 3, 4}});
  const Field density = simulation.add_field("density");
  simulation.set_initializer([](Region& /*region*/) {});
  simulation.add_particles<Tracer>("empty");
  const auto tracers = simulation.add_particles<Tracer>("tracers", {.attributes = {{"is_marked", &Tracer::is_marked},
                                                                                   {"weight", &Tracer::weight},
                                                                                   {"cell", &Tracer::cell},
                                                                                   {"charge", &Tracer::charge}}});
  simulation.set_particle_initializer(tracers, [=](ParticleRegion& region) {
    region.for_each_cell([&](const Index& cell) {
      Tracer tracer{.is_marked = cell[0] == 1,
                    .position = region.get_geometry().get_cell_center(cell),
                    .weight = 0.25F * static_cast<float>(cell[1]),
                    .charge = cell[1] % 2 == 0 ? Charge::kNegative : Charge::kPositive};
      for (int axis = 0; axis < 3; ++axis) tracer.cell[axis] = static_cast<std::uint16_t>(1000 * axis + cell[axis]);
      region.create_particle(tracers, tracer);
    });
  });
  const auto move_tracers = [=](ParticleRegion& region) {
    region.update_particles(tracers, [deposit = region.deposit(density)](Tracer& tracer) {
      deposit.add(tracer.position, 1);
      for (double& coordinate : tracer.position) coordinate += 0.07 * tracer.weight;
    });
  };
  simulation.add_particle_kernel("move_tracers", move_tracers).moves(tracers).writes(density);
  simulation.set_refinement_criterion([](const Region& region) {
    return region.get_geometry().lower[0] < -0.6 ? Refinement::kRefine : Refinement::kKeep;
  });
  return simulation;
}

}  // namespace

int main(int argc, char** argv) { return nudge::run_main(argc, argv, create_simulation); }
