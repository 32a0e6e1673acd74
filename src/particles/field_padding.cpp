#include "particles/field_padding.h"

namespace nudge::mesh {
namespace {

/// The part of the padded box that lies below, beside or above the patch along each axis, as `direction` is -1, 0 or 1.
Box get_padding_part(const FieldSpec& field, const Index& direction) {
  Box box = field.owned_box;
  for (int axis = 0; axis < 3; ++axis) {
    if (direction[axis] == 0) continue;
    box.lower[axis] = direction[axis] < 0 ? -field.halo_width : field.owned_box.upper[axis];
    box.upper[axis] = box.lower[axis] + field.halo_width;
  }
  return box;
}

void extrapolate_corner(const FieldSpec& field, const OutputView& values, const Index& corner, int component) {
  Index nearest{};
  for (int axis = 0; axis < 3; ++axis) nearest[axis] = std::clamp(corner[axis], 0, field.owned_box.upper[axis] - 1);
  const double inner = *values.get_address(nearest, component);
  double value = inner;
  double min_value = inner;
  double max_value = inner;
  for (int axis = 0; axis < field.dimension_count; ++axis) {
    const double ghost = *values.get_address(shift_index(nearest, axis, corner[axis] - nearest[axis]), component);
    value += ghost - inner;
    min_value = std::min(min_value, ghost);
    max_value = std::max(max_value, ghost);
  }
  if (min_value >= 0 && value < 0) value = min_value;
  if (max_value <= 0 && value > 0) value = max_value;
  *values.get_address(corner, component) = value;
}

}  // namespace

FieldPadding::FieldPadding(const std::string& kernel_name) : KernelOperation(kernel_name + ".pad_fields") {
  task_kind = TaskKind::kCommunication;
}

void FieldPadding::compile(Program& program) {
  KernelOperation::compile(program);
  block_ = program.reserve_block("padded fields of particles");
}

std::size_t FieldPadding::count_values(const Program& program, std::size_t end_slot) const {
  std::size_t value_count = 0;
  for (const Field field : std::span(accesses.halo_fields).first(end_slot))
    value_count += program.fields[field.index].count_values(program.fields[field.index].get_padded_box());
  return value_count;
}

void FieldPadding::declare_boundary_accesses(const PatchStage& stage, StageBuilder& builder) const {
  if (accesses.halo_fields.empty()) return;
  builder.creates(block_, count_values(stage.program, accesses.halo_fields.size()) * sizeof(double));
}

void FieldPadding::update_region(const PatchStage& stage, TaskContext& task, TaskRegion& region) const {
  for (const Field field : accesses.halo_fields) {
    const FieldSpec& spec = stage.program.fields[field.index];
    const InputView source = region.read(field);
    const OutputView padded =
        make_view(find_values(stage.program, task.write_block(block_), field), spec.get_padded_box());
    const Box directions = spec.grow_box(get_cell_box({}), 1);
    const auto is_extrapolated = [&](const Index& direction) { return !spec.has_ghosts_toward(direction); };
    directions.for_each_index([&](const Index& direction) {
      if (!is_extrapolated(direction)) copy_values(spec, source, padded, get_padding_part(spec, direction));
    });
    directions.for_each_index([&](const Index& direction) {
      for (int component = 0; component < spec.component_count && is_extrapolated(direction); ++component) {
        get_padding_part(spec, direction).for_each_index([&](const Index& corner) {
          extrapolate_corner(spec, padded, corner, component);
        });
      }
    });
  }
}

}  // namespace nudge::mesh
