// One patch's progress through the stages of a step. It knows nothing of where inputs come from or outputs go.
#pragma once

#include <cstdint>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "base/partial_reduction.h"
#include "base/patch_message.h"
#include "base/step_mark.h"
#include "graph/patch_state.h"
#include "graph/stage_graph.h"
#include "graph/step_declarations.h"

namespace nudge {

/// What a finished task produced.
struct TaskOutputs {
  std::vector<PatchMessage> messages;
  std::vector<Contribution> contributions;
  NUDGE_FIELDS(messages, contributions)
};

struct StepEnd {
  bool continues = false;  ///< False if the patch retired.
  std::vector<PatchState> spawned;
  StepMark mark = StepMark::kNone;  ///< If there is one, the caller adds its create_mark_contribution.
};

/// A necessary condition for messages alone to make a task ready.
struct MessageWait {
  [[nodiscard]] bool may_include(const PatchMessage& message) const {
    return message.destination.step == step && min_tag <= message.tag && message.tag <= max_tag;
  }

  Step step;
  MessageTag min_tag = ~MessageTag{0};
  MessageTag max_tag = 0;
  std::uint32_t message_count = ~0U;  ///< Of those that it may include.
};

/// Methods that call the application throw Error that names the patch, step and task. Only prepare_task and run_task
/// are thread-safe: for different tasks, and concurrently with the methods that deliver inputs or complete other tasks.
class PatchExecution {
 public:
  /// Copying this much takes about 1% of a task of 0.2 ms.
  static constexpr std::uint64_t kMaxBackupBytes = 64 << 10;

  PatchExecution() = default;
  explicit PatchExecution(PatchState state) : state_(std::move(state)) {}

  [[nodiscard]] ActivationId get_id() const { return {state_.get_id(), step_}; }
  [[nodiscard]] StageInfo get_stage_info() const {
    return {state_.get_id(), step_, stage_index_, state_.get_descriptor()};
  }
  [[nodiscard]] PatchState& get_state() { return state_; }
  [[nodiscard]] const PatchState& get_state() const { return state_; }
  [[nodiscard]] const StageGraph& get_graph() const { return graph_; }
  [[nodiscard]] bool has_stage() const { return has_stage_; }
  [[nodiscard]] bool is_stage_done() const { return unfinished_task_count_ == 0; }
  [[nodiscard]] bool is_task_done(TaskIndex task) const { return is_task_done_[task] != 0; }
  [[nodiscard]] bool is_task_ready(TaskIndex task) const { return blocker_counts_[task] == 0 && !is_task_done(task); }
  [[nodiscard]] bool has_reduction(std::size_t await_index) const { return reductions_[await_index].is_filled; }

  void begin_step(Step step);
  void begin_stage(const Application& application);
  /// Makes a decoded execution usable, by building its stage again. An audit passes its `poison`, which fills the
  /// bytes next to the encoded ranges. The rest of a large block is then zeros that take no memory.
  void adopt_decoded(const Application& application, std::optional<std::byte> poison = std::nullopt);
  /// Unshares the blocks that unfinished tasks write. Needed after the execution was encoded.
  void prepare_writes();
  /// Encodes the execution with only the inputs of the ready `tasks`. No task may be running.
  [[nodiscard]] BufferChain encode_for_tasks(std::span<const TaskIndex> tasks);
  /// The same for one task that is ready or has started, while others run and inputs arrive. It copies the ranges that
  /// the task declares, or their whole blocks, in which the bytes that other tasks write may be torn.
  [[nodiscard]] BufferChain encode_task_snapshot(TaskIndex task, bool copies_whole_blocks) const;
  /// Returns nothing if another stage follows.
  [[nodiscard]] std::optional<StepEnd> finish_stage(const Application& application);
  /// After finish_stage has returned `step_end`. `token` is the patch's at the start of the step.
  void add_to_summary(const Token& token, const StepEnd& step_end, StepSummary& summary) const;

  /// Takes the payload, or returns false if no task of this stage receives it. Appends the tasks that become ready.
  /// A duplicate is ignored, but throws Error if it differs from an original that is still held.
  bool deliver_message(PatchMessage& message, std::vector<TaskIndex>& ready_tasks);
  /// True if an earlier stage of this step has received `message`. deliver_message accepts and ignores such a one.
  [[nodiscard]] bool is_repeated(const PatchMessage& message) const;
  /// True if a task of this stage receives `message`.
  [[nodiscard]] bool is_received_in_stage(const PatchMessage& message) const;
  [[nodiscard]] bool has_message(std::size_t receive_index) const { return messages_[receive_index].is_filled; }
  /// Only for describing the inputs that are still missing.
  void mark_as_arrived(const PatchMessage& message);
  [[nodiscard]] MessageWait get_message_wait() const;
  /// `values` holds doubles.
  void deliver_reduction(std::size_t await_index, const Buffer& values, std::vector<TaskIndex>& ready_tasks);

  /// Allocates the scratch blocks that `task` is the first to access, and clears its parts of them.
  void prepare_task(TaskIndex task);
  /// Appends to `outputs`. With `poison`, unwritten payload bytes have that value. See InputBackup for
  /// `max_backup_bytes`.
  void run_task(const Application& application, TaskIndex task, TaskOutputs& outputs,
                std::optional<std::byte> poison = std::nullopt, std::uint64_t max_backup_bytes = kMaxBackupBytes);
  void complete_task(TaskIndex task, std::vector<TaskIndex>& ready_tasks);

  /// Hashes what `task` declared as written, and its outputs.
  [[nodiscard]] Hash128 hash_task_effects(TaskIndex task, const TaskOutputs& outputs) const;
  [[nodiscard]] std::string describe_task(const Application& application, TaskIndex task) const;
  /// Appends the patch, step and stage to `function_name`.
  [[nodiscard]] std::string describe_call(const Application& application, std::string_view function_name) const;
  /// Says which messages and reductions the first waiting task lacks. Empty if no task lacks any.
  [[nodiscard]] std::string describe_missing_inputs(const Application& application) const;
  [[nodiscard]] bool is_awaiting_message() const;
  [[nodiscard]] bool is_awaiting_reduction() const;
  [[nodiscard]] std::uint64_t count_input_bytes() const;

  NUDGE_FIELDS(state_, step_, stage_index_, output_token_, has_merge_target_, mark_, has_stage_, is_task_done_,
               is_scratch_allocated_, messages_, reductions_, declarations_, verified_bytes_, block_pieces_)

 private:
  friend class RunningTask;
  friend class FinishingStage;

  struct Input {
    bool is_filled = false;
    Token token;
    Buffer payload;  ///< Of a message, released when its task is done.
    NUDGE_FIELDS(is_filled, token, payload)
  };

  /// Replaces a large block of which the tasks of encode_for_tasks read little. Its other bytes are then undefined.
  struct BlockPiece {
    BlockId block = 0;
    std::uint64_t block_bytes = 0;
    std::uint64_t offset = 0;
    Buffer data;
    NUDGE_FIELDS(block, block_bytes, offset, data)
  };

  /// Keeps the execution copyable. A copy is unlocked.
  struct ScratchMutex : std::mutex {
    ScratchMutex() = default;
    ScratchMutex(const ScratchMutex& /*other*/) noexcept {}
    ScratchMutex& operator=(const ScratchMutex& /*other*/) noexcept { return *this; }  // NOLINT(cert-oop54-cpp)
  };

  void build_graph(const Application& application);
  void unpack_block_pieces(std::optional<std::byte> poison);
  void count_blockers();
  void release_blocker(TaskIndex task, std::vector<TaskIndex>& ready_tasks);
  void settle_tokens();
  [[nodiscard]] std::span<const double> find_reduction(ReductionKey key, IndexRange awaits) const;
  /// Throws Error if a block that the stage read differs from its stored hashes. Complements the sample of InputGuard.
  void verify_large_inputs(const Application& application);
  /// Differs between patches and stages, and increases by 1 with each step.
  [[nodiscard]] std::uint64_t get_sample_seed() const {
    return mix_bits(state_.get_id().value + mix_bits(stage_index_)) + step_.value;
  }

  PatchState state_;
  Step step_;
  std::uint32_t stage_index_ = 0;
  /// What this patch passes to its successors: its own token and inherited ones, less what it gave to a merge target.
  Token output_token_;
  bool has_merge_target_ = false;
  StepMark mark_ = StepMark::kNone;
  bool has_stage_ = false;
  SmallVector<std::uint8_t, 16> is_task_done_;
  SmallVector<std::uint8_t, 16> is_scratch_allocated_;
  SmallVector<Input, 6> messages_;    ///< By index in StageGraph::get_receives.
  SmallVector<Input, 4> reductions_;  ///< By index in StageGraph::get_awaits.
  StepDeclarations declarations_;
  std::uint64_t verified_bytes_ = 0;      ///< By verify_large_inputs in this step.
  std::vector<BlockPiece> block_pieces_;  ///< Only while encoded.

  StageGraph graph_;
  SmallVector<std::uint32_t, 4> blocker_counts_;  ///< Unfinished predecessors and missing inputs.
  std::uint32_t unfinished_task_count_ = 0;
  std::uint32_t missing_reduction_count_ = 0;  ///< The unfilled reductions_.
  ScratchMutex scratch_mutex_;
};

/// Describes a few of the waiting `executions`, one per line. Those of the earliest stage that lack a message come
/// first, because the others are more likely to be held up by them.
[[nodiscard]] std::string describe_waits(const Application& application, std::vector<PatchExecution> executions);

}  // namespace nudge
