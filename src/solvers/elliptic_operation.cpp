#include "solvers/elliptic_operation.h"

#include "mesh/trap_mask.h"

namespace nudge::mesh {
namespace {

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
  if (problem.is_spectral && get_grid().axes.count() != 2) throw_spectral_error();
  check_range(name, "max_cycle_count", problem.max_cycle_count, 1, kMaxStageCount - 4);
  add_operand(program, "the source", problem.source);
  add_operand(program, "a", problem.a, kCoefficientRange);
  if (problem.wall_offset) add_operand(program, "wall_offset", *problem.wall_offset);
  get_grid().for_each_axis([&](int axis) { add_operand(program, "b", get_b(axis), kCoefficientRange, axis); });
  std::vector<Operand> operands{problem.solution.field, problem.source, problem.a};
  operands.insert(operands.end(), problem.b.begin(), problem.b.end());
  weight_ = OperationWeight(program, name, problem.weighting, get_grid(), operands);
  for (const auto& operation : program.operations) {
    if (const auto* solve = dynamic_cast<const EllipticOperation*>(operation.get())) cache_ = solve->cache_;
  }
  if (const std::optional<Reduction> reduction = problem.cycle_count) {
    if (reduction->index >= program.reductions.size() || program.reductions[reduction->index].size != 1 ||
        program.reductions[reduction->index].op != ReductionOperator::kMax) {
      throw Error(fmt::format("cycle_count of '{}' must be a Max reduction of size 1 of this simulation", name));
    }
    accesses.contributed_reductions = {*reduction};
  }
}

void EllipticOperation::throw_spectral_error() const {
  throw Error(fmt::format(
      "'{}' has is_spectral, so it needs two axes, of which one is periodic, unrefined and one root patch long; a, b "
      "and the walls' slopes must not vary along that axis, and the problem must not be singular",
      name));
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

void EllipticOperation::discretize_b(const PatchStage& stage, const TaskContext& task,
                                     const Conductances& conductances) const {
  const PatchGeometry geometry = stage.get_geometry();
  const double volume = geometry.get_cell_volume();
  get_grid().for_each_axis([&](int axis) {
    const double scale = volume / (geometry.cell_size[axis] * geometry.cell_size[axis]);
    const MutableArray& faces = conductances.faces[axis];
    if (is_b_on_cells(stage.program, axis)) {
      const MutableArray& half_cells = conductances.masses;
      load_operand(stage, task, "b", get_b(axis), half_cells, 2 * scale);
      const ScopedTrapMask trap_mask;
      return combine_cells_at_faces(
          half_cells, axis, faces, [](double, double lower, double upper) { return combine_in_series(lower, upper); },
          [](double, double half_cell) { return half_cell; });
    }
    load_operand(stage, task, "b", get_b(axis), faces, scale);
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
}

std::vector<WallSide> EllipticOperation::evaluate_walls(const PatchStage& stage, const TaskContext& task) const {
  std::vector<WallSide> walls;
  get_grid().for_each_side([&](int axis, bool is_upper) {
    if (!stage.program.topology.touches_wall(stage.get_location(), axis, is_upper)) return;
    walls.push_back({axis, is_upper, list_wall_conditions(stage, axis, is_upper)});
  });
  if (walls.empty() || !problem_.wall_offset) return walls;
  const ScratchArray offsets(get_grid().extents);
  load_operand(stage, task, "wall_offset", *problem_.wall_offset, offsets.get_array());
  for (WallSide& wall : walls) {
    wall.conditions.resize(get_grid().count_layer_cells(wall.axis), wall.conditions.front());
    const auto cells = offsets.get_array().get_layer(wall.axis, wall.is_upper);
    cells.for_each_element([&](int p, int q, int cell) { wall.conditions[cell].offset += cells(p, q); });
  }
  return walls;
}

ArrayPacker EllipticOperation::describe_operator(const PatchStage& stage, const TaskContext& task,
                                                 std::span<const WallSide> walls) const {
  ArrayPacker key;
  key.append_value(stage.get_geometry().cell_size);
  std::array<std::uint64_t, 6> settings{get_grid().axes.to_ulong(), problem_.is_spectral, walls.size()};
  get_grid().for_each_side([&](int axis, bool is_upper) {
    const bool has_transform = stage.program.topology.find_transform(stage.get_location(), axis, is_upper) != nullptr;
    settings[3] = 2 * settings[3] + (has_transform ? 1 : 0);
  });
  // A weight is a function of the position.
  if (const std::optional<Field> field = weight_.get_used_field()) {
    settings[4] = 2 * (field->index + 1) + (weight_.is_applied() ? 1 : 0);
    settings[5] = stage.id.value;
  }
  key.append_array(settings);
  std::vector<double> slopes;
  for (const WallSide& wall : walls) {
    key.append_array(std::array{wall.axis, wall.is_upper ? 1 : 0});
    slopes.clear();
    for (const WallCondition& condition : wall.conditions) slopes.push_back(condition.slope);
    key.append_array(slopes);
  }
  const auto append_operand = [&](const Operand& operand) {
    key.append_value(evaluate_factor(stage, task, operand));
    key.append_array(operand.values ? read_component(stage, task, *operand.values) : std::span<const double>());
  };
  append_operand(problem_.a);
  key.append_value(problem_.b.size());
  if (problem_.b.size() == 1) append_operand(problem_.b.front());
  if (problem_.b.size() > 1) get_grid().for_each_axis([&](int axis) { append_operand(get_b(axis)); });
  return key;
}

SourceFactors EllipticOperation::discretize_operator(const PatchStage& stage, const TaskContext& task,
                                                     std::span<const WallSide> walls,
                                                     const Conductances& conductances) const {
  discretize_b(stage, task, conductances);
  load_operand(stage, task, "a", problem_.a, conductances.masses, stage.get_geometry().get_cell_volume());
  if (weight_.needs_check()) check_volume_weight(stage, task, conductances.masses);
  SourceFactors factors;
  if (weight_.is_applied()) {
    factors.volume_weights = weight_.evaluate_cells(stage);
    multiply_elements(factors.volume_weights, conductances.masses);
    get_grid().for_each_axis(
        [&](int axis) { multiply_elements(weight_.evaluate_faces(stage, axis), conductances.faces[axis]); });
  }
  for (const WallSide& wall : walls) {
    std::vector<double>& wall_conductances = factors.wall_conductances.emplace_back();
    const auto faces = conductances.faces[wall.axis].get_layer(wall.axis, wall.is_upper);
    faces.for_each_element([&](int p, int q, int cell) {
      wall_conductances.push_back(0.5 * faces(p, q));
      faces(p, q) = wall_conductances.back() * (1 - wall.conditions[wall.conditions.size() == 1 ? 0 : cell].slope);
    });
  }
  return factors;
}

void EllipticOperation::load_sources(const PatchStage& stage, const TaskContext& task, const SourceFactors& factors,
                                     const MutableArray& sources) const {
  load_operand(stage, task, "the source", problem_.source, sources, stage.get_geometry().get_cell_volume());
  if (!factors.volume_weights.empty()) multiply_elements(factors.volume_weights, sources);
}

void EllipticOperation::add_wall_sources(std::span<const WallSide> walls, const SourceFactors& factors,
                                         const MutableArray& sources) {
  for (std::size_t index = 0; index < walls.size(); ++index) {
    const WallSide& wall = walls[index];
    if (wall.conditions.size() == 1 && wall.conditions.front().offset == 0) continue;
    const auto cells = sources.get_layer(wall.axis, wall.is_upper);
    cells.for_each_element([&](int p, int q, int cell) {
      cells(p, q) += factors.wall_conductances[index][cell] * wall.conditions[cell].offset;
    });
  }
}

void contribute_cycle_count(const PatchStage& stage, TaskContext& task, std::uint32_t cycle_count) {
  double value = cycle_count;
  submit_contributions(stage, task, {&value, 1});
}

}  // namespace nudge::mesh
