// Light activations entering shards, and the effects that come back.
#include <algorithm>

#include "engine/engine.h"

namespace nudge {
namespace {

/// A task that computes less than this per byte of its patch gains from a warm cache, and is not worth lending.
constexpr Duration kLightTaskTimePerByte = std::chrono::nanoseconds(4);
/// A task delays the effects of its slice, and the other patches of its shard.
constexpr Duration kMaxLightTaskTime = std::chrono::milliseconds(5);
/// A visit finishes up to two steps, and begins the next.
constexpr std::uint64_t kMaxNewStepsPerSlice = 3;

}  // namespace

Duration Engine::get_light_task_time(const Activation& activation) const {
  const auto size_bytes = static_cast<Duration::rep>(activation.size_bytes);
  return base_light_task_time_ + std::min(kLightTaskTimePerByte * size_bytes, kMaxLightTaskTime);
}

void Engine::start_step(Activation& activation) {
  const auto [patch, step] = activation.id;
  // A shard runs the tasks of a patch one after another, so it takes several patches to occupy each worker.
  const bool has_enough_patches = table_.get_live().size() + 2 >= 2 * context_.platform.executor.get_worker_count();
  if (!has_shards_ || !activation.is_light || !has_enough_patches || shards_.has_patch(patch) ||
      lender_->select_for_audit(activation)) {
    return queue_advance(activation);
  }
  const Step stored_step = window_.get_commit_step(step);
  const Step last_step = std::min({stored_step, window_.get_limit(), router_.get_last_step_of_owners(step),
                                   table_.find_next_admitted_step(activation.id).value_or(kMaxStep) - 1,
                                   sampler_.get_step() >= step ? sampler_.get_step() : kMaxStep});
  auto shard_patch = std::make_unique<ShardPatch>(activation, last_step);
  shard_patch->stored_step = stored_step;
  shard_patch->record_context = &record_context_;
  // The margin keeps noise from moving a patch in and out.
  shard_patch->max_task_time = 2 * get_light_task_time(activation);
  table_.move_to_shard(activation);
  shards_.add_patch(std::move(shard_patch), table_.get_live());
  router_.deliver_early_messages(patch, step + 1, last_step);
}

Shard* Engine::begin_slice(std::size_t worker_index) {
  if (shards_.get_runnable_count() == 0) return nullptr;
  const Step window_limit = window_.get_limit();
  const Step newest_step = std::min(window_limit, context_.counters.computed_step + kMaxNewStepsPerSlice);
  router_.reserve_step(newest_step);
  return shards_.begin_slice(worker_index, {newest_step, window_limit, context_.trace.is_recording()});
}

void Engine::finish_slice(std::size_t worker_index, std::size_t idle_worker_count) {
  ShardEffects& effects = shards_.end_slice(worker_index);
  for (const KernelTimes::Entry& entry : effects.kernel_times.get_entries()) count_tasks(entry);
  context_.counters.tasks_reexecuted += effects.reexecuted_task_count;
  window_.add_summaries(effects.summaries);
  for (auto& [activation, change] : effects.progress) {
    if (auto* contribution = std::get_if<Contribution>(&change)) {
      add_contribution(*activation, std::move(*contribution));
    } else if (auto* finished = std::get_if<FinishedStep>(&change)) {
      finish_step(*activation, *finished);
    } else {
      continue_activation(*activation, std::get<ShardEffects::ContinuedStep>(change).work);
    }
  }
  for (PatchMessage& message : effects.undelivered_messages) router_.receive_message(std::move(message));
  for (auto& [message, is_deferrable] : effects.sent_messages) {
    if (!shards_.deliver_message(message)) send_message(std::move(message), is_deferrable);
  }
  for (const auto& [step, reason] : effects.failures) fail_step(step, reason);
  newest_shard_step_ = effects.newest_stage.step;
  router_.begin_stage(effects.newest_stage);
  shards_.lend_patches(worker_index, idle_worker_count);
}

void Engine::continue_activation(Activation& activation, const AppliedWork& work) {
  const Step step = activation.id.step;
  window_.add_work(step, work, activation.token);
  update_load(activation, work);
  if (!table_.continue_in_shard(activation)) fail_step(step, describe_duplicate_id(activation.id));
  if (table_.get_progress(step).live_count == 0) schedule_deferred_calls();
}

}  // namespace nudge
