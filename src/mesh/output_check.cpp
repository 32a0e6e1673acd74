#include "mesh/output_check.h"

#include <fmt/format.h>

#include <algorithm>
#include <cfenv>
#include <vector>

#ifdef __x86_64__
#include <pmmintrin.h>
#endif

#include "mesh/index_check.h"
#include "mesh/state_checks.h"
#include "mesh/vector_loops.h"
#include "nudge/audit.h"

namespace nudge::mesh {
namespace {

/// A value that stands for "unwritten" in one run.
struct Marker {
  std::uint64_t bits;
  bool treats_subnormals_as_zero = false;
};

/// A value is unwritten if it survives them all. The later ones are more likely to disturb code that reads its output,
/// so each is tried only on the values that the earlier ones have left.
constexpr std::array kMarkers{
    Marker{0x0000'0000'0BAD'CE11},        // A subnormal, which any assignment or accumulation of a nonzero replaces.
    Marker{0x0000'0000'0BAD'CE11, true},  // It then equals 0, and even `+= 0` replaces it.
    Marker{0xC630'0000'0BAD'CE11},        // About -1e30, which a running maximum replaces.
    Marker{0x4630'0000'0BAD'CE11},        // And a running minimum.
    Marker{0x7FF4'0000'0BAD'CE11},        // A signaling NaN, for `+= 0` where the mode of the second has no effect.
};

/// Disables floating-point traps, and sets the mode of a marker.
class MarkerArithmeticScope {
 public:
  explicit MarkerArithmeticScope([[maybe_unused]] const Marker& marker) {
    std::feholdexcept(&environment_);
#ifdef __x86_64__
    if (marker.treats_subnormals_as_zero) _MM_SET_DENORMALS_ZERO_MODE(_MM_DENORMALS_ZERO_ON);
#endif
  }
  MarkerArithmeticScope(const MarkerArithmeticScope&) = delete;
  MarkerArithmeticScope& operator=(const MarkerArithmeticScope&) = delete;
  ~MarkerArithmeticScope() { std::fesetenv(&environment_); }

 private:
  std::fenv_t environment_{};
};

NUDGE_VECTOR_LOOPS std::size_t count_markers(std::span<const std::uint64_t> values, std::uint64_t marker) {
  std::size_t marker_count = 0;
  for (const std::uint64_t value : values) marker_count += value == marker ? 1 : 0;
  return marker_count;
}

/// A former value of -0 is no change.
NUDGE_VECTOR_LOOPS std::size_t count_new_zeros(std::span<const std::uint64_t> values,
                                               const std::uint64_t* former_values) {
  if (count_markers(values, 0) == 0) return 0;
  std::size_t zero_count = 0;
  for (std::size_t index = 0; index < values.size(); ++index)
    zero_count += int{values[index] == 0} & int{former_values[index] << 1U != 0};
  return zero_count;
}

/// Replaces `former_marker` by `marker`, and all other values by 0.
NUDGE_VECTOR_LOOPS void replace_markers(std::span<std::uint64_t> values, std::uint64_t former_marker,
                                        std::uint64_t marker) {
  for (std::uint64_t& value : values) value = value == former_marker ? marker : 0;
}

NUDGE_VECTOR_LOOPS void fill_markers(std::span<std::uint64_t> values, std::uint64_t marker) {
  for (std::uint64_t& value : values) value = marker;
}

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
  [[nodiscard]] std::size_t get_offset(const Index& index, int component) const {
    std::size_t offset = component;
    for (const int axis : {2, 1, 0}) offset = offset * array_box.get_extent(axis) + index[axis] - array_box.lower[axis];
    return offset;
  }

  /// Calls function(first_index, offset, size) for each row of `component`.
  template <typename Function>
  void for_each_row(int component, const Function& function) const {
    for (const Box& box : boxes) {
      get_layer(box, 0, box.lower[0]).for_each_index([&](const Index& first) {
        function(first, get_offset(first, component), static_cast<std::size_t>(box.get_extent(0)));
      });
    }
  }

  [[nodiscard]] ComponentMarkers find_markers(std::span<const std::uint64_t> values, std::uint64_t marker,
                                              int component) const {
    const std::size_t component_size = array_box.count_indices();
    // Other tasks may be writing the values outside the boxes.
    const bool has_whole_array = boxes.size() == 1 && boxes.front() == array_box;
    if (has_whole_array && count_markers(values.subspan(component * component_size, component_size), marker) == 0) {
      return {.has_other_value = true};
    }
    ComponentMarkers markers;
    for_each_row(component, [&](const Index& first, std::size_t offset, std::size_t size) {
      const auto row = values.subspan(offset, size);
      const auto marker_count = count_markers(row, marker);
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

/// Returns false if the code has thrown. Its real run has succeeded, so the marker is the cause.
bool try_run(std::span<CheckedOutput> outputs, const Marker& marker, const OutputWriter& write_outputs) {
  std::vector<MutableBytes> arrays;
  for (CheckedOutput& output : outputs) arrays.push_back(as_writable_bytes(std::span(output.marked_values)));
  const MarkerArithmeticScope scope(marker);
  try {
    write_outputs(arrays);
    return true;
  } catch (const std::bad_alloc&) {
    throw;
  } catch (const std::exception&) {
    return false;
  }
}

/// Runs `write_outputs` on one marker after another, for as long as needs_next(marker) holds for the result. Returns
/// true if it has held after the last, whose bits then mark the unwritten values.
bool run_on_markers(std::span<CheckedOutput> outputs, const OutputWriter& write_outputs,
                    const std::function<bool(std::uint64_t marker)>& needs_next) {
  std::uint64_t former_bits = kMarkers.front().bits;
  for (CheckedOutput& output : outputs) {
    output.marked_values.resize(output.field->count_values(output.array_box));
    fill_markers(output.marked_values, former_bits);
  }
  bool has_run = false, has_completed_run = false;
  for (const Marker& marker : kMarkers) {
    for (CheckedOutput& output : outputs) {
      if (has_run) replace_markers(output.marked_values, former_bits, marker.bits);
    }
    has_run = true;
    former_bits = marker.bits;
    has_completed_run = try_run(outputs, marker, write_outputs) || has_completed_run;
    if (has_completed_run && !needs_next(marker.bits)) return false;
  }
  return has_completed_run;
}

/// Runs `write_outputs` on zeros, and removes the markers of the values that it accesses through a view. Such a value
/// may have been assigned to itself, which leaves no trace in memory, and which the compiler may omit.
void unmark_accessed_values(std::span<CheckedOutput> outputs, const OutputWriter& write_outputs) {
  std::vector<CheckedOutput> zeroed_outputs(outputs.begin(), outputs.end());
  for (CheckedOutput& output : zeroed_outputs) std::ranges::fill(output.marked_values, 0);
  const OutputAccessObserver observer([&](const FieldSpec& field, const Index& index, int component) {
    const auto output = std::ranges::find(outputs, &field, &CheckedOutput::field);
    if (output != outputs.end()) output->marked_values[output->get_offset(index, component)] = 0;
  });
  try_run(zeroed_outputs, Marker{0}, write_outputs);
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

void check_outside_of_shape(const PatchStage& stage, const RegionShape& shape, const CheckedOutput& output,
                            std::uint64_t marker) {
  const FieldSpec& field = *output.field;
  for_each_value(field, [&](std::size_t offset, const Index& index, int component) {
    if (output.marked_values[offset] == marker || is_in_shape(field, shape, index)) return;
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

bool has_new_zeros(const PatchStage& stage, const TaskContext& task, const RegionShape& shape,
                   std::span<const MutableBytes> outputs) {
  const Accesses& accesses = stage.get_operation().accesses;
  bool has_zero = false;
  for (std::size_t slot = 0; slot < outputs.size() && !has_zero; ++slot) {
    const Field field = accesses.written_fields[slot];
    if (!contains_handle(accesses.read_fields, field) || contains_handle(accesses.halo_fields, field)) continue;
    const auto values = view_as<std::uint64_t>(ConstBytes(outputs[slot]));
    const auto former_values = view_as<std::uint64_t>(task.read_block(get_current_block(field)));
    const auto scan_values = [&](const Index& /*first*/, std::size_t offset, std::size_t size) {
      has_zero = has_zero || count_new_zeros(values.subspan(offset, size), &former_values[offset]) > 0;
    };
    const FieldSpec& spec = stage.program.fields[field.index];
    if (former_values.empty()) continue;
    if (shape.interior_box.is_empty() && shape.task_index == 0) {
      scan_values({}, 0, values.size());
      continue;
    }
    // Other tasks may be writing the values outside the boxes.
    const CheckedOutput output{&spec, spec.owned_box, list_shape_boxes(spec, shape)};
    for (int component = 0; component < spec.component_count; ++component) output.for_each_row(component, scan_values);
  }
  return has_zero;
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
  const auto has_omission = [&](std::uint64_t marker) {
    return std::ranges::any_of(checked_outputs,
                               [&](const CheckedOutput& output) { return output.find_omission(marker).has_value(); });
  };
  const auto needs_next = [&](std::uint64_t marker) {
    for (const CheckedOutput& output : checked_outputs) {
      if (checks_outside) check_outside_of_shape(stage, shape, output, marker);
    }
    return checks_outside || has_omission(marker);
  };
  if (!run_on_markers(checked_outputs, run_kernel, needs_next) || !has_omission(kMarkers.back().bits)) return;
  const auto throw_for_omission = [&](const CheckedOutput& output) {
    if (const auto position = output.find_omission(kMarkers.back().bits))
      throw_unwritten_value(stage, *output.field, position->index, position->component);
  };
  // An access can also be an omission, as in `double& value = output(cell); if (condition) value = 1;`.
  for (const CheckedOutput& output : checked_outputs) {
    if (is_check_mode() && output.field->lifetime == Lifetime::kPersistent) throw_for_omission(output);
  }
  unmark_accessed_values(checked_outputs, run_kernel);
  std::ranges::for_each(checked_outputs, throw_for_omission);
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
  CheckedOutput output{&flux, faces, {checked_faces}, WriteRequirement::kWholeComponents};
  const auto has_omission = [&](std::uint64_t marker) { return output.find_omission(marker).has_value(); };
  if (!run_on_markers({&output, 1}, compute_flux, has_omission)) return;
  unmark_accessed_values({&output, 1}, compute_flux);
  const std::optional<ValuePosition> omission = output.find_omission(kMarkers.back().bits);
  if (!omission) return;
  const auto [index, component] = *omission;
  throw Error(
      fmt::format("flux update '{}' wrote the flux along axis {} only in part, so it became zero at {}; loop with "
                  "for_each_face(axis, ...), and set every face, also those whose flux is 0",
                  stage.get_operation().name, axis, describe_index(stage, flux, index, component)));
}

void check_initial_faces(const PatchStage& stage, const FieldSpec& field, ConstBytes values,
                         const OutputWriter& initialize) {
  const int axis = field.face_axis.value();
  const int upper_face = field.owned_box.upper[axis] - 1;
  CheckedOutput output{&field, field.owned_box, {}, WriteRequirement::kEveryValue};
  for (int component = 0; component < field.component_count; ++component) {
    const auto is_layer_equal = [&](std::span<const std::uint64_t> words, int layer, std::uint64_t bits) {
      output.boxes = {get_layer(field.owned_box, axis, layer)};
      return !output.find_markers(words, bits, component).has_other_value;
    };
    const auto words = view_as<std::uint64_t>(values);
    if (is_layer_equal(words, upper_face - 1, 0) || !is_layer_equal(words, upper_face, 0)) continue;
    const auto is_unwritten = [&](std::uint64_t marker) {
      return is_layer_equal(output.marked_values, upper_face, marker);
    };
    if (!run_on_markers({&output, 1}, initialize, is_unwritten)) continue;
    throw Error(
        fmt::format("the initializer wrote the face field '{}' only in part, so it stayed zero at {}; loop with "
                    "for_each_face({}, ...), which includes the patch's upper faces",
                    field.name, describe_index(stage, field, shift_index({}, axis, upper_face), component), axis));
  }
}

void throw_unwritten_value(const PatchStage& stage, const FieldSpec& field, const Index& index, int component) {
  throw Error(
      fmt::format("kernel '{}' wrote field '{}' only in part, so it became zero at {}; write every value{}: copy from "
                  "read those that do not change, and assign 0 where that is intended, such as in a first loop",
                  stage.get_operation().name, field.name, describe_index(stage, field, index, component),
                  field.face_axis ? ", with for_each_face" : ""));
}

}  // namespace nudge::mesh
