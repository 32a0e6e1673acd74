#include "reference/disjoint_write_checker.h"

#include "graph/input_guard.h"

namespace nudge {

void DisjointWriteChecker::begin_task(const PatchExecution& execution, TaskIndex task) {
  previous_bytes_.clear();
  for (const StageGraph::Access& access : execution.get_graph().get_accesses(task)) {
    if (access.mode == AccessMode::kWriteDisjoint) {
      previous_bytes_[access.block] = Buffer::copy_from(execution.get_state().get_block_bytes(access.block));
    } else {
      writers_.erase(access.block);  // This access may order the later writers after the earlier ones.
    }
  }
}

void DisjointWriteChecker::finish_task(const Application& application, const PatchExecution& execution,
                                       TaskIndex task) {
  for (const auto& [block, previous] : previous_bytes_) {
    const ConstBytes current = execution.get_state().get_block_bytes(block);
    if (current.size() != previous.size()) continue;
    std::vector<TaskIndex>& writers = writers_[block];
    writers.resize(current.size(), StageGraph::kNoIndex);
    for (std::size_t offset = 0; offset < current.size(); ++offset) {
      if (current[offset] == previous.data()[offset]) continue;
      const TaskIndex other_task = std::exchange(writers[offset], task);
      if (other_task == StageGraph::kNoIndex) continue;
      throw_error("overlapping writes_disjoint: byte {} of {} is changed by {}, and by {}", offset,
                  describe_block(application, block), execution.describe_task(application, other_task),
                  execution.describe_task(application, task));
    }
  }
}

}  // namespace nudge
