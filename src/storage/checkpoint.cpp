#include "storage/checkpoint.h"

namespace nudge {

StoredSteps::StoredSteps(const RunSettings& settings, std::uint64_t max_interval,
                         const std::optional<Recomputation>& recomputation) {
  const auto create_grid = [max_interval](Step origin_step, Step last_step, std::uint64_t commit_interval) {
    const std::uint64_t part_count = (commit_interval - 1) / max_interval + 1;
    return Grid{origin_step, last_step, commit_interval, (commit_interval - 1) / part_count + 1};
  };
  present_grid_ = create_grid({}, settings.final_step, settings.commit_interval);
  if (!recomputation) return;
  target_step_ = recomputation->source_step;
  for (const auto& [last_step, interval] : recomputation->commits)
    former_grids_.push_back(create_grid(std::exchange(target_step_, last_step), last_step, interval));
}

bool StoredSteps::add_step(Step step, StoredStepKind kind) {
  if (kind == StoredStepKind::kExtraCheckpoint) return added_steps_.emplace(step, kind).second;
  const bool was_marked = is_marked(step);
  added_steps_[step] = kind;
  return !was_marked;
}

Step StoredSteps::find_next(Step step) const {
  const Grid& grid = find_grid(step + 1);
  const std::uint64_t offset = grid.get_offset(step);
  const auto added = added_steps_.upper_bound(step);
  return std::min({step + std::min(grid.interval - offset % grid.interval, grid.commit_interval - offset),
                   grid.last_step, added == added_steps_.end() ? grid.last_step : added->first});
}

Step StoredSteps::find_previous(Step step) const {
  const Grid& grid = find_grid(step);
  Step previous_step = step - 1 - grid.get_offset(step - 1) % grid.interval;
  if (const auto added = added_steps_.lower_bound(step); added != added_steps_.begin())
    previous_step = std::max(previous_step, std::prev(added)->first);
  return step > target_step_ ? std::max(previous_step, target_step_) : previous_step;
}

CommitRecord add_awaited_reductions(CommitRecord checkpoint, std::span<const ReductionResult> pending_reductions) {
  const auto find_end = [&](std::uint64_t lag) {
    return std::ranges::partition_point(
        pending_reductions, [&](const ReductionResult& result) { return result.key.step + lag <= checkpoint.step; });
  };
  checkpoint.reductions.assign(find_end(kMaxReductionLag), find_end(0));
  return checkpoint;
}

}  // namespace nudge
