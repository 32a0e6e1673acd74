// One patch's work in one step, on the node that holds it.
#pragma once

#include <algorithm>
#include <cstdint>
#include <vector>

#include "balancing/load_sampler.h"
#include "base/counters.h"
#include "base/prefetch.h"
#include "graph/patch_execution.h"
#include "scheduler/patch_cost.h"

namespace nudge {

/// Everything of an activation that travels with it. It changes nodes only before its first stage.
struct ActivationState {
  ActivationId id;
  Token token;              ///< At the start of the step.
  Hash128 input_hash;       ///< Of the previous step's record, or zero if that step is not stored.
  Step last_repeated_step;  ///< Of a re-run: the last step that the lost execution is taken to have begun.
  PatchExecution execution;
  std::vector<PatchMessage> inbox;  ///< For later stages.
  /// The persistent reductions of the earlier steps that commit together with this one.
  std::vector<ReductionKey> uncommitted_reductions;
  std::vector<PatchId> neighbors;
  Step neighbors_step;  ///< When `neighbors` was last taken from a stage's sends.
  PatchCost cost;
  PatchLoad load;
  NUDGE_FIELDS(id, token, input_hash, last_repeated_step, execution, inbox, uncommitted_reductions, neighbors,
               neighbors_step, cost, load)
};

struct Activation : ActivationState {
  enum class Phase : std::uint8_t {
    kGated,      ///< Its step may not start yet.
    kQueued,     ///< Waits for a worker to finish or begin a stage.
    kAdvancing,  ///< A worker owns `execution`.
    kInStage,
    kInShard,  ///< See ShardPatch.
  };
  struct TaskState {
    std::uint32_t compute_index = 0;  ///< Among the stage's compute tasks.
    std::uint32_t queue_entry = 0;    ///< The one valid entry of a queued compute task, or zero.
    float estimated_seconds = 0;      ///< Of that entry.
    bool is_compute = false;
    bool unblocks_remote_send = false;
    Duration ready_interior_time{};  ///< The engine's time in interior tasks when this one became ready.
  };

  [[nodiscard]] bool is_running() const {
    return phase == Phase::kAdvancing || phase == Phase::kInShard || running_task_count > 0;
  }
  void add_task_time(Duration cpu_time) {
    work += {.task_count = 1, .task_cpu_time = cpu_time};
    longest_task_time = std::max(longest_task_time, cpu_time);
  }
  void count_sent_message(const PatchMessage& message) {
    ++sent_message_count;
    work.halo_bytes += message.payload.size();
  }
  /// At the start of a step.
  void reset_measurements() {
    work = {};
    longest_task_time = {};
    sent_message_count = 0;
  }
  /// Takes the neighbors from the first stage of each step that sends anything.
  void update_neighbors();
  /// Loads what the start of a task needs: `id`, and the members from `cost` on.
  void prefetch_scheduling_state() const {
    prefetch_object(id);
    prefetch_bytes({reinterpret_cast<const std::byte*>(&cost), reinterpret_cast<const std::byte*>(this + 1)});
  }

  Phase phase = Phase::kGated;
  std::vector<Contribution> contributions;  ///< Retained until the step commits.
  AppliedWork work;                         ///< Without the remote bytes, which are counted as messages leave.
  Duration longest_task_time{};
  bool is_light = false;         ///< All tasks of its previous step on this node were short enough for a shard.
  std::uint64_t size_bytes = 0;  ///< Of the blocks at the start of the step.
  std::uint32_t sent_message_count = 0;
  std::uint32_t running_task_count = 0;
  SmallVector<TaskState, 4> tasks;
  std::uint64_t chunk_generation = 0;  ///< Storage::get_chunk_generation at the last record.
  std::uint64_t serial = 0;            ///< Changes when the activation leaves, which voids its queued work.
  std::size_t table_index = 0;
};

}  // namespace nudge
