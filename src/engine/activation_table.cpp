#include "engine/activation_table.h"

#include <algorithm>

#include "graph/task_transfer.h"

namespace nudge {

Activation& ActivationTable::add_activation(const SafePoint& /*safe_point*/, ActivationState state) {
  const auto [patch, step] = state.id;
  NUDGE_CHECK(!find_admitted(state.id));
  if (unused_.empty()) unused_.push_back(&pool_.emplace_back());
  Activation& activation = *unused_.back();
  unused_.pop_back();
  static_cast<ActivationState&>(activation) = std::move(state);
  activation.current_step = activation.first_step = step;
  activation.last_step = kMaxStep;
  activation.table_index = live_.size();
  live_.push_back(&activation);
  StepCounts::Changes changes;
  changes.add_activation(step);
  counts_.apply_changes(changes);

  const auto limit_last_step = [](Activation& earlier, Step admitted_step) {
    if (admitted_step > earlier.id.step) earlier.last_step = std::min(earlier.last_step, admitted_step - 1);
  };
  if (const auto found = finished_by_patch_.find(patch); found != finished_by_patch_.end()) {
    for (const FinishedRange& range : found->second) limit_last_step(activation, range.first_step);
  }
  auto& entries = live_by_patch_[patch];
  for (Activation* other : entries) {
    for (const FinishedRange& range : other->finished_ranges) limit_last_step(activation, range.first_step);
    limit_last_step(activation, other->first_step);
    limit_last_step(*other, step);
  }
  entries.insert(std::ranges::upper_bound(entries, step, std::greater(), &Activation::current_step), &activation);
  return activation;
}

void ActivationTable::advance_step(Activation& activation, const Token& token, const Hash128& input_hash,
                                   StepCounts::Changes& changes) const {
  const Step step = activation.id.step;
  NUDGE_CHECK(step < activation.last_step);
  if (token != activation.token || input_hash != Hash128{}) {
    // For the steps that may be uncommitted. See Mailbox for the cost of growing.
    constexpr std::size_t kInitialRangeCapacity = 10;
    activation.finished_ranges.reserve(kInitialRangeCapacity);
    add_finished_range(activation, step);
    activation.first_step = step + 1;
    activation.token = token;
    activation.input_hash = input_hash;
  }
  changes.remove_activation(step, true);
  changes.add_activation(step + 1);
  activation.current_step = activation.id.step = step + 1;
}

ActivationState ActivationTable::remove_activation(const SafePoint& /*safe_point*/, Activation& activation) {
  const auto [patch, step] = activation.id;
  const bool is_finished = activation.phase != Activation::Phase::kGated;
  add_finished_range(activation, is_finished ? step : step - 1);
  for (const FinishedRange& range : activation.finished_ranges) finished_by_patch_[patch].push_back(range);
  activation.finished_ranges.clear();
  if (step > activation.first_step) activation.input_hash = {};
  StepCounts::Changes changes;
  changes.remove_activation(step, is_finished);
  counts_.apply_changes(changes);
  auto& entries = live_by_patch_.at(patch);
  entries.erase(std::ranges::find(entries, &activation));
  if (entries.empty()) live_by_patch_.erase(patch);
  live_.back()->table_index = activation.table_index;
  live_[activation.table_index] = live_.back();
  live_.pop_back();
  live_bytes_ -= std::exchange(activation.size_bytes, 0);
  add_stage_seconds(-std::exchange(activation.stage_seconds, 0));
  ++activation.serial;
  unused_.push_back(&activation);
  return std::exchange(static_cast<ActivationState&>(activation), {});
}

void ActivationTable::update_size(Activation& activation) {
  const std::uint64_t size_bytes = activation.execution.get_state().get_size_bytes();
  if (size_bytes == activation.size_bytes) return;
  live_bytes_.fetch_add(size_bytes - std::exchange(activation.size_bytes, size_bytes), std::memory_order_relaxed);
}

void ActivationTable::add_finished_range(Activation& activation, Step last_step) const {
  const Step dropped_step = dropped_step_.load(std::memory_order_relaxed);
  std::erase_if(activation.finished_ranges,
                [=](const FinishedRange& range) { return range.last_step <= dropped_step; });
  if (last_step < activation.first_step) return;
  activation.finished_ranges.push_back({activation.first_step, last_step, activation.token, activation.input_hash});
}

void ActivationTable::drop_steps_through(Step step) {
  dropped_step_.store(step, std::memory_order_relaxed);
  absl::erase_if(finished_by_patch_, [step](auto& entry) {
    auto& ranges = entry.second;
    const auto is_dropped = [step](const FinishedRange& range) { return range.last_step <= step; };
    ranges.erase(std::ranges::remove_if(ranges, is_dropped).begin(), ranges.end());
    return ranges.empty();
  });
}

std::vector<Activation*> ActivationTable::sample_live(std::size_t max_count) const {
  const std::size_t stride = get_sample_stride(max_count);
  if (stride == 1) return live_;
  std::vector<Activation*> sample;
  // A regular pattern could select only one kind of children.
  for (std::size_t index = 0; index + stride <= live_.size(); index += stride)
    sample.push_back(live_[index + mix_bits(index) % stride]);
  return sample;
}

Activation* ActivationTable::find_live(ActivationId id) const {
  std::unique_lock<PollingLock> guard;
  Activation* live = lock_predecessor(find_patch(id.patch), id.step, guard);
  return live != nullptr && live->current_step == id.step ? live : nullptr;
}

std::optional<ActivationSummary> ActivationTable::find_admitted(ActivationId id) const {
  std::optional<ActivationSummary> summary;
  const auto search_range = [&](const FinishedRange& range) {
    if (id.step < range.first_step || id.step > range.last_step) return;
    summary = {id, range.token, id.step == range.first_step ? range.input_hash : Hash128{}};
  };
  for (const Activation* live : find_patch(id.patch)) {
    const std::lock_guard guard(live->lock);
    search_range({live->first_step, live->current_step, live->token, live->input_hash});
    for (const FinishedRange& range : live->finished_ranges) {
      if (range.last_step > dropped_step_.load(std::memory_order_relaxed)) search_range(range);
    }
  }
  if (const auto found = finished_by_patch_.find(id.patch); found != finished_by_patch_.end())
    std::ranges::for_each(found->second, search_range);
  return summary;
}

std::vector<ActivationSummary> ActivationTable::list_admitted(Step step) const {
  std::vector<PatchId> patches;
  for (const auto& [patch, entries] : live_by_patch_) patches.push_back(patch);
  for (const auto& [patch, ranges] : finished_by_patch_) {
    if (!live_by_patch_.contains(patch)) patches.push_back(patch);
  }
  std::ranges::sort(patches);
  std::vector<ActivationSummary> summaries;
  for (const PatchId patch : patches) {
    if (const std::optional<ActivationSummary> summary = find_admitted({patch, step})) summaries.push_back(*summary);
  }
  return summaries;
}

void ActivationTable::set_contribution_bytes(const SafePoint& /*safe_point*/, std::uint64_t round,
                                             std::uint64_t size_bytes) {
  constexpr std::size_t kMaxRecordedRoundCount = 1024;
  if (contribution_bytes_.size() == kMaxRecordedRoundCount) contribution_bytes_.clear();
  contribution_bytes_[round] = size_bytes;
}

std::uint64_t ActivationTable::get_contribution_bytes(std::uint64_t round) const {
  const auto found = contribution_bytes_.find(round);
  return found == contribution_bytes_.end() ? 0 : found->second;
}

std::uint64_t ActivationTable::count_loan_bytes(const Activation& activation, std::span<const TaskIndex> tasks) const {
  std::uint64_t size_bytes = count_transfer_bytes(activation.execution, tasks);
  const StageGraph& graph = activation.execution.get_graph();
  for (const TaskIndex task : tasks) {
    const IndexRange contributions = graph.get_tasks()[task].contributions;
    for (std::uint32_t index = contributions.begin; index < contributions.end; ++index)
      size_bytes += get_contribution_bytes(graph.get_contributions()[index].round);
  }
  return size_bytes;
}

}  // namespace nudge
