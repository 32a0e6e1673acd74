// Passes the results of reductions to the stages that await them.
#pragma once

#include "collective/reducer.h"
#include "graph/patch_execution.h"

namespace nudge {

/// Calls `visit(key)` for each await of the current stage that has no result.
template <typename Visitor>
void visit_missing_reductions(const PatchExecution& execution, Visitor visit) {
  if (!execution.has_stage()) return;
  const std::span<const StageGraph::Await> awaits = execution.get_graph().get_awaits();
  for (std::size_t index = 0; index < awaits.size(); ++index) {
    if (!execution.has_reduction(index)) visit(awaits[index].key);
  }
}

/// Does nothing unless the current stage awaits `result`, and may see it. Appends the tasks that become ready.
inline void deliver_result(PatchExecution& execution, const ResolvedReduction& result,
                           std::vector<TaskIndex>& ready_tasks) {
  if (!execution.has_stage()) return;
  if (result.lifetime == Lifetime::kStep && result.key.step != execution.get_id().step) return;
  const std::span<const StageGraph::Await> awaits = execution.get_graph().get_awaits();
  for (std::size_t index = 0; index < awaits.size(); ++index) {
    if (awaits[index].key == result.key && !execution.has_reduction(index)) {
      execution.deliver_reduction(index, result.values, ready_tasks);
    }
  }
}

}  // namespace nudge
