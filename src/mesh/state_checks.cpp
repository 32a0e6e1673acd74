#include "mesh/state_checks.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <bit>
#include <cfenv>
#include <cmath>
#include <vector>

#include "mesh/vector_loops.h"

namespace nudge::mesh {
namespace {

NUDGE_VECTOR_LOOPS bool are_finite(std::span<const double> values) {
  // An exponent of all ones carries into the sign bit. Integers raise no floating-point exception.
  constexpr std::uint64_t kExponentUnit = std::uint64_t{1} << 52U;
  std::uint64_t carries = 0;
  for (const double value : values) {
    carries |= (std::bit_cast<std::uint64_t>(value) & 0x7FFU * kExponentUnit) + kExponentUnit;
  }
  return carries >> 63U == 0;
}

std::string describe_index(const PatchStage& stage, const FieldSpec& field, const Index& index, int component) {
  const auto join_axes = [&](const auto& values) {
    return fmt::join(std::span(values).first(field.dimension_count), ", ");
  };
  const Point position = get_coordinates(field, stage.get_geometry(), index);
  return fmt::format("{}{} ({}), coordinates ({:g})",
                     field.component_count > 1 ? fmt::format("component {} of ", component) : "",
                     field.face_axis ? "face" : "cell", join_axes(index), join_axes(position));
}

}  // namespace

void check_finite_fields(const PatchStage& stage, const PatchEditor& patch, std::span<const Field> fields,
                         std::string_view origin) {
  for (const Field field : fields) {
    const FieldSpec& spec = stage.program.fields[field.index];
    const auto values = view_as<double>(patch.read_block(get_current_block(field)));
    if (spec.allows_non_finite || are_finite(values)) continue;
    for_each_value(spec, [&](std::size_t offset, const Index& index, int component) {
      if (std::isfinite(values[offset])) return;
      throw Error(fmt::format("field '{}' is {} at {}, after {}; if that is intended, set its allows_non_finite",
                              spec.name, std::isnan(values[offset]) ? "NaN" : "infinite",
                              describe_index(stage, spec, index, component), origin));
    });
  }
}

void check_scalars(const PatchStage& stage) {
  for (std::size_t index = 0; index < stage.program.scalars.size(); ++index) {
    if (std::isnan(stage.descriptor.scalars[index])) {
      throw Error(fmt::format("scalar '{}' is NaN at the end of the step", stage.program.scalars[index].name));
    }
  }
}

void check_written_cells(const PatchStage& stage, const RegionShape& shape, std::span<const MutableBytes> outputs,
                         const std::function<void(std::span<const MutableBytes>)>& run_kernel) {
  // A signaling NaN, which even `+= 0` changes.
  constexpr std::uint64_t kMarker = 0x7FF4'0000'0BAD'CE11;
  const Operation& kernel = stage.get_operation();
  const auto get_field = [&](std::size_t slot) -> const FieldSpec& {
    return stage.program.fields[kernel.accesses.written_fields[slot].index];
  };
  std::vector<std::vector<std::uint64_t>> copies(outputs.size());
  std::vector<MutableBytes> marked_outputs;
  bool has_markers = false;
  for (std::size_t slot = 0; slot < outputs.size(); ++slot) {
    const FieldSpec& field = get_field(slot);
    for_each_value(field, [&](std::size_t offset, const Index& index, int /*component*/) {
      const bool is_marked = !is_in_shape(field, shape, index) ||
                             (field.lifetime == Lifetime::kPersistent && view_as<double>(outputs[slot])[offset] == 0);
      copies[slot].push_back(is_marked ? kMarker : 0);
      has_markers = has_markers || is_marked;
    });
    marked_outputs.push_back(as_writable_bytes(std::span(copies[slot])));
  }
  if (!has_markers) return;
  std::fenv_t environment;
  std::feholdexcept(&environment);
  run_kernel(marked_outputs);
  std::fesetenv(&environment);
  for (std::size_t slot = 0; slot < outputs.size(); ++slot) {
    const FieldSpec& field = get_field(slot);
    for_each_value(field, [&](std::size_t offset, const Index& index, int component) {
      const bool is_written = copies[slot][offset] != kMarker;
      if (is_written == is_in_shape(field, shape, index)) return;
      const std::string location = describe_index(stage, field, index, component);
      if (is_written) {
        throw Error(
            fmt::format("kernel '{}' wrote field '{}' outside its task's boxes, at {}; loop over get_boxes, or "
                        "remove set_interior_task_count",
                        kernel.name, field.name, location));
      }
      throw Error(
          fmt::format("kernel '{}' wrote the persistent field '{}' only in part, so it became zero at {}; write "
                      "every value, and copy from read those that do not change",
                      kernel.name, field.name, location));
    });
  }
}

}  // namespace nudge::mesh
