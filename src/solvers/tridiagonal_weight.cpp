#include "solvers/tridiagonal_weight.h"

#include "mesh/transfer.h"
#include "mesh/trap_mask.h"

namespace nudge::mesh {

TridiagonalWeight::TridiagonalWeight(const Program& program, std::string operation_name,
                                     const TridiagonalProblem& problem, const PatchGrid& grid)
    : axis_(problem.axis) {
  const bool has_weighted_solution = static_cast<bool>(program.fields[problem.solution.field.index].volume_weight);
  const Operand operand = has_weighted_solution ? Operand(problem.solution.field) : problem.source;
  weight_ = OperationWeight(program, std::move(operation_name), problem.weighting, grid, {&operand, 1});
  if (operand.values && program.fields[operand.values->field.index].volume_weight) field_ = operand.values->field;
}

void TridiagonalWeight::include_in_equations(const PatchStage& stage, const LineEquations& equations) const {
  if (weight_.needs_check()) check_equations(stage, equations);
  if (weight_.is_applied()) multiply_fluxes(stage, equations);
}

std::vector<double> TridiagonalWeight::evaluate_sides(const PatchStage& stage, const Box& box) const {
  if (!field_) return {};
  const FieldSpec& spec = stage.program.fields[field_->index];
  const PatchGeometry geometry = stage.get_geometry();
  // A cell mean may divide by the cell size, so a face is a thin cell.
  Point size = geometry.cell_size;
  size[axis_] *= 0x1p-16;
  std::vector<double> weights;
  for (const bool is_upper : {false, true}) {
    const Box faces = get_layer(box, axis_, is_upper ? box.upper[axis_] : 0);
    if (stage.program.topology.touches_wall(stage.get_location(), axis_, is_upper)) {
      weights.resize(weights.size() + faces.count_indices());
      continue;
    }
    faces.for_each_index([&](const Index& face) {
      Point center = geometry.get_cell_center(face);
      center[axis_] -= 0.5 * geometry.cell_size[axis_];
      const double weight = weights.emplace_back(spec.volume_weight(center, size));
      if (!(weight >= 0) || std::isinf(weight)) throw_weight_error(spec, center, weight);
    });
  }
  return weights;
}

void TridiagonalWeight::check_equations(const PatchStage& stage, const LineEquations& equations) const {
  const std::vector<double> cell_weights = weight_.evaluate_cells(stage);
  const bool is_weight_varying = weight_.find_varying_axis(stage, cell_weights) == axis_;
  const ConstArray weights = view_dense(cell_weights.data(), equations.sources.extents);
  const ConstArray lower = equations.off_diagonals[0], upper = equations.off_diagonals[1], sums = equations.row_sums;
  const auto are_equal = [](double first, double second, double tolerance = 1e-8) {
    return std::abs(first - second) <= tolerance * std::abs(first);
  };
  bool is_weight_uniform = true, is_coupled = false, is_uniform = true;
  // Either makes diffusion conserve the weighted integral.
  bool is_symmetric = true, has_weighted_row_sums = true;
  const ScopedTrapMask trap_mask;
  Box{{}, shift_index(weights.extents, axis_, -1)}.for_each_index([&](const Index& cell) {
    const Index next = shift_index(cell, axis_, 1);
    is_weight_uniform &= are_equal(weights[cell], weights[next], 1e-12);
    is_coupled |= lower[cell] != 0 || upper[cell] != 0 || lower[next] != 0 || upper[next] != 0;
    is_uniform &= lower[cell] == lower[next] && upper[cell] == upper[next];
    is_symmetric &= are_equal(weights[cell] * upper[cell], weights[next] * lower[next]);
    has_weighted_row_sums &= sums[cell] != 0 && are_equal(sums[cell] * weights[next], sums[next] * weights[cell]);
  });
  if (!is_coupled) return;
  if (is_weight_uniform ? is_weight_varying : is_uniform || !(is_symmetric || has_weighted_row_sums)) {
    weight_.throw_weighting_error(stage, axis_, "the fluxes that lower and upper stand for");
  }
}

void TridiagonalWeight::multiply_fluxes(const PatchStage& stage, const LineEquations& equations) const {
  const Box cells{{}, equations.sources.extents};
  std::vector<double> face_weights = weight_.evaluate_faces(stage, axis_);
  const MutableArray faces = view_dense(face_weights.data(), shift_index(cells.upper, axis_, 1));
  // Each patch has its own coefficient for a shared face, so only equal weights conserve the flux.
  const std::vector<double> side_weights = evaluate_sides(stage, cells);
  for (const bool is_upper : {false, true}) {
    if (stage.program.topology.touches_wall(stage.get_location(), axis_, is_upper)) continue;
    const double* weights = &side_weights[is_upper ? side_weights.size() / 2 : 0];
    const auto side = faces.get_layer(axis_, is_upper);
    side.for_each_element([&](int p, int q, int face) { side(p, q) = weights[face]; });
  }
  const std::vector<double> cell_weights = weight_.evaluate_cells(stage);
  const ConstArray weights = view_dense(cell_weights.data(), cells.upper);
  cells.for_each_index([&](const Index& cell) {
    const double lower = equations.off_diagonals[0][cell] *= faces[cell] / weights[cell];
    const double upper = equations.off_diagonals[1][cell] *= faces[shift_index(cell, axis_, 1)] / weights[cell];
    equations.diagonals[cell] = equations.row_sums[cell] - (lower + upper);
  });
}

}  // namespace nudge::mesh
