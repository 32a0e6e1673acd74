// The particles of a subcycle need blocks, of which a patch has a limited number.
#include <gtest/gtest.h>

#include "mesh/testing/profiles.h"

namespace nudge::mesh {
namespace {

struct DepositingParticle {
  std::array<double, 2> position{};
  ParticleId id = 0;
};

/// Each species deposits into 3 fields of its own, which have flux updates in the same subcycle.
void compile_depositing_species(int species_count) {
  Simulation<2> simulation({.root_patches = {2, 2}, .patch_cells = 4, .max_level = 1});
  simulation.set_initializer([](Region&) {});
  simulation.set_refinement_criterion(create_half_space_criterion(0, 0.4));
  std::vector<Species<DepositingParticle>> species;
  std::vector<Field> fields;
  for (int index = 0; index < 3 * species_count; ++index) {
    if (index % 3 == 0) species.push_back(simulation.add_particles<DepositingParticle>("s" + std::to_string(index)));
    fields.push_back(simulation.add_field("f" + std::to_string(index), {.halo_width = 1}));
  }
  simulation.add_subcycle([&] {
    for (const Field field : fields)
      simulation.add_flux_update("diffuse", field, 1e-3, [](Region&, int, const OutputView&) {});
    for (int index = 0; index < species_count; ++index) {
      auto kernel = simulation.add_particle_kernel("push", [](ParticleRegion&) {}).moves(species[index]);
      for (int moment = 0; moment < 3; ++moment) kernel.adds_to(fields[3 * index + moment]);
    }
  });
  std::ignore = simulation.get_configuration();
}

TEST(BlockCount, SufficesForNineDepositingSpeciesInASubcycle) { EXPECT_NO_THROW(compile_depositing_species(9)); }

TEST(BlockCount, SufficesForTwelveDepositingSpeciesInASubcycle) { EXPECT_NO_THROW(compile_depositing_species(12)); }

}  // namespace
}  // namespace nudge::mesh
