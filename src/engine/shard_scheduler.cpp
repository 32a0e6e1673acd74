#include "engine/shard_scheduler.h"

#include <algorithm>

namespace nudge {

ShardScheduler::ShardScheduler(const Application& application, std::size_t worker_count, ResultFinder find_result,
                               std::function<void()> on_runnable)
    : find_result_(std::move(find_result)), on_runnable_(std::move(on_runnable)), slots_(worker_count) {
  for (Slot& slot : slots_) {
    slot.shard = std::make_unique<Shard>(application);
    worker_slots_.push_back(&slot);
  }
}

void ShardScheduler::add_patch(std::unique_ptr<ShardPatch> patch, std::span<Activation* const> live) {
  if (slots_.size() > 1 && additions_until_new_ranges_-- == 0) compute_ranges(live);
  const auto [id, step] = patch->activation.id;
  const Step last_step = patch->last_step;
  Slot& home = slots_[std::ranges::upper_bound(range_starts_, id) - range_starts_.begin()];
  home.events.added_patches.push_back(patch.get());
  make_runnable(home);
  const bool is_new = entries_.try_emplace(id, Entry{std::move(patch), &home, step, last_step}).second;
  NUDGE_CHECK(is_new);
}

bool ShardScheduler::deliver_message(PatchMessage& message) {
  const auto [id, step] = message.destination;
  const auto found = entries_.find(id);
  if (found == entries_.end() || step < found->second.first_step || step > found->second.last_step) return false;
  found->second.home->events.messages.push_back(std::move(message));
  make_runnable(*found->second.home);
  return true;
}

void ShardScheduler::deliver_results() {
  for (Slot& slot : slots_) {
    if (slot.state != State::kRunning) collect_results(slot);
  }
}

void ShardScheduler::limit_last_step(Step step) {
  for (auto& [id, entry] : entries_) entry.patch->last_step = entry.last_step = std::min(entry.last_step, step);
}

Shard* ShardScheduler::begin_slice(std::size_t worker_index, const SliceLimits& limits) {
  if (runnable_slots_.empty()) return nullptr;
  Slot*& slot = worker_slots_[worker_index];
  if (slot->state != State::kRunnable) slot = runnable_slots_.front();
  std::erase(runnable_slots_, slot);
  slot->state = State::kRunning;
  slot->shard->begin_slice(slot->events, limits);
  return slot->shard.get();
}

ShardEffects& ShardScheduler::end_slice(std::size_t worker_index) {
  Slot& slot = *worker_slots_[worker_index];
  NUDGE_CHECK(slot.state == State::kRunning);
  slot.state = State::kIdle;
  if (slot.shard->has_work() || !slot.events.is_empty()) make_runnable(slot);
  collect_results(slot);
  ShardEffects& effects = slot.shard->get_effects();
  for (ShardPatch* patch : effects.returned_patches) {
    Slot& home = *entries_.at(patch->activation.id.patch).home;
    home.events.added_patches.push_back(patch);
    make_runnable(home);
  }
  for (const auto& [activation, change] : effects.progress) {
    if (std::holds_alternative<FinishedStep>(change)) entries_.erase(activation->id.patch);
  }
  return effects;
}

void ShardScheduler::lend_patches(std::size_t worker_index, std::size_t idle_worker_count) {
  Shard& lender = *worker_slots_[worker_index]->shard;
  // The lender itself is runnable, and keeps its worker.
  if (lender.get_queued_count() < 2 || idle_worker_count < runnable_slots_.size()) return;
  std::size_t borrower_count = std::min(idle_worker_count + 1 - runnable_slots_.size(), lender.get_queued_count() - 1);
  const std::size_t share = lender.get_queued_count() / (borrower_count + 1);
  for (Slot& slot : slots_) {
    if (slot.state != State::kIdle) continue;
    while (slot.events.borrowed_patches.size() < share) slot.events.borrowed_patches.push_back(&lender.lend_patch());
    make_runnable(slot);
    if (--borrower_count == 0) return;
  }
}

bool ShardScheduler::has_running_shard() const { return std::ranges::count(slots_, State::kRunning, &Slot::state) > 0; }

bool ShardScheduler::is_awaiting_reduction() const { return std::ranges::any_of(slots_, &Slot::is_awaiting_reduction); }

void ShardScheduler::compute_ranges(std::span<Activation* const> live) {
  std::vector<std::pair<PatchId, double>> loads;
  // Before every patch has finished a step, all count the same.
  const bool is_measured = std::ranges::all_of(live, [](const auto* other) { return other->load.task_seconds > 0; });
  double total_load = 0;
  for (const Activation* activation : live) {
    total_load += loads.emplace_back(activation->id.patch, is_measured ? activation->load.task_seconds : 1).second;
  }
  std::ranges::sort(loads);
  range_starts_.clear();
  double preceding_load = 0;
  for (const auto& [id, load] : loads) {
    const double position = (preceding_load + load / 2) / total_load * static_cast<double>(slots_.size());
    range_starts_.resize(std::min(static_cast<std::size_t>(position), slots_.size() - 1), id);
    preceding_load += load;
  }
  additions_until_new_ranges_ = std::max<std::size_t>(live.size(), 1) - 1;
}

void ShardScheduler::collect_results(Slot& slot) {
  slot.events.results.clear();
  for (const auto& [key, patches] : slot.shard->get_waiters()) {
    if (const ResolvedReduction* result = find_result_(key)) slot.events.results.push_back(*result);
  }
  slot.is_awaiting_reduction = slot.events.results.size() < slot.shard->get_waiters().size();
  if (!slot.events.results.empty()) make_runnable(slot);
}

void ShardScheduler::make_runnable(Slot& slot) {
  if (slot.state != State::kIdle) return;
  slot.state = State::kRunnable;
  runnable_slots_.push_back(&slot);
  on_runnable_();
}

}  // namespace nudge
