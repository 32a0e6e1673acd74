// Activations going to workers for a visit, and coming back.
#include <algorithm>

#include "engine/engine_core.h"

namespace nudge {
namespace {

/// Hashing or packing this much takes some tens of microseconds. Larger patches are better spread over the workers.
constexpr std::uint64_t kMaxShortBatchBytes = 256 << 10;
/// Less work is not worth another worker's wake-up and acquisition of the node lock.
constexpr Duration kMinComputeTime = VisitBatch::kComputeTime / 4;

}  // namespace

void EngineCore::queue_visit(Activation& activation) {
  // The end of the current visit looks for new inputs.
  if (activation.phase == Activation::Phase::kVisited) return;
  if (activation.visit_list == nullptr) {
    ++new_job_count_;
    if (!activation.runs_inline) activation.queued_interior_time = interior_time_;
  }
  const bool may_compute = activation.runs_inline && activation.phase == Activation::Phase::kInStage;
  may_compute ? visits_.push_compute_visit(activation) : visits_.push_short_visit(activation);
}

bool EngineCore::assign_short_visits(VisitBatch& batch) {
  if (visits_.get_short_visit_count() == 0) return false;
  batch.begin_batch(false);
  std::uint64_t size_bytes = 0;
  for (auto count = std::min(visits_.get_short_visit_count(), VisitBatch::kMaxVisitCount);
       count > 0 && size_bytes < kMaxShortBatchBytes; --count) {
    Activation& activation = *visits_.pop_short_visit();
    size_bytes += activation.size_bytes;
    assign_visit(batch, activation);
  }
  return true;
}

bool EngineCore::assign_compute_visits(VisitBatch& batch, std::size_t worker_index) {
  const std::size_t queued_count = visits_.get_size() - visits_.get_short_visit_count();
  if (queued_count == 0) return false;
  batch.begin_batch(true);
  const std::size_t source_index = visits_.find_source_worker(worker_index);
  const std::size_t worker_share = (queued_count + worker_count_ - 1) / worker_count_;
  Duration expected_time{};
  for (auto count = std::min(visits_.count_compute_visits(source_index), VisitBatch::kMaxVisitCount);
       count > 0 &&
       expected_time < (batch.get_visits().size() < worker_share ? VisitBatch::kComputeTime : kMinComputeTime);
       --count) {
    Activation& activation = *visits_.pop_compute_visit(source_index);
    expected_time += activation.visit_time;
    assign_visit(batch, activation);
  }
  return true;
}

void EngineCore::assign_visit(VisitBatch& batch, Activation& activation) {
  activation.phase = Activation::Phase::kVisited;
  Visit& visit = batch.add_visit(activation);
  activation.mailbox.take_messages(visit.messages);
  if (!activation.runs_inline) {
    visit.finished_tasks.swap(activation.finished_tasks);
    activation.measurements.merge_measurements(std::exchange(activation.finished_measurements, {}));
  }
  for (const ReductionKey key : activation.awaited_keys) {
    if (batch.find_reduction(key) != nullptr) continue;
    if (const ResolvedReduction* result = queries_.find_result(key)) batch.add_reduction(*result);
  }
  const Step step = activation.id.step;
  const auto limit = queries_.reserve_steps(step, activation.runs_inline ? activation.last_step : step);
  visit.last_step = limit.last_step;
  visit.record_context = limit.record_context;
  // The margin keeps noise from changing the kind of a patch.
  visit.max_task_time = 2 * get_light_task_time(activation);
}

void EngineCore::finish_visits(VisitBatch& batch) {
  VisitBatch::Results& results = batch.get_results();
  for (const KernelTimes::Entry& entry : results.kernel_times.get_entries()) count_tasks(entry);
  counters_.tasks_reexecuted += results.reexecuted_task_count;
  for (const auto& [step, work] : results.step_work) effects_.step_work.emplace_back(step, &work);
  if (batch.may_compute()) {
    newest_light_step_ = results.newest_stage.step;
    effects_.late_visit_count += std::ranges::count_if(
        batch.get_visits(), [this](const Visit& visit) { return visit.first_stage < effects_.newest_stage; });
  }
  effects_.newest_stage = std::max(effects_.newest_stage, results.newest_stage);

  for (const SentMessage& sent : results.messages) sent.sender->is_on_border = false;
  send_messages(results.messages);
  for (Visit& visit : batch.get_visits()) finish_visit(visit);
}

void EngineCore::finish_visit(Visit& visit) {
  Activation& activation = *visit.activation;
  if (!apply_continued_steps(visit)) visit.error = describe_duplicate_id({activation.id.patch, activation.id.step + 1});
  if (std::optional<std::string> error = std::exchange(visit.error, std::nullopt)) {
    // The activation stays unfinished, so its step cannot commit.
    effects_.failures.push_back({activation.id.step, std::move(*error)});
    return visit.messages.clear();
  }
  if (visit.finished_step) {
    activation.mailbox.begin_wait({}, visit.messages);
    erase_all(activation.awaited_keys);
    if (!activation.runs_inline) cost_model_.finish_step(activation.cost);
    update_load(activation, activation.measurements.work.task_cpu_time);
    effects_.finished_steps.emplace_back(&activation, std::move(*visit.finished_step));
    return;
  }
  if (!activation.execution.has_stage()) {
    // The batch had reached its limit of output bytes.
    activation.phase = Activation::Phase::kQueued;
    activation.mailbox.begin_wait({}, visit.messages);
    erase_all(activation.awaited_keys);
    return queue_visit(activation);
  }

  activation.phase = Activation::Phase::kInStage;
  activation.port_count = static_cast<std::uint32_t>(activation.execution.get_graph().get_receives().size());
  activation.mailbox.begin_wait(visit.message_wait, visit.messages);
  activation.max_port_count = std::max(activation.max_port_count, activation.port_count);
  take_backlog_messages(activation);
  bool has_new_input = await_reductions(visit) || activation.mailbox.is_wait_over();
  if (activation.runs_inline) {
    if (visit.cpu_time > Duration{}) activation.visit_time = visit.cpu_time;
    if (!visit.compute_tasks.empty()) {
      queue_visit(activation);
      visits_.push_interrupted_visit(activation);
    }
  } else {
    if (visit.has_begun_stage) classify_tasks(activation);
    std::ranges::sort(visit.compute_tasks);
    for (const TaskIndex task : visit.compute_tasks) queue_new_task(activation, task, activation.queued_interior_time);
    has_new_input |= !activation.finished_tasks.empty();
  }
  if (has_new_input) queue_visit(activation);
}

bool EngineCore::apply_continued_steps(Visit& visit) {
  Activation& activation = *visit.activation;
  auto contribution = visit.contributions.begin();
  for (auto task_time = visit.continued_step_times.begin();; ++task_time) {
    for (; contribution != visit.contributions.end() && contribution->key.step == activation.id.step; ++contribution) {
      add_contribution(activation, *contribution);
    }
    if (task_time == visit.continued_step_times.end()) return true;
    if (activation.id.step == activation.last_step) return false;
    update_load(activation, *task_time);
    table_.advance_step(activation, activation.token, {});
  }
}

bool EngineCore::await_reductions(const Visit& visit) {
  Activation& activation = *visit.activation;
  auto& keys = activation.awaited_keys;
  erase_all(keys);
  bool has_result = false;
  const std::span<const StageGraph::Await> awaits = activation.execution.get_graph().get_awaits();
  for (std::size_t index = 0; index < awaits.size(); ++index) {
    const ReductionKey key = awaits[index].key;
    if (activation.execution.has_reduction(index) || std::ranges::count(keys, key) > 0) continue;
    keys.push_back(key);
    const ResolvedReduction* result = queries_.find_result(key);
    has_result |= is_visible_in_step(result, activation.id.step);
    if (result == nullptr && !queries_.load_result(key) && visit.has_begun_stage)
      reduction_waiters_[key].push_back(&activation);
  }
  return has_result;
}

}  // namespace nudge
