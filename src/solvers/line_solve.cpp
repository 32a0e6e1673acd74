#include "solvers/line_solve.h"

#include "solvers/line_batch.h"
#include "solvers/line_merging.h"

namespace nudge::mesh {

template <typename Base, OuterCoupling Coupling>
void LineSolve<Base, Coupling>::compile(Program& program) {
  check_range(this->name, "the cell count of a patch along the axis", this->get_grid().extents[get_axis()], 2,
              std::numeric_limits<int>::max());
  scheme_ = {this->select_interpolation(program, true), kMinPivot};
  this->compile_operand_check(program);
  equations_block_ = this->reserve_work_block(program);
  eliminate_task_ =
      program.add_task_type(this->name + ".eliminate", std::bind_front(&LineSolve::eliminate_cells, this));
  merge_task_ = program.add_task_type(this->name + ".merge_ends", std::bind_front(&LineSolve::merge_ends, this));
  split_task_ = program.add_task_type(this->name + ".split_ends", std::bind_front(&LineSolve::split_ends, this));
  solve_task_ = program.add_task_type(this->name + ".solve_ends", std::bind_front(&LineSolve::solve_ends, this));
  substitute_task_ =
      program.add_task_type(this->name + ".substitute", std::bind_front(&LineSolve::substitute_ends, this));
}

template <typename Base, OuterCoupling Coupling>
void LineSolve<Base, Coupling>::declare_tasks(const PatchStage& stage, StageBuilder& builder) const {
  const int tree_count = this->count_trees(stage);
  this->declare_operand_check(stage, builder);
  this->declare_operands(stage, builder.add_task(eliminate_task_).writes(equations_block_));
  declare_contributions(stage, builder);
  if (!this->ends_batch()) {
    builder.writes(this->get_result_block());
    return;
  }
  for (int index = 0; index < tree_count; ++index) get_own_tree(stage, index).declare_record(builder);
  for (int index = 0; index < tree_count; ++index) {
    const GatherTree tree = this->get_tree(stage, index, index);
    if (tree.is_root()) tree.declare_answer(builder.add_task(solve_task_, index));
  }
  if (const GatherTree tree = this->get_tree(stage); merges_records() && tree.is_inner()) {
    tree.get_subtree().declare_received_records(builder.add_task(merge_task_));
    tree.get_upper_tree().declare_record(builder);
    tree.get_subtree().declare_answer(builder.add_task(split_task_));
    tree.get_upper_tree().declare_reply(builder);
  }
  builder.add_task(substitute_task_).writes(equations_block_).writes(this->get_result_block());
  for (int index = 0; index < tree_count; ++index) get_own_tree(stage, index).declare_reply(builder);
}

template <typename Base, OuterCoupling Coupling>
GatherTree LineSolve<Base, Coupling>::get_own_tree(const PatchStage& stage, int tree_index) const {
  const GatherTree tree = this->get_tree(stage, tree_index, tree_index);
  return merges_records() && tree.is_inner() ? tree.get_subtree() : tree;
}

template <typename Base, OuterCoupling Coupling>
std::vector<std::string_view> LineSolve<Base, Coupling>::list_member_names() const {
  std::vector<std::string_view> names(this->get_batch_size());
  for (std::size_t member = 0; member < names.size(); ++member) names[member] = get_member_solve(member).name;
  return names;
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
std::optional<std::uint64_t> LineSolve<Base, Coupling>::plan_next_stage(PatchStage& stage,
                                                                        PatchEditor& /*patch*/) const {
  record_contributions(stage);
  return std::nullopt;
}

template <typename Base, OuterCoupling Coupling>
void LineSolve<Base, Coupling>::eliminate_cells(const PatchStage& stage, TaskContext& task) const {
  resize_values(task, equations_block_, this->get_batch_size() * count_storage_values());
  load_equations(stage, task, open_storage(task, this->get_member_index()));
  contribute_cycle_count(stage, task, 0);
  if (!this->ends_batch()) return this->defer_result(stage, task);
  ArrayPacker factors;
  bool has_factors = false;
  for (int index = 0; index < this->count_trees(stage); ++index) {
    ArrayPacker record;
    for (std::size_t member = 0; member < this->get_batch_size(); ++member) {
      has_factors |= get_member_solve(member).reduce_slice(stage, open_storage(task, member), get_slice(stage, index),
                                                           record, factors);
    }
    get_own_tree(stage, index).send_record(task, record);
  }
  if (!has_factors) return;
  const ConstBytes bytes = factors.get_bytes();
  const std::size_t offset_bytes = task.read_block(equations_block_).size();
  std::ranges::copy(
      bytes, task.resize_block(equations_block_, offset_bytes + bytes.size(), Lifetime::kStep).data() + offset_bytes);
}

template <typename Base, OuterCoupling Coupling>
void LineSolve<Base, Coupling>::merge_ends(const PatchStage& stage, TaskContext& task) const {
  const GatherTree tree = this->get_tree(stage);
  const MergedLines lines(list_member_names(), this->get_grid(), tree.get_subtree().receive_records(task));
  tree.get_upper_tree().send_records(task, lines.pack_records());
}

/// Merging again is cheaper than keeping the result in a block.
template <typename Base, OuterCoupling Coupling>
void LineSolve<Base, Coupling>::split_ends(const PatchStage& stage, TaskContext& task) const {
  const GatherTree tree = this->get_tree(stage);
  const std::vector<GatheredRecord> records = tree.get_subtree().receive_records(task);
  std::vector<ArrayUnpacker> replies = tree.get_upper_tree().receive_replies(task);
  tree.get_subtree().send_replies(task, records, {},
                                  MergedLines(list_member_names(), this->get_grid(), records).split_replies(replies));
}

template <typename Base, OuterCoupling Coupling>
void LineSolve<Base, Coupling>::solve_ends(const PatchStage& stage, TaskContext& task) const {
  const auto index = static_cast<int>(task.get_argument());
  const GatherTree tree = this->get_tree(stage, index, index);
  const Box slice = get_slice(stage, index);
  const PatchGrid grid{{slice.get_extent(0), slice.get_extent(1), slice.get_extent(2)}, this->get_grid().axes};
  const std::vector<GatheredRecord> records = tree.receive_records(task);
  const LineScheme scheme{this->resolve_interpolation(stage, scheme_.interpolation), scheme_.min_relative_pivot};
  tree.send_replies(task, records, {},
                    solve_line_batch(list_member_names(), stage.program.topology, grid, Coupling, records, scheme));
}

template <typename Base, OuterCoupling Coupling>
void LineSolve<Base, Coupling>::substitute_ends(const PatchStage& stage, TaskContext& task) const {
  const std::size_t batch_size = this->get_batch_size();
  ArrayUnpacker factors(
      std::as_bytes(write_values(task, equations_block_).subspan(batch_size * count_storage_values())));
  for (int index = 0; index < this->count_trees(stage); ++index) {
    const Box box = get_slice(stage, index);
    ArrayUnpacker replies = get_own_tree(stage, index).receive_reply(task).own;
    for (std::size_t member = 0; member < batch_size; ++member) {
      const LineSolve& solve = get_member_solve(member);
      solve.substitute_slice(open_storage(task, member), box, replies.read_array(), factors,
                             solve.open_result(stage, task));
    }
  }
  for (std::size_t member = 0; member < batch_size; ++member) {
    const LineSolve& solve = get_member_solve(member);
    solve.complete_solution(open_storage(task, member), solve.open_result(stage, task));
    solve.check_wall_conditions(stage, solve.open_result(stage, task));
  }
}

template class LineSolve<CollectiveOperation, OuterCoupling::kToGhost>;
template class LineSolve<EllipticOperation, OuterCoupling::kToFace>;

}  // namespace nudge::mesh
