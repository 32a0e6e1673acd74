#include "solvers/line_solve.h"

#include <cmath>

namespace nudge::mesh {
namespace {

LineEquations open_equations(TaskContext& task, BlockId block, const PatchGrid& grid) {
  std::span<double> storage = resize_values(task, block, 4 * grid.count_cells());
  const auto take_array = [&] { return view_dense(take_prefix(storage, grid.count_cells()).data(), grid.extents); };
  return {{take_array(), take_array()}, take_array(), take_array()};
}

/// Afterwards an inner cell's value is its source, minus its off_diagonals times the values at the ends of its line.
std::vector<LineEnd> reduce_to_ends(std::string_view name, const LineEquations& equations, int axis) {
  double* lower = equations.off_diagonals[0].origin;
  double* upper = equations.off_diagonals[1].origin;
  double* sources = equations.sources.origin;
  const double* diagonals = equations.diagonals.origin;
  const std::ptrdiff_t stride = equations.sources.strides[axis];
  const int last = equations.sources.extents[axis] - 1;
  // All lines advance together, so that their divisions overlap.
  const auto for_each_line = [&](int depth, const auto& function) {
    const auto layer = equations.sources.get_layer(axis, false, depth);
    layer.for_each_element([&](int p, int q, int) { function(&layer(p, q) - sources); });
  };
  for (int depth = 1; depth < last; ++depth) {
    for_each_line(depth, [&](std::ptrdiff_t cell) {
      const double factor = depth == 1 ? 0 : lower[cell];
      const double inverse =
          invert_pivot(name, diagonals[cell] - factor * upper[cell - stride], std::abs(diagonals[cell]));
      lower[cell] = (depth == 1 ? lower[cell] : -factor * lower[cell - stride]) * inverse;
      sources[cell] = (sources[cell] - factor * sources[cell - stride]) * inverse;
      upper[cell] *= inverse;
    });
  }
  for (int depth = last - 2; depth > 0; --depth) {
    for_each_line(depth, [&](std::ptrdiff_t cell) {
      lower[cell] -= upper[cell] * lower[cell + stride];
      sources[cell] -= upper[cell] * sources[cell + stride];
      upper[cell] *= -upper[cell + stride];
    });
  }
  std::vector<LineEnd> ends;
  const auto add_ends = [&](int depth, std::ptrdiff_t step, const double* outward, const double* inward) {
    for_each_line(depth, [&](std::ptrdiff_t cell) {
      LineEnd& end =
          ends.emplace_back(LineEnd{diagonals[cell] + outward[cell], inward[cell], -outward[cell], sources[cell]});
      if (last == 1) return;
      end.diagonal -= inward[cell] * outward[cell + step];
      end.source -= inward[cell] * sources[cell + step];
      end.inner *= -inward[cell + step];
    });
  };
  add_ends(0, stride, lower, upper);
  add_ends(last, -stride, upper, lower);
  return ends;
}

}  // namespace

template <typename Base, OuterCoupling Coupling>
void LineSolve<Base, Coupling>::compile(Program& program) {
  check_range(this->name, "the cell count of a patch along the axis", this->get_grid().extents[get_axis()], 2,
              std::numeric_limits<int>::max());
  equations_block_ = this->reserve_work_block(program);
  eliminate_task_ =
      program.add_task_type(this->name + ".eliminate", std::bind_front(&LineSolve::eliminate_cells, this));
  substitute_task_ =
      program.add_task_type(this->name + ".substitute", std::bind_front(&LineSolve::substitute_ends, this));
}

template <typename Base, OuterCoupling Coupling>
void LineSolve<Base, Coupling>::declare_tasks(const PatchStage& stage, StageBuilder& builder) const {
  this->declare_operands(stage, builder.add_task(eliminate_task_).writes(equations_block_));
  declare_contributions(stage, builder);
  this->get_tree(stage).declare_gather(builder);
  builder.add_task(substitute_task_).writes(equations_block_).writes(this->get_result_block());
  this->get_tree(stage).declare_reply(builder);
}

template <typename Base, OuterCoupling Coupling>
std::optional<std::uint32_t> LineSolve<Base, Coupling>::plan_next_stage(PatchStage& stage,
                                                                        PatchEditor& /*patch*/) const {
  record_contributions(stage);
  return std::nullopt;
}

template <typename Base, OuterCoupling Coupling>
void LineSolve<Base, Coupling>::eliminate_cells(const PatchStage& stage, TaskContext& task) const {
  const LineEquations equations = open_equations(task, equations_block_, this->get_grid());
  load_equations(stage, task, equations);
  contribute_cycle_count(stage, task, 0);
  ArrayPacker record;
  record.append_array(stage.get_links());
  record.append_value(stage.get_location().level);
  record.append_array(reduce_to_ends(this->name, equations, get_axis()));
  const GatherTree tree = this->get_tree(stage);
  const std::vector<GatheredRecord> records = tree.gather_records(task, record);
  if (!tree.is_root()) return;
  const std::vector<double> values =
      solve_line_system(this->name, stage.program.topology, this->get_grid(), Coupling, records);
  const std::size_t end_count = values.size() / records.size();
  tree.send_replies(task, records, [&](std::size_t record_index, ArrayPacker& reply) {
    reply.append_array(std::span(values).subspan(record_index * end_count, end_count));
  });
}

template <typename Base, OuterCoupling Coupling>
void LineSolve<Base, Coupling>::substitute_ends(const PatchStage& stage, TaskContext& task) const {
  const PatchGrid& grid = this->get_grid();
  const LineEquations equations = open_equations(task, equations_block_, grid);
  const std::span<const double> ends = this->get_tree(stage).receive_reply(task).read_array();
  const ConstArray first = grid.broadcast_profile(ends.data());
  const ConstArray last = grid.broadcast_profile(&ends[ends.size() / 2]);
  const MutableArray solution = this->open_result(stage, task);
  Box{{}, grid.extents}.for_each_index([&](const Index& cell) {
    solution[cell] = equations.sources[cell] - equations.off_diagonals[0][cell] * first[cell] -
                     equations.off_diagonals[1][cell] * last[cell];
  });
  grid.for_each_side([&](int axis, bool is_upper) {
    const auto side = solution.get_layer(axis, is_upper);
    side.for_each_element([&](int p, int q, int line) { side(p, q) = (is_upper ? last : first).origin[line]; });
  });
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
  const PatchGeometry geometry = stage.get_geometry();
  get_grid().for_each_side([&](int axis, bool is_upper) {
    if (!stage.program.topology.touches_wall(stage.get_location(), axis, is_upper)) return;
    const auto outward = equations.off_diagonals[is_upper ? 1 : 0].get_layer(axis, is_upper);
    outward.for_each_element([&](int p, int q, int) {
      const WallCondition condition = get_wall_condition(stage, geometry, axis, is_upper, p, q);
      equations.diagonals.get_layer(axis, is_upper)(p, q) += outward(p, q) * condition.slope;
      equations.sources.get_layer(axis, is_upper)(p, q) -= outward(p, q) * condition.offset;
      outward(p, q) = 0;
    });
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
  const MutableArray& faces = conductances.faces[get_axis()];
  Box{{}, grid.extents}.for_each_index([&, stride = faces.strides[get_axis()]](const Index& cell) {
    const double* face = &faces[cell];
    equations.off_diagonals[0][cell] = -face[0];
    equations.off_diagonals[1][cell] = -face[stride];
    equations.diagonals[cell] = conductances.masses[cell] + face[0] + face[stride];
  });
  grid.for_each_side([&](int axis, bool is_upper) {
    if (!stage.program.topology.touches_wall(stage.get_location(), axis, is_upper)) return;
    const auto outward = equations.off_diagonals[is_upper ? 1 : 0].get_layer(axis, is_upper);
    outward.for_each_element([&](int p, int q, int) { outward(p, q) = 0; });
  });
}

}  // namespace nudge::mesh
