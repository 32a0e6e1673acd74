#include "mesh/connection_transform.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <cmath>

#include "mesh/periodic_shift.h"
#include "mesh/region.h"
#include "nudge/mesh_solvers.h"

namespace nudge::mesh {
namespace {

/// Projects `point` onto the upper face of connection.from, so that both sides evaluate the same distance.
Point project_to_connection(const MeshOptions& options, const Connection& connection, bool is_upper, Point point) {
  for (int axis = 0; axis < 3; ++axis) {
    const double root_size = (options.upper[axis] - options.lower[axis]) / options.root_patches[axis];
    if (axis == connection.axis) {
      point[axis] = options.lower[axis] + connection.from.upper[axis] * root_size;
    } else if (!is_upper) {
      point[axis] += (connection.from.lower[axis] - connection.to[axis]) * root_size;
    }
  }
  return point;
}

double compute_distance_in_cells(const TwistShift& twist, const PatchGeometry& geometry, const Point& point) {
  const double distance = twist.distance(point) / geometry.cell_size[twist.axis];
  if (std::isfinite(distance)) return distance;
  throw Error(
      fmt::format("the distance of a twist_shift is {} at ({}), but must be finite", distance, fmt::join(point, ", ")));
}

/// The components that shift_along_axis interpolates together, and their test. That is one component, or all of
/// `source` if a test needs them, so that the calls for its components lower the order at the same cells.
FieldSpec create_shifted_spec(const FieldSpec& source, const FieldSpec& result, int source_component,
                              int result_component) {
  const bool is_result_scalar = result.component_count == 1;
  const bool tests_result =
      result.is_admissible &&
      (is_result_scalar || (result.component_count == source.component_count && result_component == source_component));
  FieldSpec spec;
  if (!source.is_admissible && !tests_result) return spec;
  spec.component_count = source.component_count;
  spec.is_admissible = [=, &source, &result](std::span<const double> values) {
    return (!source.is_admissible || source.is_admissible(values)) &&
           (!tests_result || result.is_admissible(is_result_scalar ? values.subspan(source_component, 1) : values));
  };
  return spec;
}

}  // namespace

void shift_along_axis(Region& region, FieldComponent source, FieldComponent result, const TwistShift& shift) {
  const PatchGeometry& geometry = region.get_geometry();
  check_range("shift_along_axis", "the axis", shift.axis, 0, geometry.dimension_count - 1);
  if (geometry.position[shift.axis] != 0 ||
      2 * geometry.center_offset[shift.axis] != 1 - geometry.patch_shape[shift.axis]) {
    throw Error(fmt::format(
        "shift_along_axis needs each patch to span axis {}; give that axis 1 root patch, and do not refine it",
        shift.axis));
  }
  const InputView input = region.read(source.field);
  const OutputView output = region.write(result.field);
  const Box cells{{}, geometry.patch_shape};
  if (!std::ranges::equal(region.get_boxes(), std::array{cells})) {
    throw Error("shift_along_axis needs the whole patch; call it in an add_kernel with set_interior_task_count(0)");
  }
  const auto& patch = dynamic_cast<const PatchRegion&>(region);
  const FieldSpec spec = create_shifted_spec(patch.get_field_spec(source.field), patch.get_field_spec(result.field),
                                             source.component, result.component);
  const bool has_labels = patch.get_field_spec(source.field).restriction != Restriction::kMean ||
                          patch.get_field_spec(result.field).restriction != Restriction::kMean;
  const int cell_count = cells.upper[shift.axis];
  const int first_component = spec.component_count > 1 ? 0 : source.component;
  std::vector<double> components(spec.is_admissible ? spec.component_count * cell_count : 0);
  get_layer(cells, shift.axis, 0).for_each_index([&](const Index& start) {
    double distance = compute_distance_in_cells(shift, geometry, geometry.get_cell_center(start));
    if (has_labels) distance = std::round(distance);
    const PeriodicLine target{&output(start, result.component), output.strides[shift.axis], cell_count};
    const double* first_value = &input(start, source.component);
    if (components.empty()) return copy_shifted_line(first_value, input.strides[shift.axis], target, distance);
    const PeriodicLine line{components.data(), 1, cell_count, cell_count};
    for (int component = 0; component < spec.component_count; ++component) {
      for (int cell = 0; cell < cell_count; ++cell) {
        line.get_value(cell, component) =
            *input.get_address(shift_index(start, shift.axis, cell), first_component + component);
      }
    }
    shift_field_line(spec, line, distance);
    for (int cell = 0; cell < cell_count; ++cell)
      target.get_value(cell, 0) = line.get_value(cell, source.component - first_component);
  });
}

void apply_transform(const Topology& topology, const Connection& connection, const FieldSpec& spec,
                     const ConnectionValues& crossing) {
  if (connection.twist_shift) {
    const TwistShift& twist = *connection.twist_shift;
    const int cell_count = crossing.geometry.patch_shape[twist.axis];
    const std::ptrdiff_t stride = crossing.values.strides[twist.axis];
    get_layer(crossing.box, twist.axis, 0).for_each_index([&](const Index& start) {
      Point point = project_to_connection(topology.get_options(), connection, crossing.is_upper,
                                          get_coordinates(spec, crossing.geometry, start));
      point[twist.axis] = topology.get_options().lower[twist.axis];
      const double distance = compute_distance_in_cells(twist, crossing.geometry, point);
      const PeriodicLine line{crossing.values.get_address(start), stride, cell_count, crossing.values.component_stride};
      shift_field_line(spec, line, crossing.is_upper ? distance : -distance);
      for (int component = 0; component < spec.component_count && spec.face_axis == twist.axis; ++component) {
        line.get_value(cell_count, component) = line.get_value(0, component);
      }
    });
  }
  if (connection.transform) connection.transform(crossing);
}

void transform_ghosts(const PatchStage& stage, Field field, const FieldSpec& spec, const OutputView& padded) {
  const Topology& topology = stage.program.topology;
  for (int axis = 0; axis < spec.dimension_count; ++axis) {
    for (const bool is_upper : {false, true}) {
      const Connection* connection = topology.find_transform(stage.get_location(), axis, is_upper);
      if (connection == nullptr || (spec.sent_ghosts && spec.sent_ghosts->widths[axis] == 0)) continue;
      ConnectionValues ghosts{field, false, is_upper, stage.get_geometry(), spec.owned_box, padded};
      ghosts.box.lower[axis] = is_upper ? spec.owned_box.upper[axis] : -spec.halo_width;
      ghosts.box.upper[axis] = ghosts.box.lower[axis] + spec.halo_width;
      ghosts.values.limits.included = convert_to_ranges(ghosts.box);
      apply_transform(topology, *connection, spec, ghosts);
    }
  }
}

}  // namespace nudge::mesh
