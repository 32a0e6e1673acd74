// What the replicated log keeps about one committed step.
#pragma once

#include <algorithm>
#include <cstdint>
#include <span>
#include <vector>

#include "base/codec.h"
#include "base/counters.h"
#include "base/hash.h"
#include "base/ids.h"
#include "base/reduction_values.h"
#include "nudge/core.h"

namespace nudge {

struct ReductionResult {
  ReductionKey key;
  ReductionValues values;
  NUDGE_FIELDS(key, values)
};

/// The number of the first `results` that one log entry takes: those within 4 MiB, and at least one.
[[nodiscard]] inline std::size_t count_entry_results(std::span<const ReductionResult> results) {
  constexpr std::size_t kMaxEntryBytes = 4 << 20;
  std::size_t size_bytes = 0;
  for (std::size_t index = 0; index < results.size(); ++index) {
    size_bytes += sizeof(ReductionKey) + sizeof(std::uint64_t) + results[index].values.get_bytes().size();
    if (size_bytes > kMaxEntryBytes && index > 0) return index;
  }
  return results.size();
}

/// Those of `results` that follow the last of `prefix`. Both are ascending by key.
[[nodiscard]] inline std::span<const ReductionResult> select_results_after(std::span<const ReductionResult> prefix,
                                                                           std::span<const ReductionResult> results) {
  if (prefix.empty()) return results;
  return {std::ranges::upper_bound(results, prefix.back().key, {}, &ReductionResult::key), results.end()};
}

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
