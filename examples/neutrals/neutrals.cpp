// Kinetic neutrals from a gas puff fly into a plasma, exchange charge with it, and are ionized. The ions diffuse, and
// the mesh follows the ionization front. The mass of neutrals and ions, less that of the puff, stays constant.
#include <nudge/mesh.h>

#include <cmath>

using namespace nudge::mesh;

namespace {

struct Neutral {
  std::array<double, 2> position;
  ParticleId id;
  std::array<double, 2> velocity;
  double mass;
};

/// The plasma is hot in the middle of the box.
double get_temperature(const Point& point) { return 0.1 + 4 * point[0] * (1 - point[0]); }

std::array<double, 2> draw_velocity(RandomStream& random, double temperature) {
  return {std::sqrt(temperature) * random.draw_normal(), std::sqrt(temperature) * random.draw_normal()};
}

ParticleFate reflect_neutral(Neutral& neutral, const FaceCrossing& wall) {
  wall.reflect_position(neutral);
  neutral.velocity[wall.axis] = -neutral.velocity[wall.axis];
  return ParticleFate::kKeep;
}

Simulation<2> create_simulation(nudge::Parameters& input) {
  const int root_count = static_cast<int>(input.get_integer("mesh.root_patches", 4, 1, 4096));
  const int patch_cells = static_cast<int>(input.get_integer("mesh.patch_cells", 16, 2, 1024));
  const int max_level = static_cast<int>(input.get_integer("mesh.max_level", 2, 0, 8));
  const double dt = input.get_number("dt", 1e-3, 0, 1);
  const auto background_count = input.get_integer("gas.particles_per_cell", 4, 0, 100000);
  const auto puff_count = input.get_integer("puff.particles_per_step", 500, 0, 100000000);
  const double puff_mass = dt * input.get_number("puff.mass_rate", 1.0, 0, 1e6);
  const double ionization_rate = input.get_number("rates.ionization", 20.0, 0, 1e6);
  const double exchange_rate = input.get_number("rates.charge_exchange", 20.0, 0, 1e6);
  const double finest_cell_size = 1.0 / (root_count * patch_cells << max_level);
  const double diffusivity = 0.2 * finest_cell_size * finest_cell_size / dt;

  Simulation<2> simulation({.root_patches = {root_count, root_count},
                            .patch_cells = patch_cells,
                            .max_level = max_level,
                            .regrid_interval = 4,
                            .boundaries = {Boundary::kWall, Boundary::kPeriodic}});
  const Field ions = simulation.add_field("ions", {.halo_width = 1});
  const Field temperature = simulation.add_field("temperature", {.halo_width = 1});
  const auto neutrals = simulation.add_particles<Neutral>(
      "neutrals",
      {.attributes = {{"velocity", &Neutral::velocity}, {"mass", &Neutral::mass}}, .wall = reflect_neutral});
  const Reduction neutral_mass = simulation.add_reduction("neutral_mass", nudge::Sum{});
  const Reduction ion_mass = simulation.add_reduction("ion_mass", nudge::Sum{});

  const auto set_temperature = [=](Region& region) {
    region.for_each_cell([&, values = region.write(temperature)](const Index& cell) {
      values(cell) = get_temperature(region.get_geometry().get_cell_center(cell));
    });
  };
  simulation.set_regrid_hook(set_temperature);
  simulation.set_initializer([=](Region& region) {
    set_temperature(region);
    region.for_each_cell([values = region.write(ions)](const Index& cell) { values(cell) = 1; });
  });
  simulation.set_particle_initializer(neutrals, [=](ParticleRegion& region) {
    const PatchGeometry& patch = region.get_geometry();
    RandomStream& random = region.get_random_stream(neutrals);
    region.for_each_cell([&](const Index& cell) {
      for (int count = 0; count < background_count; ++count) {
        Neutral neutral{.velocity = draw_velocity(random, 0.1),
                        .mass = 0.01 * patch.get_cell_volume() / background_count};
        for (const int axis : {0, 1})
          neutral.position[axis] = patch.lower[axis] + (cell[axis] + random.draw_uniform()) * patch.cell_size[axis];
        region.create_particle(neutrals, neutral);
      }
    });
  });

  const auto advance_neutrals = [=](ParticleRegion& region) {
    const FieldInterpolator density_at = region.interpolate(ions), temperature_at = region.interpolate(temperature);
    const DepositView new_ions = region.deposit(ions);
    double mass = 0;
    region.update_particles(neutrals, [&](Neutral& neutral, RandomStream& random) {
      const double ion_temperature = temperature_at(neutral.position), exposure = dt * density_at(neutral.position);
      const double ionization_chance = exposure * ionization_rate * ion_temperature, draw = random.draw_uniform();
      if (draw < ionization_chance) {
        new_ions.add(neutral.position, neutral.mass);
        return ParticleFate::kRemove;
      }
      if (draw < ionization_chance + exposure * exchange_rate)
        neutral.velocity = draw_velocity(random, ion_temperature);
      for (const int axis : {0, 1}) neutral.position[axis] += dt * neutral.velocity[axis];
      mass += neutral.mass;
      return ParticleFate::kKeep;
    });
    region.contribute(neutral_mass, mass);

    const std::array<double, 2> nozzle{0, 0.5};
    if (region.get_task_index() > 0 || !region.contains_position(nozzle) || puff_count == 0) return;
    RandomStream& random = region.get_random_stream(neutrals);
    for (int count = 0; count < puff_count; ++count) {
      Neutral neutral{.position = nozzle, .velocity = draw_velocity(random, 0.1), .mass = puff_mass / puff_count};
      neutral.velocity[0] = 1 + std::abs(neutral.velocity[0]);
      const double flight_time = dt * random.draw_uniform();
      for (const int axis : {0, 1}) neutral.position[axis] += flight_time * neutral.velocity[axis];
      region.create_particle(neutrals, neutral);
    }
    region.contribute(neutral_mass, puff_mass);
  };
  auto advance = simulation.add_particle_kernel("advance_neutrals", advance_neutrals);
  advance.moves(neutrals)
      .reads(ions)
      .reads(temperature)
      .adds_to(ions)
      .contributes(neutral_mass)
      .set_particles_per_task(static_cast<int>(input.get_integer("particles_per_task", 20000, 1, 1000000000)));
  if (const auto count = input.get_integer("max_patch_crossings", 0, 0, 32); count > 0)
    advance.set_max_patch_crossings(static_cast<int>(count));

  simulation.add_flux_update("diffuse_ions", ions, dt, [=](Region& region, auto axis, const OutputView& flux) {
    const InputView density = region.read(ions);
    const double conductance = diffusivity / region.get_geometry().cell_size[axis];
    region.for_each_face(axis, [&](const Index& face) {
      flux(face) = conductance * (density(shift_index(face, axis, -1)) - density(face));
    });
  });

  const auto sum_ions = [=](Region& region) {
    const double sum = region.reduce_cells(nudge::Sum{}, region.read(ions));
    region.contribute(ion_mass, sum * region.get_geometry().get_cell_volume());
  };
  simulation.add_kernel("sum_ions", sum_ions).reads_local(ions).contributes(ion_mass);

  simulation.set_refinement_criterion([=](const Region& region) {
    const double peak = region.reduce_cells(nudge::Max{}, region.read(ions));
    return peak > 1.3 ? Refinement::kRefine : peak < 1.15 ? Refinement::kCoarsen : Refinement::kKeep;
  });
  return simulation;
}

}  // namespace

int main(int argc, char** argv) { return nudge::run_main(argc, argv, create_simulation); }
