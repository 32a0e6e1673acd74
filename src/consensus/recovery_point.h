// The step from which a recovery starts, where that is not the last commit.
#pragma once

#include <optional>
#include <vector>

#include "base/commit_record.h"
#include "consensus/variable.h"

namespace nudge {

/// Commits at every `interval` steps after the previous element, up to `last_step`.
struct EquidistantCommits {
  Step last_step;
  std::uint64_t interval = 1;
  NUDGE_FIELDS(last_step, interval)
};

/// An execution of committed steps whose records are lost. See docs/internals/recomputation.md.
struct Recomputation {
  Step source_step;                         ///< Zero is the initial state.
  std::vector<EquidistantCommits> commits;  ///< After the source, up to the last commit. Not empty.
  /// Steps with a record that was listed, but had no intact copy. After that, only a read shows that a step is
  /// complete.
  std::vector<Step> unreadable_steps;

  [[nodiscard]] Step get_target_step() const { return commits.back().last_step; }
  /// The source, or the last of `commits` up to `step`. A checkpoint after it has no digest to be compared with.
  [[nodiscard]] Step find_verified_step(Step step) const;
  NUDGE_FIELDS(source_step, commits, unreadable_steps)
};

struct RecoveryPoint {
  /// The CommitRecord that a commit of its step would be, or zeros. It is void after the next commit, and its
  /// reductions are in ReplicatedState::pending_reductions.
  ///
  /// During a recomputation it is the source, or the last step that is stored again. It then has the reductions that
  /// later steps can await.
  CommitRecord checkpoint;
  std::optional<Recomputation> recomputation;
  /// The last epoch that a Rewind has ended. A node that has seen an earlier value must restart.
  Epoch rewind_epoch;

  /// Returns to the last commit.
  void clear() { *this = {.rewind_epoch = rewind_epoch}; }
  NUDGE_FIELDS(checkpoint, recomputation, rewind_epoch)

  /// Sets `checkpoint`. While that is not verified, `variables` keep the last one that is.
  void advance_checkpoint(CommitRecord next, Variables& variables);
  /// Returns to the last verified step, if a recomputation has passed it.
  void discard_unverified_checkpoint(Variables& variables);
};

}  // namespace nudge
