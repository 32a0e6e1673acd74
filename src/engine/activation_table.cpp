#include "engine/activation_table.h"

#include <algorithm>

namespace nudge {

Activation& ActivationTable::allocate(ActivationState state) {
  if (unused_.empty()) unused_.push_back(&pool_.emplace_back());
  Activation& activation = *unused_.back();
  unused_.pop_back();
  static_cast<ActivationState&>(activation) = std::move(state);
  return activation;
}

void ActivationTable::release(Activation& activation) {
  static_cast<ActivationState&>(activation) = {};
  activation.is_light = false;
  unused_.push_back(&activation);
}

void ActivationTable::add_live(Activation& activation) {
  const ActivationId id = activation.id;
  live_by_id_.emplace(std::pair(id.patch, id.step), &activation);
  activation.table_index = live_.size();
  live_.push_back(&activation);
  const bool is_new = admit_to_step(activation);
  NUDGE_CHECK(is_new);
}

bool ActivationTable::admit_to_step(const Activation& activation) {
  StepProgress& progress = step_progress_[activation.id.step];
  if (progress.admitted.empty()) progress.admitted.reserve(live_.size());
  ++progress.live_count;
  progress.is_storage_notified = false;
  const ActivationSummary summary{activation.id, activation.token, activation.input_hash};
  return progress.admitted.emplace(activation.id.patch, summary).second;
}

void ActivationTable::remove_unstarted(Activation& activation) {
  NUDGE_CHECK(activation.phase == Activation::Phase::kGated);
  remove_live(activation);
  StepProgress& progress = step_progress_[activation.id.step];
  --progress.live_count;
  progress.admitted.erase(activation.id.patch);
}

void ActivationTable::remove_live(Activation& activation) {
  live_by_id_.erase(std::pair(activation.id.patch, activation.id.step));
  live_.back()->table_index = activation.table_index;
  live_[activation.table_index] = live_.back();
  live_.pop_back();
  ++activation.serial;
}

void ActivationTable::move_to_finished(Activation& activation) {
  remove_live(activation);
  finish_in_step(activation);
  activation.inbox.clear();
}

void ActivationTable::move_to_shard(Activation& activation) {
  activation.phase = Activation::Phase::kInShard;
  live_by_id_.erase(std::pair(activation.id.patch, activation.id.step));
}

bool ActivationTable::continue_in_shard(Activation& activation) {
  NUDGE_CHECK(activation.phase == Activation::Phase::kInShard);
  finish_in_step(activation);
  activation.id.step = activation.id.step + 1;
  activation.input_hash = {};
  return admit_to_step(activation);
}

void ActivationTable::finish_in_step(Activation& activation) {
  StepProgress& progress = step_progress_[activation.id.step];
  --progress.live_count;
  for (Contribution& part : activation.contributions) {
    --progress.contributor_counts[part.key.round];
    if (part.lifetime == Lifetime::kPersistent) activation.uncommitted_reductions.push_back(part.key);
    progress.contributions.emplace_back(std::move(part), activation.token);
  }
  if (!std::exchange(progress.has_finished_activation, true))
    progress.commit_reductions = activation.uncommitted_reductions;
  activation.contributions.clear();
}

std::uint64_t ActivationTable::count_live_bytes() const {
  std::uint64_t size_bytes = 0;
  for (const Activation* live : live_) size_bytes += live->size_bytes;
  return size_bytes;
}

const ActivationSummary* ActivationTable::find_admitted(ActivationId id) const {
  const auto progress = step_progress_.find(id.step);
  if (progress == step_progress_.end()) return nullptr;
  const auto found = progress->second.admitted.find(id.patch);
  return found == progress->second.admitted.end() ? nullptr : &found->second;
}

std::optional<Step> ActivationTable::find_next_admitted_step(ActivationId id) const {
  for (auto later = step_progress_.upper_bound(id.step); later != step_progress_.end(); ++later) {
    if (later->second.admitted.contains(id.patch)) return later->first;
  }
  return std::nullopt;
}

std::vector<ActivationSummary> ActivationTable::list_admitted(Step step) const {
  std::vector<ActivationSummary> summaries;
  if (const auto progress = step_progress_.find(step); progress != step_progress_.end()) {
    for (const auto& [patch, summary] : progress->second.admitted) summaries.push_back(summary);
  }
  std::ranges::sort(summaries, {}, &ActivationSummary::id);
  return summaries;
}

void ActivationTable::drop_steps_through(Step step) {
  // Only a node that was evicted learns of a commit while it has a live activation of that step.
  std::erase_if(step_progress_,
                [step](const auto& entry) { return entry.first <= step && entry.second.live_count == 0; });
}

const Activation* ActivationTable::find_oldest_live() const {
  for (const auto& [step, progress] : step_progress_) {
    if (progress.live_count > 0) return *std::ranges::find(live_, step, [](const auto* live) { return live->id.step; });
  }
  return nullptr;
}

bool ActivationTable::have_all_contributed(ReductionKey key) const {
  for (const auto& [step, progress] : step_progress_) {
    if (step > key.step) break;
    if (progress.live_count == 0) continue;
    if (step < key.step) return false;
    const auto count = progress.contributor_counts.find(key.round);
    return count != progress.contributor_counts.end() && count->second >= progress.live_count;
  }
  return true;
}

}  // namespace nudge
