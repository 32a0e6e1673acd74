// A simulation's fields, reductions and the list of operations that every patch interprets in each step.
#pragma once

#include <atomic>
#include <map>
#include <memory>
#include <mutex>
#include <string>
#include <vector>

#include "mesh/initial_data.h"
#include "mesh/operation.h"
#include "mesh/patch_data.h"
#include "mesh/reductions.h"
#include "mesh/stage_fields.h"
#include "mesh/topology.h"
#include "mesh/transfer.h"
#include "nudge/mesh.h"

namespace nudge::mesh {

inline constexpr int kMaxFieldCount = 60;
inline constexpr int kMaxReductionCount = 32;
inline constexpr int kMaxScalarCount = 32;
inline constexpr int kMaxLoopDepth = 4;
inline constexpr int kOperationBitCount = 12;
/// Per step. Turns a loop that runs no kernel and never ends into an error.
inline constexpr std::uint32_t kMaxBranchCount = 1 << 24;

struct ScalarSpec {
  std::string name;
  double initial_value = 0;
  std::optional<std::string> implicit_step;  ///< The name of one that advances this scalar as its time.
  bool is_restored_by_retry = false;         ///< True if such a step is inside add_retry.
};

/// Persistent blocks come first, so that a stored patch lists few empty ones: the payload, then field i at 1 + i.
inline constexpr BlockId kPayloadBlock = 0;
[[nodiscard]] constexpr BlockId get_current_block(Field field) { return 1 + field.index; }

/// A kernel number of the core API.
using TaskType = std::uint32_t;
using TaskFunction = std::function<void(const PatchStage&, TaskContext&)>;

/// The steps that end with a regrid.
struct RegridSchedule {
  [[nodiscard]] int count_regrids(Step first_step, int step_count) const;
  friend bool operator==(const RegridSchedule&, const RegridSchedule&) = default;

  std::uint32_t interval = 0;  ///< 0 if the mesh is not adaptive.
  std::uint32_t setup_step_count = 0;
};

struct Program {
  Program(int dimension_count, const MeshOptions& options)
      : topology(dimension_count, stage_fields.redirect_transforms(options)) {}

  /// Appends an operation within the constructs that are open.
  template <typename Type, typename... Arguments>
  Type& add_operation(Arguments&&... arguments) {
    return static_cast<Type&>(append_operation(std::make_unique<Type>(std::forward<Arguments>(arguments)...)));
  }
  Operation& append_operation(std::unique_ptr<Operation> operation);
  /// Throws Error if the program has been used.
  void check_changeable() const;
  /// Appends the operations that end a step, and compiles all. Thread-safe and idempotent. Throws Error.
  void compile();

  // For Operation::compile.
  TaskType add_task_type(std::string name, TaskFunction function);
  /// Returns a block for values of Lifetime::kStep. Calls with one `name` share it.
  BlockId reserve_block(const std::string& name);

  [[nodiscard]] int count_operations() const { return static_cast<int>(operations.size()); }
  /// Holds the new values of an operation's written field number `slot` until its stage ends.
  [[nodiscard]] BlockId get_output_block(std::size_t slot) const {
    return static_cast<BlockId>(1 + fields.size() + slot);
  }
  [[nodiscard]] bool is_adaptive() const { return criterion && topology.get_options().max_level > 0; }
  [[nodiscard]] bool refines_initial_state() const {
    return topology.get_options().refine_initial_state || initial_data;
  }
  /// The number of steps that only refine the initial state.
  [[nodiscard]] std::uint64_t count_setup_steps() const;
  [[nodiscard]] RegridSchedule get_regrid_schedule() const;
  [[nodiscard]] bool is_regrid_step(Step step) const { return get_regrid_schedule().count_regrids(step, 1) > 0; }

  StageFields stage_fields;
  Topology topology;
  std::vector<FieldSpec> fields;
  std::vector<Field> persistent_fields;
  std::vector<std::unique_ptr<PatchData>> patch_data;
  std::vector<ReductionSpec> reductions;
  std::vector<ScalarSpec> scalars;
  std::vector<std::unique_ptr<Operation>> operations;
  std::map<std::string, std::string> configuration;
  KernelFunction initializer;
  std::unique_ptr<InitialData> initial_data;  ///< Null without set_import.
  KernelFunction regrid_hook;
  RefinementCriterion criterion;
  std::vector<Field> criterion_halo_fields;

  // While operations are added.
  Scope open_scope;
  /// Appended after the body of the open subcycle: to each substep once finer neighbors have their ghost values, and
  /// after the last substep.
  std::vector<std::unique_ptr<Operation>> substep_end_operations;
  std::vector<std::unique_ptr<Operation>> subcycle_end_operations;

  // Set by compile.
  std::vector<std::pair<std::string, TaskFunction>> task_types;
  std::vector<std::string> block_names;
  /// Persistent blocks that depend only on the mesh. The key names all else that determines the content.
  std::map<std::string, BlockId> cache_blocks;
  TaskType await_task = 0;
  TaskType prefetch_task = 0;
  BlockId ordering_block = 0;  ///< Always empty. Accesses to it only order tasks.
  /// See save_retry_rounds.
  std::optional<BlockId> retry_rounds_block;
  /// The scalars before the first attempt of a retry. Only if one is_restored_by_retry.
  std::optional<BlockId> retry_scalars_block;
  int agreement_operation = kNoOperation;

  std::mutex compile_mutex;
  std::atomic<bool> is_compiled = false;
  std::string compile_error;
};

/// Throws Error if the option `name` of `owner` is out of range.
void check_range(std::string_view owner, std::string_view name, int value, int min_value, int max_value);
/// Throws Error if `operation` uses handles of another simulation. Removes its halo_fields that have no halo_width.
void check_accesses(const Program& program, Operation& operation);

}  // namespace nudge::mesh
