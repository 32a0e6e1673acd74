// The part of `reference --check` that finds two writes_disjoint tasks which change the same byte.
#pragma once

#include <map>
#include <vector>

#include "graph/patch_execution.h"

namespace nudge {

/// For one stage of one patch, whose tasks run one at a time.
class DisjointWriteChecker {
 public:
  /// After prepare_task.
  void begin_task(const PatchExecution& execution, TaskIndex task);
  /// Throws Error that names both tasks.
  void finish_task(const Application& application, const PatchExecution& execution, TaskIndex task);

 private:
  std::map<BlockId, Buffer> previous_bytes_;           ///< Of the running task's writes_disjoint blocks.
  std::map<BlockId, std::vector<TaskIndex>> writers_;  ///< By byte, since the last other access to the block.
};

}  // namespace nudge
