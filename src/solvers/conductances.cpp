#include "solvers/conductances.h"

#include <cmath>

#include "mesh/vector_loops.h"
#include "solvers/krylov.h"
#include "solvers/trap_mask.h"

namespace nudge::mesh {
namespace {

/// Sets each face to combine(face, lower cell's value, upper cell's value), or on the patch's sides to
/// combine_side(face, cell's value).
template <typename Combine, typename CombineSide>
void combine_cells_at_faces(const ConstArray& cells, int axis, const MutableArray& faces, Combine combine,
                            CombineSide combine_side) {
  const Index inner_extents = shift_index(cells.extents, axis, -1);
  for_each_row(inner_extents, [&](const Index& row) {
    const double* lower = &cells[row];
    const double* upper = lower + cells.strides[axis];
    double* output = &faces[shift_index(row, axis, 1)];
    for (int i = 0; i < inner_extents[0]; ++i) output[i] = combine(output[i], lower[i], upper[i]);
  });
  for (const bool is_upper : {false, true}) {
    const auto input = cells.get_layer(axis, is_upper);
    const auto output = faces.get_layer(axis, is_upper);
    output.for_each_element([&](int p, int q, int) { output(p, q) = combine_side(output(p, q), input(p, q)); });
  }
}

NUDGE_VECTOR_LOOPS void add_pairs(std::span<const double> values, double* __restrict sums) {
  for (std::size_t i = 0; i < values.size() / 2; ++i) sums[i] += values[2 * i] + values[2 * i + 1];
  if (values.size() % 2 == 1) sums[values.size() / 2] += values.back();
}

void coarsen_faces(const ConstArray& fine, int axis, const MutableArray& coarse, const MutableArray& resistances) {
  if (fine.extents[axis] == coarse.extents[axis]) return sum_children(fine, coarse);
  Index extents = coarse.extents;
  extents[axis] = fine.extents[axis];
  std::vector<double> storage(count_elements(extents));
  const MutableArray sums = view_dense(storage.data(), extents);
  sum_children(fine, sums);
  for (int depth = 0; depth < extents[axis]; ++depth) {
    const auto input = sums.get_layer(axis, false, depth);
    if (depth % 2 == 0 || depth == extents[axis] - 1) {
      const auto output = coarse.get_layer(axis, false, (depth + 1) / 2);
      input.for_each_element([&](int p, int q, int) { output(p, q) = input(p, q); });
    } else {
      const auto output = resistances.get_layer(axis, false, depth / 2);
      const auto lower = sums.get_layer(axis, false, depth - 1);
      const auto upper = sums.get_layer(axis, false, depth + 1);
      // The inner conductance counts as at least those of the cell's faces, which on the patch's sides are of half
      // cells. Otherwise, at a jump of b, the large residual of a well-conducting child would act on a nearly isolated
      // cell.
      const double lower_share = depth == 1 ? 0.5 : 1;
      const double upper_share = depth == extents[axis] - 2 ? 0.5 : 1;
      input.for_each_element([&](int p, int q, int) {
        output(p, q) =
            0.5 / std::max({input(p, q), lower_share * lower(p, q), upper_share * upper(p, q), kNegligibleConductance});
      });
    }
  }
  const auto add_resistance = [](double face, double resistance) { return face / (1 + face * resistance); };
  combine_cells_at_faces(
      resistances, axis, coarse,
      [&](double face, double lower, double upper) { return add_resistance(face, lower + upper); }, add_resistance);
}

/// The ratio of a cell field b at a wall to its value in the adjacent cell, from the conductances of the nearest three
/// faces. It is second-order accurate for smooth b, and 1 next to a jump.
double extrapolate_to_wall(double half_cell, double first_face, double second_face) {
  if (first_face == 0 || second_face == 0) return 1;
  const double near_ratio = 0.5 * half_cell / first_face;
  const double far_ratio = first_face / second_face;
  const bool is_smooth = std::abs(near_ratio * near_ratio - far_ratio) < 0.5 * std::abs(far_ratio - 1);
  return is_smooth ? near_ratio : 1;
}

}  // namespace

Conductances::Conductances(const PatchGrid& level_grid, bool is_coarse, std::span<double>& storage) : grid(level_grid) {
  const auto take_array = [&](const Index& extents) {
    return view_dense(take_prefix(storage, count_elements(extents)).data(), extents);
  };
  masses = take_array(grid.extents);
  grid.for_each_axis([&](int axis) { faces[axis] = take_array(grid.get_face_extents(axis)); });
  if (is_coarse) grid.for_each_axis([&](int axis) { child_resistances[axis] = take_array(grid.extents); });
}

std::size_t Conductances::count_values(const PatchGrid& grid, bool is_coarse) {
  std::size_t count = grid.count_cells() * (1 + (is_coarse ? grid.axes.count() : 0));
  grid.for_each_axis([&](int axis) { count += count_elements(grid.get_face_extents(axis)); });
  return count;
}

void sum_children(const ConstArray& fine, const MutableArray& coarse) {
  const Index shifts = get_coarsening_shifts(fine.extents, coarse.extents);
  const std::size_t row_size = fine.extents[0];
  for_each_row(fine.extents, [&](const Index& row) {
    double* output = &coarse[{0, row[1] >> shifts[1], row[2] >> shifts[2]}];
    if ((row[1] & shifts[1]) == 0 && (row[2] & shifts[2]) == 0) std::fill_n(output, coarse.extents[0], 0.0);
    if (shifts[0] == 0) return add_multiple(1, {&fine[row], row_size}, output);
    add_pairs({&fine[row], row_size}, output);
  });
}

void coarsen_conductances(const Conductances& fine, const Conductances& coarse) {
  sum_children(fine.masses, coarse.masses);
  fine.grid.for_each_axis(
      [&](int axis) { coarsen_faces(fine.faces[axis], axis, coarse.faces[axis], coarse.child_resistances[axis]); });
}

std::vector<double> compute_row_sums(const PatchStage& stage, const Conductances& level) {
  std::vector<double> sums(level.masses.origin, level.masses.origin + level.grid.count_cells());
  level.grid.for_each_side([&](int axis, bool is_upper) {
    if (!stage.program.topology.touches_wall(stage.get_location(), axis, is_upper)) return;
    const auto wall = level.faces[axis].get_layer(axis, is_upper);
    const auto cells = view_dense(sums.data(), level.grid.extents).get_layer(axis, is_upper);
    wall.for_each_element([&](int p, int q, int) { cells(p, q) += wall(p, q); });
  });
  return sums;
}

EllipticOperation::EllipticOperation(Program& program, std::string operation_name, const EllipticProblem& problem)
    : CollectiveOperation(program, std::move(operation_name), problem.solution, problem.source, problem.axes),
      problem_(problem) {
  if (problem.b.size() != 1 && problem.b.size() != get_grid().axes.count()) {
    throw Error(fmt::format("b of '{}' has {} operands, but must have 1, or one for each of its {} axes", name,
                            problem.b.size(), get_grid().axes.count()));
  }
  if (!(problem.tolerance >= 1e-14 && problem.tolerance < 1)) {
    throw Error(
        fmt::format("tolerance of '{}' is {}, but must be at least 1e-14 and below 1", name, problem.tolerance));
  }
  check_range(name, "max_cycle_count", problem.max_cycle_count, 1, kMaxStageCount - 4);
  add_operand(program, "the source", problem.source);
  add_operand(program, "a", problem.a);
  get_grid().for_each_axis([&](int axis) { add_operand(program, "b", get_b(axis), axis); });
  std::vector<Operand> operands{problem.solution.field, problem.source, problem.a};
  operands.insert(operands.end(), problem.b.begin(), problem.b.end());
  weight_ = OperationWeight(program, name, problem.weighting, get_grid(), operands);
  if (const std::optional<Reduction> reduction = problem.cycle_count) {
    if (reduction->index >= program.reductions.size() || program.reductions[reduction->index].size != 1 ||
        program.reductions[reduction->index].op != ReductionOperator::kMax) {
      throw Error(fmt::format("cycle_count of '{}' must be a Max reduction of size 1 of this simulation", name));
    }
    accesses.contributed_reductions = {*reduction};
  }
}

const Operand& EllipticOperation::get_b(int axis) const {
  if (problem_.b.size() == 1) return problem_.b.front();
  return problem_.b[problem_.axes.empty() ? axis : find_handle(problem_.axes, axis)];
}

bool EllipticOperation::is_b_on_cells(const Program& program, int axis) const {
  const std::optional<FieldComponent>& values = get_b(axis).values;
  return values && !program.fields[values->field.index].face_axis;
}

void EllipticOperation::check_volume_weight(const PatchStage& stage, const TaskContext& task,
                                            const ConstArray& masses) const {
  const std::vector<double> cell_weights = weight_.evaluate_cells(stage);
  const std::optional<int> varying_axis = weight_.find_varying_axis(stage, cell_weights);
  if (!varying_axis) return;
  const Index& extents = get_grid().extents;
  bool is_included = weight_.is_included_in(masses, view_dense(cell_weights.data(), extents));
  const std::span<const double> mass_values(masses.origin, cell_weights.size());
  const bool has_mass = std::ranges::max(mass_values) > 0;
  // If a shows the weight, b may vary in any way, but a constant b lacks it. Otherwise b must show it.
  get_grid().for_each_axis([&](int axis) {
    const bool is_on_cells = is_b_on_cells(stage.program, axis);
    const Index b_extents = is_on_cells ? extents : get_grid().get_face_extents(axis);
    std::vector<double> b_values(count_elements(b_extents));
    const MutableArray b = view_dense(b_values.data(), b_extents);
    load_operand(stage, task, "b", get_b(axis), b);
    const auto [min_b, max_b] = std::ranges::minmax(b_values);
    if (max_b == 0 || (has_mass && min_b < max_b)) return;
    const std::vector<double> weights = is_on_cells ? cell_weights : weight_.evaluate_faces(stage, axis);
    // The weights of the patch's sides are evaluated off the face.
    const Box box{shift_index({}, axis, is_on_cells ? 0 : 1), extents};
    is_included &= weight_.is_included_in(b.select_box(box), view_dense(weights.data(), b_extents).select_box(box));
  });
  if (!is_included) weight_.throw_weighting_error(stage, *varying_axis, "a, b and the source");
}

void EllipticOperation::discretize_problem(const PatchStage& stage, const TaskContext& task,
                                           const Conductances& conductances, const MutableArray& sources) const {
  const PatchGeometry geometry = stage.get_geometry();
  const double volume = geometry.get_cell_volume();
  get_grid().for_each_axis([&](int axis) {
    const double scale = volume / (geometry.cell_size[axis] * geometry.cell_size[axis]);
    const MutableArray& faces = conductances.faces[axis];
    if (is_b_on_cells(stage.program, axis)) {
      const MutableArray& half_cells = sources;
      load_operand(stage, task, "b", get_b(axis), half_cells, 2 * scale, true);
      const ScopedTrapMask trap_mask;
      return combine_cells_at_faces(
          half_cells, axis, faces, [](double, double lower, double upper) { return combine_in_series(lower, upper); },
          [](double, double half_cell) { return half_cell; });
    }
    load_operand(stage, task, "b", get_b(axis), faces, scale, true);
    for (const bool is_upper : {false, true}) {
      const auto side = faces.get_layer(axis, is_upper);
      side.for_each_element([&](int p, int q, int) { side(p, q) *= 2; });
    }
  });
  get_grid().for_each_side([&](int axis, bool is_upper) {
    if (!stage.program.topology.touches_wall(stage.get_location(), axis, is_upper)) return;
    if (!is_b_on_cells(stage.program, axis) || get_grid().extents[axis] <= 2) return;
    const auto get_faces = [&](int depth) { return conductances.faces[axis].get_layer(axis, is_upper, depth); };
    const auto wall = get_faces(0);
    const ScopedTrapMask trap_mask;
    wall.for_each_element([&](int p, int q, int) {
      wall(p, q) *= extrapolate_to_wall(wall(p, q), get_faces(1)(p, q), get_faces(2)(p, q));
    });
  });
  get_grid().for_each_side([&](int axis, bool is_upper) {
    if (stage.program.topology.find_transform(stage.get_location(), axis, is_upper) == nullptr) return;
    const auto side = conductances.faces[axis].get_layer(axis, is_upper);
    side.for_each_element([&](int p, int q, int) {
      if (side(p, q) == 0) return;
      throw Error(
          fmt::format("'{}' cannot couple cells across the twist_shift or transform of a connection along axis {}; "
                      "make b a face field that is 0 there, and add that face's flux with add_flux_update",
                      name, axis));
    });
  });
  load_operand(stage, task, "a", problem_.a, conductances.masses, volume, true);
  load_operand(stage, task, "the source", problem_.source, sources, volume);
  if (weight_.needs_check()) check_volume_weight(stage, task, conductances.masses);
  if (!weight_.is_applied()) return;
  const std::vector<double> weights = weight_.evaluate_cells(stage);
  multiply_elements(weights, conductances.masses);
  multiply_elements(weights, sources);
  get_grid().for_each_axis(
      [&](int axis) { multiply_elements(weight_.evaluate_faces(stage, axis), conductances.faces[axis]); });
}

void EllipticOperation::apply_wall_conditions(const PatchStage& stage, const Conductances& conductances,
                                              const MutableArray& sources) const {
  const PatchGeometry geometry = stage.get_geometry();
  get_grid().for_each_side([&](int axis, bool is_upper) {
    if (!stage.program.topology.touches_wall(stage.get_location(), axis, is_upper)) return;
    const auto wall = conductances.faces[axis].get_layer(axis, is_upper);
    wall.for_each_element([&](int p, int q, int) {
      const double conductance = 0.5 * wall(p, q);
      const WallCondition condition = get_wall_condition(stage, geometry, axis, is_upper, p, q);
      wall(p, q) = conductance * (1 - condition.slope);
      sources.get_layer(axis, is_upper)(p, q) += conductance * condition.offset;
    });
  });
}

void contribute_cycle_count(const PatchStage& stage, TaskContext& task, std::uint32_t cycle_count) {
  double value = cycle_count;
  submit_contributions(stage, task, {&value, 1});
}

}  // namespace nudge::mesh
