// Particles with every kind of attribute, beside a species that stays empty, on a mesh that refines its lower half.
// The parameter `load` selects programs with many particles instead.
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

struct Ion {
  Point position;
  ParticleId id;
};

/// Has 8 MiB of particles per patch that deposit 6 MiB per task, or 0.5 MiB that cross 24 patches per step.
SimulationBase create_loaded_simulation(bool is_deposit) {
  SimulationBase simulation(is_deposit ? 3 : 2, {.root_patches = {is_deposit ? 3 : 48, 1, 1}, .patch_cells = 64});
  const Field moments = simulation.add_field("moments", {.component_count = 3});
  const auto ions = simulation.add_particles<Ion>("ions");
  simulation.set_initializer([](Region& /*region*/) {});
  simulation.set_particle_initializer(ions, [=](ParticleRegion& region) {
    region.for_each_cell([&](const Index& cell) {
      for (int count = 0; count < (is_deposit ? 1 : 4); ++count)
        region.create_particle(ions, {region.get_geometry().get_cell_center(cell)});
    });
  });
  const auto deposit_ions = [=](ParticleRegion& region) {
    region.for_each_particle(ions,
                             [deposit = region.deposit(moments)](const Ion& ion) { deposit.add(ion.position, 1); });
  };
  const auto move_ions = [=](ParticleRegion& region) {
    region.update_particles(ions, [](Ion& ion) { ion.position[0] += 0.5; });
  };
  if (is_deposit) {
    simulation.add_particle_kernel("deposit_ions", deposit_ions)
        .reads(ions)
        .writes(moments)
        .set_particles_per_task(4000);
  } else {
    simulation.add_particle_kernel("move_ions", move_ions).moves(ions);
  }
  return simulation;
}

SimulationBase create_simulation(nudge::Parameters& input) {
  if (const std::string load = input.get_string("load", ""); !load.empty())
    return create_loaded_simulation(load == "deposits");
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
