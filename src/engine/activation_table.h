// The activations that this node holds: unfinished ones, and what remains of finished ones until their step commits.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <map>
#include <vector>

#include "engine/activation.h"
#include "routing/router.h"

namespace nudge {

/// An activation is *admitted* if it is live or has finished here.
class ActivationTable {
 public:
  /// No activation with the same id is admitted. The address is valid for the life of the table.
  Activation& add_activation(ActivationState state);
  /// Finishes the activation's step, and admits its next one, which is at most its last_step.
  void advance_step(Activation& activation, const Token& token, const Hash128& input_hash);
  /// Finishes its step, unless it is gated: that one is then no longer admitted.
  ActivationState remove_activation(Activation& activation);
  /// Sets `size_bytes` from the patch's state.
  void update_size(Activation& activation);
  void set_stage_seconds(Activation& activation, float seconds) {
    stage_seconds_ += static_cast<double>(seconds) - std::exchange(activation.stage_seconds, seconds);
  }
  void count_contribution(const Contribution& contribution);
  /// As count_transfer_bytes, plus the contributions of `tasks` at the size of the last ones to their rounds.
  [[nodiscard]] std::uint64_t count_loan_bytes(const Activation& activation, std::span<const TaskIndex> tasks) const;
  void drop_steps_through(Step step);

  [[nodiscard]] Activation* find_live(ActivationId id) const { return find_predecessor(id, id.step); }
  /// The patch's newest live activation of a step from `min_step` to `id.step`, or null.
  [[nodiscard]] Activation* find_predecessor(ActivationId id, Step min_step) const {
    const auto found = live_by_patch_.find(id.patch);
    if (found == live_by_patch_.end()) return nullptr;
    for (const auto& [step, live] : found->second) {
      if (step <= id.step) return step >= min_step ? live : nullptr;
    }
    return nullptr;
  }
  void prefetch_lookup(PatchId patch) const { live_by_patch_.prefetch(patch); }
  /// In an order that depends only on the sequence of calls.
  [[nodiscard]] const std::vector<Activation*>& get_live() const { return live_; }
  [[nodiscard]] std::uint64_t get_live_bytes() const { return live_bytes_; }
  /// The sum over the live activations: about the task time of one stage of the node.
  [[nodiscard]] double get_stage_seconds() const { return stage_seconds_; }
  [[nodiscard]] std::optional<ActivationSummary> find_admitted(ActivationId id) const;
  /// In id order.
  [[nodiscard]] std::vector<ActivationSummary> list_admitted(Step step) const;
  /// kMaxStep if no activation is live.
  [[nodiscard]] Step get_oldest_step() const { return live_steps_.empty() ? kMaxStep : live_steps_.begin()->first; }
  /// Null if there is none.
  [[nodiscard]] const Activation* find_oldest_live() const;
  /// True if no live activation, or successor of one, has yet to contribute to `key`.
  [[nodiscard]] bool have_all_contributed(ReductionKey key) const;

 private:
  /// A step with live activations. The counts start when it gets the first one.
  struct LiveStep {
    std::size_t live_count = 0;
    std::size_t finished_count = 0;
    absl::flat_hash_map<std::uint64_t, std::size_t> contributor_counts;  ///< By reduction round.
  };
  /// Consecutive finished activations of a patch with one token. Only the first can have an input hash.
  struct FinishedRange {
    ActivationSummary first;
    Step last_step;
  };
  using LiveEntry = std::pair<Step, Activation*>;

  void add_finished_range(const Activation& activation, Step last_step);
  void leave_step(Step step, bool is_finished);

  std::deque<Activation> pool_;
  std::vector<Activation*> unused_;
  std::vector<Activation*> live_;
  /// Newest first. A patch has several only during a re-run.
  absl::flat_hash_map<PatchId, SmallVector<LiveEntry, 1>> live_by_patch_;
  absl::flat_hash_map<PatchId, std::vector<FinishedRange>> finished_by_patch_;
  std::map<Step, LiveStep> live_steps_;
  std::uint64_t live_bytes_ = 0;
  double stage_seconds_ = 0;
  std::map<std::uint64_t, std::uint64_t> contribution_bytes_;  ///< By round, only for large contributions.
};

}  // namespace nudge
