#include "solvers/operation_weight.h"

#include <fmt/format.h>

#include <cmath>

#include "mesh/transfer.h"
#include "solvers/root_partition.h"
#include "solvers/tree_discovery.h"

namespace nudge::mesh {
namespace {

/// The weight of a face is that of a cell of this relative thickness, since a cell mean may divide by the cell size.
constexpr double kFaceThickness = 0x1p-16;
constexpr double kUniformityTolerance = 1e-12;
/// Allows for the thickness of the faces, and for the cancellation in their means.
constexpr double kProportionalityTolerance = 1e-8;

bool are_close(double first, double second, double tolerance) {
  return std::abs(first - second) <= tolerance * std::max(std::abs(first), std::abs(second));
}

/// True if predicate(cell, next_cell) holds for all adjacent elements along `axis`.
template <typename Predicate>
bool holds_for_all_pairs(const Index& extents, int axis, const Predicate& predicate) {
  bool holds = true;
  Box{{}, shift_index(extents, axis, -1)}.for_each_index(
      [&](const Index& cell) { holds = holds && predicate(cell, shift_index(cell, axis, 1)); });
  return holds;
}

bool is_uniform_along(const ConstArray& weights, int axis) {
  return holds_for_all_pairs(weights.extents, axis, [&](const Index& cell, const Index& next_cell) {
    return are_close(weights[cell], weights[next_cell], kUniformityTolerance);
  });
}

}  // namespace

OperationWeight::OperationWeight(const Program& program, std::string operation_name, Weighting weighting,
                                 const PatchGrid& grid, std::span<const Operand> operands)
    : operation_name_(std::move(operation_name)),
      weighting_(weighting),
      extents_(grid.extents),
      relevant_axes_(grid.axes | (can_have_levels(program) ? get_refined_axes(program.topology) : AxisSet())) {
  for (const Operand& operand : operands) {
    if (!field_ && operand.values && program.fields[operand.values->field.index].volume_weight) {
      field_ = operand.values->field;
    }
  }
  if (!field_ && weighting == Weighting::kApply) {
    throw Error(fmt::format("the weighting of '{}' is kApply, but none of its fields has a volume_weight; set one",
                            operation_name_));
  }
}

std::vector<double> OperationWeight::evaluate_cells(const PatchStage& stage) const {
  const FieldSpec& spec = get_field_spec(stage);
  const PatchGeometry geometry = stage.get_geometry();
  std::vector<double> weights;
  weights.reserve(count_elements(extents_));
  Box{{}, extents_}.for_each_index(
      [&](const Index& cell) { weights.push_back(get_volume_weight(spec, geometry, cell)); });
  return weights;
}

std::vector<double> OperationWeight::evaluate_faces(const PatchStage& stage, int axis) const {
  const FieldSpec& spec = get_field_spec(stage);
  const PatchGeometry geometry = stage.get_geometry();
  Point size = geometry.cell_size;
  size[axis] *= kFaceThickness;
  const Box faces{{}, shift_index(extents_, axis, 1)};
  std::vector<double> weights;
  weights.reserve(faces.count_indices());
  faces.for_each_index([&](const Index& face) {
    Point center = geometry.get_cell_center(face);
    center[axis] -= 0.5 * geometry.cell_size[axis];
    // The weight need not be defined beyond the patch.
    if (face[axis] == 0) center[axis] += 0.5 * size[axis];
    if (face[axis] == extents_[axis]) center[axis] -= 0.5 * size[axis];
    const double weight = spec.volume_weight(center, size);
    if (!(weight >= 0) || std::isinf(weight)) throw_weight_error(spec, center, weight);
    weights.push_back(weight);
  });
  return weights;
}

std::optional<int> OperationWeight::find_varying_axis(const PatchStage& stage, std::span<const double> weights) const {
  const ConstArray cells = view_dense(weights.data(), extents_);
  const PatchGeometry geometry = stage.get_geometry();
  for (int axis = 0; axis < 3; ++axis) {
    if (!relevant_axes_[axis]) continue;
    bool is_uniform = is_uniform_along(cells, axis);
    const bool is_at_domain_boundary = geometry.position[axis] == 0;
    if (is_uniform && !is_at_domain_boundary) {
      get_layer(Box{{}, extents_}, axis, 0).for_each_index([&](const Index& cell) {
        const double neighbor = get_volume_weight(get_field_spec(stage), geometry, shift_index(cell, axis, -1));
        is_uniform &= are_close(cells[cell], neighbor, kUniformityTolerance);
      });
    }
    if (!is_uniform) return axis;
  }
  return std::nullopt;
}

bool OperationWeight::is_included_in(const ConstArray& values, const ConstArray& weights) const {
  bool has_variation = false;
  for (int axis = 0; axis < 3; ++axis) {
    if (!relevant_axes_[axis]) continue;
    const auto has_equal_ratios = [&](const Index& cell, const Index& next_cell) {
      return are_close(values[cell] * weights[next_cell], values[next_cell] * weights[cell], kProportionalityTolerance);
    };
    if (!holds_for_all_pairs(values.extents, axis, has_equal_ratios)) return false;
    has_variation = has_variation || !is_uniform_along(weights, axis);
  }
  return has_variation;
}

void OperationWeight::throw_weighting_error(const PatchStage& stage, int varying_axis,
                                            std::string_view operand_names) const {
  throw Error(fmt::format(
      "'{}' cannot tell whether its operands contain the volume_weight of field '{}', which varies along axis {}; set "
      "its weighting to Weighting::kApply to multiply {} by the volume_weight, or to Weighting::kIncluded if that is "
      "already done",
      operation_name_, get_field_spec(stage).name, varying_axis, operand_names));
}

void multiply_elements(std::span<const double> factors, const MutableArray& values) {
  const double* factor = factors.data();
  for_each_row(values.extents, [&](const Index& row) {
    for (double& value : std::span(&values[row], values.extents[0])) value *= *factor++;
  });
}

}  // namespace nudge::mesh
