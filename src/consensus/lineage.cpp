#include "consensus/lineage.h"

namespace nudge {
namespace {

/// From the lowest bit, a generation has random bits, a count of restarts, and a count of the forced ones.
constexpr unsigned kRandomBitCount = 24;
constexpr unsigned kForcedCountShift = 46;

}  // namespace

Generation create_next_generation(Generation newest, bool is_forced, std::uint64_t random) {
  const unsigned shift = is_forced ? kForcedCountShift : kRandomBitCount;
  return {((newest.value >> shift) + 1) << shift | random >> (64 - kRandomBitCount)};
}

std::uint64_t count_forced_restarts(Generation generation) { return generation.value >> kForcedCountShift; }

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
