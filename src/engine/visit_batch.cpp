#include "engine/visit_batch.h"

#include <algorithm>

#include "engine/job_error.h"

namespace nudge {
namespace {

constexpr std::size_t kRetainedReductionCount = 16;
constexpr std::size_t kMaxCopiedResultBytes = 1024;
/// See InputBackup. More would take as long as many of these tasks do.
constexpr std::uint64_t kMaxLightBackupBytes = 4 << 10;
/// A patch that needs no input could otherwise produce the messages of a whole step before any leaves the batch.
constexpr std::uint64_t kMaxBatchOutputBytes = 4 << 20;

}  // namespace

void StepOutput::add_activation(const Activation& activation) {
  if (!reduction_keys) reduction_keys = activation.uncommitted_reductions;
}

void VisitBatch::add_reduction(const ResolvedReduction& reduction) {
  Buffer& values = reductions_.insert(reductions_.begin(), reduction)->values;
  // Every patch takes a reference, and the workers would contend for the count of a shared buffer.
  if (values.size() <= kMaxCopiedResultBytes) values = Buffer::copy_from(values.get_bytes());
  // A result that was spilled is a slice of its file.
  align_buffer(values, alignof(double));
}

void VisitBatch::begin_batch(bool may_compute) {
  if (reductions_.size() > kRetainedReductionCount) reductions_.resize(kRetainedReductionCount);
  visit_count_ = visit_index_ = 0;
  may_compute_ = may_compute;
  is_traced_ = false;
  cpu_time_ = {};
  output_bytes_ = 0;
}

Visit& VisitBatch::add_visit(Activation& activation) {
  Visit& visit = visits_.at(visit_count_++);
  visit.activation = &activation;
  return visit;
}

const ResolvedReduction* VisitBatch::find_reduction(ReductionKey key) const {
  const auto found = std::ranges::find(reductions_, key, &ResolvedReduction::key);
  return found == reductions_.end() ? nullptr : &*found;
}

void VisitBatch::prepare() {
  prefetch_visit(0);
  prefetch_visit(1);
  results_.messages.clear();
  results_.step_work.clear();
  results_.kernel_times.clear();
  results_.reexecuted_task_count = 0;
  results_.traced_jobs.clear();
}

void VisitBatch::run() {
  Visit& visit = visits_[visit_index_];
  call_and_store_error(visit.error, [&] {
    if (next_part_ == Part::kComputeTask) return run_task(*visit.activation, selected_task_);
    next_part_ == Part::kStart ? start_visit(visit) : finish_task(visit, selected_task_);
    next_part_ = continue_visit(visit) ? Part::kContinuation : Part::kNone;
  });
}

bool VisitBatch::advance(Duration cpu_time) {
  Visit& visit = visits_[visit_index_];
  if (next_part_ == Part::kComputeTask) count_compute_task(visit, cpu_time);
  if (!visit.error && next_part_ != Part::kNone) {
    next_part_ = next_part_ == Part::kComputeTask ? Part::kContinuation : Part::kComputeTask;
    return true;
  }
  if (visit.error) outputs_ = {};
  next_part_ = Part::kStart;
  if (++visit_index_ < visit_count_) return true;
  return false;
}

void VisitBatch::prefetch_visit(std::size_t index) const {
  if (index < visit_count_) {
    const Visit& visit = visits_[index];
    prefetch_object(visit.activation->token);
    prefetch_object(visit.activation->execution);
    prefetch_object(visit.activation->measurements);
    prefetch_bytes(as_bytes(std::span(visit.messages)));
  }
  if (index == 0 || index > visit_count_) return;
  prefetch_bytes(visits_[index - 1].activation->execution.get_state().get_descriptor());
  for (const PatchMessage& message : visits_[index - 1].messages) __builtin_prefetch(message.payload.data());
}

void VisitBatch::start_visit(Visit& visit) {
  prefetch_visit(visit_index_ + 2);
  visit.continued_step_times.clear();
  visit.finished_step.reset();
  visit.contributions.clear();
  visit.compute_tasks.clear();
  visit.cpu_time = {};
  visit.has_begun_stage = false;
  ready_tasks_.clear();

  PatchExecution& execution = visit.activation->execution;
  visit.first_stage = {execution.get_id().step, execution.get_stage_info().stage_index};
  if (!execution.has_stage()) return;
  if (may_compute_) list_ready_tasks(execution);
  for (const TaskIndex task : visit.finished_tasks) execution.complete_task(task, ready_tasks_);
  visit.finished_tasks.clear();
  deliver_inputs(visit);
}

bool VisitBatch::continue_visit(Visit& visit) {
  PatchExecution& execution = visit.activation->execution;
  while (true) {
    if (!execution.has_stage()) begin_stage(visit);
    // NOLINTNEXTLINE(modernize-loop-convert): finish_task appends to ready_tasks_.
    for (std::size_t index = 0; index < ready_tasks_.size(); ++index) {
      const TaskIndex task = ready_tasks_[index];
      const StageGraph::Task& spec = execution.get_graph().get_tasks()[task];
      if (spec.kind == TaskKind::kCompute) {
        visit.compute_tasks.push_back(task);
        std::ranges::push_heap(visit.compute_tasks, std::greater());
        continue;
      }
      execution.prepare_task(task);
      run_task(*visit.activation, task);
      trace_job(visit, JobKind::kShortTask, spec.kernel);
      finish_task(visit, task);
    }
    ready_tasks_.clear();
    if (!execution.is_stage_done()) break;
    std::optional<StepEnd> step_end = execution.finish_stage(application_);
    if (step_end && !finish_step(visit, std::move(*step_end))) return false;
    if (output_bytes_ > kMaxBatchOutputBytes) return false;
  }
  if (visit.compute_tasks.empty() || !may_compute_ || cpu_time_ >= 2 * kComputeTime) {
    visit.message_wait = execution.get_message_wait();
    return false;
  }
  std::ranges::pop_heap(visit.compute_tasks, std::greater());
  selected_task_ = visit.compute_tasks.back();
  visit.compute_tasks.pop_back();
  execution.prepare_task(selected_task_);
  return true;
}

void VisitBatch::begin_stage(Visit& visit) {
  PatchExecution& execution = visit.activation->execution;
  execution.begin_stage(application_);
  visit.has_begun_stage = true;
  trace_job(visit, JobKind::kStageChange);
  if (execution.get_id().step == visit.last_step) visit.activation->update_neighbors();
  list_ready_tasks(execution);
  deliver_inputs(visit);
}

void VisitBatch::list_ready_tasks(const PatchExecution& execution) {
  const std::size_t task_count = execution.get_graph().get_tasks().size();
  for (TaskIndex task = 0; task < task_count; ++task) {
    if (execution.is_task_ready(task)) ready_tasks_.push_back(task);
  }
}

void VisitBatch::deliver_inputs(Visit& visit) {
  PatchExecution& execution = visit.activation->execution;
  const Step step = execution.get_id().step;
  std::erase_if(visit.messages, [&](PatchMessage& message) {
    return message.destination.step == step ? execution.deliver_message(message, ready_tasks_)
                                            : message.destination.step < step;
  });
  const std::span<const StageGraph::Await> awaits = execution.get_graph().get_awaits();
  for (std::size_t index = 0; index < awaits.size(); ++index) {
    const ResolvedReduction* result = execution.has_reduction(index) ? nullptr : find_reduction(awaits[index].key);
    if (is_visible_in_step(result, step)) execution.deliver_reduction(index, result->values, ready_tasks_);
  }
}

void VisitBatch::run_task(Activation& activation, TaskIndex task) {
  const bool may_have_crashed = activation.execution.get_id().step <= activation.last_repeated_step;
  activation.execution.run_task(application_, task, outputs_, std::nullopt,
                                may_have_crashed ? PatchExecution::kMaxBackupBytes : kMaxLightBackupBytes);
}

void VisitBatch::finish_task(Visit& visit, TaskIndex task) {
  PatchExecution& execution = visit.activation->execution;
  execution.complete_task(task, ready_tasks_);
  visit.activation->measurements.add_messages(outputs_.messages);
  // A neighbor's tasks probably await the same open reduction, so its halos can wait for a larger batch.
  const bool is_deferrable = execution.is_awaiting_reduction();
  for (PatchMessage& message : outputs_.messages) {
    output_bytes_ += sizeof(SentMessage) + message.payload.size();
    results_.messages.push_back({std::move(message), visit.activation, is_deferrable});
  }
  for (const Contribution& contribution : outputs_.contributions)
    output_bytes_ += contribution.values.size() * sizeof(double);
  std::ranges::move(outputs_.contributions, std::back_inserter(visit.contributions));
  outputs_.messages.clear();
  outputs_.contributions.clear();
}

bool VisitBatch::finish_step(Visit& visit, StepEnd step_end) {
  Activation& activation = *visit.activation;
  PatchExecution& execution = activation.execution;
  const Step step = execution.get_id().step;
  StepWork& work = results_.step_work[step];
  work.applied += activation.measurements.work;
  execution.add_to_summary(activation.token, step_end, work.summary);
  const bool is_marked = step_end.mark != StepMark::kNone;
  if (is_marked) visit.contributions.push_back(create_mark_contribution(step, step_end.mark));
  if (step >= visit.last_step || is_marked || !step_end.continues || !step_end.spawned.empty() ||
      execution.get_state().get_token() != activation.token || !activation.measurements.is_light()) {
    FinishedStep& finished = visit.finished_step.emplace(FinishedStep{std::move(step_end)});
    if (is_marked || (step == visit.last_step && visit.is_last_step_stored)) {
      finished.create_records(activation, *visit.record_context);
    }
    return false;
  }
  visit.continued_step_times.push_back(std::exchange(activation.measurements, {}).work.task_cpu_time);
  execution.begin_step(step + 1);
  return true;
}

void VisitBatch::count_compute_task(Visit& visit, Duration cpu_time) {
  Activation& activation = *visit.activation;
  const StageInfo stage = activation.execution.get_stage_info();
  const std::uint32_t kernel = activation.execution.get_graph().get_tasks()[selected_task_].kernel;
  cpu_time_ += cpu_time;
  visit.cpu_time += cpu_time;
  activation.measurements.add_task_time(cpu_time, activation.get_max_short_time(cpu_time));
  results_.kernel_times.add_tasks({kernel, 1, cpu_time});
  results_.reexecuted_task_count += stage.step <= activation.last_repeated_step ? 1 : 0;
  results_.newest_stage = std::max(results_.newest_stage, {stage.step, stage.stage_index});
  trace_job(visit, JobKind::kComputeTask, kernel, cpu_time);
}

void VisitBatch::trace_job(const Visit& visit, JobKind kind, std::uint32_t kernel, Duration cpu_time) {
  if (!is_traced_) return;
  results_.traced_jobs.push_back(
      {.activation = visit.activation->execution.get_id(), .kernel = kernel, .kind = kind, .cpu_time = cpu_time});
}

}  // namespace nudge
