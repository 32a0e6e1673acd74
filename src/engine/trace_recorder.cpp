#include "engine/trace_recorder.h"

#include <utility>

namespace nudge {

void NodeTrace::shift_times(Duration offset) {
  for (TracedMigration& migration : migrations) migration.time += offset;
  for (TracedRequest& request : requests) {
    request.start_time += offset;
    request.end_time += offset;
  }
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

void TraceRecorder::add_request(RequestKind kind, Step step, std::optional<TimePoint> start_time, NodeId peer,
                                std::uint64_t batch_index) {
  if (!admit_event(step)) return;
  const TimePoint now = clock_.get_time();
  trace_.requests.push_back(
      {kind, step, start_time.value_or(now).time_since_epoch(), now.time_since_epoch(), peer, batch_index});
}

void TraceRecorder::begin_reduction(ReductionKey key) {
  if (is_in_range(key.step)) reduction_start_times_.try_emplace(key, clock_.get_time());
}

void TraceRecorder::end_reductions(const std::function<bool(ReductionKey)>& has_result) {
  std::erase_if(reduction_start_times_, [&](const auto& entry) {
    if (!has_result(entry.first)) return false;
    add_request(RequestKind::kReduction, entry.first.step, entry.second);
    return true;
  });
}

void TraceRecorder::begin_commit(Step step) {
  if (is_in_range(step)) commit_start_times_[step] = clock_.get_time();
}

void TraceRecorder::on_commit(Step step) {
  if (const auto entry = commit_start_times_.extract(step)) add_request(RequestKind::kCommit, step, entry.mapped());
  if (step >= steps_.last) set_steps({});
}

bool TraceRecorder::admit_event(Step step) {
  if (!is_in_range(step)) return false;
  const bool has_capacity = trace_.jobs.size() + trace_.migrations.size() + trace_.requests.size() < kMaxEventCount;
  if (!has_capacity) ++trace_.dropped_event_count;
  return has_capacity;
}

}  // namespace nudge
