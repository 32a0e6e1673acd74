#include "engine/trace_recorder.h"

#include <utility>

namespace nudge {

void NodeTrace::shift_times(Duration offset) {
  for (TracedMigration& migration : migrations) migration.time += offset;
  for (TracedJob& job : jobs) {
    job.start_time += offset;
    job.end_time += offset;
  }
}

void TraceRecorder::start_recording(StepRange steps) {
  set_steps(steps);
  trace_ = {};
}

NodeTrace TraceRecorder::take_trace() {
  set_steps({});
  return std::exchange(trace_, {});
}

void TraceRecorder::add_job(const TracedJob& job) {
  if (!admit_event(job.activation.step)) return;
  trace_.jobs.push_back(job);
  if (job.kind != JobKind::kStageChange && !trace_.kernel_names.contains(job.kernel)) {
    trace_.kernel_names[job.kernel] = application_.get_kernel_name(job.kernel);
  }
}

void TraceRecorder::add_migration(const TracedMigration& migration) {
  if (admit_event(migration.activation.step)) trace_.migrations.push_back(migration);
}

void TraceRecorder::on_commit(Step step) {
  if (step >= steps_.last) set_steps({});
}

bool TraceRecorder::admit_event(Step step) {
  if (step < steps_.first || step > steps_.last) return false;
  const bool has_capacity = trace_.jobs.size() + trace_.migrations.size() < kMaxEventCount;
  if (!has_capacity) ++trace_.dropped_event_count;
  return has_capacity;
}

}  // namespace nudge
