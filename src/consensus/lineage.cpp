#include "consensus/lineage.h"

namespace nudge {

void Lineage::add_generation(Generation generation, Step base_step) {
  std::erase_if(starts_, [&](const GenerationStart& start) { return start.base_step >= base_step; });
  starts_.push_back({generation, base_step});
  if (starts_.size() > kMaxGenerationCount) starts_.erase(starts_.begin());
}

StepOrigin Lineage::find_origin(Step step) const {
  StepOrigin origin{.step = step};
  for (const GenerationStart& start : starts_) {
    if (start.base_step < step) origin.generation = start.generation;
  }
  return origin;
}

bool Lineage::includes_origin(const StepOrigin& origin) const {
  const Generation generation = find_origin(origin.step).generation;
  return generation == Generation{} || generation == origin.generation;
}

bool Lineage::drops_commits_of(const Lineage& other) const {
  return std::ranges::any_of(starts_, [&](const GenerationStart& start) {
    const Generation rival = other.find_origin(start.base_step + 1).generation;
    return other.includes_origin(find_origin(start.base_step)) && rival != Generation{} && rival < start.generation;
  });
}

}  // namespace nudge
