// Runs a set of light patches without the node lock: events in, effects out.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>
#include <optional>
#include <variant>
#include <vector>

#include "collective/reducer.h"
#include "engine/finished_step.h"
#include "engine/kernel_times.h"
#include "engine/step_failure.h"
#include "engine/trace_recorder.h"
#include "engine/visit_queue.h"
#include "platform/call_scope.h"
#include "platform/executor.h"
#include "routing/route_batcher.h"

namespace nudge {

/// What has happened since a shard's last slice began.
struct ShardEvents {
  std::vector<ShardPatch*> added_patches;     ///< New ones, and lent ones that have come back.
  std::vector<ShardPatch*> borrowed_patches;  ///< Of other shards, for one visit.
  std::vector<PatchMessage> messages;
  std::vector<ResolvedReduction> results;

  [[nodiscard]] bool is_empty() const {
    return added_patches.empty() && borrowed_patches.empty() && messages.empty() && results.empty();
  }
};

struct SliceLimits {
  /// No later step starts in this slice.
  Step newest_step;
  /// A patch leaves the shard instead of starting a later step.
  Step window_limit;
  bool is_traced = false;
};

/// What one slice of a shard has produced.
struct ShardEffects {
  struct SentMessage {
    PatchMessage message;
    bool is_deferrable = false;  ///< See Router::send_message.
  };
  /// The activation has finished a step that is not stored, and has begun the next one with the same token.
  struct ContinuedStep {
    AppliedWork work;
  };
  struct Progress {
    Activation* activation = nullptr;
    /// With a FinishedStep, the activation has left the shard.
    std::variant<Contribution, ContinuedStep, FinishedStep> change;
  };

  void clear();

  std::vector<Progress> progress;                  ///< In order.
  StepSummaries summaries;                         ///< Of the continued steps.
  std::vector<SentMessage> sent_messages;          ///< To activations outside the shard.
  std::vector<PatchMessage> undelivered_messages;  ///< Reached this node for patches that have left the shard.
  std::vector<ShardPatch*> returned_patches;       ///< Borrowed ones whose visit has ended.
  std::vector<StepFailure> failures;
  KernelTimes kernel_times;  ///< Of the compute tasks.
  std::uint64_t reexecuted_task_count = 0;
  StagePosition newest_stage;  ///< Of the compute tasks.
  /// Without start times. The end time is the CPU time.
  std::vector<TracedJob> traced_jobs;
};

/// A worker *visits* a patch: it runs its tasks, stages and steps back to back until an input is missing, so the patch
/// is loaded into the cache once. Messages within the shard are delivered directly. As a Job, a shard runs one *slice*
/// of visits. The other methods may be called only between slices.
class Shard final : public Job {
 public:
  /// The effects of a slice become visible at its end. See journal/shards.md.
  static constexpr Duration kSliceTime = std::chrono::microseconds(250);

  explicit Shard(const Application& application) : application_(application) {}

  /// Leaves `events` empty.
  void begin_slice(ShardEvents& events, const SliceLimits& limits);
  [[nodiscard]] ShardEffects& get_effects() { return effects_; }

  [[nodiscard]] bool has_work() const { return visited_ != nullptr || queue_.get_size() > 0 || !borrowed_.empty(); }
  [[nodiscard]] std::size_t get_queued_count() const { return queue_.get_size(); }
  /// Gives up the queued patch that it would visit last, until that is among the added_patches.
  [[nodiscard]] ShardPatch& lend_patch();
  /// By the key of each result that it lacks, the patches that wait for it.
  [[nodiscard]] const std::map<ReductionKey, std::vector<PatchId>>& get_waiters() const { return waiters_; }

  void prepare() override;
  /// A part is one compute task, or everything between two of them.
  void run() override;
  [[nodiscard]] bool advance(Duration cpu_time) override;
  [[nodiscard]] bool is_measured() const override { return is_compute_part_; }
  /// Empty unless a task is running. Safe during a slice.
  [[nodiscard]] std::string describe_current_task() const;

 private:
  void add_patch(ShardPatch& patch);
  void add_result(ResolvedReduction result);
  /// Returns false, without taking the message, unless the shard runs its destination.
  bool deliver_message(PatchMessage& message);
  void deliver_to_patch(ShardPatch& patch, PatchMessage& message);
  void fill_reductions(ShardPatch& patch);
  void queue_if_ready(ShardPatch& patch);

  [[nodiscard]] bool begin_visit();
  /// Runs one communication task or stage change, selects a compute task, or ends the visit.
  void continue_visit();
  void end_visit();
  void begin_stage();
  void finish_task(TaskIndex task);
  void finish_step();
  void release_patch();
  void trace_job(JobKind kind, std::uint32_t kernel = 0, Duration cpu_time = {});
  /// Reports an exception of `function` as the failure of the patch's step.
  template <typename Function>
  void call_for_patch(ShardPatch& patch, Function function);

  const Application& application_;
  absl::flat_hash_map<PatchId, ShardPatch*> patches_;
  VisitQueue queue_;
  std::vector<ShardPatch*> borrowed_;
  std::vector<ResolvedReduction> results_;  ///< The most recently requested ones.
  std::map<ReductionKey, std::vector<PatchId>> waiters_;

  ShardPatch* visited_ = nullptr;
  bool is_visit_borrowed_ = false;
  std::optional<TaskIndex> selected_task_;  ///< A prepared compute task that has not run.
  std::optional<TaskIndex> executed_task_;  ///< A compute task that has run, and whose outputs_ are not passed on.
  TaskOutputs outputs_;

  std::atomic<CallSlot*> call_slot_ = nullptr;  ///< Of the thread that runs the slice.
  ShardEvents events_;
  SliceLimits limits_;
  ShardEffects effects_;
  Duration remaining_time_{};
  bool is_compute_part_ = false;
};

}  // namespace nudge
