// The activations that this node holds: unfinished ones, and what remains of finished ones until their step commits.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <map>
#include <vector>

#include "engine/activation.h"
#include "storage/storage.h"

namespace nudge {

struct ActivationSummary {
  ActivationId id;
  Token token;
  Hash128 input_hash;
  NUDGE_FIELDS(id, token, input_hash)
};

/// An encoded ActivationState that left this node. Recovery resumes it if no survivor holds the activation.
struct ActivationSnapshot {
  ActivationSummary summary;
  std::uint32_t move_count = 0;
  BufferChain encoded_state;
  NodeId recipient;  ///< Zero if unknown.
};

/// This node's part in one uncommitted step.
struct StepProgress {
  std::size_t live_count = 0;
  /// By reduction round, how many of the live activations have contributed.
  absl::flat_hash_map<std::uint64_t, std::size_t> contributor_counts;

  std::vector<ActivationSummary> finished;
  std::vector<PatchMessage> sent_messages;                    ///< By the finished activations.
  std::vector<std::pair<Contribution, Token>> contributions;  ///< Likewise.
  std::map<PatchId, ActivationSnapshot> snapshots;

  FinishedWork unreported_work;  ///< Of all steps that commit with this one.
  /// The persistent reductions that commit with this step, once an activation has finished.
  std::vector<ReductionKey> commit_reductions;
  bool is_released = false;
  bool is_policy_notified = true;
  bool is_storage_notified = true;
};

class ActivationTable {
 public:
  /// Returns an activation with `state` that is not yet live. Its address is valid for the life of the table.
  [[nodiscard]] Activation& allocate(ActivationState state);
  /// `activation` is not live.
  void release(Activation& activation);

  /// Returns false if an activation with the same id is live.
  [[nodiscard]] bool add_live(Activation& activation);
  void remove_live(Activation& activation);
  /// Removes a live activation, and moves what recovery may need into its step's progress.
  void move_to_finished(Activation& activation);
  void retain_snapshot(const ActivationState& state, BufferChain encoded_state, NodeId recipient = {});
  void count_contribution(ReductionKey key) { ++get_progress(key.step).contributor_counts[key.round]; }
  void drop_steps_through(Step step);

  [[nodiscard]] Activation* find_live(ActivationId id) const {
    const auto found = live_by_id_.find(std::pair(id.patch, id.step));
    return found == live_by_id_.end() ? nullptr : found->second;
  }
  /// In an order that depends only on the sequence of calls.
  [[nodiscard]] const std::vector<Activation*>& get_live() const { return live_; }
  /// Calls `visit(activation)` in the order of get_live, and prefetches the scheduling state of the following ones.
  template <typename Visitor>
  void visit_live(Visitor visit) const {
    constexpr std::size_t kPrefetchDistance = 4;
    for (std::size_t index = 0; index < live_.size(); ++index) {
      if (index + kPrefetchDistance < live_.size()) live_[index + kPrefetchDistance]->prefetch_scheduling_state();
      visit(*live_[index]);
    }
  }
  /// Null if there is none.
  [[nodiscard]] const Activation* find_oldest_live() const;
  [[nodiscard]] StepProgress& get_progress(Step step) { return step_progress_[step]; }
  [[nodiscard]] std::map<Step, StepProgress>& get_step_progress() { return step_progress_; }
  /// True if no live activation, or successor of one, has yet to contribute to `key`.
  [[nodiscard]] bool have_all_contributed(ReductionKey key) const;

 private:
  std::deque<Activation> pool_;
  std::vector<Activation*> unused_;
  std::vector<Activation*> live_;
  absl::flat_hash_map<std::pair<PatchId, Step>, Activation*> live_by_id_;
  std::map<Step, StepProgress> step_progress_;
};

}  // namespace nudge
