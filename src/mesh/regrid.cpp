#include "mesh/regrid.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>

#include "mesh/admissible_cells.h"
#include "mesh/halo.h"
#include "mesh/prolongation.h"
#include "mesh/region.h"
#include "mesh/regrid_agreement.h"
#include "mesh/shared_faces.h"
#include "mesh/state_checks.h"
#include "mesh/volume_weights.h"

namespace nudge::mesh {
namespace {

bool is_first_child(const PatchStage& stage, const PatchLocation& location) {
  const Topology& topology = stage.program.topology;
  return topology.list_children(topology.get_parent(location)).front() == location;
}

/// Returns the state of a patch that replaces that of `stage`.
PatchStage create_successor(const PatchStage& stage, const PatchLocation& location,
                            std::span<const PatchLocation> neighborhood) {
  const Topology& topology = stage.program.topology;
  PatchStage successor = stage;
  successor.id = topology.get_numbering().get_id(location);
  successor.descriptor.header.location = location;
  successor.descriptor.set_links(topology.create_links(location, neighborhood));
  successor.descriptor.reset_step_state();
  return successor;
}

void complete_successor(PatchStage& successor, PatchEditor& patch) {
  if (successor.program.regrid_hook) edit_new_patch(successor, patch, successor.program.regrid_hook);
  check_finite_fields(successor, patch, successor.program.persistent_fields,
                      successor.is_setup_step() ? "the initializer of a child" : "a regrid");
  successor.descriptor.store_to(patch);
}

/// Refuses to store a state that is not finite, or that a flux correction has made inadmissible.
class CheckStateOperation final : public Operation {
 public:
  CheckStateOperation() : Operation("check_state") {}

  void compile(Program& program) override {
    for (const Field field : program.persistent_fields) {
      std::vector<std::string> writers;
      for (const auto& operation : program.operations) {
        if (contains_handle(operation->accesses.written_fields, field)) add_handle(writers, operation->name);
      }
      if (!writers.empty()) origins_.emplace_back(field, fmt::format("'{}'", fmt::join(writers, "', '")));
      if (FieldSpec& spec = program.fields[field.index]; spec.is_admissible) {
        spec.unrepaired_cells_block = program.reserve_block(fmt::format("unrepaired cells of '{}'", spec.name));
      }
    }
  }

  int finish_stage(PatchStage& stage, StageOutcome& outcome) const override {
    const PatchEditor& patch = outcome.get_patch();
    for (const auto& [field, origin] : origins_) {
      check_finite_fields(stage, patch, {&field, 1}, origin);
      if (const FieldSpec& spec = stage.program.fields[field.index]; spec.unrepaired_cells_block) {
        check_unrepaired_cells(spec, stage.get_geometry(), view_field(spec, patch.read_block(get_current_block(field))),
                               view_as<Index>(patch.read_block(*spec.unrepaired_cells_block)));
      }
    }
    check_scalars(stage);
    return index + 1;
  }

 private:
  std::vector<std::pair<Field, std::string>> origins_;  ///< The fields that a step writes, and by which kernels.
};

/// Ends the step if the plan has one kind of change.
class ApplyPlanOperation : public Operation {
 public:
  using Operation::Operation;

  void compile(Program& program) override { plan_block_ = reserve_plan_block(program); }
  [[nodiscard]] bool can_prefetch() const final { return false; }

 protected:
  [[nodiscard]] BlockId get_plan_block() const { return plan_block_; }
  template <typename BlockSource>
  [[nodiscard]] const RegridPlan& read_plan(const BlockSource& source) const {
    return view_as<RegridPlan>(source.read_block(plan_block_))[0];
  }
  template <typename BlockSource>
  [[nodiscard]] std::vector<PatchLocation> list_new_neighborhood(const PatchStage& stage,
                                                                 const BlockSource& source) const {
    const RegridPlan& plan = read_plan(source);
    return stage.program.topology.list_successors(stage.get_location(), plan.change, stage.get_links(),
                                                  plan.link_changes);
  }

 private:
  BlockId plan_block_ = 0;
};

/// Copies what later stages are built from to the cursor, because build_stage reads no block.
class PublishPlanOperation final : public ApplyPlanOperation {
 public:
  PublishPlanOperation() : ApplyPlanOperation("publish_plan") {}

  int finish_stage(PatchStage& stage, StageOutcome& outcome) const override {
    Cursor& cursor = stage.get_cursor();
    if (cursor.has_regrid_plan == 0) return stage.program.count_operations() - 1;
    const RegridPlan& plan = read_plan(outcome.get_patch());
    const LinkSet refining_links = select_links(stage, [&](const Link& link) {
      return link.is_face() && plan.link_changes[&link - stage.get_links().data()] == Refinement::kRefine;
    });
    cursor.set_regrid_summary({plan.change, refining_links.to_ullong()});
    return index + 1;
  }
};

class RefineOperation final : public ApplyPlanOperation {
 public:
  RefineOperation(const RefinementSourceOperation& source, const ShareFacesOperation& shared_faces)
      : ApplyPlanOperation("refine"), source_(source), shared_faces_(shared_faces) {}

  int finish_stage(PatchStage& stage, StageOutcome& outcome) const override {
    if (stage.get_cursor().get_regrid_summary().change != Refinement::kRefine) return index + 1;
    PatchEditor& parent = outcome.get_patch();
    const std::vector<PatchLocation> neighborhood = list_new_neighborhood(stage, parent);
    for (const PatchLocation& location : stage.program.topology.list_children(stage.get_location())) {
      PatchStage successor = create_successor(stage, location, neighborhood);
      PatchEditor& child = outcome.spawn(successor.id);
      if (is_first_child(stage, location)) {
        child.move_block(kPayloadBlock, Lifetime::kPersistent, parent, kPayloadBlock);
      } else {
        successor.descriptor.header.payload_size_bytes = 0;
      }
      if (stage.is_setup_step()) {
        run_initializer(successor, child);
      } else {
        for (const Field field : stage.program.persistent_fields) prolong_field(stage, parent, field, location, child);
        shared_faces_.copy_to_child(stage, parent, successor, child);
      }
      complete_successor(successor, child);
    }
    outcome.retire();
    return kNoOperation;
  }

 private:
  void prolong_field(const PatchStage& stage, const PatchEditor& parent, Field field, const PatchLocation& location,
                     PatchEditor& child) const {
    const FieldSpec& spec = stage.program.fields[field.index];
    const BlockId block = get_current_block(field);
    const CoarsePatch coarse =
        source_.view_source(stage, field, parent.read_block(source_.get_source_block(stage.program, field)));
    const Box box = get_child_box(spec, location, false);
    const auto values = view_as<double>(child.resize_block(block, spec.get_size_bytes(), Lifetime::kPersistent));
    prolong_values(spec, coarse, make_view(values.data(), box), box);
  }

  const RefinementSourceOperation& source_;
  const ShareFacesOperation& shared_faces_;
};

/// Siblings that coarsen send their data to the first of them, which spawns the parent.
class CoarsenOperation final : public ApplyPlanOperation {
 public:
  CoarsenOperation() : ApplyPlanOperation("coarsen") {}

  void compile(Program& program) override {
    ApplyPlanOperation::compile(program);
    send_task_ = program.add_task_type("send_to_parent", [this](const PatchStage& stage, TaskContext& task) {
      const std::vector<std::byte> bytes = encode_child_data(stage, task);
      std::ranges::copy(bytes, task.send(get_id(stage, list_siblings(stage).front()), get_tag(), bytes.size()).begin());
    });
    assemble_task_ =
        program.add_task_type("assemble_parent", std::bind_front(&CoarsenOperation::assemble_parent, this));
  }

  [[nodiscard]] bool has_tasks(const PatchStage& stage) const override {
    return stage.get_cursor().get_regrid_summary().change == Refinement::kCoarsen;
  }

  void declare_tasks(const PatchStage& stage, StageBuilder& builder) const override {
    const Program& program = stage.program;
    const std::vector<PatchLocation> siblings = list_siblings(stage);
    const bool is_merge_target = is_first_child(stage, stage.get_location());
    builder.add_task(is_merge_target ? assemble_task_ : send_task_, 0, TaskKind::kCommunication)
        .writes(get_plan_block());
    for (const Field field : program.persistent_fields) builder.reads(get_current_block(field));
    if (!is_merge_target) {
      builder.sends_to_merge_target(get_id(stage, siblings.front()), get_tag());
      return;
    }
    for (std::size_t slot = 0; const Field field : program.persistent_fields) {
      const BlockId block = program.get_output_block(slot++);
      builder.writes(block).allocate_scratch(block, program.fields[field.index].get_size_bytes());
    }
    for (const PatchLocation& sibling : std::span(siblings).subspan(1))
      builder.receives(get_id(stage, sibling), get_tag());
  }

  int finish_stage(PatchStage& stage, StageOutcome& outcome) const override {
    if (!has_tasks(stage)) return index + 1;
    if (is_first_child(stage, stage.get_location())) {
      PatchEditor& child = outcome.get_patch();
      PatchStage successor = create_successor(stage, stage.program.topology.get_parent(stage.get_location()),
                                              view_as<PatchLocation>(child.read_block(get_plan_block())));
      PatchEditor& parent = outcome.spawn(successor.id);
      parent.move_block(kPayloadBlock, Lifetime::kPersistent, child, kPayloadBlock);
      for (std::size_t slot = 0; const Field field : stage.program.persistent_fields) {
        parent.move_block(get_current_block(field), Lifetime::kPersistent, child,
                          stage.program.get_output_block(slot++));
      }
      complete_successor(successor, parent);
    }
    outcome.retire();
    return kNoOperation;
  }

 private:
  [[nodiscard]] static std::vector<PatchLocation> list_siblings(const PatchStage& stage) {
    return stage.program.topology.list_children(stage.program.topology.get_parent(stage.get_location()));
  }
  [[nodiscard]] static PatchId get_id(const PatchStage& stage, const PatchLocation& location) {
    return stage.program.topology.get_numbering().get_id(location);
  }
  [[nodiscard]] MessageTag get_tag() const { return MessageChannel(index, 0).get_tag(); }

  /// Returns the patch's restricted persistent fields, followed by its new neighborhood.
  [[nodiscard]] std::vector<std::byte> encode_child_data(const PatchStage& stage, const TaskContext& task) const {
    std::vector<std::byte> bytes;
    for (const Field field : stage.program.persistent_fields) {
      const FieldSpec& spec = stage.program.fields[field.index];
      const Box box = get_child_box(spec, {}, true);
      const std::size_t offset = bytes.size();
      bytes.resize(offset + spec.count_values(box) * sizeof(double));
      restrict_weighted_values(spec, stage.get_geometry(), view_field(spec, task.read_block(get_current_block(field))),
                               make_view(view_as<double>(std::span(bytes).subspan(offset)).data(), box), box, true);
    }
    const std::vector<PatchLocation> neighborhood = list_new_neighborhood(stage, task);
    std::ranges::copy(as_bytes(std::span(neighborhood)), std::back_inserter(bytes));
    return bytes;
  }

  /// Leaves the parent's fields in the output blocks, and its neighborhood in place of the plan.
  void assemble_parent(const PatchStage& stage, TaskContext& task) const {
    const Program& program = stage.program;
    const std::vector<std::byte> own_data = encode_child_data(stage, task);
    std::vector<std::byte> neighborhood;
    for (const PatchLocation& child : list_siblings(stage)) {
      const PatchId id = get_id(stage, child);
      ConstBytes data = id == stage.id ? ConstBytes(own_data) : task.receive(id, get_tag());
      for (std::size_t slot = 0; const Field field : program.persistent_fields) {
        const FieldSpec& spec = program.fields[field.index];
        const OutputView output = view_field(spec, task.write_block(program.get_output_block(slot++)));
        const Box box = get_child_box(spec, child, true);
        copy_values(spec, make_view(view_as<double>(data).data(), box), output, box);
        data = data.subspan(spec.count_values(box) * sizeof(double));
      }
      std::ranges::copy(data, std::back_inserter(neighborhood));
    }
    std::ranges::copy(neighborhood, task.resize_block(get_plan_block(), neighborhood.size(), Lifetime::kStep).begin());
  }

  TaskType send_task_ = 0;
  TaskType assemble_task_ = 0;
};

class ContinuePatchOperation final : public ApplyPlanOperation {
 public:
  ContinuePatchOperation() : ApplyPlanOperation("continue_patch") {}

  int finish_stage(PatchStage& stage, StageOutcome& outcome) const override {
    PatchEditor& patch = outcome.get_patch();
    if (stage.get_cursor().has_regrid_plan != 0 &&
        std::ranges::count(read_plan(patch).link_changes, Refinement::kKeep) < kMaxLinkCount) {
      stage.descriptor.set_links(
          stage.program.topology.create_links(stage.get_location(), list_new_neighborhood(stage, patch)));
    }
    stage.descriptor.reset_step_state();
    stage.descriptor.store_to(patch);
    outcome.end_step();
    return kNoOperation;
  }
};

}  // namespace

void add_regrid_operations(Program& program) {
  program.add_operation<CheckStateOperation>();
  add_agreement_operation(program);
  program.add_operation<PublishPlanOperation>();
  const auto& source = program.add_operation<RefinementSourceOperation>();
  const auto& shared_faces = program.add_operation<ShareFacesOperation>(source);
  program.add_operation<RefineOperation>(source, shared_faces);
  program.add_operation<CoarsenOperation>();
  program.add_operation<ContinuePatchOperation>();
}

}  // namespace nudge::mesh
