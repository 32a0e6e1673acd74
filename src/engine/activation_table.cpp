#include "engine/activation_table.h"

#include <algorithm>
#include <set>

#include "graph/task_transfer.h"

namespace nudge {

Activation& ActivationTable::add_activation(ActivationState state) {
  const auto [patch, step] = state.id;
  NUDGE_CHECK(!find_admitted(state.id));
  if (unused_.empty()) unused_.push_back(&pool_.emplace_back());
  Activation& activation = *unused_.back();
  unused_.pop_back();
  static_cast<ActivationState&>(activation) = std::move(state);
  activation.first_step = step;
  activation.last_step = kMaxStep;
  activation.table_index = live_.size();
  live_.push_back(&activation);
  ++live_steps_[step].live_count;

  const auto limit_last_step = [](Activation& earlier, Step admitted_step) {
    if (admitted_step > earlier.id.step) earlier.last_step = std::min(earlier.last_step, admitted_step - 1);
  };
  for (const FinishedRange& range : finished_by_patch_[patch]) limit_last_step(activation, range.first.id.step);
  auto& entries = live_by_patch_[patch];
  for (const auto& [other_step, other] : entries) {
    limit_last_step(activation, other->first_step);
    limit_last_step(*other, step);
  }
  entries.insert(std::ranges::upper_bound(entries, step, std::greater(), &LiveEntry::first), {step, &activation});
  return activation;
}

void ActivationTable::advance_step(Activation& activation, const Token& token, const Hash128& input_hash) {
  const Step step = activation.id.step;
  NUDGE_CHECK(step < activation.last_step);
  if (token != activation.token || input_hash != Hash128{}) {
    add_finished_range(activation, step);
    activation.first_step = step + 1;
    activation.token = token;
    activation.input_hash = input_hash;
  }
  leave_step(step, true);
  ++live_steps_[step + 1].live_count;
  auto& entries = live_by_patch_.at(activation.id.patch);
  activation.id.step = std::ranges::find(entries, step, &LiveEntry::first)->first = step + 1;
}

ActivationState ActivationTable::remove_activation(Activation& activation) {
  const auto [patch, step] = activation.id;
  const bool is_finished = activation.phase != Activation::Phase::kGated;
  add_finished_range(activation, is_finished ? step : step - 1);
  if (step > activation.first_step) activation.input_hash = {};
  leave_step(step, is_finished);
  auto& entries = live_by_patch_.at(patch);
  entries.erase(std::ranges::find(entries, step, &LiveEntry::first));
  if (entries.empty()) live_by_patch_.erase(patch);
  live_.back()->table_index = activation.table_index;
  live_[activation.table_index] = live_.back();
  live_.pop_back();
  live_bytes_ -= std::exchange(activation.size_bytes, 0);
  set_stage_seconds(activation, 0);
  ++activation.serial;
  unused_.push_back(&activation);
  return std::exchange(static_cast<ActivationState&>(activation), {});
}

void ActivationTable::update_size(Activation& activation) {
  live_bytes_ -= std::exchange(activation.size_bytes, activation.execution.get_state().get_size_bytes());
  live_bytes_ += activation.size_bytes;
}

void ActivationTable::add_finished_range(const Activation& activation, Step last_step) {
  if (last_step < activation.first_step) return;
  const ActivationId first_id{activation.id.patch, activation.first_step};
  finished_by_patch_[first_id.patch].push_back({{first_id, activation.token, activation.input_hash}, last_step});
}

void ActivationTable::leave_step(Step step, bool is_finished) {
  const auto found = live_steps_.find(step);
  found->second.finished_count += is_finished ? 1 : 0;
  if (--found->second.live_count == 0) live_steps_.erase(found);
}

void ActivationTable::drop_steps_through(Step step) {
  absl::erase_if(finished_by_patch_, [step](auto& entry) {
    std::erase_if(entry.second, [step](const FinishedRange& range) { return range.last_step <= step; });
    return entry.second.empty();
  });
}

std::optional<ActivationSummary> ActivationTable::find_admitted(ActivationId id) const {
  std::optional<ActivationSummary> summary;
  const auto search_range = [&](Step first_step, Step last_step, const auto& first) {
    if (id.step < first_step || id.step > last_step) return;
    summary = {id, first.token, id.step == first_step ? first.input_hash : Hash128{}};
  };
  if (const auto found = live_by_patch_.find(id.patch); found != live_by_patch_.end()) {
    for (const auto& [step, live] : found->second) search_range(live->first_step, step, *live);
  }
  if (const auto found = finished_by_patch_.find(id.patch); found != finished_by_patch_.end()) {
    for (const auto& [first, last_step] : found->second) search_range(first.id.step, last_step, first);
  }
  return summary;
}

std::vector<ActivationSummary> ActivationTable::list_admitted(Step step) const {
  std::set<PatchId> patches;
  for (const auto& [patch, entries] : live_by_patch_) patches.insert(patch);
  for (const auto& [patch, ranges] : finished_by_patch_) patches.insert(patch);
  std::vector<ActivationSummary> summaries;
  for (const PatchId patch : patches) {
    if (const std::optional<ActivationSummary> summary = find_admitted({patch, step})) summaries.push_back(*summary);
  }
  return summaries;
}

const Activation* ActivationTable::find_oldest_live() const {
  const auto oldest = std::ranges::find(live_, get_oldest_step(), [](const auto* live) { return live->id.step; });
  return oldest == live_.end() ? nullptr : *oldest;
}

bool ActivationTable::have_all_contributed(ReductionKey key) const {
  if (get_oldest_step() != key.step) return get_oldest_step() > key.step;
  const LiveStep& step = live_steps_.begin()->second;
  const auto count = step.contributor_counts.find(key.round);
  return count != step.contributor_counts.end() && count->second >= step.live_count + step.finished_count;
}

void ActivationTable::count_contribution(const Contribution& contribution) {
  constexpr std::uint64_t kMinRecordedBytes = 4096;
  constexpr std::size_t kMaxRecordedRoundCount = 1024;
  const auto [step, round] = contribution.key;
  ++live_steps_.at(step).contributor_counts[round];
  const std::uint64_t size_bytes = contribution.values.size() * sizeof(double);
  if (size_bytes < kMinRecordedBytes) return;
  if (contribution_bytes_.size() == kMaxRecordedRoundCount) contribution_bytes_.clear();
  contribution_bytes_[round] = size_bytes;
}

std::uint64_t ActivationTable::count_loan_bytes(const Activation& activation, std::span<const TaskIndex> tasks) const {
  std::uint64_t size_bytes = count_transfer_bytes(activation.execution, tasks);
  const StageGraph& graph = activation.execution.get_graph();
  for (const TaskIndex task : tasks) {
    const IndexRange contributions = graph.get_tasks()[task].contributions;
    for (std::uint32_t index = contributions.begin; index < contributions.end; ++index) {
      const auto found = contribution_bytes_.find(graph.get_contributions()[index].round);
      if (found != contribution_bytes_.end()) size_bytes += found->second;
    }
  }
  return size_bytes;
}

}  // namespace nudge
