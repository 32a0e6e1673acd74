// From which step a committed step can be computed again, and whether the result is the committed one.
#pragma once

#include <span>
#include <string>
#include <vector>

#include "archive/archive_state.h"
#include "base/commit_record.h"

namespace nudge {

/// The steps from which a recomputation of `target_step` can start, newest first. `commits` are any consecutive part of
/// the commit history, and only their previous steps are considered, so a long history can be passed in parts. A step
/// qualifies if the nodes or the archive should hold it, or if it is the run's first state: the origin of --from, or
/// else step 0, the initial state. The caller still has to check that the step's records are complete.
[[nodiscard]] std::vector<Step> list_source_steps(Step target_step, std::span<const CommitRecord> commits,
                                                  const RetentionState& retention, const ArchiveState& archive);

/// The error for a computation that has called end_run in `end_step`, before it has reached `committed_step`.
[[nodiscard]] std::string describe_early_end(Step end_step, Step committed_step);

/// Returns the error if `computed` differs from `logged`, and otherwise an empty string. `logged` is the first commit
/// or history gap at or after the step of `computed`. The persistent reductions of the steps that both cover are
/// compared, and the digest and the patch count if both are of the same step.
[[nodiscard]] std::string compare_with_commit(const CommitRecord& logged, const CommitRecord& computed);

/// As compare_with_commit, for the element of the ascending `history` with the step of `computed`, if there is one. The
/// reductions are not compared. An end of the run before the last element is an error too.
[[nodiscard]] std::string compare_with_history(std::span<const CommitRecord> history, CommitRecord computed);

}  // namespace nudge
