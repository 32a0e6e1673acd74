#include "solvers/tridiagonal_solve.h"

#include "solvers/line_rotation.h"
#include "solvers/root_partition.h"

namespace nudge::mesh {
namespace {

/// A compensated sum, which has no cancellation error if `diagonal` is dominant.
double compute_row_sum(double lower, double diagonal, double upper) {
  if (std::abs(lower) < std::abs(upper)) std::swap(lower, upper);
  const double partial_sum = diagonal + lower;
  return (partial_sum + upper) + (lower - (partial_sum - diagonal));
}

/// For three numbers of one sign. Diffusion lowers the ratio of a mass matrix below 1/4, so of such ratios only those
/// of the common compact schemes count.
bool is_compact_scheme(double lower, double diagonal, double upper) {
  constexpr std::array kRatios{1.0 / 22, 1.0 / 10, 9.0 / 62, 1.0 / 6, 2.0 / 11, 1.0 / 4};
  const double ratio = 0.5 * (lower + upper) / diagonal;
  return (ratio >= 0.25 && ratio <= 0.5) ||
         std::ranges::any_of(kRatios, [&](double known) { return std::abs(ratio - known) < 1e-12; });
}

}  // namespace

TridiagonalSolve::TridiagonalSolve(Program& program, std::string operation_name, const TridiagonalProblem& problem)
    : LineSolve(program, std::move(operation_name), problem.solution, problem.source, {&problem.axis, 1}),
      problem_(problem) {
  add_operand(program, "lower", problem.lower);
  add_operand(program, "diagonal", problem.diagonal, {.replacement = 1e100});
  add_operand(program, "upper", problem.upper);
  add_operand(program, "the source", problem.source);
  weight_ = TridiagonalWeight(program, name, problem, get_grid());
}

void TridiagonalSolve::load_equations(const PatchStage& stage, const TaskContext& task,
                                      std::span<double> storage) const {
  const LineEquations equations = view_equations(storage);
  load_operand(stage, task, "lower", problem_.lower, equations.off_diagonals[0]);
  load_operand(stage, task, "diagonal", problem_.diagonal, equations.diagonals);
  load_operand(stage, task, "upper", problem_.upper, equations.off_diagonals[1]);
  load_operand(stage, task, "the source", problem_.source, equations.sources);
  check_constants(stage, task, equations);
  const MutableArray& lower = equations.off_diagonals[0];
  const MutableArray& upper = equations.off_diagonals[1];
  const Box cells{{}, get_grid().extents};
  cells.for_each_index([&](const Index& cell) {
    equations.row_sums[cell] = compute_row_sum(lower[cell], equations.diagonals[cell], upper[cell]);
  });
  weight_.include_in_equations(stage, equations);
  apply_wall_conditions(stage, equations);
  cells.for_each_index([&](const Index& cell) {
    const double sign = std::copysign(1.0, equations.diagonals[cell]);
    if (sign * lower[cell] > 0 || sign * upper[cell] > 0 || sign * equations.row_sums[cell] < 0) {
      equations.row_sums[cell] = std::numeric_limits<double>::quiet_NaN();
    }
  });
}

void TridiagonalSolve::apply_wall_conditions(const PatchStage& stage, const LineEquations& equations) const {
  const PatchGeometry geometry = stage.get_geometry();
  get_grid().for_each_side([&](int axis, bool is_upper) {
    if (!stage.program.topology.touches_wall(stage.get_location(), axis, is_upper)) return;
    const auto outward = equations.off_diagonals[is_upper ? 1 : 0].get_layer(axis, is_upper);
    outward.for_each_element([&](int p, int q, int) {
      const WallCondition condition = get_wall_condition(stage, geometry, axis, is_upper, p, q);
      double& diagonal = equations.diagonals.get_layer(axis, is_upper)(p, q);
      const double former_magnitude = std::abs(diagonal);
      diagonal += outward(p, q) * condition.slope;
      equations.cancelled_diagonals.get_layer(axis, is_upper)(p, q) =
          std::max(0.0, former_magnitude - std::abs(diagonal));
      equations.sources.get_layer(axis, is_upper)(p, q) -= outward(p, q) * condition.offset;
      equations.row_sums.get_layer(axis, is_upper)(p, q) += outward(p, q) * (condition.slope - 1);
      outward(p, q) = 0;
    });
  });
}

bool TridiagonalSolve::reduce_slice(const PatchStage& stage, std::span<double> storage, const Box& slice,
                                    ArrayPacker& record, ArrayPacker& factors) const {
  const LineEquations equations = view_equations(storage).select_box(slice);
  const std::vector<RotatedLine> lines = rotate_lines(equations, factors);
  equations.reduce_to_ends(name, stage, record);
  record.append_array(lines);
  record.append_array(weight_.evaluate_sides(stage, slice));
  return !lines.empty();
}

void TridiagonalSolve::substitute_slice(std::span<double> storage, const Box& slice, std::span<const double> reply,
                                        ArrayUnpacker& factors, const MutableArray& solution) const {
  const LineEquations equations = view_equations(storage).select_box(slice);
  const MutableArray values = solution.select_box(slice);
  equations.substitute_ends(reply.first(2 * equations.get_grid().count_layer_cells(get_axis())), values);
  if (!factors.is_at_end()) substitute_rotated_lines(name, get_axis(), factors, reply, values);
}

void TridiagonalSolve::check_constants(const PatchStage& stage, const TaskContext& task,
                                       const LineEquations& equations) const {
  const int level = stage.get_location().level;
  if (problem_.is_independent_of_cell_size || level == 0 || !get_refined_axes(stage.program.topology)[problem_.axis]) {
    return;
  }
  const double lower = problem_.lower.values ? 0 : *equations.off_diagonals[0].origin;
  const double upper = problem_.upper.values ? 0 : *equations.off_diagonals[1].origin;
  if (lower == 0 && upper == 0) return;
  const double diagonal = *equations.diagonals.origin;
  const bool is_constant = !problem_.lower.values && !problem_.diagonal.values && !problem_.upper.values;
  // A weighted mean, as in a compact scheme or a spline, approximates no derivative.
  if (is_constant && std::copysign(1.0, diagonal) * lower >= 0 && std::copysign(1.0, diagonal) * upper >= 0 &&
      is_compact_scheme(lower, diagonal, upper)) {
    return;
  }
  // Equations that were divided by their off-diagonals have the cell size in their other terms, if those are fields.
  double source_factor = 0;
  load_operand(stage, task, "the source", Operand(problem_.source.get_factor), view_dense(&source_factor, {1, 1, 1}));
  const auto is_unit_or_zero = [](double value) { return value == 0 || std::abs(value) == 1; };
  if (is_unit_or_zero(lower) && is_unit_or_zero(upper) &&
      (problem_.diagonal.values || (is_constant && lower + diagonal + upper == 0)) &&
      (problem_.source.values ? is_unit_or_zero(source_factor) : source_factor == 0)) {
    return;
  }
  throw Error(fmt::format(
      "{} of '{}' is the same number for cells of all sizes, but axis {} is refined; pass fields that a kernel "
      "computes "
      "from the cell size, use add_elliptic_solve for diffusion, or set is_independent_of_cell_size if the numbers are "
      "right on every level",
      lower != 0 ? "lower" : "upper", name, problem_.axis));
}

}  // namespace nudge::mesh
