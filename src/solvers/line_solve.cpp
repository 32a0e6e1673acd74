#include "solvers/line_solve.h"

#include "solvers/line_rotation.h"

namespace nudge::mesh {

template <typename Base, OuterCoupling Coupling>
void LineSolve<Base, Coupling>::compile(Program& program) {
  check_range(this->name, "the cell count of a patch along the axis", this->get_grid().extents[get_axis()], 2,
              std::numeric_limits<int>::max());
  scheme_ = {this->select_interpolation(program), kMinPivot};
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
  LineEquations equations(task, equations_block_, this->get_grid().extents, get_axis());
  equations.min_relative_pivot = kMinPivot;
  load_equations(stage, task, equations);
  contribute_cycle_count(stage, task, 0);
  ArrayPacker factors;
  bool has_factors = false;
  for (int index = 0; index < this->count_trees(stage); ++index) {
    const LineEquations slice = equations.select_box(get_slice(stage, index));
    const std::vector<RotatedLine> lines = kCanRotate ? rotate_lines(slice, factors) : std::vector<RotatedLine>();
    has_factors |= !lines.empty();
    ArrayPacker record;
    slice.reduce_to_ends(this->name, stage, record);
    if (kCanRotate) {
      record.append_array(lines);
      record.append_array(evaluate_side_weights(stage, get_slice(stage, index)));
    }
    this->get_tree(stage, index, index).send_record(task, record);
  }
  if (!has_factors) return;
  const ConstBytes bytes = factors.get_bytes();
  const std::size_t offset_bytes = task.read_block(equations_block_).size();
  std::ranges::copy(
      bytes, task.resize_block(equations_block_, offset_bytes + bytes.size(), Lifetime::kStep).data() + offset_bytes);
}

template <typename Base, OuterCoupling Coupling>
void LineSolve<Base, Coupling>::solve_ends(const PatchStage& stage, TaskContext& task) const {
  const auto index = static_cast<int>(task.get_argument());
  const GatherTree tree = this->get_tree(stage, index, index);
  const Box slice = get_slice(stage, index);
  const PatchGrid grid{{slice.get_extent(0), slice.get_extent(1), slice.get_extent(2)}, this->get_grid().axes};
  const std::vector<GatheredRecord> records = tree.receive_records(task);
  tree.send_replies(task, records, {},
                    solve_line_system(this->name, stage.program.topology, grid, Coupling, records, scheme_));
}

template <typename Base, OuterCoupling Coupling>
void LineSolve<Base, Coupling>::substitute_ends(const PatchStage& stage, TaskContext& task) const {
  const Index& extents = this->get_grid().extents;
  const std::span<double> storage = write_values(task, equations_block_);
  const LineEquations equations(storage, extents, get_axis());
  ArrayUnpacker factors(std::as_bytes(storage.subspan(LineEquations::count_values(extents, get_axis()))));
  const MutableArray solution = this->open_result(stage, task);
  for (int index = 0; index < this->count_trees(stage); ++index) {
    const Box box = get_slice(stage, index);
    const LineEquations slice = equations.select_box(box);
    const std::span<const double> reply = this->get_tree(stage, index, index).receive_reply(task).read_array();
    slice.substitute_ends(reply.first(2 * slice.get_grid().count_layer_cells(get_axis())), solution.select_box(box));
    if (factors.is_at_end()) continue;
    substitute_rotated_lines(this->name, get_axis(), factors, reply, solution.select_box(box));
  }
  this->check_wall_conditions(stage, solution);
}

template class LineSolve<CollectiveOperation, OuterCoupling::kToGhost>;
template class LineSolve<EllipticOperation, OuterCoupling::kToFace>;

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
