// Runs a mesh simulation on the reference and decodes its stored patches.
#pragma once

#include <vector>

#include "base/commit_record.h"
#include "mesh/descriptor.h"
#include "nudge/mesh.h"

namespace nudge::mesh {

struct PatchSnapshot {
  PatchId id;
  Descriptor descriptor;
  std::vector<std::vector<std::byte>> blocks;

  [[nodiscard]] const PatchLocation& get_location() const { return descriptor.header.location; }
  [[nodiscard]] std::span<const double> get_values(Field field) const {
    return view_as<double>(std::span(blocks.at(get_current_block(field))));
  }
};

struct StepSnapshot {
  CommitRecord commit;
  std::vector<PatchSnapshot> patches;
};

/// Returns those of steps 1 to `step_count` that are multiples of `step_interval`.
[[nodiscard]] std::vector<StepSnapshot> run_simulation(const SimulationBase& simulation, std::uint64_t step_count,
                                                       bool check_determinism = false, std::uint64_t step_interval = 1);

/// The sum over all cells and components, weighted by the volume relative to a root cell.
[[nodiscard]] double integrate_field(const StepSnapshot& step, Field field, int dimension_count);

/// A pseudorandom value from 0 to 1.
[[nodiscard]] double hash_to_unit(std::initializer_list<std::int64_t> words);

/// A criterion that depends only on `seed`, the step and the patch. Siblings mostly agree, so that they also coarsen.
[[nodiscard]] RefinementCriterion create_random_criterion(int seed);

}  // namespace nudge::mesh
