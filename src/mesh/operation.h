// One entry of a step's program. A patch runs one core stage for each operation that has tasks.
#pragma once

#include <algorithm>
#include <functional>
#include <map>
#include <string>
#include <vector>

#include "mesh/transfer.h"
#include "nudge/mesh.h"

namespace nudge::mesh {

inline constexpr int kNoOperation = -1;

struct PatchStage;

/// The constructs that enclose an operation.
struct Scope {
  int loop_depth = 0;
  /// The loop_depth of the operators of the innermost implicit step, or 0. See trial_failure.h.
  int trial_depth = 0;
  bool is_in_retry = false;
  bool is_in_subcycle = false;
  /// The first operation of the innermost loop or subcycle.
  int repeat_start = kNoOperation;
  /// The first flux correction of the subcycle, for that operation and those after it.
  int first_correction = kNoOperation;
};

/// What an operation declares. Halo prefetching and the plans of reductions follow from these.
struct Accesses {
  std::vector<Field> read_fields;
  std::vector<Field> halo_fields;                            ///< The read_fields that come with ghost cells.
  std::map<std::uint32_t, GhostSelection> ghost_selections;  ///< By field index.
  std::vector<Field> written_fields;
  std::vector<Reduction> awaited_reductions;
  std::vector<Reduction> contributed_reductions;
  bool reads_payload = false;
};

class Operation {
 public:
  explicit Operation(std::string operation_name) : name(std::move(operation_name)) {}
  Operation(const Operation&) = delete;
  Operation& operator=(const Operation&) = delete;
  virtual ~Operation() = default;

  /// Checks the operation against the complete program, and reserves its task types and blocks. Throws Error.
  virtual void compile(Program& /*program*/) {}

  [[nodiscard]] virtual bool has_tasks(const PatchStage& /*stage*/) const {
    return !accesses.awaited_reductions.empty();
  }
  /// By default, prefetches halos and waits for the awaited reductions.
  virtual void declare_tasks(const PatchStage& stage, StageBuilder& builder) const;
  /// For the stage of the kernel whose early_sender this operation is.
  virtual void declare_early_tasks(const PatchStage& /*stage*/, StageBuilder& /*builder*/) const {}
  /// Called after the tasks, or at once if there are none. Returns the next operation, or kNoOperation if it has ended
  /// the step.
  virtual int finish_stage(PatchStage& /*stage*/, StageOutcome& /*outcome*/) const { return index + 1; }

  /// The operations that can follow, the likely one first.
  [[nodiscard]] virtual std::vector<int> list_successors() const { return {index + 1}; }
  /// False if declare_tasks does not call declare_prefetch_task.
  [[nodiscard]] virtual bool can_prefetch() const { return !scope.is_in_subcycle; }
  /// True if it changes fields beyond its written_fields.
  [[nodiscard]] virtual bool restores_fields() const { return false; }
  [[nodiscard]] std::span<const Field> get_exchanged_fields() const {
    return std::span(accesses.halo_fields).first(accesses.halo_fields.size() - reused_halo_count);
  }
  /// By field index, with this operation's ghost selections.
  [[nodiscard]] std::span<const FieldSpec> get_field_specs(std::span<const FieldSpec> program_fields) const {
    return field_specs.empty() ? program_fields : field_specs;
  }

  std::string name;
  int index = kNoOperation;
  Scope scope;
  Accesses accesses;
  /// The next kernel that exchanges halos if the likely branches are taken, provided that its halos are final after
  /// this operation. They are then sent from this operation's stage.
  int prefetch_target = kNoOperation;
  /// The next operation that has messages, if its first ones do not depend on this kernel, whose stage then sends them.
  const Operation* early_sender = nullptr;
  std::size_t reused_halo_count = 0;  ///< Of the last halo_fields. See halo_reuse.h.
  std::vector<Field> saved_halo_fields;
  std::vector<FieldSpec> field_specs;     ///< Replaces the program's in its halo exchange, unless it is empty.
  std::vector<Field> dead_fields;         ///< The temporary fields whose values no later operation uses.
  bool can_start_agreement = false;       ///< See find_overlapped_agreement.
  bool is_skipped_in_prediction = false;  ///< See Cursor::is_predicting.
  bool has_stage_exchange = false;        ///< See stage_exchange.h.
};

/// An operation without tasks.
class ActionOperation final : public Operation {
 public:
  using Action = std::function<void(PatchStage&, PatchEditor&)>;

  ActionOperation(std::string action_name, Action action)
      : Operation(std::move(action_name)), action_(std::move(action)) {}

  int finish_stage(PatchStage& stage, StageOutcome& outcome) const override {
    action_(stage, outcome.get_patch());
    return index + 1;
  }

 private:
  Action action_;
};

/// A block that is changed tentatively, and the block that keeps its former bytes.
struct BlockBackup {
  BlockId current;
  BlockId backup;
  Lifetime lifetime;  ///< Of the current block.
};

void copy_block(PatchEditor& patch, BlockId source, BlockId target, Lifetime lifetime);

template <typename Handle>
[[nodiscard]] bool contains_handle(const std::vector<Handle>& handles, Handle handle) {
  return std::find(handles.begin(), handles.end(), handle) != handles.end();
}

/// Returns the size of `handles` if it lacks `handle`.
template <typename Handle>
[[nodiscard]] std::size_t find_handle(const std::vector<Handle>& handles, Handle handle) {
  return std::find(handles.begin(), handles.end(), handle) - handles.begin();
}

template <typename Handle>
void add_handle(std::vector<Handle>& handles, Handle handle) {
  if (!contains_handle(handles, handle)) handles.push_back(handle);
}

}  // namespace nudge::mesh
