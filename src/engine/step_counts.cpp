#include "engine/step_counts.h"

#include <algorithm>
#include <mutex>

namespace nudge {

StepCounts::Changes::StepChange& StepCounts::Changes::find_step(Step step) {
  const auto found = std::ranges::find(steps_, step, &StepChange::step);
  return found == steps_.end() ? steps_.emplace_back(StepChange{step}) : *found;
}

void StepCounts::Changes::remove_activation(Step step, bool is_finished) {
  StepChange& change = find_step(step);
  --change.live_count;
  change.finished_count += is_finished ? 1 : 0;
}

void StepCounts::Changes::add_contribution(ReductionKey key) {
  // A key may occur several times, so a batch with thousands of keys needs no full search.
  constexpr std::size_t kMaxSearchedKeyCount = 8;
  for (auto& [other_key, count] :
       std::span(contributions_).last(std::min(contributions_.size(), kMaxSearchedKeyCount))) {
    if (other_key != key) continue;
    ++count;
    return;
  }
  contributions_.emplace_back(key, 1);
}

bool StepCounts::apply_changes(Changes& changes) {
  if (changes.is_empty()) return false;
  const std::lock_guard guard(lock_);
  for (const auto& [step, live_count, finished_count] : changes.steps_) {
    LiveStep& counts = steps_[step];
    counts.live_count += live_count;
    counts.finished_count += finished_count;
  }
  bool has_progress = false;
  for (const auto& [key, count] : changes.contributions_) {
    LiveStep& counts = steps_[key.step];
    const std::int64_t contributor_count = counts.contributor_counts[key.round] += count;
    has_progress |= key.step == steps_.begin()->first && contributor_count >= counts.live_count + counts.finished_count;
  }
  for (; !steps_.empty() && steps_.begin()->second.live_count == 0; steps_.erase(steps_.begin())) has_progress = true;
  oldest_step_.store(steps_.empty() ? kMaxStep : steps_.begin()->first, std::memory_order_relaxed);
  version_ += has_progress ? 1 : 0;
  changes.steps_.clear();
  changes.contributions_.clear();
  return has_progress;
}

StepCounts::Progress StepCounts::get_progress() const {
  const std::lock_guard guard(lock_);
  return {get_oldest_step(), version_};
}

std::size_t StepCounts::count_live_before(Step step) const {
  const std::lock_guard guard(lock_);
  std::int64_t count = 0;
  for (auto entry = steps_.begin(); entry != steps_.end() && entry->first < step; ++entry)
    count += entry->second.live_count;
  return std::max<std::int64_t>(count, 0);
}

bool StepCounts::have_all_contributed(ReductionKey key) const {
  if (const Step oldest_step = get_oldest_step(); oldest_step != key.step) return oldest_step > key.step;
  const std::lock_guard guard(lock_);
  if (get_oldest_step() != key.step) return get_oldest_step() > key.step;
  const LiveStep& step = steps_.begin()->second;
  const auto count = step.contributor_counts.find(key.round);
  return count != step.contributor_counts.end() && count->second >= step.live_count + step.finished_count;
}

}  // namespace nudge
