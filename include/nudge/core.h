// The core API: patches, stages, tasks, messages and exact reductions, independent of any mesh.
//
// In each step a patch runs a sequence of stages. For each stage the runtime calls Application::build_stage, runs the
// tasks as their inputs arrive, then calls Application::finish_stage. All three must be deterministic functions of
// their argument: no I/O, no MPI, no hidden state. They may run on any node and thread, and more than once.
#pragma once

#include <array>
#include <chrono>
#include <cstdint>
#include <functional>
#include <limits>
#include <map>
#include <span>
#include <string>
#include <type_traits>
#include <vector>

#include "nudge/types.h"

namespace nudge {

/// Index of a byte block within its patch, below kMaxBlockCount. Blocks are aligned to 64 bytes.
using BlockId = std::uint32_t;
inline constexpr BlockId kMaxBlockCount = 256;

/// Distinguishes the messages that one patch sends to another within a step. Include the stage and the retry attempt.
using MessageTag = std::uint64_t;

/// A part of a block. The default is the whole block, whatever its size.
struct ByteRange {
  std::uint64_t offset = 0;
  std::uint64_t size = std::numeric_limits<std::uint64_t>::max();
};

enum class Lifetime : std::uint8_t {
  kPersistent,  ///< Part of the step's output: stored, and available to later steps.
  kStep,        ///< Discarded at the end of the step.
};

/// kSum is exact and rounded once. kMin and kMax return NaN if any value is NaN, and order -0 below +0.
enum class ReductionOperator : std::uint8_t { kSum, kMin, kMax };

/// Names a global reduction. Every patch of `step` contributes to it exactly once.
struct ReductionKey {
  Step step;
  std::uint64_t round = 0;

  friend constexpr auto operator<=>(const ReductionKey&, const ReductionKey&) = default;
  template <typename Archive>
  void serialize(Archive& archive) {
    archive(step, round);
  }
};

/// A task of step t may await the persistent reductions of steps t - kMaxReductionLag to t.
inline constexpr std::uint64_t kMaxReductionLag = 4;

/// Reserved. A step in which the patches call StageOutcome::keep_step, or end_run, has the persistent result 1 in the
/// respective round.
inline constexpr std::uint64_t kKeepStepRound = 0xffff'ffff'ffff'f000;
inline constexpr std::uint64_t kEndRunRound = kKeepStepRound + 1;

enum class TaskKind : std::uint8_t {
  kCompute,        ///< Application work: measured, balanced between nodes and counted in task_cpu_s.
  kCommunication,  ///< Microseconds of packing or bookkeeping: runs before any compute task and counts as overhead.
};

/// What identifies one stage of one patch.
struct StageInfo {
  PatchId patch;
  Step step;
  std::uint32_t stage_index = 0;  ///< Counts this patch's stages within the step, from 0.
  ConstBytes descriptor;          ///< Small application-defined bytes, frozen during the stage.
};

/// Declares the tasks of one stage. Each declaration applies to the task added last. A task runs after the earlier
/// tasks whose block accesses conflict with its own, so the result equals that of running them in the order added.
class StageBuilder {
 public:
  /// Adds a task. `kernel` and `argument` are passed to run_task, and key the task's cost history within the patch.
  virtual StageBuilder& add_task(std::uint32_t kernel, std::uint64_t argument = 0,
                                 TaskKind kind = TaskKind::kCompute) = 0;
  virtual StageBuilder& reads(BlockId block, ByteRange range = {}) = 0;
  /// Declares read and write access. Only the chunks that a step declares as written are stored again.
  virtual StageBuilder& writes(BlockId block, ByteRange range = {}) = 0;
  /// As writes, but may run in parallel with other writes_disjoint tasks, which must touch other bytes.
  virtual StageBuilder& writes_disjoint(BlockId block, ByteRange range = {}) = 0;
  /// As writes with allocate_scratch, but the bytes are uninitialized: the task must fill them completely. No earlier
  /// task of the stage may access `block`.
  virtual StageBuilder& creates(BlockId block, std::uint64_t size_bytes) = 0;
  /// Waits for a message of this step. Several tasks of one stage may receive the same message.
  virtual StageBuilder& receives(PatchId source, MessageTag tag) = 0;
  virtual StageBuilder& sends(PatchId destination, MessageTag tag) = 0;
  /// As sends, and makes `merge_target` account for this patch, which must retire at the end of the step.
  virtual StageBuilder& sends_to_merge_target(PatchId merge_target, MessageTag tag) = 0;
  virtual StageBuilder& awaits(ReductionKey key) = 0;
  /// Contributes to the reduction `round` of this step. Only a kPersistent result can be awaited by later steps.
  virtual StageBuilder& contributes(std::uint64_t round, ReductionOperator op, Lifetime lifetime) = 0;

  /// Replaces `block` by `size_bytes` zero bytes with Lifetime::kStep, just before the first task of this stage that
  /// accesses it. Until then it takes no memory and does not travel with the patch. Applies to the whole stage.
  virtual void allocate_scratch(BlockId block, std::uint64_t size_bytes) = 0;

 protected:
  ~StageBuilder() = default;
};

/// The inputs and outputs of one running task. An access that the task did not declare throws Error.
class TaskContext {
 public:
  [[nodiscard]] virtual const StageInfo& get_stage() const = 0;
  [[nodiscard]] virtual std::uint32_t get_kernel() const = 0;
  [[nodiscard]] virtual std::uint64_t get_argument() const = 0;

  [[nodiscard]] virtual ConstBytes read_block(BlockId block, ByteRange range = {}) const = 0;
  [[nodiscard]] virtual MutableBytes write_block(BlockId block, ByteRange range = {}) = 0;
  /// Keeps the common prefix and zero-fills the rest. Needs writes on the whole block.
  virtual MutableBytes resize_block(BlockId block, std::uint64_t size_bytes, Lifetime lifetime) = 0;

  /// The bytes are aligned to 8.
  [[nodiscard]] virtual ConstBytes receive(PatchId source, MessageTag tag) const = 0;
  /// Returns the uninitialized payload, to be filled completely. A declared message that is not sent is sent empty.
  [[nodiscard]] virtual MutableBytes send(PatchId destination, MessageTag tag, std::uint64_t size_bytes) = 0;

  [[nodiscard]] virtual std::span<const double> get_reduction(ReductionKey key) const = 0;
  /// Values are reduced by index. Omitted trailing values, or no call at all, contribute the identity.
  virtual void contribute(std::uint64_t round, std::span<const double> values) = 0;

 protected:
  ~TaskContext() = default;
};

/// Exclusive access to a patch's state while none of its tasks runs. A block that was never resized is empty.
/// Spans of one block alias each other. They are valid until the callback returns, the block's size changes, or
/// move_block replaces the block.
class PatchEditor {
 public:
  [[nodiscard]] virtual PatchId get_id() const = 0;
  [[nodiscard]] virtual ConstBytes get_descriptor() const = 0;
  /// Invalidates StageInfo::descriptor. A new size also invalidates the results of get_descriptor.
  virtual void set_descriptor(ConstBytes descriptor) = 0;
  [[nodiscard]] virtual ConstBytes read_block(BlockId block) const = 0;
  /// Cheaper than read_block, which copies a block that is still being stored.
  [[nodiscard]] virtual std::uint64_t get_block_size(BlockId block) const { return read_block(block).size(); }
  [[nodiscard]] virtual MutableBytes write_block(BlockId block, ByteRange range = {}) = 0;
  /// Keeps the common prefix and zero-fills the rest.
  virtual MutableBytes resize_block(BlockId block, std::uint64_t size_bytes, Lifetime lifetime) = 0;
  /// Moves the bytes of `source_block` of `source`, which may be this patch, without copying. It becomes empty.
  virtual void move_block(BlockId block, Lifetime lifetime, PatchEditor& source, BlockId source_block) = 0;

 protected:
  ~PatchEditor() = default;
};

/// Decides what follows a stage. If neither end_step nor retire is called, the patch runs another stage.
class StageOutcome {
 public:
  [[nodiscard]] virtual const StageInfo& get_stage() const = 0;
  [[nodiscard]] virtual PatchEditor& get_patch() = 0;
  /// The result of a reduction that a task of this stage awaited.
  [[nodiscard]] virtual std::span<const double> get_reduction(ReductionKey key) const = 0;

  /// Ends the step. The patch continues in the next step.
  virtual void end_step() = 0;
  /// Ends the step and the patch. It must have spawned a patch, or have used sends_to_merge_target in this step.
  virtual void retire() = 0;
  /// Creates an empty patch that exists from the next step. Needs end_step or retire. No other patch of the next step
  /// may have this id.
  virtual PatchEditor& spawn(PatchId id) = 0;

  // If one patch calls one of these in a step, every patch must call it, in any stage of that step.
  /// Commits, keeps and archives this step, whatever --commit-interval and the retention options are.
  virtual void keep_step() = 0;
  /// As keep_step, and the run finishes after this step.
  virtual void end_run() = 0;

 protected:
  ~StageOutcome() = default;
};

/// Ids from `first` to `last`, both included.
struct PatchRange {
  PatchId first;
  PatchId last;

  template <typename Archive>
  void serialize(Archive& archive) {
    archive(first, last);
  }
};
inline constexpr PatchRange kAllPatches{{0}, {std::numeric_limits<std::uint64_t>::max()}};

using TilePosition = std::array<std::uint64_t, 3>;

/// For a block that is an array of doubles: the distances in values between neighbors. Zero if there is no such axis.
struct BlockLayout {
  std::uint64_t row_stride = 0;
  std::uint64_t plane_stride = 0;
};

/// Converts the state of another build or input, for --from. An empty function leaves its part unchanged. Both must be
/// deterministic, and are called concurrently.
struct Continuation {
  /// The persistent results of one step, by round.
  using Reductions = std::map<std::uint64_t, std::vector<double>>;

  /// Fills the empty `patch`, for example by moving blocks from `former`, which has the same id.
  std::function<void(PatchEditor& former, PatchEditor& patch)> convert_patch;
  /// The result must have every round that a later step awaits.
  std::function<Reductions(const Reductions& former)> convert_reductions;
};

/// A simulation. Its methods are called concurrently. Read-only tables are members, loaded once per node.
class Application {
 public:
  virtual ~Application() = default;

  /// Every setting that affects the output, by name. A node or a resumed run with other values is refused.
  [[nodiscard]] virtual std::map<std::string, std::string> get_configuration() const = 0;
  /// The number of steps to run unless --steps is given.
  [[nodiscard]] virtual std::uint64_t get_step_count() const = 0;
  [[nodiscard]] virtual std::string get_kernel_name(std::uint32_t kernel) const = 0;
  /// The name of a block in error messages, such as that of the field which it holds. Empty if it has none.
  [[nodiscard]] virtual std::string get_block_name(BlockId /*block*/) const { return {}; }
  /// A hint that lets storage compress the block better. It never changes the output.
  [[nodiscard]] virtual BlockLayout get_block_layout(BlockId /*block*/) const { return {}; }
  /// The coordinates of a patch in error messages, such as "level 2, cells [64, 96) x [0, 32)". Empty if it has none.
  [[nodiscard]] virtual std::string describe_patch(PatchId /*patch*/, ConstBytes /*descriptor*/) const { return {}; }
  /// Printed when a run starts, such as a setting that makes it slow.
  [[nodiscard]] virtual std::vector<std::string> list_warnings() const { return {}; }

  [[nodiscard]] virtual std::uint64_t get_initial_patch_count() const = 0;
  /// Must increase strictly with `index`.
  [[nodiscard]] virtual PatchId get_initial_patch_id(std::uint64_t index) const = 0;
  virtual void initialize_patch(PatchEditor& patch) const = 0;
  /// For an initial state that is read from files. Returns text that changes if they do, or nothing if the steps after
  /// `step` need none of them. Throws Error if they are unusable. A node whose text differs from the run's is refused.
  [[nodiscard]] virtual std::string check_initial_data(Step /*step*/) const { return {}; }
  /// For --from. Gets the get_configuration of the source, and throws Error if its state is unusable.
  [[nodiscard]] virtual Continuation plan_continuation(
      const std::map<std::string, std::string>& /*former_configuration*/) const {
    return {};
  }

  // A tile is a range of ids whose patches are close in space. Tiles lie in a grid, where those that exchange messages
  // should be adjacent. This is a hint for placement, and never changes the output. By default each initial patch and
  // the ids up to the next one form a tile, and the grid is one row. Override all three methods or none.
  /// The number of tiles along each axis, at least 1.
  [[nodiscard]] virtual TilePosition get_tile_grid() const;
  [[nodiscard]] virtual TilePosition get_tile_position(PatchId patch) const;
  /// The ids for which get_tile_position returns `position`.
  [[nodiscard]] virtual PatchRange get_tile_patches(const TilePosition& position) const;

  virtual void build_stage(const StageInfo& stage, StageBuilder& builder) const = 0;
  virtual void run_task(TaskContext& task) const = 0;
  virtual void finish_stage(StageOutcome& outcome) const = 0;
};

/// Under `simulate`, charges `cpu_time` to the calling task's virtual core and returns true, so that a synthetic
/// kernel can skip its busy work. Everywhere else it does nothing and returns false.
bool charge_simulated_time(std::chrono::nanoseconds cpu_time);

/// True under `reference --check`, on every thread, so that a library can run costly checks of its own.
[[nodiscard]] bool is_check_mode();

/// Marks a short part of a compute task, such as unpacking halos, that counts as overhead and not in task_cpu_s.
/// Must not be nested.
class OverheadScope {
 public:
  OverheadScope();
  OverheadScope(const OverheadScope&) = delete;
  OverheadScope& operator=(const OverheadScope&) = delete;
  ~OverheadScope();

 private:
  std::chrono::steady_clock::time_point start_time_;
};

/// Views bytes as an array of a trivially copyable T.
template <typename T, typename Byte>
[[nodiscard]] auto view_as(std::span<Byte> bytes) {
  static_assert(std::is_trivially_copyable_v<T>);
  using Element = std::conditional_t<std::is_const_v<Byte>, const T, T>;
  return std::span<Element>(reinterpret_cast<Element*>(bytes.data()), bytes.size() / sizeof(T));
}

}  // namespace nudge
