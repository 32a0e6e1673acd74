// Runs an application with the reference and collects what the tests compare.
#pragma once

#include <vector>

#include "reference/reference.h"

namespace nudge::stencil {

struct ReferenceRun {
  std::vector<CommitRecord> commits;
  std::vector<Hash128> digests;
  std::vector<PatchRecord> final_records;
  std::uint64_t task_count = 0;
};

inline ReferenceRun collect_reference_run(const Application& application, ReferenceOptions options = {}) {
  ReferenceRun run;
  options.final_step = Step{application.get_step_count()};
  options.needs_records = [&](Step step) { return step == options.final_step; };
  options.on_step = [&](const CommitRecord& commit, const std::vector<PatchRecord>& records) {
    run.commits.push_back(commit);
    run.digests.push_back(commit.digest);
    run.final_records = records;
  };
  run.task_count = run_reference(application, options).task_count;
  return run;
}

}  // namespace nudge::stencil
