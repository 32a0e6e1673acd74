#include "mesh/output_check.h"

#include <fmt/format.h>

#include <algorithm>
#include <cfenv>
#include <vector>

#ifdef __x86_64__
#include <pmmintrin.h>
#endif

#include "mesh/state_checks.h"
#include "nudge/audit.h"

namespace nudge::mesh {
namespace {

/// While subnormals are flushed, this computes as the usual zero does, and even `+= 0` changes it.
constexpr std::uint64_t kSubnormalMarker = 0x0000'0000'0BAD'CE11;
/// Confirms the omissions of the first marker, since code may change the mode or use threads that have another.
constexpr std::uint64_t kSignalingNanMarker = 0x7FF4'0000'0BAD'CE11;

/// Disables floating-point traps, and treats subnormals as zero.
class MarkerArithmeticScope {
 public:
  MarkerArithmeticScope() {
    std::feholdexcept(&environment_);
#ifdef __x86_64__
    _MM_SET_DENORMALS_ZERO_MODE(_MM_DENORMALS_ZERO_ON);
#endif
  }
  MarkerArithmeticScope(const MarkerArithmeticScope&) = delete;
  MarkerArithmeticScope& operator=(const MarkerArithmeticScope&) = delete;
  ~MarkerArithmeticScope() { std::fesetenv(&environment_); }

 private:
  std::fenv_t environment_{};
};

struct ValuePosition {
  Index index;
  int component;
};

struct ComponentMarkers {
  std::optional<ValuePosition> first;
  bool has_other_value = false;
};

/// The part of one output array that a task is responsible for.
struct CheckedOutput {
  /// Calls function(first_index, offset, size) for each row of `component`.
  template <typename Function>
  void for_each_row(int component, const Function& function) const {
    for (const Box& box : boxes) {
      get_layer(box, 0, box.lower[0]).for_each_index([&](const Index& first) {
        std::size_t offset = component;
        for (const int axis : {2, 1, 0})
          offset = offset * array_box.get_extent(axis) + first[axis] - array_box.lower[axis];
        function(first, offset, static_cast<std::size_t>(box.get_extent(0)));
      });
    }
  }

  [[nodiscard]] ComponentMarkers find_markers(std::span<const std::uint64_t> values, std::uint64_t marker,
                                              int component) const {
    ComponentMarkers markers;
    for_each_row(component, [&](const Index& first, std::size_t offset, std::size_t size) {
      const auto row = values.subspan(offset, size);
      const auto marker_count = static_cast<std::size_t>(std::ranges::count(row, marker));
      markers.has_other_value = markers.has_other_value || marker_count < size;
      if (marker_count == 0 || markers.first) return;
      markers.first = {shift_index(first, 0, static_cast<int>(std::ranges::find(row, marker) - row.begin())),
                       component};
    });
    return markers;
  }

  /// The first value that is still `marker` although it must be written.
  [[nodiscard]] std::optional<ValuePosition> find_omission(std::uint64_t marker) const {
    std::optional<ValuePosition> skipped_component;
    bool has_complete_component = false;
    for (int component = 0; component < field->component_count; ++component) {
      const auto [first, has_other_value] = find_markers(marked_values, marker, component);
      if (first && (requirement == WriteRequirement::kEveryValue ||
                    (requirement == WriteRequirement::kWholeComponents && has_other_value))) {
        return first;
      }
      has_complete_component = has_complete_component || !first;
      if (!has_other_value && !skipped_component) skipped_component = first;
    }
    return requirement == WriteRequirement::kEveryComponent && has_complete_component ? skipped_component
                                                                                      : std::nullopt;
  }

  const FieldSpec* field;
  Box array_box;
  std::vector<Box> boxes;
  WriteRequirement requirement;
  std::vector<std::uint64_t> marked_values;
};

void run_on_markers(std::span<CheckedOutput> outputs, const OutputWriter& write_outputs) {
  std::vector<MutableBytes> arrays;
  for (CheckedOutput& output : outputs) arrays.push_back(as_writable_bytes(std::span(output.marked_values)));
  const MarkerArithmeticScope scope;
  write_outputs(arrays);
}

/// `outputs` are the result of run_on_markers. Calls on_omission(field, position) for each that has an omission.
template <typename Function>
void report_omissions(std::span<CheckedOutput> outputs, const OutputWriter& write_outputs,
                      const Function& on_omission) {
  const auto has_omission = [](const CheckedOutput& output) {
    return output.find_omission(kSubnormalMarker).has_value();
  };
  if (std::ranges::none_of(outputs, has_omission)) return;
  for (CheckedOutput& output : outputs) {
    for (std::uint64_t& value : output.marked_values) value = value == kSubnormalMarker ? kSignalingNanMarker : 0;
  }
  try {
    run_on_markers(outputs, write_outputs);
  } catch (const std::bad_alloc&) {
    throw;
  } catch (const std::exception&) {  // NOLINT(bugprone-empty-catch)
    // The code has read an unwritten value, which is reported below.
  }
  for (const CheckedOutput& output : outputs) {
    if (const auto position = output.find_omission(kSignalingNanMarker)) on_omission(*output.field, *position);
  }
}

/// The indices of `field` for which is_in_shape holds.
std::vector<Box> list_shape_boxes(const FieldSpec& field, const RegionShape& shape) {
  std::vector<Box> boxes(shape.boxes.begin(), shape.boxes.end());
  for (Box& box : boxes) {
    if (const auto axis = field.face_axis; axis && box.upper[*axis] + 1 == field.owned_box.upper[*axis])
      ++box.upper[*axis];
  }
  return boxes;
}

void check_outside_of_shape(const PatchStage& stage, const RegionShape& shape, const CheckedOutput& output) {
  const FieldSpec& field = *output.field;
  for_each_value(field, [&](std::size_t offset, const Index& index, int component) {
    if (output.marked_values[offset] == kSubnormalMarker || is_in_shape(field, shape, index)) return;
    throw Error(
        fmt::format("kernel '{}' wrote field '{}' outside its task's boxes, at {}; loop over get_boxes, or remove "
                    "set_interior_task_count",
                    stage.get_operation().name, field.name, describe_index(stage, field, index, component)));
  });
}

}  // namespace

OutputCheckSchedule::OutputCheckSchedule() {
  for (std::atomic<std::uint64_t>& execution : first_executions_) execution = ~std::uint64_t{0};
}

bool OutputCheckSchedule::select_task(const PatchStage& stage) {
  const Cursor& cursor = stage.get_cursor();
  const std::uint64_t execution = stage.step.value * kMaxBranchCount + cursor.branch_count;
  std::atomic<std::uint64_t>& first_execution = first_executions_[stage.get_location().level];
  std::uint64_t first = first_execution.load(std::memory_order_relaxed);
  while (execution < first && !first_execution.compare_exchange_weak(first, execution)) {
  }
  return (execution <= first && cursor.substep == 0) || is_audit() || is_check_mode();
}

WriteRequirement find_write_requirement(const Program& program, const Operation& kernel, Field field) {
  const FieldSpec& spec = program.fields[field.index];
  const auto is_earlier_writer = [&](const auto& operation) {
    return operation->index < kernel.index && contains_handle(operation->accesses.written_fields, field);
  };
  if (spec.lifetime == Lifetime::kPersistent || contains_handle(kernel.accesses.read_fields, field) ||
      std::ranges::any_of(program.operations, is_earlier_writer)) {
    return WriteRequirement::kEveryValue;
  }
  return spec.face_axis ? WriteRequirement::kWholeComponents : WriteRequirement::kEveryComponent;
}

void check_written_cells(const PatchStage& stage, const RegionShape& shape, std::span<const MutableBytes> outputs,
                         std::span<const WriteRequirement> requirements, std::bitset<3> face_loop_axes,
                         const OutputWriter& run_kernel) {
  std::vector<CheckedOutput> checked_outputs;
  const bool checks_outside = is_check_mode() && !shape.interior_box.is_empty();
  // A written value is rarely zero, so most kernels need no second run.
  bool needs_run = checks_outside;
  for (std::size_t slot = 0; slot < outputs.size(); ++slot) {
    const FieldSpec& field = stage.program.fields[stage.get_operation().accesses.written_fields[slot].index];
    CheckedOutput output{&field, field.owned_box, list_shape_boxes(field, shape), requirements[slot]};
    // A face loop has visited the faces that it leaves at zero.
    if (output.requirement == WriteRequirement::kWholeComponents && face_loop_axes[field.face_axis.value()])
      output.boxes.clear();
    for (int component = 0; component < field.component_count && !needs_run; ++component)
      needs_run = output.find_markers(view_as<std::uint64_t>(outputs[slot]), 0, component).first.has_value();
    checked_outputs.push_back(std::move(output));
  }
  if (!needs_run) return;
  for (CheckedOutput& output : checked_outputs)
    output.marked_values.assign(output.field->count_values(output.array_box), kSubnormalMarker);
  run_on_markers(checked_outputs, run_kernel);
  for (const CheckedOutput& output : checked_outputs) {
    if (checks_outside) check_outside_of_shape(stage, shape, output);
  }
  report_omissions(checked_outputs, run_kernel, [&](const FieldSpec& field, const ValuePosition& position) {
    throw_unwritten_value(stage, field, position.index, position.component);
  });
}

void check_written_fluxes(const PatchStage& stage, const FieldSpec& flux, const Box& faces, bool has_face_loop,
                          const OutputWriter& compute_flux) {
  // A face loop that skips a wall closes it.
  Box checked_faces = faces;
  const int axis = flux.face_axis.value();
  const auto skips_wall = [&](bool is_upper) {
    return has_face_loop && stage.program.topology.touches_wall(stage.get_location(), axis, is_upper);
  };
  if (skips_wall(false)) checked_faces.lower[axis] = std::max(faces.lower[axis], 1);
  if (skips_wall(true)) checked_faces.upper[axis] = std::min(faces.upper[axis], flux.owned_box.upper[axis] - 1);
  std::array outputs{CheckedOutput{&flux,
                                   faces,
                                   {checked_faces},
                                   WriteRequirement::kWholeComponents,
                                   std::vector(flux.count_values(faces), kSubnormalMarker)}};
  run_on_markers(outputs, compute_flux);
  report_omissions(outputs, compute_flux, [&](const FieldSpec& field, const ValuePosition& position) {
    throw Error(fmt::format(
        "flux update '{}' wrote the flux along axis {} only in part, so it became zero at {}; loop with "
        "for_each_face(axis, ...), and set every face, also those whose flux is 0",
        stage.get_operation().name, axis, describe_index(stage, field, position.index, position.component)));
  });
}

void check_initial_faces(const PatchStage& stage, const FieldSpec& field, ConstBytes values,
                         const OutputWriter& initialize) {
  const int axis = field.face_axis.value();
  const int upper_face = field.owned_box.upper[axis] - 1;
  std::array outputs{CheckedOutput{&field, field.owned_box, {}, WriteRequirement::kEveryValue}};
  const auto find_markers = [&](std::span<const std::uint64_t> words, std::uint64_t marker, int component, int layer) {
    outputs[0].boxes = {get_layer(field.owned_box, axis, layer)};
    return outputs[0].find_markers(words, marker, component);
  };
  for (int component = 0; component < field.component_count; ++component) {
    if (!find_markers(view_as<std::uint64_t>(values), 0, component, upper_face - 1).has_other_value ||
        find_markers(view_as<std::uint64_t>(values), 0, component, upper_face).has_other_value) {
      continue;
    }
    outputs[0].marked_values.assign(field.count_values(field.owned_box), kSubnormalMarker);
    run_on_markers(outputs, initialize);
    const auto [first, has_other_value] =
        find_markers(outputs[0].marked_values, kSubnormalMarker, component, upper_face);
    if (has_other_value) continue;
    throw Error(
        fmt::format("the initializer wrote the face field '{}' only in part, so it stayed zero at {}; loop with "
                    "for_each_face({}, ...), which includes the patch's upper faces",
                    field.name, describe_index(stage, field, first.value().index, component), axis));
  }
}

void throw_unwritten_value(const PatchStage& stage, const FieldSpec& field, const Index& index, int component) {
  throw Error(
      fmt::format("kernel '{}' wrote field '{}' only in part, so it became zero at {}; write every value{}: copy from "
                  "read those that do not change, and assign 0 where that is intended",
                  stage.get_operation().name, field.name, describe_index(stage, field, index, component),
                  field.face_axis ? ", with for_each_face" : ""));
}

}  // namespace nudge::mesh
