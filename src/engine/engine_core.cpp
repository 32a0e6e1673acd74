// The steps of activations, and the counters. engine_core_inputs.cpp has their messages and reductions,
// engine_core_visits.cpp their visits, and engine_core_tasks.cpp their tasks in the ready queue.
#include "engine/engine_core.h"

#include <algorithm>

namespace nudge {
namespace {

/// A task that computes less than this per byte of its patch gains from a warm cache, and is not worth lending.
constexpr Duration kLightTaskTimePerByte = std::chrono::nanoseconds(4);
/// A task delays the results of its batch, and the other visits in it.
constexpr Duration kMaxLightTaskTime = std::chrono::milliseconds(5);
/// Times the base time: above this, the tasks of a split stage gain more from other workers than from a warm cache.
constexpr int kSplitTaskTimeFactor = 5;
/// The ranges of the workers are computed again once one in this many patches has come or gone.
constexpr std::size_t kPatchesPerUnassignedPatch = 8;
/// Bounds the bookkeeping before one job, for which a safe point may wait.
constexpr std::size_t kMaxResumedCount = 4096;
/// Bounds the size of the counters, which every node reports.
constexpr std::size_t kMaxKernelNameCount = 64;

}  // namespace

EngineCore::EngineCore(const Application& application, EngineQueries& queries, NodeCounters& counters,
                       std::size_t worker_count, Duration base_light_task_time)
    : application_(application),
      queries_(queries),
      counters_(counters),
      worker_count_(worker_count),
      base_light_task_time_(base_light_task_time),
      workers_(worker_count),
      queues_(worker_count),
      idle_worker_count_(worker_count) {}

Duration EngineCore::get_light_task_time(const Activation& activation) const {
  const auto size_bytes = static_cast<Duration::rep>(activation.size_bytes);
  return base_light_task_time_ + std::min(kLightTaskTimePerByte * size_bytes, kMaxLightTaskTime);
}

void EngineCore::classify_activation(Activation& activation) {
  const AppliedWork& work = activation.measurements.work;
  activation.visit_time = work.task_cpu_time / std::max<Duration::rep>(static_cast<Duration::rep>(work.task_count), 1);
  activation.runs_inline = activation.measurements.is_light();
  activation.is_unclassified = false;
}

Activation& EngineCore::add_activation(const SafePoint& safe_point, ActivationState state) {
  NUDGE_CHECK(!state.execution.has_stage());
  Activation& activation = table_.add_activation(safe_point, std::move(state));
  activation.runs_inline = activation.needs_ready_queue = false;
  activation.is_unclassified = true;
  activation.max_port_count = static_cast<std::uint32_t>(activation.neighbors.size());
  activation.worker_index = 0;
  ++unassigned_count_;
  gate_activation(workers_.get_control(), activation);
  workers_.get_control().gated[activation.id.step].push_back({{&activation, activation.serial}, true});
  return activation;
}

void EngineCore::continue_activation(const SafePoint& /*safe_point*/, Activation& activation,
                                     const Hash128& input_hash) {
  advance_activation(workers_.get_control(), activation, input_hash);
  end_bookkeeping(workers_.get_control());
}

void EngineCore::advance_activation(WorkerState& worker, Activation& activation, const Hash128& input_hash) {
  table_.advance_step(activation, activation.execution.get_state().get_token(), input_hash, worker.count_changes);
  activation.execution.begin_step(activation.id.step);
  classify_activation(activation);
  gate_activation(worker, activation);
  if (activation.id.step <= limits_.open_step) return start_step(worker, activation);
  worker.gated[activation.id.step].push_back({{&activation, activation.serial}, true});
}

void EngineCore::gate_activation(WorkerState& worker, Activation& activation) {
  raise_value(reserved_step_, activation.id.step);
  table_.update_size(activation);
  worker.cost_model.begin_step(activation.id.patch, activation.id.step, activation.cost);
  activation.measurements = {};
  activation.phase = Activation::Phase::kGated;
}

void EngineCore::start_step(WorkerState& worker, Activation& activation) {
  // A visit runs the tasks of a patch one after another, so it takes several patches to occupy each worker.
  const bool has_enough_patches = table_.get_live().size() + 2 >= 2 * worker_count_;
  const bool is_audited = std::exchange(activation.needs_ready_queue, false) || !allows_inline_tasks_;
  if (!has_enough_patches || is_audited) activation.runs_inline = activation.is_unclassified = false;
  // The margin keeps noise from changing the kind of a patch.
  const int margin = activation.runs_inline ? 2 : 1;
  activation.max_short_task_time = margin * get_light_task_time(activation);
  activation.max_split_task_time =
      std::min(activation.max_short_task_time, margin * kSplitTaskTimeFactor * base_light_task_time_);
  if (activation.runs_inline) worker.newest_light_step = std::max(worker.newest_light_step, activation.id.step);
  update_worker_index(activation);
  activation.phase = Activation::Phase::kQueued;
  erase_all(activation.tasks);
  queue_visit(worker, activation);
}

ActivationState EngineCore::remove_activation(const SafePoint& safe_point, Activation& activation,
                                              std::vector<PatchMessage>& messages) {
  NUDGE_CHECK(activation.list_index == Activation::kNotQueued && !activation.execution.has_stage());
  activation.mailbox.take_messages(messages);
  ++unassigned_count_;
  return table_.remove_activation(safe_point, activation);
}

void EngineCore::assign_workers() {
  std::vector<PatchId> ids;
  std::ranges::transform(table_.sample_live(), std::back_inserter(ids),
                         [](const auto* live) { return live->id.patch; });
  std::ranges::sort(ids);
  const SafePoint safe_point = enter_safe_point();
  range_starts_.clear();
  for (std::size_t index = 1; index < worker_count_; ++index) {
    const std::size_t rank = (index * ids.size() + worker_count_ - 1) / worker_count_;
    if (rank < ids.size()) range_starts_.push_back(ids[rank]);
  }
  unassigned_count_ = 0;
}

void EngineCore::update_worker_index(Activation& activation) const {
  activation.worker_index =
      static_cast<std::uint32_t>(std::ranges::upper_bound(range_starts_, activation.id.patch) - range_starts_.begin());
}

void EngineCore::open_steps(const StepLimits& limits) {
  if (worker_count_ > 1 && kPatchesPerUnassignedPatch * unassigned_count_ > table_.get_live().size()) assign_workers();
  const auto release_gated = [&](WorkerState& worker) {
    for (auto& gated = worker.gated; !gated.empty() && gated.begin()->first <= limits.open_step;
         gated.erase(gated.begin()))
      release_activations(worker, gated.begin()->second);
  };
  if (limits == limits_) return release_gated(workers_.get_control());
  const SafePoint safe_point = enter_safe_point();
  limits_ = limits;
  std::ranges::for_each(workers_.get_all(), release_gated);
}

void EngineCore::release_activations(const WorkerState& worker, std::vector<ReleasedActivation>& activations) {
  workers_.get_control().new_job_count += activations.size();
  const auto queue = queues_.lock_queue(worker.index);
  if (queue->released.empty()) return queue->released.swap(activations);
  queue->released.insert(queue->released.end(), activations.begin(), activations.end());
}

void EngineCore::resume_activations(WorkerState& worker, std::size_t queue_index) {
  {
    const auto queue = queues_.lock_queue(queue_index);
    std::vector<ReleasedActivation>& released = queue->released;
    const auto first = released.end() - static_cast<std::ptrdiff_t>(std::min(released.size(), kMaxResumedCount));
    worker.released.assign(first, released.end());
    released.erase(first, released.end());
  }
  for (const ReleasedActivation& released : worker.released) released.reference.activation->prefetch_delivery_state();
  for (const auto& [reference, is_gated] : worker.released) {
    Activation& activation = *reference.activation;
    const std::lock_guard guard(activation.lock);
    if (activation.serial != reference.serial) continue;
    if (is_gated) {
      start_step(worker, activation);
    } else if (activation.phase == Activation::Phase::kInStage && !activation.awaited_keys.empty()) {
      queue_visit(worker, activation);
    }
  }
}

std::vector<Activation*> EngineCore::take_gated(const SafePoint& /*safe_point*/, Step step,
                                                const std::function<bool(ActivationId)>& must_leave,
                                                bool have_owners_changed) {
  std::vector<Activation*> activations;
  for (WorkerState& worker : workers_.get_all()) {
    if (!have_owners_changed && &worker != &workers_.get_control()) continue;
    for (auto entry = worker.gated.upper_bound(step); entry != worker.gated.end(); ++entry) {
      std::erase_if(entry->second, [&](const ReleasedActivation& gated) {
        if (!must_leave(gated.reference.activation->id)) return false;
        activations.push_back(gated.reference.activation);
        return true;
      });
    }
  }
  return activations;
}

void EngineCore::drop_steps_through(const SafePoint& /*safe_point*/, Step step) {
  table_.drop_steps_through(step);
  results_.erase_results([&](ReductionKey key) { return key.step <= step && queries_.find_result(key) == nullptr; });
}

void EngineCore::update_load(WorkerState& worker, Activation& activation, Duration task_time) {
  raise_value(computed_step_, activation.id.step);
  const bool was_unamortized = activation.load.unamortized_seconds > 0;
  activation.load.add_step(task_time);
  if (was_unamortized && activation.load.unamortized_seconds == 0) ++worker.counters.amortized_migration_count;
}

void EngineCore::end_bookkeeping(WorkerState& worker) {
  worker.ledger->has_progress |= table_.get_counts().apply_changes(worker.count_changes);
  if (worker.stage_seconds_change != 0) table_.add_stage_seconds(std::exchange(worker.stage_seconds_change, 0));
}

void EngineCore::begin_node_stage(WorkerState& worker, StagePosition stage) {
  const std::uint32_t stage_index = std::min(stage.stage_index, kMaxStageIndex);
  worker.owes_flush |= raise_value(newest_stage_, make_stage_key(stage.step, stage_index));
}

StagePosition EngineCore::get_newest_stage() const {
  const StageKey key = newest_stage_.load(std::memory_order_relaxed);
  return {Step{key >> kStageBits}, static_cast<std::uint32_t>(key & kMaxStageIndex)};
}

void EngineCore::merge_counters(WorkerState& worker) {
  WorkerCounters& added = worker.counters;
  for (const KernelTimes::Entry& entry : added.kernel_times.get_entries()) count_tasks(entry);
  added.kernel_times.clear();
  counters_.computed_step = computed_step_.load(std::memory_order_relaxed);
  counters_.tasks_reexecuted += std::exchange(added.reexecuted_task_count, 0);
  counters_.unprofitable_migrations -= std::exchange(added.amortized_migration_count, 0);
  std::vector<std::uint64_t>& bucket_counts = counters_.halo_task_wait.bucket_counts;
  bucket_counts.resize(std::max(bucket_counts.size(), added.halo_task_wait.bucket_counts.size()));
  std::ranges::transform(added.halo_task_wait.bucket_counts, bucket_counts, bucket_counts.begin(), std::plus());
  added.halo_task_wait.bucket_counts.clear();
  for (const auto cause : {&IdleTimes::halo_wait, &IdleTimes::reduction_wait, &IdleTimes::no_work, &IdleTimes::storage,
                           &IdleTimes::recovery})
    counters_.idle_times.*cause += std::exchange(added.idle_times.*cause, {});
}

void EngineCore::count_tasks(const KernelTimes::Entry& tasks) {
  counters_.tasks_executed += tasks.task_count;
  counters_.task_cpu_time += tasks.cpu_time;
  KernelTime<Duration>*& counter = kernel_counters_[tasks.kernel];
  if (counter == nullptr) {
    const std::string name = application_.get_kernel_name(tasks.kernel);
    const bool is_listed = counters_.kernel_times.size() < kMaxKernelNameCount || counters_.kernel_times.contains(name);
    counter = &counters_.kernel_times[is_listed ? name : "(other)"];
  }
  counter->task_count += tasks.task_count;
  counter->cpu_time += tasks.cpu_time;
}

std::optional<Duration> EngineCore::find_mean_task_time(std::uint32_t kernel) const {
  const auto found = kernel_counters_.find(kernel);
  if (found == kernel_counters_.end() || found->second->task_count == 0) return std::nullopt;
  return found->second->cpu_time / static_cast<Duration::rep>(found->second->task_count);
}

std::vector<PatchExecution> EngineCore::list_waiting_executions() const {
  const SafePoint safe_point = enter_safe_point();
  std::vector<PatchExecution> executions;
  for (const Activation* live : table_.get_live()) {
    if (live->id.step > table_.get_oldest_step() || live->phase != Activation::Phase::kInStage) continue;
    if (live->is_running()) continue;
    PatchExecution& execution = executions.emplace_back(live->execution);
    for (const PatchMessage& message : live->mailbox.get_messages()) {
      if (message.destination == live->id) execution.mark_as_arrived(message);
    }
  }
  return executions;
}

}  // namespace nudge
