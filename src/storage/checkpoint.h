// Checkpoints: steps between two distant commits that are stored only to bound what the nodes retain for recovery.
#pragma once

#include <map>
#include <optional>

#include "base/commit_record.h"
#include "consensus/replicated_state.h"

namespace nudge {

/// Spilling bounds the bytes in between, and uses no link. See journal/bounded-memory.md.
inline constexpr std::uint64_t kDefaultMaxCheckpointInterval = 256;

enum class StoredStepKind : std::uint8_t { kMarked, kExtraCheckpoint };

/// The *stored* steps: the commits, and the checkpoints that divide their interval evenly. They follow from the
/// settings, apart from the *added* ones: the commits that the application marks, and those of CheckpointScheduler.
class StoredSteps {
 public:
  StoredSteps() = default;
  /// The steps of `recomputation` keep the commits that they had, also under other settings.
  StoredSteps(const RunSettings& settings, std::uint64_t max_interval,
              const std::optional<Recomputation>& recomputation = {});

  /// A mark replaces a checkpoint. Returns false if nothing has changed.
  bool add_step(Step step, StoredStepKind kind);
  void copy_added_steps(const StoredSteps& other) { added_steps_ = other.added_steps_; }
  void drop_added_steps_through(Step step) { added_steps_.erase(added_steps_.begin(), added_steps_.upper_bound(step)); }
  [[nodiscard]] const std::map<Step, StoredStepKind>& get_added_steps() const { return added_steps_; }
  /// For a step that is not durable yet, as far as this node knows.
  [[nodiscard]] bool is_marked(Step step) const {
    const auto found = added_steps_.find(step);
    return found != added_steps_.end() && found->second == StoredStepKind::kMarked;
  }

  /// The greatest distance between two stored steps after the last commit.
  [[nodiscard]] std::uint64_t get_interval() const { return present_grid_.interval; }
  /// The first stored step after `step`, or the final step.
  [[nodiscard]] Step find_next(Step step) const;
  /// The last stored step before `step`, which is positive and at most the final step.
  [[nodiscard]] Step find_previous(Step step) const;
  [[nodiscard]] bool contains(Step step) const { return is_commit(step) || is_checkpoint(step); }
  [[nodiscard]] bool is_checkpoint(Step step) const {
    const Grid& grid = find_grid(step);
    return !is_commit(step) && (grid.get_offset(step) % grid.interval == 0 || added_steps_.contains(step));
  }

 private:
  /// Up to `last_step`, commits follow `origin_step` at every `commit_interval`.
  struct Grid {
    Step origin_step;
    Step last_step;
    std::uint64_t commit_interval = 1;
    std::uint64_t interval = 1;

    [[nodiscard]] std::uint64_t get_offset(Step step) const {
      return (step.value - origin_step.value) % commit_interval;
    }
  };

  [[nodiscard]] const Grid& find_grid(Step step) const {
    if (step > target_step_ || former_grids_.empty() || step <= former_grids_.front().origin_step) return present_grid_;
    return *std::ranges::lower_bound(former_grids_, step, {}, &Grid::last_step);
  }
  [[nodiscard]] bool is_commit(Step step) const {
    const Grid& grid = find_grid(step);
    return grid.get_offset(step) == 0 || step == grid.last_step || is_marked(step);
  }

  Grid present_grid_;
  std::vector<Grid> former_grids_;  ///< Of the recomputation, ascending.
  Step target_step_;                ///< Likewise, or zero.
  std::map<Step, StoredStepKind> added_steps_;
};

/// Adds those of `pending_reductions` to `checkpoint` that belong to it and that a later step can await.
[[nodiscard]] CommitRecord add_awaited_reductions(CommitRecord checkpoint,
                                                  std::span<const ReductionResult> pending_reductions);

}  // namespace nudge
