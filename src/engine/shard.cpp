#include "engine/shard.h"

#include <algorithm>

#include "engine/job_error.h"
#include "engine/reduction_inputs.h"
#include "graph/application_call.h"

namespace nudge {
namespace {

/// What a slice counts for a communication task or a stage change, which are not measured.
constexpr Duration kUnmeasuredJobTime = std::chrono::nanoseconds(500);
/// An evicted result is requested again if a patch needs it.
constexpr std::size_t kMaxCachedResultCount = 16;

}  // namespace

void ShardEffects::clear() {
  progress.clear();
  summaries.clear();
  sent_messages.clear();
  undelivered_messages.clear();
  returned_patches.clear();
  failures.clear();
  kernel_times.clear();
  reexecuted_task_count = 0;
  traced_jobs.clear();
}

template <typename Function>
void Shard::call_for_patch(ShardPatch& patch, Function function) {
  std::optional<std::string> error;
  call_and_store_error(error, function);
  if (!error) return;
  // The activation stays unfinished, so its step cannot commit.
  patch.has_failed = true;
  effects_.failures.push_back({patch.activation.execution.get_id().step, std::move(*error)});
}

void Shard::begin_slice(ShardEvents& events, const SliceLimits& limits) {
  std::swap(events_, events);
  limits_ = limits;
  remaining_time_ = kSliceTime;
  is_compute_part_ = false;
}

ShardPatch& Shard::lend_patch() {
  ShardPatch* patch = queue_.pop_last();
  NUDGE_CHECK(patch != nullptr);
  patch->is_lent = true;
  return *patch;
}

void Shard::prepare() {
  call_slot_.store(&CallSlot::get_for_this_thread(), std::memory_order_release);
  effects_.clear();
  for (ResolvedReduction& result : events_.results) add_result(std::move(result));
  for (ShardPatch* patch : events_.added_patches) add_patch(*patch);
  for (PatchMessage& message : events_.messages) {
    if (!deliver_message(message)) effects_.undelivered_messages.push_back(std::move(message));
  }
  borrowed_.insert(borrowed_.end(), events_.borrowed_patches.begin(), events_.borrowed_patches.end());
  events_.results.clear();
  events_.added_patches.clear();
  events_.messages.clear();
  events_.borrowed_patches.clear();
}

void Shard::run() {
  if (is_compute_part_) {
    return call_for_patch(
        *visited_, [this] { visited_->activation.execution.run_task(application_, selected_task_.value(), outputs_); });
  }
  // A visit goes on past the end of the slice up to its next compute task, so that its halos are among the effects.
  const Duration min_remaining_time = std::min(remaining_time_, Duration{}) - kSliceTime;
  while (!selected_task_ && remaining_time_ > min_remaining_time) {
    if (visited_ == nullptr && (remaining_time_ <= Duration{} || !begin_visit())) return;
    remaining_time_ -= kUnmeasuredJobTime;
    call_for_patch(*visited_, [this] { continue_visit(); });
  }
}

bool Shard::advance(Duration cpu_time) {
  if (!std::exchange(is_compute_part_, false)) {
    is_compute_part_ = selected_task_ && remaining_time_ > Duration{};
    if (!is_compute_part_) call_slot_.store(nullptr, std::memory_order_relaxed);
    return is_compute_part_;
  }
  Activation& activation = visited_->activation;
  const StageInfo stage = activation.execution.get_stage_info();
  executed_task_ = std::exchange(selected_task_, std::nullopt);
  const std::uint32_t kernel = activation.execution.get_graph().get_tasks()[executed_task_.value()].kernel;
  remaining_time_ -= cpu_time;
  activation.add_task_time(cpu_time);
  effects_.kernel_times.add_tasks({kernel, 1, cpu_time});
  effects_.reexecuted_task_count += stage.step <= activation.last_repeated_step ? 1 : 0;
  effects_.newest_stage = std::max(effects_.newest_stage, {stage.step, stage.stage_index});
  trace_job(JobKind::kComputeTask, kernel, cpu_time);
  return true;
}

std::string Shard::describe_current_task() const {
  std::string description;
  if (CallSlot* slot = call_slot_) {
    slot->inspect_call([&](const ApplicationCall& call) { description = call.describe_call(application_, true); });
  }
  return description;
}

void Shard::add_patch(ShardPatch& patch) {
  patches_[patch.activation.execution.get_id().patch] = &patch;
  patch.is_lent = false;
  for (PatchMessage& message : patch.held_messages) deliver_to_patch(patch, message);
  patch.held_messages.clear();
  fill_reductions(patch);
  queue_if_ready(patch);
}

void Shard::add_result(ResolvedReduction result) {
  auto waiters = waiters_.extract(result.key);
  if (results_.size() == kMaxCachedResultCount) results_.pop_back();
  results_.insert(results_.begin(), std::move(result));
  if (!waiters) return;
  for (const PatchId id : waiters.mapped()) {
    const auto found = patches_.find(id);
    if (found == patches_.end() || found->second->is_lent) continue;
    ShardPatch& patch = *found->second;
    deliver_result(patch.activation.execution, results_.front(), patch.ready_tasks);
    queue_if_ready(patch);
  }
}

bool Shard::deliver_message(PatchMessage& message) {
  const auto [id, step] = message.destination;
  const auto found = patches_.find(id);
  if (found == patches_.end() || !found->second->includes_step(step)) return false;
  deliver_to_patch(*found->second, message);
  return true;
}

void Shard::deliver_to_patch(ShardPatch& patch, PatchMessage& message) {
  if (patch.is_lent) return patch.held_messages.push_back(std::move(message));
  PatchExecution& execution = patch.activation.execution;
  call_for_patch(patch, [&] {
    if (message.destination.step != execution.get_id().step || !execution.has_stage() ||
        !execution.deliver_message(message, patch.ready_tasks)) {
      patch.activation.inbox.push_back(std::move(message));
    }
  });
  queue_if_ready(patch);
}

void Shard::fill_reductions(ShardPatch& patch) {
  PatchExecution& execution = patch.activation.execution;
  visit_missing_reductions(execution, [&](ReductionKey key) {
    const auto result = std::ranges::find(results_, key, &ResolvedReduction::key);
    if (result == results_.end()) return waiters_[key].push_back(execution.get_id().patch);
    deliver_result(execution, *result, patch.ready_tasks);
  });
}

void Shard::queue_if_ready(ShardPatch& patch) {
  if (&patch == visited_ || patch.has_failed) return;
  if (!patch.ready_tasks.empty() || !patch.activation.execution.has_stage()) queue_.push_patch(patch);
}

bool Shard::begin_visit() {
  is_visit_borrowed_ = !borrowed_.empty();
  if (is_visit_borrowed_) {
    visited_ = borrowed_.back();
    borrowed_.pop_back();
  } else if (visited_ = queue_.pop_first(); visited_ != nullptr) {
    visited_->is_on_border = false;
  }
  return visited_ != nullptr;
}

void Shard::continue_visit() {
  ShardPatch& patch = *visited_;
  PatchExecution& execution = patch.activation.execution;
  const std::optional<TaskIndex> executed_task = std::exchange(executed_task_, std::nullopt);
  if (patch.has_failed) {
    outputs_ = {};
    return end_visit();
  }
  if (executed_task) finish_task(*executed_task);
  if (execution.has_stage() && execution.is_stage_done()) patch.step_end = execution.finish_stage(application_);
  if (patch.step_end) return finish_step();
  if (!execution.has_stage()) return begin_stage();
  if (patch.ready_tasks.empty()) return end_visit();

  const std::span<const StageGraph::Task> tasks = execution.get_graph().get_tasks();
  const auto next = std::ranges::min_element(
      patch.ready_tasks, {}, [&](TaskIndex task) { return std::pair(tasks[task].kind == TaskKind::kCompute, task); });
  const TaskIndex task = std::exchange(*next, patch.ready_tasks.back());
  patch.ready_tasks.pop_back();
  execution.prepare_task(task);
  if (tasks[task].kind == TaskKind::kCompute) {
    selected_task_ = task;
    return;
  }
  execution.run_task(application_, task, outputs_);
  trace_job(JobKind::kShortTask, tasks[task].kernel);
  finish_task(task);
}

void Shard::end_visit() {
  if (is_visit_borrowed_) effects_.returned_patches.push_back(visited_);
  visited_ = nullptr;
}

void Shard::begin_stage() {
  ShardPatch& patch = *visited_;
  PatchExecution& execution = patch.activation.execution;
  const Step step = execution.get_id().step;
  execution.begin_stage(application_);
  trace_job(JobKind::kStageChange);
  if (!patch.includes_step(step + 1)) patch.activation.update_neighbors();
  for (TaskIndex task = 0; task < execution.get_graph().get_tasks().size(); ++task) {
    if (execution.is_task_ready(task)) patch.ready_tasks.push_back(task);
  }
  std::erase_if(patch.activation.inbox, [&](const PatchMessage& message) {
    return message.destination.step == step ? execution.deliver_message(message, patch.ready_tasks)
                                            : message.destination.step < step;
  });
  fill_reductions(patch);
}

void Shard::finish_task(TaskIndex task) {
  Activation& activation = visited_->activation;
  activation.execution.complete_task(task, visited_->ready_tasks);
  for (PatchMessage& message : outputs_.messages) {
    activation.count_sent_message(message);
    if (deliver_message(message)) continue;
    visited_->is_on_border = true;
    effects_.sent_messages.push_back({std::move(message), activation.execution.is_awaiting_reduction()});
  }
  for (Contribution& contribution : outputs_.contributions) {
    effects_.progress.push_back({&activation, std::move(contribution)});
  }
  outputs_.messages.clear();
  outputs_.contributions.clear();
}

void Shard::finish_step() {
  ShardPatch& patch = *visited_;
  Activation& activation = patch.activation;
  PatchExecution& execution = activation.execution;
  const StepEnd& step_end = patch.step_end.value();
  const Step step = execution.get_id().step;
  if (!patch.includes_step(step + 1) || step >= limits_.window_limit || !step_end.continues ||
      !step_end.spawned.empty() || execution.get_state().get_token() != activation.token ||
      activation.longest_task_time > patch.max_task_time) {
    // Only the home shard has all of the patch's messages.
    return is_visit_borrowed_ ? end_visit() : release_patch();
  }
  if (step >= limits_.newest_step) {
    remaining_time_ = Duration::min();
    return;
  }
  execution.add_to_summary(activation.token, step_end, effects_.summaries[step]);
  effects_.progress.push_back({&activation, ShardEffects::ContinuedStep{activation.work}});
  activation.reset_measurements();
  execution.begin_step(step + 1);
  patch.step_end.reset();
}

void Shard::release_patch() {
  Activation& activation = visited_->activation;
  const auto [id, step] = activation.execution.get_id();
  FinishedStep finished{std::move(visited_->step_end.value())};
  if (step == visited_->stored_step) finished.create_records(activation, *visited_->record_context);
  effects_.progress.push_back({&activation, std::move(finished)});
  for (PatchMessage& message : activation.inbox) {
    if (message.destination.step > step) effects_.undelivered_messages.push_back(std::move(message));
  }
  activation.inbox.clear();
  patches_.erase(id);
  visited_ = nullptr;
}

void Shard::trace_job(JobKind kind, std::uint32_t kernel, Duration cpu_time) {
  if (!limits_.is_traced) return;
  TracedJob& job = effects_.traced_jobs.emplace_back();
  job.activation = visited_->activation.execution.get_id();
  job.end_time = cpu_time;
  job.kernel = kernel;
  job.kind = kind;
}

}  // namespace nudge
