#include "mesh/regrid.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>

#include "mesh/edge_extrapolation.h"
#include "mesh/halo.h"
#include "mesh/prolongation.h"
#include "mesh/region.h"
#include "mesh/regrid_agreement.h"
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

/// Refuses to store a state that is not finite.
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
    }
  }

  int finish_stage(PatchStage& stage, StageOutcome& outcome) const override {
    for (const auto& [field, origin] : origins_) check_finite_fields(stage, outcome.get_patch(), {&field, 1}, origin);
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

/// A patch that refines first gets one layer of ghost cells, so that its children do not depend on where patches end.
class RefineOperation final : public ApplyPlanOperation {
 public:
  RefineOperation() : ApplyPlanOperation("refine") {}

  void compile(Program& program) override {
    ApplyPlanOperation::compile(program);
    specs_ = program.fields;
    for (const Field field : program.persistent_fields) {
      FieldSpec& spec = specs_[field.index];
      if (spec.prolongation == Prolongation::kLimited) padded_fields_.push_back(field);
      spec.halo_width = 1;
      spec.corner_ghosts = spec.repeats_last_ghost = false;
      spec = create_field_spec(program.topology, spec.name, static_cast<const FieldOptions&>(spec));
      spec.boundary_kernels = program.fields[field.index].boundary_kernels;
      spec.clamps_twist_shift = true;
      spec.fills_walls = false;
    }
    send_task_ = program.add_task_type("send_regrid_halos", [this](const PatchStage& stage, TaskContext& task) {
      get_exchange(stage).send_current_halos(task);
    });
    pad_task_ = program.add_task_type("receive_regrid_halos", std::bind_front(&RefineOperation::pad_fields, this));
  }

  [[nodiscard]] bool has_tasks(const PatchStage& stage) const override {
    const RegridSummary regrid = stage.get_cursor().get_regrid_summary();
    return !stage.is_setup_step() && !padded_fields_.empty() &&
           (regrid.change == Refinement::kRefine || regrid.refining_links != 0);
  }

  void declare_tasks(const PatchStage& stage, StageBuilder& builder) const override {
    const HaloExchange exchange = get_exchange(stage);
    builder.add_task(send_task_, 0, TaskKind::kCommunication);
    for (const Field field : padded_fields_) builder.reads(get_current_block(field));
    exchange.declare_sends(builder);
    if (stage.get_cursor().get_regrid_summary().change != Refinement::kRefine) return;
    builder.add_task(pad_task_, 0, TaskKind::kCommunication);
    for (std::size_t slot = 0; slot < padded_fields_.size(); ++slot) {
      builder.reads(get_current_block(padded_fields_[slot])).writes(stage.program.get_output_block(slot));
    }
    exchange.declare_receives(builder);
  }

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
      }
      complete_successor(successor, child);
    }
    outcome.retire();
    return kNoOperation;
  }

 private:
  [[nodiscard]] HaloExchange get_exchange(const PatchStage& stage) const {
    return {stage, padded_fields_, MessageChannel(index, 0), stage.get_cursor().get_regrid_summary().refining_links,
            specs_};
  }

  void pad_fields(const PatchStage& stage, TaskContext& task) const {
    const std::span<const InputView> views = get_exchange(stage).receive_halos(task, scope.loop_depth);
    for (std::size_t slot = 0; slot < padded_fields_.size(); ++slot) {
      const FieldSpec& spec = specs_[padded_fields_[slot].index];
      const Box padded_box = spec.get_padded_box();
      const MutableBytes bytes = task.resize_block(stage.program.get_output_block(slot),
                                                   spec.count_values(padded_box) * sizeof(double), Lifetime::kStep);
      const OutputView padded = make_view(view_as<double>(bytes).data(), padded_box);
      copy_values(spec, views[slot], padded, spec.owned_box);
      for (int axis = 0; axis < spec.dimension_count; ++axis) {
        for (const bool is_upper : {false, true}) {
          const Box layer = get_layer(spec.owned_box, axis, is_upper ? spec.owned_box.upper[axis] : -1);
          if (stage.program.topology.touches_wall(stage.get_location(), axis, is_upper)) {
            extrapolate_layer(spec, views[slot], padded, axis, layer, true);
          } else {
            copy_values(spec, views[slot], padded, layer);
          }
        }
      }
    }
  }

  void prolong_field(const PatchStage& stage, const PatchEditor& parent, Field field, const PatchLocation& location,
                     PatchEditor& child) const {
    const FieldSpec& spec = specs_[field.index];
    const BlockId block = get_current_block(field);
    CoarsePatch coarse{.values = view_field(spec, parent.read_block(block)), .geometry = stage.get_geometry()};
    coarse.rescaling_tolerance = compute_rescaling_tolerance(spec, coarse.values);
    for (int face = 0; face < 2 * spec.dimension_count; ++face) {
      if (stage.program.topology.touches_wall(stage.get_location(), face / 2, face % 2 == 1)) {
        coarse.faces[face / 2][face % 2] = FaceData::kWall;
      }
    }
    if (const std::size_t slot = find_handle(padded_fields_, field); slot < padded_fields_.size()) {
      const ConstBytes padded = parent.read_block(stage.program.get_output_block(slot));
      coarse.values = make_view(view_as<double>(padded).data(), spec.get_padded_box());
    }
    const Box box = get_child_box(spec, location, false);
    const auto values = view_as<double>(child.resize_block(block, spec.get_size_bytes(), Lifetime::kPersistent));
    prolong_values(spec, coarse, make_view(values.data(), box), box);
  }

  std::vector<FieldSpec> specs_;
  std::vector<Field> padded_fields_;
  TaskType send_task_ = 0;
  TaskType pad_task_ = 0;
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
  program.add_operation<RefineOperation>();
  program.add_operation<CoarsenOperation>();
  program.add_operation<ContinuePatchOperation>();
}

}  // namespace nudge::mesh
