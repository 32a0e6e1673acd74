// The activations that this node holds: unfinished ones, and what remains of finished ones until their step commits.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <map>
#include <vector>

#include "engine/activation.h"
#include "routing/router.h"
#include "storage/storage.h"

namespace nudge {

/// This node's part in one uncommitted step.
struct StepProgress {
  std::size_t live_count = 0;
  /// By reduction round, how many of the live activations have contributed.
  absl::flat_hash_map<std::uint64_t, std::size_t> contributor_counts;

  absl::flat_hash_map<PatchId, ActivationSummary> admitted;  ///< The live and the finished activations.
  bool has_finished_activation = false;
  std::vector<std::pair<Contribution, Token>> contributions;  ///< Of the finished activations.

  FinishedWork unreported_work;  ///< Of all steps that commit with this one.
  /// The persistent reductions that commit with this step, once an activation has finished.
  std::vector<ReductionKey> commit_reductions;
  bool is_storage_notified = true;
};

class ActivationTable {
 public:
  /// Returns an activation with `state` that is not yet live. Its address is valid for the life of the table.
  [[nodiscard]] Activation& allocate(ActivationState state);
  /// `activation` is not live.
  void release(Activation& activation);

  /// No activation with the same id is admitted.
  void add_live(Activation& activation);
  /// Removes a live activation that has not started, as if it had never been admitted.
  void remove_unstarted(Activation& activation);
  /// Removes a live activation, and moves what recovery may need into its step's progress.
  void move_to_finished(Activation& activation);
  /// The activation stays live, but find_live no longer returns it.
  void move_to_shard(Activation& activation);
  /// Finishes the step of an activation in a shard, and admits its next one. Returns false if that was admitted before.
  [[nodiscard]] bool continue_in_shard(Activation& activation);
  void count_contribution(ReductionKey key) { ++get_progress(key.step).contributor_counts[key.round]; }
  void drop_steps_through(Step step);

  [[nodiscard]] Activation* find_live(ActivationId id) const {
    const auto found = live_by_id_.find(std::pair(id.patch, id.step));
    return found == live_by_id_.end() ? nullptr : found->second;
  }
  /// In an order that depends only on the sequence of calls.
  [[nodiscard]] const std::vector<Activation*>& get_live() const { return live_; }
  [[nodiscard]] std::uint64_t count_live_bytes() const;
  /// Null unless the activation is live or has finished here.
  [[nodiscard]] const ActivationSummary* find_admitted(ActivationId id) const;
  /// The first step after `id.step` in which the patch is admitted.
  [[nodiscard]] std::optional<Step> find_next_admitted_step(ActivationId id) const;
  /// In id order.
  [[nodiscard]] std::vector<ActivationSummary> list_admitted(Step step) const;
  /// Null if there is none.
  [[nodiscard]] const Activation* find_oldest_live() const;
  [[nodiscard]] StepProgress& get_progress(Step step) { return step_progress_[step]; }
  [[nodiscard]] std::map<Step, StepProgress>& get_step_progress() { return step_progress_; }
  /// True if no live activation, or successor of one, has yet to contribute to `key`.
  [[nodiscard]] bool have_all_contributed(ReductionKey key) const;

 private:
  [[nodiscard]] bool admit_to_step(const Activation& activation);
  void finish_in_step(Activation& activation);
  void remove_live(Activation& activation);

  std::deque<Activation> pool_;
  std::vector<Activation*> unused_;
  std::vector<Activation*> live_;
  absl::flat_hash_map<std::pair<PatchId, Step>, Activation*> live_by_id_;
  std::map<Step, StepProgress> step_progress_;
};

}  // namespace nudge
