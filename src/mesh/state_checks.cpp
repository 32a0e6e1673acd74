#include "mesh/state_checks.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <bit>
#include <cmath>

#include "mesh/vector_loops.h"

namespace nudge::mesh {
namespace {

NUDGE_VECTOR_LOOPS bool are_finite(std::span<const double> values) {
  // An exponent of all ones carries into the sign bit. Integers raise no floating-point exception.
  constexpr std::uint64_t kExponentUnit = std::uint64_t{1} << 52U;
  std::uint64_t carries = 0;
#pragma GCC unroll 4
  for (const double value : values) {
    carries |= (std::bit_cast<std::uint64_t>(value) & 0x7FFU * kExponentUnit) + kExponentUnit;
  }
  return carries >> 63U == 0;
}

}  // namespace

std::string describe_index(const PatchStage& stage, const FieldSpec& field, const Index& index, int component) {
  const auto join_axes = [&](const auto& values) {
    return fmt::join(std::span(values).first(field.dimension_count), ", ");
  };
  const Point position = get_coordinates(field, stage.get_geometry(), index);
  return fmt::format("{}{} ({}), coordinates ({:g})",
                     field.component_count > 1 ? fmt::format("component {} of ", component) : "",
                     field.face_axis ? "face" : "cell", join_axes(index), join_axes(position));
}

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

}  // namespace nudge::mesh
