#include "mesh/refinement_source.h"

#include "mesh/edge_extrapolation.h"
#include "mesh/regrid_walls.h"
#include "mesh/volume_weights.h"

namespace nudge::mesh {

void RefinementSourceOperation::compile(Program& program) {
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
  for (const Field field : padded_fields_) {
    for (const Field source : wall_sources_.emplace_back(list_wall_sources(program, field))) {
      program.fields[source.index].is_read_by_regrid = program.is_adaptive();
    }
  }
  send_task_ = program.add_task_type("send_regrid_halos", [this](const PatchStage& stage, TaskContext& task) {
    get_exchange(stage).send_current_halos(task);
  });
  pad_task_ =
      program.add_task_type("receive_regrid_halos", std::bind_front(&RefinementSourceOperation::pad_fields, this));
}

bool RefinementSourceOperation::has_tasks(const PatchStage& stage) const {
  const RegridSummary regrid = stage.get_cursor().get_regrid_summary();
  return !stage.is_setup_step() && !padded_fields_.empty() &&
         (regrid.change == Refinement::kRefine || regrid.refining_links != 0);
}

void RefinementSourceOperation::declare_tasks(const PatchStage& stage, StageBuilder& builder) const {
  const HaloExchange exchange = get_exchange(stage);
  builder.add_task(send_task_, 0, TaskKind::kCommunication);
  for (const Field field : padded_fields_) builder.reads(get_current_block(field));
  exchange.declare_sends(builder);
  if (stage.get_cursor().get_regrid_summary().change != Refinement::kRefine) return;
  builder.add_task(pad_task_, 0, TaskKind::kCommunication);
  std::vector<BlockId> read_blocks;
  for (std::size_t slot = 0; slot < padded_fields_.size(); ++slot) {
    const Field field = padded_fields_[slot];
    builder.writes(stage.program.get_output_block(slot));
    add_handle(read_blocks, get_current_block(field));
    for (const Field source : wall_sources_[slot])
      add_handle(read_blocks, get_wall_source_block(stage.program.fields[field.index], source));
  }
  for (const BlockId block : read_blocks) builder.reads(block);
  exchange.declare_receives(builder);
}

BlockId RefinementSourceOperation::get_source_block(const Program& program, Field field) const {
  const std::size_t slot = find_handle(padded_fields_, field);
  return slot < padded_fields_.size() ? program.get_output_block(slot) : get_current_block(field);
}

CoarsePatch RefinementSourceOperation::view_source(const PatchStage& stage, Field field, ConstBytes block) const {
  const FieldSpec& spec = specs_[field.index];
  const Box box = contains_handle(padded_fields_, field) ? spec.get_padded_box() : spec.owned_box;
  CoarsePatch coarse{.values = make_view(view_as<double>(block).data(), box), .geometry = stage.get_geometry()};
  if (const auto wall_values = view_as<double>(block).subspan(spec.count_values(box)); !wall_values.empty()) {
    coarse.wall_values = make_view(wall_values.data(), box);
  }
  coarse.rescaling_tolerance = compute_rescaling_tolerance(spec, coarse.values);
  for (int face = 0; face < 2 * spec.dimension_count; ++face) {
    if (stage.program.topology.touches_wall(stage.get_location(), face / 2, face % 2 == 1)) {
      coarse.faces[face / 2][face % 2] = FaceData::kWall;
    }
  }
  return coarse;
}

HaloExchange RefinementSourceOperation::get_exchange(const PatchStage& stage) const {
  return {stage, padded_fields_, MessageChannel(index, 0), stage.get_cursor().get_regrid_summary().refining_links,
          specs_};
}

void RefinementSourceOperation::pad_fields(const PatchStage& stage, TaskContext& task) const {
  const std::span<const InputView> views = get_exchange(stage).receive_halos(task, scope.loop_depth);
  for (std::size_t slot = 0; slot < padded_fields_.size(); ++slot) {
    const FieldSpec& spec = specs_[padded_fields_[slot].index];
    const Box padded_box = spec.get_padded_box();
    const std::optional<InputView> walls = evaluate_walls(stage, task, wall_sources_[slot], views[slot]);
    const std::size_t value_count = spec.count_values(padded_box);
    const std::span<double> values = view_as<double>(task.resize_block(
        stage.program.get_output_block(slot), (walls ? 2 : 1) * value_count * sizeof(double), Lifetime::kStep));
    if (walls) copy_values(spec, *walls, make_view(&values[value_count], padded_box), padded_box);
    const OutputView padded = make_view(values.data(), padded_box);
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

}  // namespace nudge::mesh
