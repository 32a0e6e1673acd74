#include "mesh/testing/snapshot.h"

#include <numeric>

#include "reference/reference.h"

namespace nudge::mesh {

std::vector<StepSnapshot> run_simulation(const SimulationBase& simulation, std::uint64_t step_count,
                                         bool check_determinism, std::uint64_t step_interval) {
  std::vector<StepSnapshot> steps;
  const auto add_step = [&](const CommitRecord& commit, const std::vector<PatchRecord>& records) {
    if (commit.step.value % step_interval != 0) return;
    StepSnapshot& step = steps.emplace_back(StepSnapshot{commit});
    for (const PatchRecord& record : records) {
      step.patches.push_back({record.patch, Descriptor(record.descriptor.get_bytes()), join_blocks(record)});
    }
  };
  run_reference(simulation, {.final_step = {step_count},
                             .check_determinism = check_determinism,
                             .needs_records = [=](Step step) { return step.value % step_interval == 0; },
                             .on_step = add_step});
  return steps;
}

double integrate_field(const StepSnapshot& step, Field field, int dimension_count) {
  double integral = 0;
  for (const PatchSnapshot& patch : step.patches) {
    const std::span<const double> values = patch.get_values(field);
    integral +=
        std::accumulate(values.begin(), values.end(), 0.0) / (1 << (dimension_count * patch.get_location().level));
  }
  return integral;
}

double hash_to_unit(std::initializer_list<std::int64_t> words) {
  return static_cast<double>(hash_bytes(as_bytes(std::span(words))).low >> 11) * 0x1p-53;
}

RefinementCriterion create_random_criterion(int seed) {
  return [seed](const Region& region) {
    const PatchGeometry& patch = region.get_geometry();
    const auto step = static_cast<std::int64_t>(region.get_step().value);
    const double refine_probability = (step % 8 < 4 ? 0.3 : 0.02) / (1 + (patch.dimension_count - 1) * patch.level);
    const double sample = hash_to_unit({seed, step, static_cast<std::int64_t>(patch.id.value)});
    if (sample < refine_probability) return Refinement::kRefine;
    return sample < 0.96 ? Refinement::kCoarsen : Refinement::kKeep;
  };
}

}  // namespace nudge::mesh
