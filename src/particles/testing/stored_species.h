// Reads the particles of a step in tests.
#pragma once

#include "mesh/stored_particles.h"
#include "mesh/testing/profiles.h"

namespace nudge::mesh {

/// The particles of the species `name` in all patches.
template <typename Type>
[[nodiscard]] std::vector<Type> list_particles(const SimulationBase& simulation, const StepSnapshot& step,
                                               const std::string& name) {
  const std::vector<StoredSpecies> all_species = list_stored_species(simulation.get_configuration());
  const BlockId block = std::ranges::find(all_species, name, &StoredSpecies::name)->block;
  std::vector<Type> particles;
  for (const PatchSnapshot& patch : step.patches) {
    const auto stored = view_as<Type>(get_stored_particles(ConstBytes(patch.blocks.at(block))));
    particles.insert(particles.end(), stored.begin(), stored.end());
  }
  return particles;
}

}  // namespace nudge::mesh
