// What a worker hands back from the last stage of a step.
#pragma once

#include <vector>

#include "graph/patch_execution.h"

namespace nudge {

struct FinishedStep {
  StepEnd end;
  /// Of the spawned patches and then the continuing one. Empty if the step is not stored.
  std::vector<PatchRecord> records;

  void create_records(PatchState& state, Step step) {
    records.clear();
    for (PatchState& child : end.spawned) records.push_back(child.create_record(step));
    if (end.continues) records.push_back(state.create_record(step));
  }
};

}  // namespace nudge
