#include "simulator/checkers/expected_run.h"

#include "base/simulated_time.h"
#include "reference/reference.h"
#include "simulator/intercepted_application.h"

namespace nudge {

TaskKey get_task_key(const TaskContext& task) {
  const StageInfo& stage = task.get_stage();
  return {stage.step, stage.patch, stage.stage_index, task.get_kernel(), task.get_argument()};
}

Hash128 extend_export_hash(const Hash128& hash, const PatchRecord& record) {
  return hash_bytes(flatten_chain(encode_raw_export(record)).get_bytes(), hash.low);
}

ExpectedRun compute_expected_run(const Application& application, Step final_step, std::uint64_t commit_interval) {
  ExpectedRun expected;
  const InterceptedApplication counting_application(application, [&](const Application& inner, TaskContext& task) {
    ++expected.task_counts[get_task_key(task)];
    inner.run_task(task);
  });
  const auto add_step = [&](const CommitRecord& commit, const std::vector<PatchRecord>& records) {
    ExpectedStep& step = expected.steps[commit.step] = {commit};
    for (const PatchRecord& record : records) {
      step.patch_hashes.emplace(record.patch, record.hash);
      step.export_hash = extend_export_hash(step.export_hash, record);
    }
  };
  const SimulatedTimeScope scope;
  const ReferenceOptions options{.final_step = final_step,
                                 .commit_interval = commit_interval,
                                 .needs_records = [](Step /*step*/) { return true; },
                                 .on_step = add_step};
  expected.compute_task_count = run_reference(counting_application, options).task_count;
  return expected;
}

}  // namespace nudge
