// The activations that this node holds: unfinished ones, and what remains of finished ones until their step commits.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <map>
#include <mutex>
#include <vector>

#include "engine/activation.h"
#include "engine/step_counts.h"
#include "routing/router.h"

namespace nudge {

class SafePoint;

/// An activation is *admitted* if it is live or has finished here. The set of live activations changes only in a
/// SafePoint, so a thread that holds the node lock or a WorkerState::lock can look them up.
class ActivationTable {
 public:
  static constexpr std::size_t kMaxSampleCount = 16384;

  /// No activation with the same id is admitted. The address is valid for the life of the table.
  Activation& add_activation(const SafePoint& safe_point, ActivationState state);
  /// Finishes its step, unless it is gated: that one is then no longer admitted.
  ActivationState remove_activation(const SafePoint& safe_point, Activation& activation);
  /// Makes count_loan_bytes include a contribution of `size_bytes` to `round`.
  void set_contribution_bytes(const SafePoint& safe_point, std::uint64_t round, std::uint64_t size_bytes);

  // Under the activation's lock.
  /// Finishes the activation's step, and admits its next one, which is at most its last_step.
  void advance_step(Activation& activation, const Token& token, const Hash128& input_hash,
                    StepCounts::Changes& changes) const;
  /// Sets `size_bytes` from the patch's state.
  void update_size(Activation& activation);
  /// As count_transfer_bytes, plus the contributions of `tasks` at the size of the last ones to their rounds.
  [[nodiscard]] std::uint64_t count_loan_bytes(const Activation& activation, std::span<const TaskIndex> tasks) const;

  // Under the node lock.
  void drop_steps_through(Step step);
  [[nodiscard]] std::optional<ActivationSummary> find_admitted(ActivationId id) const;
  /// In id order.
  [[nodiscard]] std::vector<ActivationSummary> list_admitted(Step step) const;
  [[nodiscard]] std::uint64_t get_contribution_bytes(std::uint64_t round) const;

  /// Newest first. A patch has several only during a re-run.
  [[nodiscard]] std::span<Activation* const> find_patch(PatchId patch) const {
    const auto found = live_by_patch_.find(patch);
    return found == live_by_patch_.end() ? std::span<Activation* const>() : found->second;
  }
  /// Returns the newest of the results of find_patch up to `step`, with its lock held by `guard`, or else null.
  [[nodiscard]] static Activation* lock_predecessor(std::span<Activation* const> activations, Step step,
                                                    std::unique_lock<PollingLock>& guard) {
    for (Activation* live : activations) {
      guard = std::unique_lock(live->lock);
      if (live->current_step <= step) return live;
      guard.unlock();
    }
    return nullptr;
  }
  /// Outside a SafePoint, the result may leave `id.step` at any time.
  [[nodiscard]] Activation* find_live(ActivationId id) const;
  void prefetch_lookup(PatchId patch) const { live_by_patch_.prefetch(patch); }
  /// In an order that depends only on the sequence of calls.
  [[nodiscard]] const std::vector<Activation*>& get_live() const { return live_; }
  /// Estimates look at every this many of get_live, so that their time is bounded.
  [[nodiscard]] std::size_t get_sample_stride(std::size_t max_count = kMaxSampleCount) const {
    return 1 + (std::max<std::size_t>(live_.size(), 1) - 1) / max_count;
  }
  [[nodiscard]] std::vector<Activation*> sample_live(std::size_t max_count = kMaxSampleCount) const;
  /// Calls `visit(const Activation&)` for each of sample_live, and prefetches the scheduling state of the next ones.
  template <typename Visitor>
  void visit_sample(Visitor visit, std::size_t max_count = kMaxSampleCount) const {
    constexpr std::size_t kPrefetchDistance = 8;
    const std::vector<Activation*> sample = sample_live(max_count);
    for (std::size_t index = 0; index < sample.size(); ++index) {
      if (index + kPrefetchDistance < sample.size()) sample[index + kPrefetchDistance]->prefetch_load_state();
      visit(std::as_const(*sample[index]));
    }
  }

  // Thread-safe.
  [[nodiscard]] std::uint64_t get_live_bytes() const { return live_bytes_.load(std::memory_order_relaxed); }
  /// The sum over the live activations: about the task time of one stage of the node.
  [[nodiscard]] double get_stage_seconds() const { return stage_seconds_.load(std::memory_order_relaxed); }
  void add_stage_seconds(double seconds) { stage_seconds_.fetch_add(seconds, std::memory_order_relaxed); }
  [[nodiscard]] Step get_oldest_step() const { return counts_.get_oldest_step(); }
  [[nodiscard]] const StepCounts& get_counts() const { return counts_; }
  [[nodiscard]] StepCounts& get_counts() { return counts_; }

 private:
  void add_finished_range(Activation& activation, Step last_step) const;

  std::deque<Activation> pool_;
  std::vector<Activation*> unused_;
  std::vector<Activation*> live_;
  absl::flat_hash_map<PatchId, SmallVector<Activation*, 1>> live_by_patch_;
  absl::flat_hash_map<PatchId, SmallVector<FinishedRange, 1>> finished_by_patch_;  ///< Of removed activations.
  std::map<std::uint64_t, std::uint64_t> contribution_bytes_;  ///< By round, only for large contributions.
  std::atomic<Step> dropped_step_;
  std::atomic<std::uint64_t> live_bytes_ = 0;
  alignas(kCacheLineBytes) std::atomic<double> stage_seconds_ = 0;
  StepCounts counts_;
};

}  // namespace nudge
