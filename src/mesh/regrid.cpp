#include "mesh/regrid.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>

#include "mesh/admissible_cells.h"
#include "mesh/cache_renewal.h"
#include "mesh/field_data.h"
#include "mesh/halo.h"
#include "mesh/region.h"
#include "mesh/regrid_agreement.h"
#include "mesh/state_checks.h"

namespace nudge::mesh {
namespace {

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

/// A section is its size, and then that many bytes.
void append_section(std::vector<std::byte>& bytes, ConstBytes section) {
  const std::uint64_t size_bytes = section.size();
  for (const ConstBytes part : {ConstBytes(as_bytes(std::span(&size_bytes, 1))), section})
    bytes.insert(bytes.end(), part.begin(), part.end());
}

ConstBytes take_section(ConstBytes& bytes) {
  const ConstBytes section = bytes.subspan(sizeof(std::uint64_t), view_as<std::uint64_t>(bytes).front());
  bytes = bytes.subspan(sizeof(std::uint64_t) + section.size());
  return section;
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
  RefineOperation() : ApplyPlanOperation("refine") {}

  int finish_stage(PatchStage& stage, StageOutcome& outcome) const override {
    if (stage.get_cursor().get_regrid_summary().change != Refinement::kRefine) return index + 1;
    const EditedPatch parent{stage, outcome.get_patch()};
    const std::vector<PatchLocation> neighborhood = list_new_neighborhood(stage, parent.blocks);
    for (const PatchLocation& location : stage.program.topology.list_children(stage.get_location())) {
      PatchStage successor = create_successor(stage, location, neighborhood);
      const EditedPatch child{successor, outcome.spawn(successor.id)};
      for (const auto& data : stage.program.patch_data) data->split_parent(parent, child);
      if (stage.is_setup_step()) {
        for (const auto& data : stage.program.patch_data) data->initialize_patch(child);
      }
      complete_successor(successor, child.blocks);
    }
    outcome.retire();
    return kNoOperation;
  }
};

/// Siblings that coarsen send their data to the first of them, which spawns the parent.
class CoarsenOperation final : public ApplyPlanOperation {
 public:
  CoarsenOperation() : ApplyPlanOperation("coarsen") {}

  void compile(Program& program) override {
    ApplyPlanOperation::compile(program);
    send_task_ = program.add_task_type("send_to_parent", [this](const PatchStage& stage, TaskContext& task) {
      const std::vector<std::byte> bytes = encode_child_data(stage, task);
      std::copy_n(bytes.data(), bytes.size(),
                  task.send(get_id(stage, list_siblings(stage).front()), get_tag(), bytes.size()).data());
    });
    assemble_task_ =
        program.add_task_type("assemble_parent", std::bind_front(&CoarsenOperation::assemble_parent, this));
  }

  [[nodiscard]] bool has_tasks(const PatchStage& stage) const override {
    return stage.get_cursor().get_regrid_summary().change == Refinement::kCoarsen;
  }

  void declare_tasks(const PatchStage& stage, StageBuilder& builder) const override {
    const std::vector<PatchLocation> siblings = list_siblings(stage);
    const bool is_merge_target = siblings.front() == stage.get_location();
    builder.add_task(is_merge_target ? assemble_task_ : send_task_, 0, TaskKind::kCommunication)
        .writes(get_plan_block());
    for (const auto& data : stage.program.patch_data) {
      for (const BlockId block : data->list_blocks()) builder.reads(block);
    }
    if (!is_merge_target) {
      builder.sends_to_merge_target(get_id(stage, siblings.front()), get_tag());
      return;
    }
    for (const PatchLocation& sibling : std::span(siblings).subspan(1))
      builder.receives(get_id(stage, sibling), get_tag());
  }

  int finish_stage(PatchStage& stage, StageOutcome& outcome) const override {
    if (!has_tasks(stage)) return index + 1;
    if (stage.program.topology.is_first_child(stage.get_location())) spawn_parent(stage, outcome);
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

  /// Returns the patch's new neighborhood and then each kind of its data, as sections.
  [[nodiscard]] std::vector<std::byte> encode_child_data(const PatchStage& stage, const TaskContext& task) const {
    std::vector<std::byte> bytes;
    const std::vector<PatchLocation> neighborhood = list_new_neighborhood(stage, task);
    append_section(bytes, as_bytes(std::span(neighborhood)));
    for (const auto& data : stage.program.patch_data) append_section(bytes, data->pack_child(stage, task));
    return bytes;
  }

  /// Leaves the data of all siblings in place of the plan.
  void assemble_parent(const PatchStage& stage, TaskContext& task) const {
    std::vector<std::byte> bytes = encode_child_data(stage, task);
    const std::vector<PatchLocation> siblings = list_siblings(stage);
    for (const PatchLocation& sibling : std::span(siblings).subspan(1)) {
      const ConstBytes message = task.receive(get_id(stage, sibling), get_tag());
      bytes.insert(bytes.end(), message.begin(), message.end());
    }
    std::copy_n(bytes.data(), bytes.size(), task.resize_block(get_plan_block(), bytes.size(), Lifetime::kStep).data());
  }

  void spawn_parent(const PatchStage& stage, StageOutcome& outcome) const {
    const Program& program = stage.program;
    ConstBytes bytes = outcome.get_patch().read_block(get_plan_block());
    std::vector<PatchLocation> neighborhood;
    std::vector<std::vector<PackedChild>> children_by_kind(program.patch_data.size());
    for (const PatchLocation& sibling : list_siblings(stage)) {
      std::ranges::copy(view_as<PatchLocation>(take_section(bytes)), std::back_inserter(neighborhood));
      for (std::vector<PackedChild>& children : children_by_kind) children.push_back({sibling, take_section(bytes)});
    }
    PatchStage successor = create_successor(stage, program.topology.get_parent(stage.get_location()), neighborhood);
    const EditedPatch parent{successor, outcome.spawn(successor.id)};
    for (std::size_t kind = 0; const auto& data : program.patch_data)
      data->merge_children(children_by_kind[kind++], outcome.get_patch(), parent);
    complete_successor(successor, parent.blocks);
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
  add_cache_renewal(program);
  program.add_operation<PublishPlanOperation>();
  const auto& source = program.add_operation<RefinementSourceOperation>();
  const auto& shared_faces = program.add_operation<ShareFacesOperation>(source);
  add_field_data(program, source, shared_faces);
  program.add_operation<RefineOperation>();
  program.add_operation<CoarsenOperation>();
  program.add_operation<ContinuePatchOperation>();
}

}  // namespace nudge::mesh
