// What the single-node reference says that a run must produce.
#pragma once

#include <compare>
#include <map>

#include "base/commit_record.h"
#include "base/patch_record.h"
#include "nudge/core.h"

namespace nudge {

/// The tasks of one stage with the same kernel and argument. Ordered by step first.
struct TaskKey {
  Step step;
  PatchId patch;
  std::uint32_t stage_index = 0;
  std::uint32_t kernel = 0;
  std::uint64_t argument = 0;
  friend auto operator<=>(const TaskKey&, const TaskKey&) = default;
};

[[nodiscard]] TaskKey get_task_key(const TaskContext& task);

struct ExpectedStep {
  CommitRecord commit;
  std::map<PatchId, Hash128> patch_hashes;
  Hash128 export_hash;
};

/// Continues `hash` over the bytes that `export` writes for `record`.
[[nodiscard]] Hash128 extend_export_hash(const Hash128& hash, const PatchRecord& record);

struct ExpectedRun {
  std::map<Step, ExpectedStep> steps;  ///< The commit steps.
  std::map<TaskKey, std::size_t> task_counts;
  std::uint64_t compute_task_count = 0;
};

/// Skips the application's injected costs.
[[nodiscard]] ExpectedRun compute_expected_run(const Application& application, Step final_step,
                                               std::uint64_t commit_interval);

}  // namespace nudge
