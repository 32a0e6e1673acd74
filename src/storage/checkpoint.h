// Checkpoints: steps between two distant commits that are stored only to bound what the nodes retain for recovery.
#pragma once

#include <optional>

#include "base/commit_record.h"
#include "consensus/replicated_state.h"

namespace nudge {

/// Spilling bounds the bytes in between, and uses no link. See journal/bounded-memory.md.
inline constexpr std::uint64_t kDefaultMaxCheckpointInterval = 256;

/// The *stored* steps: the commits, and the checkpoints that divide their interval evenly.
class StoredSteps {
 public:
  StoredSteps() = default;
  StoredSteps(const RunSettings& settings, std::uint64_t max_interval);

  /// The greatest distance between two stored steps.
  [[nodiscard]] std::uint64_t get_interval() const { return interval_; }
  /// The first stored step after `step`, or the final step.
  [[nodiscard]] Step find_next(Step step) const;
  /// The last stored step before `step`, which is positive and at most the final step.
  [[nodiscard]] Step find_previous(Step step) const;
  [[nodiscard]] bool contains(Step step) const { return is_commit(step) || is_checkpoint(step); }
  [[nodiscard]] bool is_checkpoint(Step step) const {
    return !is_commit(step) && step.value % commit_interval_ % interval_ == 0;
  }

 private:
  [[nodiscard]] bool is_commit(Step step) const { return is_commit_step(step, commit_interval_, final_step_); }

  Step final_step_;
  std::uint64_t commit_interval_ = 1;
  std::uint64_t interval_ = 1;
};

[[nodiscard]] std::string format_checkpoint(const CommitRecord& checkpoint);
/// The `step` and `previous_step` of parse_checkpoint, or zeros, in constant time.
[[nodiscard]] std::pair<Step, Step> parse_checkpoint_steps(const std::map<std::string, std::string>& variables);
/// Returns nothing if the variable is not set. Throws Error if it is malformed.
[[nodiscard]] std::optional<CommitRecord> parse_checkpoint(const std::map<std::string, std::string>& variables);
/// Adds those of `pending_reductions` to `checkpoint` that belong to it and that a later step can await.
[[nodiscard]] CommitRecord add_awaited_reductions(CommitRecord checkpoint,
                                                  std::span<const ReductionResult> pending_reductions);

}  // namespace nudge
