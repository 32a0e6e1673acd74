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
#include "platform/polling_lock.h"
#include "scheduler/loan_history.h"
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
  LoanHistory loan_history;
  PatchCost cost;
  NUDGE_FIELDS(id, token, input_hash, last_repeated_step, execution, uncommitted_reductions, neighbors, neighbors_step,
               cost, load, loan_history)
};

/// Consecutive finished activations of a patch with one token. Only the first can have an input hash.
struct FinishedRange {
  Step first_step;
  Step last_step;
  Token token;
  Hash128 input_hash;
};

struct VisitList;

/// A patch that stays on the node keeps the object for its next step. Its members are accessed under `lock` or in a
/// SafePoint, except for those that a visit owns, and for the links of its VisitQueue.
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
    std::uint32_t queue_slot = 0;     ///< Of that entry.
    float estimated_seconds = 0;      ///< Of that entry.
    float successor_seconds = 0;      ///< Of the longest chain of tasks that depend on it.
    bool is_compute = false;
    bool unblocks_remote_send = false;
    Duration ready_interior_time{};  ///< The node's time in interior tasks when this one became ready.
  };
  /// Of one step.
  struct Measurements {
    void add_task_time(Duration cpu_time, Duration max_short_time) {
      work += {.task_count = 1, .task_cpu_time = cpu_time};
      if (cpu_time > max_short_time) long_task_time += cpu_time;
    }
    void add_messages(const std::vector<PatchMessage>& messages) {
      sent_message_count += messages.size();
      for (const PatchMessage& message : messages) work.halo_bytes += message.payload.size();
    }
    void merge_measurements(const Measurements& other) {
      work += other.work;
      long_task_time += other.long_task_time;
      sent_message_count += other.sent_message_count;
    }
    /// True if long tasks took at most a third of the time. Among thousands of short ones, some are interrupted.
    [[nodiscard]] bool is_light() const { return 3 * long_task_time <= work.task_cpu_time; }

    AppliedWork work;  ///< Without the remote bytes, which are counted as messages leave.
    Duration long_task_time{};
    std::uint64_t sent_message_count = 0;
  };

  [[nodiscard]] bool is_running() const { return phase == Phase::kVisited || running_task_count > 0; }
  /// The limit for a compute task of this stage that has taken `cpu_time`.
  [[nodiscard]] Duration get_max_short_time(Duration cpu_time) const {
    return cpu_time > max_split_task_time && has_split_stage() ? max_split_task_time : max_short_task_time;
  }
  /// True if the stage has several compute tasks that other workers could run at once.
  [[nodiscard]] bool has_split_stage() const;
  /// The compute task's share of the bytes that lending its whole stage would transfer.
  [[nodiscard]] double get_task_bytes(TaskIndex task) const {
    return cost.history[cost.stage_tasks[tasks[task].compute_index].history_index].transfer_bytes;
  }
  /// True if a lost node may have begun this step of the patch.
  [[nodiscard]] bool is_rerun() const { return last_repeated_step != Step{} && id.step <= last_repeated_step + 1; }
  [[nodiscard]] LoanKey get_loan_key(TaskIndex task) const {
    const StageGraph::Task& declared = execution.get_graph().get_tasks()[task];
    return {execution.get_stage_info().stage_index, {declared.kernel, declared.argument}};
  }
  [[nodiscard]] bool may_lend(TaskIndex task) const {
    return loan_history.is_empty() || loan_history.may_lend(get_loan_key(task), id.step);
  }
  /// For a patch that starts the next step: its own, or one that it has spawned.
  [[nodiscard]] PatchSample create_sample(const PatchState& patch, bool is_spawned = false) const {
    return {patch.get_id(),
            patch.get_token(),
            load,
            patch.get_size_bytes(),
            measurements.work.halo_bytes,
            measurements.sent_message_count,
            neighbors,
            is_spawned};
  }
  /// Takes the neighbors from the first stage of each step that sends anything.
  void update_neighbors();
  /// Loads what the start of a task needs: `id`, and the members from `cost` on.
  void prefetch_scheduling_state() const {
    prefetch_object(id);
    prefetch_bytes({reinterpret_cast<const std::byte*>(&cost), reinterpret_cast<const std::byte*>(this + 1)});
  }
  /// Loads what an estimate of the node's load needs.
  void prefetch_load_state() const {
    prefetch_object(load);
    prefetch_object(cost);
    __builtin_prefetch(&phase);
    __builtin_prefetch(&id);
  }
  void prefetch_delivery_state() const {
    __builtin_prefetch(&mailbox, 1);
    __builtin_prefetch(&lock, 1);
  }

  static constexpr std::uint8_t kNotQueued = 0xff;

  // The two cache lines that the delivery of a message uses.
  alignas(kCacheLineBytes) Mailbox mailbox;
  mutable PollingLock lock;
  std::uint32_t worker_index = 0;   ///< In whose queue its visits and tasks wait.
  Step current_step;                ///< Equals `id.step`.
  VisitList* visit_list = nullptr;  ///< Null unless it is in a VisitQueue, under whose lock these three are accessed.
  Activation* previous_in_list = nullptr;
  Activation* next_in_list = nullptr;
  std::uint64_t size_bytes = 0;      ///< Of the blocks at the start of the step.
  std::uint32_t port_count = 0;      ///< The messages that its stage receives.
  std::uint32_t max_port_count = 0;  ///< Of its stages on this node.
  Phase phase = Phase::kGated;
  std::uint8_t list_index = kNotQueued;  ///< In the VisitQueue. It stays set until the visit begins.
  bool runs_inline = false;              ///< Its visits run its compute tasks, which are never in the ready queue.
  bool is_on_border = false;             ///< A message of its last visit that sent any was not delivered directly.
  bool needs_ready_queue = false;        ///< For its next step, which is audited.
  bool is_unclassified = false;          ///< It has finished no step here, and may begin to run inline at any stage.

  Duration visit_time{};                      ///< Expected of its next visit that can compute.
  Duration max_short_task_time{};             ///< See Measurements::is_light.
  Duration max_split_task_time{};             ///< The same in a split stage.
  Step first_step;                            ///< It has had the same token on this node since then.
  Step last_step = kMaxStep;                  ///< The patch's next step after this one was admitted separately.
  SmallVector<ReductionKey, 2> awaited_keys;  ///< The results that its stage lacked after the last visit.
  Measurements measurements;

  // For the tasks of the ready queue.
  std::uint32_t running_task_count = 0;
  float stage_seconds = 0;  ///< Of its last stage with compute tasks. See ActivationTable::get_stage_seconds.
  SmallVector<TaskState, 4> tasks;
  std::vector<TaskIndex> finished_tasks;  ///< Those that the next visit completes.
  Measurements finished_measurements;     ///< Of those.
  Duration queued_interior_time{};        ///< The node's time in interior tasks when the last visit was queued.

  std::uint32_t searched_port_count = 0;  ///< Of its stage, in the router's backlog since its last visit.

  std::uint64_t chunk_generation = 0;  ///< Storage::get_chunk_generation at the last record.
  std::uint64_t serial = 0;            ///< Changes when the activation leaves, which voids references to it.
  std::size_t table_index = 0;
  std::vector<FinishedRange> finished_ranges;  ///< Before `first_step`. Some may be committed.
};

/// Void once the activation's serial differs.
struct ActivationReference {
  Activation* activation = nullptr;
  std::uint64_t serial = 0;
};

}  // namespace nudge
