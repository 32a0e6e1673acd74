#include "mesh/walls.h"

#include "mesh/index_check.h"

namespace nudge::mesh {
namespace {

Box get_wall_ghost_box(const PatchStage& stage, const FieldSpec& field, int axis, bool is_upper) {
  const Topology& topology = stage.program.topology;
  const Box padded_box = field.get_padded_box();
  Box ghosts = field.owned_box;
  for (int other_axis = 0; other_axis < field.dimension_count; ++other_axis) {
    if (!field.has_ghosts_toward(shift_index(shift_index({}, axis, 1), other_axis, 1))) continue;
    ghosts.lower[other_axis] = padded_box.lower[other_axis];
    ghosts.upper[other_axis] = padded_box.upper[other_axis];
  }
  // The corners beyond the wall of a later axis are filled with that wall, from the values that this one sets.
  for (int later_axis = axis + 1; later_axis < field.dimension_count; ++later_axis) {
    if (topology.touches_wall(stage.get_location(), later_axis, false)) ghosts.lower[later_axis] = 0;
    if (topology.touches_wall(stage.get_location(), later_axis, true)) {
      ghosts.upper[later_axis] = field.owned_box.upper[later_axis];
    }
  }
  ghosts.lower[axis] = is_upper ? field.owned_box.upper[axis] : padded_box.lower[axis];
  ghosts.upper[axis] = is_upper ? padded_box.upper[axis] : 0;
  return ghosts;
}

const Operation& get_boundary_operation() {
  static const Operation kOperation("boundary kernel");
  return kOperation;
}

class PatchWall final : public StageGlobals<WallRegion, TaskContext> {
 public:
  PatchWall(const PatchStage& stage, const TaskContext& task, std::span<const PaddedField> fields,
            const PaddedField& padded, int axis, bool is_upper, int loop_depth)
      : StageGlobals(stage, get_boundary_operation(), &task, loop_depth),
        task_(task),
        fields_(fields),
        field_(padded.field),
        spec_(stage.program.fields[field_.index]),
        axis_(axis),
        is_upper_(is_upper),
        padded_(padded.values),
        geometry_(stage.get_geometry()),
        ghosts_(get_wall_ghost_box(stage, spec_, axis, is_upper)),
        index_sum_((is_upper ? 2 * geometry_.patch_shape[axis] : 0) - (spec_.face_axis == axis ? 0 : 1)) {
    if (padded.bounds) ghosts_ = intersect_boxes(ghosts_, *padded.bounds);
  }

  void apply_wall_function() {
    const WallFunctionPointer wall = find_wall_pointer(spec_);
    if (wall == reflect_even || wall == detail::reflect_by_default) {
      reflect_values([](const WallGhost& ghost) { return reflect_even(ghost); });
    } else if (wall == reflect_odd) {
      reflect_values([](const WallGhost& ghost) { return reflect_odd(ghost); });
    } else {
      reflect_values(spec_.wall);
    }
  }

  void run_boundary_kernel() {
    // The corners mirror the ghost cells of earlier axes, which their kernels have changed.
    const auto is_set = [](const BoundaryKernel& kernel) { return kernel != nullptr; };
    if (spec_.corner_ghosts && std::ranges::any_of(std::span(spec_.boundary_kernels).first(axis_), is_set)) {
      apply_wall_function();
    }
    if (spec_.boundary_kernels[axis_]) spec_.boundary_kernels[axis_](*this);
  }

  [[nodiscard]] const PatchGeometry& get_geometry() const override { return geometry_; }
  [[nodiscard]] double get_step_fraction() const override { return step_fraction_; }
  [[nodiscard]] double get_substep_start() const override { return get_stage().get_cursor().substep * step_fraction_; }
  [[nodiscard]] bool is_upper() const override { return is_upper_; }
  [[nodiscard]] Box get_ghost_box() const override { return ghosts_; }
  [[nodiscard]] Index get_mirror_index(const Index& ghost) const override {
    return shift_index(ghost, axis_, index_sum_ - 2 * ghost[axis_]);
  }
  [[nodiscard]] InputView read(Field field) const override {
    const FieldSpec& input = get_stage().program.fields.at(field.index);
    if (field != field_ && !contains_handle(spec_.boundary_inputs, field)) {
      throw Error(fmt::format("undeclared access: field '{}' is not among the inputs of the boundary kernel of '{}'",
                              input.name, spec_.name));
    }
    const auto padded = std::ranges::find(fields_, field, &PaddedField::field);
    const bool has_ghosts = padded != fields_.end();
    InputView view =
        has_ghosts ? make_input_view(padded->values) : view_field(input, task_.read_block(get_current_block(field)));
    thread_local constinit std::array<AccessRule, kMaxFieldCount> rules;
    rules[field.index] = {.field = &input, .has_ghosts = has_ghosts};
    view.limits = rules[field.index].get_limits();
    return view;
  }
  [[nodiscard]] OutputView write_ghosts() override {
    OutputView view = padded_;
    view.limits.included = convert_to_ranges(ghosts_);
    return view;
  }

 private:
  template <typename Function>
  [[gnu::flatten]] void reflect_values(const Function& get_ghost) const {
    const StridedPointer values(padded_, {});
    const int component_count = spec_.component_count;
    PatchGeometry geometry = geometry_;
    if (spec_.face_axis) geometry.center_offset[*spec_.face_axis] -= 0.5;
    WallGhost ghost{.axis = axis_, .is_upper = is_upper_, .cell_size = geometry.cell_size};
    const Box ghosts = ghosts_;
    ghosts.for_each_index([&, axis = axis_, index_sum = index_sum_, stride = padded_.strides[axis_]](Index index) {
      ghost.coordinates = geometry.get_cell_center(index);
      double* value = values.get_row(index[1], index[2], 0) + index[0];
      const std::ptrdiff_t mirror_offset = (index_sum - 2 * (axis == 0   ? index[0]
                                                             : axis == 1 ? index[1]
                                                                         : index[2])) *
                                           stride;
      for (int component = 0; component < component_count; ++component, value += values.component_stride) {
        ghost.component = component;
        ghost.mirror_value = value[mirror_offset];
        *value = get_ghost(ghost);
      }
    });
  }

  const TaskContext& task_;
  std::span<const PaddedField> fields_;
  Field field_;
  const FieldSpec& spec_;
  int axis_;
  bool is_upper_;
  const OutputView& padded_;
  PatchGeometry geometry_;
  double step_fraction_ = get_stage().get_operation().scope.is_in_subcycle ? 1.0 / (1 << geometry_.level) : 1.0;
  Box ghosts_;
  int index_sum_;  ///< Of a ghost and its mirror, along the axis.
};

}  // namespace

void SimulationBase::set_boundary_kernel(Field field, int axis, const std::vector<Field>& inputs,
                                         BoundaryKernel kernel) {
  program_->check_changeable();
  if (field.index >= program_->fields.size()) throw Error("set_boundary_kernel got a field of another simulation");
  FieldSpec& spec = program_->fields[field.index];
  check_range(spec.name, "the axis of the boundary kernel", axis, 0, spec.dimension_count - 1);
  if (spec.halo_width == 0) {
    throw Error(fmt::format("field '{}' has halo_width 0, so a boundary kernel has no ghost cells to set", spec.name));
  }
  spec.boundary_kernels[axis] = std::move(kernel);
  for (const Field input : inputs) add_handle(spec.boundary_inputs, input);
}

void fill_walls(const PatchStage& stage, const TaskContext& task, std::span<PaddedField> fields, int loop_depth) {
  const Topology& topology = stage.program.topology;
  const auto for_each_wall = [&](const PaddedField& padded, void (PatchWall::*function)()) {
    for (int axis = 0; axis < topology.get_dimension_count(); ++axis) {
      for (const bool is_upper : {false, true}) {
        if (!topology.touches_wall(stage.get_location(), axis, is_upper)) continue;
        std::invoke(function, PatchWall(stage, task, fields, padded, axis, is_upper, loop_depth));
      }
    }
  };
  std::ranges::sort(fields, {}, [](const PaddedField& padded) { return padded.field.index; });
  // A boundary kernel may read the ghost cells of any wall, which until now hold the values of another task.
  for (const PaddedField& padded : fields) for_each_wall(padded, &PatchWall::apply_wall_function);
  for (const PaddedField& padded : fields) for_each_wall(padded, &PatchWall::run_boundary_kernel);
}

}  // namespace nudge::mesh
