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
  unused_.push_back(&activation);
}

bool ActivationTable::add_live(Activation& activation) {
  const ActivationId id = activation.id;
  if (!live_by_id_.emplace(std::pair(id.patch, id.step), &activation).second) return false;
  activation.table_index = live_.size();
  live_.push_back(&activation);
  StepProgress& progress = step_progress_[id.step];
  ++progress.live_count;
  progress.is_policy_notified = false;
  progress.is_storage_notified = false;
  for (const Contribution& part : activation.outputs.contributions) ++progress.contributor_counts[part.key.round];
  return true;
}

void ActivationTable::remove_live(Activation& activation) {
  live_by_id_.erase(std::pair(activation.id.patch, activation.id.step));
  live_.back()->table_index = activation.table_index;
  live_[activation.table_index] = live_.back();
  live_.pop_back();
  ++activation.serial;
  StepProgress& progress = step_progress_[activation.id.step];
  --progress.live_count;
  for (const Contribution& part : activation.outputs.contributions) --progress.contributor_counts[part.key.round];
}

void ActivationTable::move_to_finished(Activation& activation) {
  remove_live(activation);
  StepProgress& progress = step_progress_[activation.id.step];
  progress.finished.push_back({activation.id, activation.token, activation.input_hash});
  std::ranges::move(activation.outputs.messages, std::back_inserter(progress.sent_messages));
  for (Contribution& part : activation.outputs.contributions) {
    if (part.lifetime == Lifetime::kPersistent) activation.uncommitted_reductions.push_back(part.key);
    progress.contributions.emplace_back(std::move(part), activation.token);
  }
  if (progress.finished.size() == 1) progress.commit_reductions = activation.uncommitted_reductions;
  activation.outputs.messages.clear();
  activation.outputs.contributions.clear();
  activation.inbox.clear();
}

void ActivationTable::retain_snapshot(const ActivationState& state, BufferChain encoded_state, NodeId recipient) {
  auto& snapshot = step_progress_[state.id.step].snapshots[state.id.patch];
  if (state.move_count < snapshot.move_count) return;
  snapshot = {{state.id, state.token, state.input_hash}, state.move_count, std::move(encoded_state), recipient};
}

void ActivationTable::drop_steps_through(Step step) {
  // Only a node that was evicted learns of a commit while it has a live activation of that step.
  std::erase_if(step_progress_,
                [step](const auto& entry) { return entry.first <= step && entry.second.live_count == 0; });
}

const Activation* ActivationTable::find_oldest_live() const {
  const auto oldest = std::ranges::min_element(live_, {}, [](const Activation* live) { return live->id.step; });
  return oldest == live_.end() ? nullptr : *oldest;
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
