// How many of a node's activations are in each step, and have contributed to each reduction.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <atomic>
#include <map>
#include <vector>

#include "engine/activation.h"

namespace nudge {

/// Thread-safe. Workers apply the changes of a whole batch at once, and may overtake each other: a patch can leave a
/// step before it is counted as having entered it. It is then still counted in an earlier step, so the oldest step is
/// never too new.
class StepCounts {
 public:
  class Changes {
   public:
    void add_activation(Step step) { ++find_step(step).live_count; }
    void remove_activation(Step step, bool is_finished);
    void add_contribution(ReductionKey key);
    [[nodiscard]] bool is_empty() const { return steps_.empty() && contributions_.empty(); }

   private:
    friend class StepCounts;
    struct StepChange {
      Step step;
      std::int64_t live_count = 0;
      std::int64_t finished_count = 0;
    };

    StepChange& find_step(Step step);

    std::vector<StepChange> steps_;
    std::vector<std::pair<ReductionKey, std::int64_t>> contributions_;
  };
  struct Progress {
    Step oldest_step;
    std::uint64_t version = 0;  ///< Changes whenever apply_changes returns true.
  };

  /// Empties `changes`. Returns true if they complete a step or a reduction on this node.
  bool apply_changes(Changes& changes);

  /// kMaxStep if no activation is live.
  [[nodiscard]] Step get_oldest_step() const { return oldest_step_.load(std::memory_order_relaxed); }
  [[nodiscard]] Progress get_progress() const;
  [[nodiscard]] std::size_t count_live_before(Step step) const;
  /// True if no live activation, or successor of one, has yet to contribute to `key`.
  [[nodiscard]] bool have_all_contributed(ReductionKey key) const;

 private:
  struct LiveStep {
    std::int64_t live_count = 0;
    std::int64_t finished_count = 0;
    absl::flat_hash_map<std::uint64_t, std::int64_t> contributor_counts;  ///< By reduction round.
  };

  alignas(kCacheLineBytes) mutable PollingLock lock_;
  std::map<Step, LiveStep> steps_;  ///< The first has a live activation.
  std::uint64_t version_ = 0;
  std::atomic<Step> oldest_step_ = kMaxStep;
};

}  // namespace nudge
