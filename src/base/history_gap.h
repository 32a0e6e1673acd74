// The placeholder for commits whose records are lost, which keeps the commit history consecutive.
#pragma once

#include <string>

#include "base/commit_record.h"

namespace nudge {

/// Stands for the commits after `previous_step` up to `last_step`.
[[nodiscard]] inline CommitRecord create_history_gap(Step previous_step, Step last_step) {
  return {.step = last_step, .previous_step = previous_step};
}

/// A real commit has at least one patch.
[[nodiscard]] inline bool is_history_gap(const CommitRecord& commit) { return commit.patch_count == 0; }

[[nodiscard]] inline std::string describe_history_gap(const CommitRecord& gap) {
  return fmt::format(
      "the digests of steps {} to {} are lost, as their manifests in the archive are missing or corrupt. The history "
      "continues at step {}",
      gap.previous_step + 1, gap.step, gap.step + 1);
}

}  // namespace nudge
