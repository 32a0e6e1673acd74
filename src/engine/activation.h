// One patch's work in one step, on the node that holds it.
#pragma once

#include <algorithm>
#include <cstdint>
#include <limits>
#include <vector>

#include "balancing/load_sampler.h"
#include "base/counters.h"
#include "base/prefetch.h"
#include "engine/mailbox.h"
#include "scheduler/patch_cost.h"

namespace nudge {

inline constexpr Step kMaxStep{std::numeric_limits<std::uint64_t>::max()};

/// Everything of an activation that travels with it. It changes nodes only before its first stage.
struct ActivationState {
  /// Sets `id` and `token` from the patch in `execution`.
  void begin_step(Step step, const Hash128& record_hash);

  ActivationId id;
  Token token;              ///< At the start of the step.
  Hash128 input_hash;       ///< Of the record before Activation::first_step, or zero if that step is not stored.
  Step last_repeated_step;  ///< Of a re-run: the last step that the lost execution is taken to have begun.
  PatchLoad load;
  PatchExecution execution;
  /// The persistent reductions so far of the steps that commit together with this one.
  std::vector<ReductionKey> uncommitted_reductions;
  std::vector<PatchId> neighbors;
  Step neighbors_step;  ///< When `neighbors` was last taken from a stage's sends.
  PatchCost cost;
  NUDGE_FIELDS(id, token, input_hash, last_repeated_step, execution, uncommitted_reductions, neighbors, neighbors_step,
               cost, load)
};

struct VisitList;

/// A patch that stays on the node keeps the object for its next step.
struct Activation : ActivationState {
  enum class Phase : std::uint8_t {
    kGated,    ///< Its step may not start yet.
    kQueued,   ///< Waits for the visit that begins a stage.
    kVisited,  ///< A worker owns `execution`, `neighbors` and the measurements. `id` follows when the visit ends.
    kInStage,
  };
  struct TaskState {
    std::uint32_t compute_index = 0;  ///< Among the stage's compute tasks.
    std::uint32_t queue_entry = 0;    ///< The one valid entry of a queued compute task, or zero.
    float estimated_seconds = 0;      ///< Of that entry.
    float successor_seconds = 0;      ///< Of the longest chain of tasks that depend on it.
    bool is_compute = false;
    bool unblocks_remote_send = false;
    Duration ready_interior_time{};  ///< The node's time in interior tasks when this one became ready.
  };
  /// Of one step.
  struct Measurements {
    void add_task_time(Duration cpu_time) {
      work += {.task_count = 1, .task_cpu_time = cpu_time};
      longest_task_time = std::max(longest_task_time, cpu_time);
    }
    void add_messages(const std::vector<PatchMessage>& messages) {
      sent_message_count += messages.size();
      for (const PatchMessage& message : messages) work.halo_bytes += message.payload.size();
    }
    void merge_measurements(const Measurements& other) {
      work += other.work;
      longest_task_time = std::max(longest_task_time, other.longest_task_time);
      sent_message_count += other.sent_message_count;
    }

    AppliedWork work;  ///< Without the remote bytes, which are counted as messages leave.
    Duration longest_task_time{};
    std::uint64_t sent_message_count = 0;
  };

  [[nodiscard]] bool is_running() const { return phase == Phase::kVisited || running_task_count > 0; }
  /// Takes the neighbors from the first stage of each step that sends anything.
  void update_neighbors();
  /// Loads what the start of a task needs: `id`, and the members from `cost` on.
  void prefetch_scheduling_state() const {
    prefetch_object(id);
    prefetch_bytes({reinterpret_cast<const std::byte*>(&cost), reinterpret_cast<const std::byte*>(this + 1)});
  }
  void prefetch_delivery_state() const {
    __builtin_prefetch(&mailbox);
    __builtin_prefetch(&phase);
  }

  // The two cache lines that the delivery of a message uses.
  alignas(kCacheLineBytes) Mailbox mailbox;
  VisitList* visit_list = nullptr;  ///< Null unless it is in the VisitQueue.
  Activation* previous_in_list = nullptr;
  Activation* next_in_list = nullptr;
  std::uint32_t worker_index = 0;  ///< For whom its compute visits wait.
  std::uint32_t port_count = 0;    ///< The messages that its stage receives.
  Duration visit_time{};           ///< Expected of its next visit that can compute.
  Step first_step;                 ///< It has had the same token on this node since then.
  Step last_step = kMaxStep;       ///< The patch's next step after this one was admitted separately.
  Phase phase = Phase::kGated;
  bool runs_inline = false;          ///< Its visits run its compute tasks, which are never in the ready queue.
  bool is_on_border = false;         ///< A message of its last visit that sent any was not delivered directly.
  std::uint32_t max_port_count = 0;  ///< Of its stages on this node.

  SmallVector<ReductionKey, 2> awaited_keys;  ///< The results that its stage lacked after the last visit.
  Measurements measurements;
  std::uint64_t size_bytes = 0;  ///< Of the blocks at the start of the step.

  // For the tasks of the ready queue.
  std::uint32_t running_task_count = 0;
  float stage_seconds = 0;  ///< Of its last stage with compute tasks. See ActivationTable::get_stage_seconds.
  SmallVector<TaskState, 4> tasks;
  std::vector<TaskIndex> finished_tasks;  ///< Those that the next visit completes.
  Measurements finished_measurements;     ///< Of those.
  Duration queued_interior_time{};        ///< The node's time in interior tasks when the last visit was queued.

  std::uint64_t chunk_generation = 0;  ///< Storage::get_chunk_generation at the last record.
  std::uint64_t serial = 0;            ///< Changes when the activation leaves, which voids its queued work.
  std::size_t table_index = 0;
};

}  // namespace nudge
