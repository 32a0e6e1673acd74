// Fields that are functions of the position, for tests.
#pragma once

#include <functional>

#include "mesh/testing/snapshot.h"

namespace nudge::mesh {

using ScalarProfile = std::function<double(const Point&)>;

/// A kernel that sets each cell of `field` to `profile` at its center.
[[nodiscard]] inline KernelFunction create_profile_kernel(Field field, const ScalarProfile& profile) {
  return [=](Region& region) {
    const OutputView output = region.write(field);
    region.for_each_cell(
        [&](const Index& cell) { output(cell) = profile(region.get_geometry().get_cell_center(cell)); });
  };
}

/// Assigns 0 to the cells of the region, for a kernel that then writes only some of them.
inline void clear_output(Region& region, Field field) {
  const OutputView output = region.write(field);
  for (int component = 0; component < output.component_count; ++component) {
    for (const Box& box : region.get_boxes())
      box.for_each_index([&](const Index& cell) { *output.get_address(cell, component) = 0; });
  }
}

/// Refines the patches that start below `coordinate` along `axis`.
[[nodiscard]] inline RefinementCriterion create_half_space_criterion(int axis, double coordinate) {
  return [=](const Region& region) {
    return region.get_geometry().lower[axis] < coordinate ? Refinement::kRefine : Refinement::kKeep;
  };
}

/// The values of all patches, in the order of their ids.
[[nodiscard]] inline std::vector<double> list_field_values(const StepSnapshot& step, Field field) {
  std::vector<double> values;
  for (const PatchSnapshot& patch : step.patches)
    std::ranges::copy(patch.get_values(field), std::back_inserter(values));
  return values;
}

/// Joins the ends of axis 1 of a 2D mesh with a twist-shift by `distance` along axis 0, which becomes unrefined.
inline void add_twist_connection(MeshOptions& options, double distance) {
  options.root_patches[0] = 1;
  options.refined_axes = {false, true};
  options.connections = {{.axis = 1,
                          .from = {{0, options.root_patches[1] - 1, 0}, {1, options.root_patches[1], 1}},
                          .twist_shift = TwistShift{0, [=](const Point&) { return distance; }}}};
}

}  // namespace nudge::mesh
