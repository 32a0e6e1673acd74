// A node's shards: which one has each patch, what waits for it, and which worker runs it.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>
#include <memory>
#include <vector>

#include "engine/shard.h"

namespace nudge {

/// There is one shard per worker, for a range of patch ids. A worker keeps its shard as long as that has work. All
/// methods are called under the node lock.
class ShardScheduler {
 public:
  /// Returns null if the result is not known yet.
  using ResultFinder = std::function<const ResolvedReduction*(ReductionKey)>;

  /// Calls `on_runnable` whenever get_runnable_count has increased.
  ShardScheduler(const Application& application, std::size_t worker_count, ResultFinder find_result,
                 std::function<void()> on_runnable);

  [[nodiscard]] bool has_patch(PatchId patch) const { return entries_.contains(patch); }
  /// has_patch is false for the patch. `live` are the node's activations, from whose loads the id ranges are computed
  /// again whenever as many patches have been added.
  void add_patch(std::unique_ptr<ShardPatch> patch, std::span<Activation* const> live);
  /// Returns false, without taking the message, unless a shard runs its destination.
  bool deliver_message(PatchMessage& message);
  /// Call when the ResultFinder has more results.
  void deliver_results();
  /// The present patches leave their shards after `step` at the latest.
  void limit_last_step(Step step);

  /// Returns null if no shard can run.
  [[nodiscard]] Shard* begin_slice(std::size_t worker_index, const SliceLimits& limits);
  /// Forgets the patches that have left. The effects are valid until the next begin_slice.
  [[nodiscard]] ShardEffects& end_slice(std::size_t worker_index);
  /// After end_slice: lends queued patches of the worker's shard to shards without work, for idle workers to run.
  void lend_patches(std::size_t worker_index, std::size_t idle_worker_count);

  /// The shards that have work, and no worker.
  [[nodiscard]] std::size_t get_runnable_count() const { return runnable_slots_.size(); }
  [[nodiscard]] bool has_running_shard() const;
  [[nodiscard]] bool is_awaiting_reduction() const;

 private:
  enum class State : std::uint8_t { kIdle, kRunnable, kRunning };
  struct Slot {
    std::unique_ptr<Shard> shard;
    State state = State::kIdle;
    bool is_awaiting_reduction = false;
    ShardEvents events;
  };
  struct Entry {
    std::unique_ptr<ShardPatch> patch;
    Slot* home = nullptr;
    // Copies, because another worker has the patch in its cache.
    Step first_step;
    Step last_step;
  };

  void compute_ranges(std::span<Activation* const> live);
  void collect_results(Slot& slot);
  void make_runnable(Slot& slot);

  ResultFinder find_result_;
  std::function<void()> on_runnable_;
  std::vector<Slot> slots_;
  std::vector<Slot*> worker_slots_;  ///< By worker, the one that it ran last.
  std::vector<Slot*> runnable_slots_;
  absl::flat_hash_map<PatchId, Entry> entries_;
  std::vector<PatchId> range_starts_;  ///< Of the shards after the first.
  std::size_t additions_until_new_ranges_ = 0;
};

}  // namespace nudge
