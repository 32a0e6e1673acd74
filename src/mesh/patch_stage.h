// One stage of one mesh patch: the context in which its tasks are declared, run and finished.
#pragma once

#include <fmt/format.h>

#include <optional>

#include "mesh/descriptor.h"
#include "mesh/inherited_reductions.h"
#include "mesh/lagged_reductions.h"
#include "mesh/program.h"

namespace nudge::mesh {

/// The tags of one exchange between patches. Each operation has its own.
class MessageChannel {
 public:
  /// `sequence` distinguishes the exchanges of `operation` within a step. `substep_time` is in substeps of the finest
  /// level.
  MessageChannel(int operation, std::uint32_t sequence, std::uint64_t substep_time = 0)
      : base_(((std::uint64_t{sequence} << kMaxLevel | substep_time) << kOperationBitCount | operation) << 5) {}

  [[nodiscard]] MessageTag get_send_tag(const Link& link) const { return base_ + link.get_direction_code(); }
  [[nodiscard]] MessageTag get_receive_tag(const Link& link) const { return base_ + 26 - link.get_direction_code(); }
  /// For a message that does not follow a link.
  [[nodiscard]] MessageTag get_tag() const { return base_ + 27; }

 private:
  MessageTag base_;
};

struct PatchStage {
  PatchStage(const Program& stage_program, const StageInfo& info)
      : program(stage_program), id(info.patch), step(info.step), descriptor(info.descriptor) {
    if (get_cursor().has_source_schedule != 0) plan_inherited_reductions(*this);
    if (is_setup_step() && get_cursor().operation == 0) {
      get_cursor().operation = static_cast<std::uint16_t>(program.agreement_operation);
    }
  }
  /// A root patch at step 0, without links.
  PatchStage(const Program& stage_program, PatchId root_id, const PatchLocation& location)
      : program(stage_program), id(root_id), descriptor(stage_program, location) {}

  [[nodiscard]] Cursor& get_cursor() { return descriptor.header.cursor; }
  [[nodiscard]] const Cursor& get_cursor() const { return descriptor.header.cursor; }
  [[nodiscard]] const PatchLocation& get_location() const { return descriptor.header.location; }
  [[nodiscard]] PatchGeometry get_geometry() const { return program.topology.get_geometry(id, get_location()); }
  [[nodiscard]] std::span<const Link> get_links() const { return descriptor.get_links(); }
  [[nodiscard]] const Operation& get_operation() const { return *program.operations[get_cursor().operation]; }
  [[nodiscard]] bool is_setup_step() const { return step.value <= program.count_setup_steps(); }
  /// The start of the current substep, or its midpoint, in substeps of the finest level.
  [[nodiscard]] std::uint64_t get_substep_time(bool is_midpoint = false) const {
    const int finer_level_count = program.topology.get_options().max_level - get_location().level;
    return ((2 * std::uint64_t{get_cursor().substep} + (is_midpoint ? 1 : 0)) << finer_level_count) / 2;
  }

  const Program& program;
  PatchId id;
  Step step;
  Descriptor descriptor;
};

/// Implements GlobalState for `Interface`, which is Region or Control. `Source` is TaskContext or StageOutcome.
template <typename Interface, typename Source>
class StageGlobals : public Interface {
 public:
  /// `source` may be null if `operation` awaits nothing.
  StageGlobals(const PatchStage& stage, const Operation& operation, const Source* source)
      : StageGlobals(stage, operation, source, operation.scope.loop_depth) {}
  /// `loop_depth` selects the loop whose iterations get_iteration counts.
  StageGlobals(const PatchStage& stage, const Operation& operation, const Source* source, int loop_depth)
      : stage_(stage), operation_(operation), source_(source), loop_depth_(loop_depth) {}

  [[nodiscard]] Step get_step() const final { return stage_.step; }
  [[nodiscard]] int get_iteration() const final {
    return loop_depth_ == 0 ? 0 : static_cast<int>(stage_.get_cursor().iterations[loop_depth_ - 1]);
  }
  [[nodiscard]] int get_attempt() const final { return static_cast<int>(stage_.get_cursor().attempt); }
  [[nodiscard]] double get_scalar(Scalar scalar) const final { return stage_.descriptor.scalars[check_scalar(scalar)]; }
  [[nodiscard]] double get_reduction(Reduction reduction, int index) const final {
    const ReductionSpec& spec = check_reduction(operation_.accesses.awaited_reductions, "awaits", reduction, index);
    const std::optional<ReductionKey> key = get_awaited_key(stage_, reduction);
    if (!key) return spec.initial_value;
    // The source of --from may lack the reduction, or its last elements.
    const std::span<const double> values = source_->get_reduction(*key);
    if (index >= std::ssize(values)) return spec.initial_value;
    return scale_for_refinements(spec, values[index],
                                 stage_.descriptor.reduction_rounds[reduction.index].count_unplanned_regrids());
  }

 protected:
  ~StageGlobals() = default;

  [[nodiscard]] const PatchStage& get_stage() const { return stage_; }
  [[nodiscard]] const Operation& get_operation() const { return operation_; }

  [[nodiscard]] std::uint32_t check_scalar(Scalar scalar) const {
    if (scalar.index >= stage_.program.scalars.size()) throw Error("a scalar belongs to another simulation");
    return scalar.index;
  }
  [[nodiscard]] const ReductionSpec& check_reduction(const std::vector<Reduction>& declared, const char* declaration,
                                                     Reduction reduction, int index) const {
    const ReductionSpec& spec = stage_.program.reductions.at(reduction.index);
    if (!contains_handle(declared, reduction)) {
      throw Error(fmt::format("undeclared access: reduction '{}' was not declared with {}", spec.name, declaration));
    }
    if (index < 0 || index >= spec.size) {
      throw Error(fmt::format("index {} is outside reduction '{}' of size {}", index, spec.name, spec.size));
    }
    return spec;
  }

 private:
  const PatchStage& stage_;
  const Operation& operation_;
  const Source* source_;
  int loop_depth_;
};

}  // namespace nudge::mesh
