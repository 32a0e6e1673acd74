// What the application has requested for a step with keep_step or end_run. See journal/time-control.md.
#pragma once

#include "base/commit_record.h"
#include "base/partial_reduction.h"

namespace nudge {

/// A higher value includes the lower ones.
enum class StepMark : std::uint8_t { kNone, kKeep, kEnd };

[[nodiscard]] constexpr bool is_mark_round(std::uint64_t round) {
  return round == kKeepStepRound || round == kEndRunRound;
}

/// A mark is a persistent reduction. So all patches must agree on it, all nodes learn it, and it is part of the commit.
[[nodiscard]] inline Contribution create_mark_contribution(Step step, StepMark mark) {
  return {{step, mark == StepMark::kEnd ? kEndRunRound : kKeepStepRound},
          ReductionOperator::kMax,
          Lifetime::kPersistent,
          {1.0}};
}

[[nodiscard]] inline StepMark find_step_mark(const CommitRecord& commit) {
  const auto has_round = [&](std::uint64_t round) {
    return std::ranges::binary_search(commit.reductions, ReductionKey{commit.step, round}, {}, &ReductionResult::key);
  };
  if (has_round(kEndRunRound)) return StepMark::kEnd;
  return has_round(kKeepStepRound) ? StepMark::kKeep : StepMark::kNone;
}

}  // namespace nudge
