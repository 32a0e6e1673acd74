// The operation_state is the Progress, then the patch's TreeNeighbors.
#include "solvers/collective_operation.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <bit>
#include <cmath>
#include <numbers>

#include "mesh/trial_failure.h"
#include "mesh/vector_loops.h"

namespace nudge::mesh {
namespace {

/// The relative deviations from an affine function that count as rounding errors of a wall function.
constexpr double kProbeTolerance = 1e-9;
constexpr double kWallSolutionTolerance = 1e-13;

constexpr double kMaxOperandValue = std::numeric_limits<double>::max();

[[gnu::always_inline]] inline bool is_valid_operand(double value, double min_value) {
  return (int{value >= min_value} & int{value <= kMaxOperandValue}) != 0;
}

/// Sets `output` to `factor` times `input`. Returns false if a result is not a valid operand.
NUDGE_VECTOR_LOOPS bool scale_operand(double factor, std::span<const double> input, double min_value,
                                      double* __restrict output) {
  std::size_t valid_count = 0;
  for (std::size_t i = 0; i < input.size(); ++i) {
    output[i] = factor * input[i];
    valid_count += is_valid_operand(output[i], min_value) ? 1 : 0;
  }
  return valid_count == input.size();
}

double get_small_probe(double offset) { return -1 - std::abs(offset); }

class OperandGlobals final : public StageGlobals<GlobalState, TaskContext> {
 public:
  using StageGlobals::StageGlobals;
};

AxisSet convert_axes(const Topology& topology, std::string_view name, std::span<const int> axes) {
  if (axes.empty()) return (1U << topology.get_dimension_count()) - 1;
  AxisSet axis_set;
  for (const int axis : axes) {
    check_range(name, "an axis", axis, 0, topology.get_dimension_count() - 1);
    if (axis_set[axis]) throw Error(fmt::format("the axes of '{}' list axis {} twice", name, axis));
    axis_set.set(axis);
  }
  return axis_set;
}

template <typename Value>
GridArray<Value> view_component(const ArrayView<Value>& view, int component, const Index& extents) {
  return {view.get_address({}, component), extents, {1, view.strides[1], view.strides[2]}};
}

double call_wall_function(const FieldSpec& spec, WallGhost ghost, double mirror_value) {
  ghost.mirror_value = mirror_value;
  return spec.wall(ghost);
}

/// True for the library's wall functions, which are linear and the same everywhere.
bool has_reflecting_wall(const FieldSpec& spec) {
  const auto* function = spec.wall.target<double (*)(const WallGhost&)>();
  return function != nullptr &&
         (*function == reflect_even || *function == reflect_odd || *function == detail::reflect_by_default);
}

/// A wall function may have intermediate values far above its argument and its offset. Their rounding errors also show
/// near the small probe of get_wall_condition, where the function was found to be affine.
double estimate_wall_rounding_error(const FieldSpec& spec, const WallGhost& ghost, const WallCondition& condition) {
  const double small_probe = get_small_probe(condition.offset);
  const double rise = call_wall_function(spec, ghost, small_probe) - condition.offset;
  double error = 0;
  for (const double factor : {std::numbers::ln2, std::numbers::egamma, std::numbers::inv_sqrt3, std::numbers::inv_pi}) {
    error = std::max(
        error, std::abs(call_wall_function(spec, ghost, factor * small_probe) - condition.offset - factor * rise));
  }
  return std::min(16 * error, -kProbeTolerance * small_probe);
}

}  // namespace

CollectiveOperation::CollectiveOperation(Program& program, std::string operation_name, FieldComponent result,
                                         const Operand& source, std::span<const int> axes)
    : Operation(std::move(operation_name)),
      result_(result),
      source_(source.values),
      grid_{program.topology.get_cell_box().upper, convert_axes(program.topology, name, axes)} {
  if (program.open_scope.is_in_subcycle) {
    throw Error(fmt::format("'{}' couples all levels, so it cannot be used inside add_subcycle", name));
  }
  check_component(program, "the result", result, std::nullopt);
  accesses.written_fields = {result.field};
  discovery_ = &program.add_operation<TreeDiscovery>(grid_.axes);
  if (can_have_levels(program)) own_survey_ = &program.add_operation<ComponentSurvey>();
}

void CollectiveOperation::check_component(const Program& program, std::string_view role, FieldComponent values,
                                          std::optional<int> face_axis) const {
  if (values.field.index >= program.fields.size()) {
    throw Error(fmt::format("{} of '{}' is a field of another simulation", role, name));
  }
  const FieldSpec& spec = program.fields[values.field.index];
  check_range(name, fmt::format("the component of {}", role), values.component, 0, spec.component_count - 1);
  if (spec.face_axis && spec.face_axis != face_axis) {
    throw Error(fmt::format("{} of '{}' is field '{}' with face_axis {}, but must be a cell field{}", role, name,
                            spec.name, *spec.face_axis,
                            face_axis ? fmt::format(" or have face_axis {}", *face_axis) : ""));
  }
}

void CollectiveOperation::add_operand(const Program& program, std::string_view role, const Operand& operand,
                                      const OperandRange& range, std::optional<int> face_axis) {
  if (!operand.get_factor) throw Error(fmt::format("{} of '{}' has an empty factor function", role, name));
  checked_operands_.push_back({std::string(role), operand, range});
  if (!operand.values) return;
  check_component(program, role, *operand.values, face_axis);
  add_handle(accesses.read_fields, operand.values->field);
  operands_.push_back(*operand.values);
}

BlockId CollectiveOperation::reserve_work_block(Program& program) {
  return work_blocks_.emplace_back(program.reserve_block(fmt::format("solver workspace {}", work_blocks_.size())));
}

BlockId CollectiveOperation::borrow_search_block() { return work_blocks_.emplace_back(discovery_->get_search_block()); }

void CollectiveOperation::clear_work_blocks(PatchEditor& patch) const {
  for (const BlockId block : work_blocks_) patch.resize_block(block, 0, Lifetime::kStep);
}

int CollectiveOperation::finish_stage(PatchStage& stage, StageOutcome& outcome) const {
  std::vector<std::uint64_t>& state = stage.descriptor.operation_state;
  PatchEditor& patch = outcome.get_patch();
  if (state.empty()) {
    state = discovery_->get_neighbors(stage, patch, merges_records());
    const ComponentRelation relation = survey_ ? survey_->get_relation(patch) : ComponentRelation::kGeneral;
    const bool is_unrelated = relation <= (is_limiter_affine() ? ComponentRelation::kOffset : ComponentRelation::kNone);
    state.insert(state.begin(), std::bit_cast<std::uint64_t>(Progress{.is_unrelated = is_unrelated}));
    return index;
  }
  if (const std::optional<std::uint64_t> parameter = plan_next_stage(stage, patch)) {
    const Progress progress = get_progress(stage);
    state.front() =
        std::bit_cast<std::uint64_t>(Progress{progress.stage_index + 1U, progress.is_unrelated, *parameter});
    return index;
  }
  if (ends_batch()) clear_work_blocks(patch);
  state.clear();
  return index + 1;
}

CollectiveOperation::Progress CollectiveOperation::get_progress(const PatchStage& stage) {
  return std::bit_cast<Progress>(stage.descriptor.operation_state.front());
}

MessageChannel CollectiveOperation::get_channel(const PatchStage& stage, int exchange_index, int stage_offset) const {
  // Tags that ascend in time are the cheapest for the runtime to check.
  const std::uint32_t count = (get_progress(stage).stage_index + stage_offset) << 8U | exchange_index;
  return {index, stage.get_cursor().branch_count << 8U | count / kMaxStageCount, count % kMaxStageCount};
}

GatherTree CollectiveOperation::get_tree(const PatchStage& stage, int round_trip_index, int tree_index) const {
  return {stage.id, std::span(stage.descriptor.operation_state).subspan(1), tree_index,
          get_channel(stage, round_trip_index).get_tag()};
}

void CollectiveOperation::declare_operands(const PatchStage& stage, StageBuilder& builder) const {
  for (const Field field : accesses.read_fields) builder.reads(get_current_block(field));
  declare_awaits(stage, builder);
}

double CollectiveOperation::evaluate_factor(const PatchStage& stage, const TaskContext& task,
                                            const Operand& operand) const {
  return operand.get_factor(OperandGlobals(stage, *this, &task));
}

std::span<const double> CollectiveOperation::read_component(const PatchStage& stage, const TaskContext& task,
                                                            FieldComponent values) {
  const FieldSpec& spec = stage.program.fields[values.field.index];
  const InputView view = view_field(spec, task.read_block(get_current_block(values.field)));
  return {view.get_address({}, values.component), spec.owned_box.count_indices()};
}

std::string CollectiveOperation::describe_invalid_value(const Program& program, const CheckedOperand& checked,
                                                        double value, std::size_t offset) const {
  const std::optional<FieldComponent>& values = checked.operand.values;
  const Index extents = values ? program.fields[values->field.index].owned_box.upper : grid_.extents;
  return fmt::format("{} of '{}' is {:g} at index ({}, {}, {}), but must be finite{}", checked.role, name, value,
                     offset % extents[0], offset / extents[0] % extents[1], offset / extents[0] / extents[1],
                     checked.range.min_value == 0 ? " and at least 0" : "");
}

void CollectiveOperation::load_operand(const PatchStage& stage, const TaskContext& task, std::string_view role,
                                       const Operand& operand, const MutableArray& target, double scale) const {
  const double own_factor = evaluate_factor(stage, task, operand);
  const double factor = scale * own_factor;
  const CheckedOperand& checked = *std::ranges::find(checked_operands_, role, &CheckedOperand::role);
  const double min_value = checked.range.min_value;
  const std::span<double> results(target.origin, count_elements(target.extents));
  const std::span<const double> values =
      operand.values ? read_component(stage, task, *operand.values) : std::span<const double>();
  if (!operand.values) std::ranges::fill(results, factor);
  if (operand.values ? scale_operand(factor, values, min_value, target.origin) : is_valid_operand(factor, min_value))
    return;
  for (std::size_t offset = 0; offset < results.size(); ++offset) {
    if (is_valid_operand(results[offset], min_value)) continue;
    // check_operands has recorded this value, unless only `scale` makes it invalid.
    if (scope.trial_depth == 0 || is_valid_operand(own_factor * (operand.values ? values[offset] : 1), min_value)) {
      throw Error(describe_invalid_value(stage.program, {checked.role, operand, checked.range}, results[offset] / scale,
                                         offset));
    }
    results[offset] = scale * checked.range.replacement;
  }
}

void CollectiveOperation::compile_operand_check(Program& program) {
  if (scope.trial_depth == 0) return;
  trial_block_ = reserve_iteration_control(program, scope.trial_depth);
  check_task_ = program.add_task_type(name + ".check", std::bind_front(&CollectiveOperation::check_operands, this));
}

void CollectiveOperation::declare_operand_check(const PatchStage& stage, StageBuilder& builder) const {
  if (scope.trial_depth == 0 || get_progress(stage).stage_index != 0) return;
  declare_operands(stage, builder.add_task(check_task_).writes(trial_block_));
}

void CollectiveOperation::check_operands(const PatchStage& stage, TaskContext& task) const {
  static constexpr std::array kUnitValue{1.0};
  thread_local std::vector<double> products;
  for (const CheckedOperand& checked : checked_operands_) {
    const Operand& operand = checked.operand;
    const std::span<const double> values = operand.values ? read_component(stage, task, *operand.values) : kUnitValue;
    const double min_value = checked.range.min_value;
    products.resize(values.size());
    if (scale_operand(evaluate_factor(stage, task, operand), values, min_value, products.data())) continue;
    const auto invalid =
        std::ranges::find_if_not(products, [&](double value) { return is_valid_operand(value, min_value); });
    return record_trial_failure(task, trial_block_,
                                describe_invalid_value(stage.program, checked, *invalid, invalid - products.begin()));
  }
}

MutableArray CollectiveOperation::open_result(const PatchStage& stage, TaskContext& task) const {
  const FieldSpec& spec = stage.program.fields[result_.field.index];
  const BlockId block = get_result_block();
  const MutableBytes bytes = task.read_block(block).empty()
                                 ? task.resize_block(block, spec.get_size_bytes(), spec.lifetime)
                                 : task.write_block(block);
  return view_component(view_field(spec, bytes), result_.component, grid_.extents);
}

WallGhost CollectiveOperation::create_wall_ghost(const PatchGeometry& geometry, int axis, bool is_upper, int p,
                                                 int q) const {
  const auto [first, second] = get_tangential_axes(axis);
  const Index ghost_cell =
      shift_index(shift_index(shift_index({}, first, p), second, q), axis, is_upper ? grid_.extents[axis] : -1);
  return {axis, is_upper, result_.component, geometry.get_cell_center(ghost_cell), geometry.cell_size};
}

WallCondition CollectiveOperation::get_wall_condition(const PatchStage& stage, const PatchGeometry& geometry, int axis,
                                                      bool is_upper, int p, int q) const {
  const FieldSpec& spec = stage.program.fields[result_.field.index];
  if (spec.boundary_kernels[axis]) {
    throw Error(
        fmt::format("'{}' needs a wall function along axis {}, but field '{}' has a boundary kernel there; solve for "
                    "another field, with the wall's flux in the coefficients and the source",
                    name, axis, spec.name));
  }
  const auto get_ghost =
      std::bind_front(call_wall_function, std::cref(spec), create_wall_ghost(geometry, axis, is_upper, p, q));
  const double offset = get_ghost(0);
  const double small_probe = get_small_probe(offset);
  // The offset vanishes in the rounding of this probe, so it does not affect the slope.
  const double large_probe = -0x1p60 * small_probe;
  double slope = get_ghost(large_probe) / large_probe;
  // A Neumann condition needs a slope of exactly 1, however its function rounds.
  if (std::abs(slope - 1) <= 8 * std::numeric_limits<double>::epsilon()) slope = 1;
  if (!(std::abs(get_ghost(small_probe) - slope * small_probe - offset) <= -kProbeTolerance * small_probe) ||
      slope > 1) {
    throw Error(fmt::format(
        "'{}' needs the wall function of field '{}' to be slope * mirror_value + offset with a slope of at most 1, but "
        "at the {} wall of axis {} it maps {:g} to {:g}, 0 to {:g} and {:g} to {:g}",
        name, spec.name, is_upper ? "upper" : "lower", axis, small_probe, get_ghost(small_probe), offset, large_probe,
        get_ghost(large_probe)));
  }
  return {slope, offset};
}

std::vector<WallCondition> CollectiveOperation::list_wall_conditions(const PatchStage& stage, int axis,
                                                                     bool is_upper) const {
  const PatchGeometry geometry = stage.get_geometry();
  if (has_reflecting_wall(stage.program.fields[result_.field.index])) {
    return {get_wall_condition(stage, geometry, axis, is_upper, 0, 0)};
  }
  std::vector<WallCondition> conditions;
  const auto [first, second] = get_tangential_axes(axis);
  Box{{}, {grid_.extents[first], grid_.extents[second], 1}}.for_each_index([&](const Index& cell) {
    conditions.push_back(get_wall_condition(stage, geometry, axis, is_upper, cell[0], cell[1]));
  });
  return conditions;
}

void CollectiveOperation::check_wall_conditions(const PatchStage& stage, const ConstArray& solution) const {
  const FieldSpec& spec = stage.program.fields[result_.field.index];
  if (has_reflecting_wall(spec)) return;
  const PatchGeometry geometry = stage.get_geometry();
  grid_.for_each_side([&](int axis, bool is_upper) {
    if (!stage.program.topology.touches_wall(stage.get_location(), axis, is_upper)) return;
    const auto cells = solution.get_layer(axis, is_upper);
    cells.for_each_element([&](int p, int q, int) {
      const double value = cells(p, q);
      if (!std::isfinite(value)) return;
      const WallGhost ghost = create_wall_ghost(geometry, axis, is_upper, p, q);
      const WallCondition condition = get_wall_condition(stage, geometry, axis, is_upper, p, q);
      const double ghost_value = call_wall_function(spec, ghost, value);
      const double deviation = std::abs(ghost_value - condition.slope * value - condition.offset);
      const double tolerance =
          kWallSolutionTolerance * ((1 + std::abs(condition.slope)) * std::abs(value) + std::abs(condition.offset));
      if (deviation <= tolerance || deviation <= estimate_wall_rounding_error(spec, ghost, condition)) return;
      throw Error(
          fmt::format("'{}' needs the wall function of field '{}' to be slope * mirror_value + offset, but at the {} "
                      "wall of axis {} "
                      "it maps the solution {} to {}, where other values give the slope {:g} and the offset {:g}; put "
                      "the nonlinear "
                      "part of the wall's flux into the source, and iterate with add_do_while",
                      name, spec.name, is_upper ? "upper" : "lower", axis, value,
                      call_wall_function(spec, ghost, value), condition.slope, condition.offset));
    });
  });
}

}  // namespace nudge::mesh
