// What the replicated log keeps about one committed step.
#pragma once

#include <cstdint>
#include <vector>

#include "base/codec.h"
#include "base/counters.h"
#include "base/hash.h"
#include "base/ids.h"
#include "nudge/core.h"

namespace nudge {

struct ReductionResult {
  ReductionKey key;
  std::vector<double> values;
  NUDGE_FIELDS(key, values)
};

struct CommitRecord {
  Step step;
  Step previous_step;  ///< The commit before this one: step - 1, unless --commit-interval is above 1.
  Hash128 digest;      ///< The sum of PatchRecord::hash.
  std::uint64_t patch_count = 0;
  std::uint64_t size_bytes = 0;             ///< Of all blocks, one copy.
  std::vector<ReductionResult> reductions;  ///< The persistent reductions after previous_step up to step, by key.
  AppliedWork work;  ///< Of all nodes, after previous_step up to step. Measured, so it differs between runs.
  NUDGE_FIELDS(step, previous_step, digest, patch_count, size_bytes, reductions, work)
};

/// True if `step` is stored and committed in a run that ends at `final_step`.
[[nodiscard]] constexpr bool is_commit_step(Step step, std::uint64_t commit_interval, Step final_step) {
  return step.value % commit_interval == 0 || step == final_step;
}

}  // namespace nudge
