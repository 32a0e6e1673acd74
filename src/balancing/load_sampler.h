// Measures what each patch costs, and collects the patches of the step that the balancer surveys.
#pragma once

#include <cstdint>
#include <functional>
#include <set>
#include <span>
#include <vector>

#include "base/patch_record.h"

namespace nudge {

/// A patch's measured cost per step. It travels with the patch, spawned patches inherit it, and it is never stored.
struct PatchLoad {
  float task_seconds = 0;  ///< A moving average.
  /// The cost of the patch's last move, less the task time since. The move is unprofitable while this is positive.
  float unamortized_seconds = 0;
  std::uint64_t last_record_bytes = 0;
  /// The smaller of the last two records, because the first record on a node also has the unchanged chunks.
  std::uint64_t changed_bytes = 0;

  void add_step(Duration task_cpu_time);
  void add_record(const PatchRecord& record);
  NUDGE_FIELDS(task_seconds, unamortized_seconds, last_record_bytes, changed_bytes)
};

/// A patch that starts the step after the surveyed one.
struct PatchSample {
  PatchId id;
  Token token;
  PatchLoad load;
  std::uint64_t size_bytes = 0;
  std::uint64_t halo_bytes = 0;  ///< Sent per step.
  std::uint64_t message_count = 0;
  std::vector<PatchId> neighbors;
  /// Its own neighbors are not known yet, so it has its parent's. About half of its halos go to its siblings instead.
  bool is_spawned = false;
};

class LoadSampler {
 public:
  /// `on_finished` is called whenever is_finished holds after update_progress.
  void set_handler(std::function<void()> on_finished) { on_finished_ = std::move(on_finished); }
  /// Discards the samples. No activation of `step` has finished yet.
  void begin_sampling(Step step);
  [[nodiscard]] Step get_step() const { return step_; }

  /// Adds an activation of get_step, which ended with `load`. Moves from `successors`.
  void add_activation(const PatchLoad& load, std::span<PatchSample> successors);
  void record_spawn(Step step);
  void update_progress(Step oldest_live_step);

  /// True if no activation up to get_step is live. More may still arrive from other nodes.
  [[nodiscard]] bool is_finished() const { return oldest_live_step_ > step_; }
  [[nodiscard]] std::span<const PatchSample> get_samples() const { return samples_; }
  /// The last two steps that ended with a spawn on this node.
  [[nodiscard]] const std::set<Step>& get_spawn_steps() const { return spawn_steps_; }
  /// Of the activations, as opposed to their successors.
  [[nodiscard]] double get_finished_task_seconds() const { return finished_task_seconds_; }

 private:
  std::function<void()> on_finished_;
  Step step_;
  Step oldest_live_step_;
  std::set<Step> spawn_steps_;
  std::vector<PatchSample> samples_;
  double finished_task_seconds_ = 0;
};

}  // namespace nudge
