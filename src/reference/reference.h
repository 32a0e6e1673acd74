// The single-node reference: a plain loop over stages and patches, without scheduler, transport or storage.
#pragma once

#include <cstdint>
#include <functional>
#include <vector>

#include "base/commit_record.h"
#include "base/counters.h"
#include "base/patch_record.h"
#include "graph/patch_state.h"

namespace nudge {

/// A state to start from. With step 0, the application initializes it.
struct ReferenceStart {
  Step step;
  std::vector<PatchState> patches;          ///< In id order.
  std::vector<ReductionResult> reductions;  ///< Of the last kMaxReductionLag steps.

  /// Keeps those results of `commit`, which is not after `step`, that a later step may await.
  void add_reductions(const CommitRecord& commit) {
    std::ranges::copy_if(commit.reductions, std::back_inserter(reductions),
                         [this](const ReductionResult& result) { return result.key.step + kMaxReductionLag > step; });
  }
};

struct ReferenceOptions {
  Step final_step;
  std::uint64_t commit_interval = 1;
  std::size_t thread_count = 1;
  /// Also checks the rules that need repeated calls or copies of whole blocks. Forks the process.
  bool check_determinism = false;
  /// True for the steps whose records are passed to on_step. By default none.
  std::function<bool(Step)> needs_records;
  bool needs_kept_records = false;  ///< Adds the steps of keep_step and end_run to those.
  /// Called for each commit step. The records are in patch order and have all their chunks.
  std::function<void(const CommitRecord&, const std::vector<PatchRecord>&)> on_step;
  /// Called for every step, before on_step. Gets a record without digest and size, and whether it is committed.
  std::function<void(const CommitRecord&, bool)> on_step_end;
};

/// Throws Error that names the task if application code throws, or if no task can run although the step is unfinished.
AppliedWork run_reference(const Application& application, const ReferenceOptions& options, ReferenceStart start = {});

}  // namespace nudge
