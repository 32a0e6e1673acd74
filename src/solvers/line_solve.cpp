#include "solvers/line_solve.h"

namespace nudge::mesh {
namespace {

/// A compensated sum, which has no cancellation error if `diagonal` is dominant.
double compute_row_sum(double lower, double diagonal, double upper) {
  if (std::abs(lower) < std::abs(upper)) std::swap(lower, upper);
  const double partial_sum = diagonal + lower;
  return (partial_sum + upper) + (lower - (partial_sum - diagonal));
}

}  // namespace

template <typename Base, OuterCoupling Coupling>
void LineSolve<Base, Coupling>::compile(Program& program) {
  check_range(this->name, "the cell count of a patch along the axis", this->get_grid().extents[get_axis()], 2,
              std::numeric_limits<int>::max());
  equations_block_ = this->reserve_work_block(program);
  eliminate_task_ =
      program.add_task_type(this->name + ".eliminate", std::bind_front(&LineSolve::eliminate_cells, this));
  solve_task_ = program.add_task_type(this->name + ".solve_ends", std::bind_front(&LineSolve::solve_ends, this));
  substitute_task_ =
      program.add_task_type(this->name + ".substitute", std::bind_front(&LineSolve::substitute_ends, this));
}

template <typename Base, OuterCoupling Coupling>
void LineSolve<Base, Coupling>::declare_tasks(const PatchStage& stage, StageBuilder& builder) const {
  const int tree_count = this->count_trees(stage);
  this->declare_operands(stage, builder.add_task(eliminate_task_).writes(equations_block_));
  declare_contributions(stage, builder);
  for (int index = 0; index < tree_count; ++index) this->get_tree(stage, index, index).declare_record(builder);
  for (int index = 0; index < tree_count; ++index) {
    const GatherTree tree = this->get_tree(stage, index, index);
    if (tree.is_root()) tree.declare_answer(builder.add_task(solve_task_, index));
  }
  builder.add_task(substitute_task_).writes(equations_block_).writes(this->get_result_block());
  for (int index = 0; index < tree_count; ++index) this->get_tree(stage, index, index).declare_reply(builder);
}

template <typename Base, OuterCoupling Coupling>
Box LineSolve<Base, Coupling>::get_slice(const PatchStage& stage, int tree_index) const {
  Box slice{{}, this->get_grid().extents};
  if (const int tree_count = this->count_trees(stage); tree_count > 1) {
    const int axis = find_slice_axis(stage.program, this->get_grid().axes).value();
    slice.lower[axis] = slice.upper[axis] * tree_index / tree_count;
    slice.upper[axis] = slice.upper[axis] * (tree_index + 1) / tree_count;
  }
  return slice;
}

template <typename Base, OuterCoupling Coupling>
std::optional<std::uint32_t> LineSolve<Base, Coupling>::plan_next_stage(PatchStage& stage,
                                                                        PatchEditor& /*patch*/) const {
  record_contributions(stage);
  return std::nullopt;
}

template <typename Base, OuterCoupling Coupling>
void LineSolve<Base, Coupling>::eliminate_cells(const PatchStage& stage, TaskContext& task) const {
  const LineEquations equations(task, equations_block_, this->get_grid().extents, get_axis());
  load_equations(stage, task, equations);
  contribute_cycle_count(stage, task, 0);
  for (int index = 0; index < this->count_trees(stage); ++index) {
    ArrayPacker record;
    equations.select_box(get_slice(stage, index)).reduce_to_ends(this->name, stage, record);
    this->get_tree(stage, index, index).send_record(task, record);
  }
}

template <typename Base, OuterCoupling Coupling>
void LineSolve<Base, Coupling>::solve_ends(const PatchStage& stage, TaskContext& task) const {
  const auto index = static_cast<int>(task.get_argument());
  const GatherTree tree = this->get_tree(stage, index, index);
  const Box slice = get_slice(stage, index);
  const PatchGrid grid{{slice.get_extent(0), slice.get_extent(1), slice.get_extent(2)}, this->get_grid().axes};
  const std::vector<GatheredRecord> records = tree.receive_records(task);
  tree.send_replies(task, records, {}, solve_line_system(this->name, stage.program.topology, grid, Coupling, records));
}

template <typename Base, OuterCoupling Coupling>
void LineSolve<Base, Coupling>::substitute_ends(const PatchStage& stage, TaskContext& task) const {
  const LineEquations equations(task, equations_block_, this->get_grid().extents, get_axis());
  const MutableArray solution = this->open_result(stage, task);
  for (int index = 0; index < this->count_trees(stage); ++index) {
    const Box slice = get_slice(stage, index);
    const std::span<const double> ends = this->get_tree(stage, index, index).receive_reply(task).read_array();
    equations.select_box(slice).substitute_ends(ends, solution.select_box(slice));
  }
  this->check_wall_conditions(stage, solution);
}

template class LineSolve<CollectiveOperation, OuterCoupling::kToGhost>;
template class LineSolve<EllipticOperation, OuterCoupling::kToFace>;

TridiagonalSolve::TridiagonalSolve(Program& program, std::string operation_name, const TridiagonalProblem& problem)
    : LineSolve(program, std::move(operation_name), problem.solution, {&problem.axis, 1}), problem_(problem) {
  add_operand(program, "lower", problem.lower);
  add_operand(program, "diagonal", problem.diagonal);
  add_operand(program, "upper", problem.upper);
  add_operand(program, "the source", problem.source);
}

void TridiagonalSolve::load_equations(const PatchStage& stage, const TaskContext& task,
                                      const LineEquations& equations) const {
  load_operand(stage, task, "lower", problem_.lower, equations.off_diagonals[0]);
  load_operand(stage, task, "diagonal", problem_.diagonal, equations.diagonals);
  load_operand(stage, task, "upper", problem_.upper, equations.off_diagonals[1]);
  load_operand(stage, task, "the source", problem_.source, equations.sources);
  const MutableArray& lower = equations.off_diagonals[0];
  const MutableArray& upper = equations.off_diagonals[1];
  const Box cells{{}, get_grid().extents};
  cells.for_each_index([&](const Index& cell) {
    equations.row_sums[cell] = compute_row_sum(lower[cell], equations.diagonals[cell], upper[cell]);
  });
  const PatchGeometry geometry = stage.get_geometry();
  get_grid().for_each_side([&](int axis, bool is_upper) {
    if (!stage.program.topology.touches_wall(stage.get_location(), axis, is_upper)) return;
    const auto outward = equations.off_diagonals[is_upper ? 1 : 0].get_layer(axis, is_upper);
    outward.for_each_element([&](int p, int q, int) {
      const WallCondition condition = get_wall_condition(stage, geometry, axis, is_upper, p, q);
      equations.diagonals.get_layer(axis, is_upper)(p, q) += outward(p, q) * condition.slope;
      equations.sources.get_layer(axis, is_upper)(p, q) -= outward(p, q) * condition.offset;
      equations.row_sums.get_layer(axis, is_upper)(p, q) += outward(p, q) * (condition.slope - 1);
      outward(p, q) = 0;
    });
  });
  cells.for_each_index([&](const Index& cell) {
    const double sign = std::copysign(1.0, equations.diagonals[cell]);
    if (sign * lower[cell] > 0 || sign * upper[cell] > 0 || sign * equations.row_sums[cell] < 0) {
      equations.row_sums[cell] = std::numeric_limits<double>::quiet_NaN();
    }
  });
}

void EllipticLineSolve::load_equations(const PatchStage& stage, const TaskContext& task,
                                       const LineEquations& equations) const {
  const PatchGrid& grid = get_grid();
  std::vector<double> storage(Conductances::count_values(grid, false));
  std::span<double> unused_storage = storage;
  const Conductances conductances(grid, false, unused_storage);
  discretize_problem(stage, task, conductances, equations.sources);
  apply_wall_conditions(stage, conductances, equations.sources);
  equations.load_conductances(stage, conductances);
}

}  // namespace nudge::mesh
