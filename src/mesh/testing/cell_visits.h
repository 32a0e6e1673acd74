// Regrids a field that no kernel changes, and visits its cells and ghost cells.
#pragma once

#include <bit>

#include "mesh/testing/profiles.h"

namespace nudge::mesh {

using CellProfile = std::function<double(const Point& center, const Point& cell_size, int component)>;

/// A pseudorandom value from 0 to 1.
[[nodiscard]] inline double hash_point(const Point& point, int seed) {
  const auto words = std::bit_cast<std::array<std::int64_t, 3>>(point);
  return hash_to_unit({words[0], words[1], words[2], seed});
}

struct VisitedCell {
  int level = 0;
  Point center{};
  Point size{};
  std::vector<double> values;  ///< By component.
};

struct RegriddedProfile {
  /// Runs the simulation, and calls `visit` in each step for every cell and ghost cell that is not beyond a wall.
  void visit_cells(const std::function<void(const VisitedCell&)>& visit) const {
    SimulationBase simulation(dimension_count, mesh);
    const Field field = simulation.add_field("u", options);
    simulation.set_initializer([&](Region& region) {
      const PatchGeometry& geometry = region.get_geometry();
      for (int component = 0; component < options.component_count; ++component) {
        region.for_each_cell([&](const Index& cell) {
          region.write(field)(cell, component) = profile(geometry.get_cell_center(cell), geometry.cell_size, component);
        });
      }
    });
    simulation.set_refinement_criterion(criterion);
    if (configure) configure(simulation, field);
    simulation.add_kernel("visit", [&](Region& region) { visit_patch(region, field, visit); }).reads(field);
    const std::vector<StepSnapshot> steps = run_simulation(simulation, step_count);
    if (mesh.max_level > 0 && std::ranges::all_of(steps, [&](const StepSnapshot& step) {
          return step.patches.size() == simulation.get_initial_patch_count();
        })) {
      throw Error("the criterion refined no patch");
    }
  }

  int dimension_count = 2;
  MeshOptions mesh;
  FieldOptions options;
  CellProfile profile;
  RefinementCriterion criterion = create_random_criterion(5);
  int step_count = 12;
  std::function<void(SimulationBase&, Field)> configure;  ///< Optional. Its kernels precede the visit.

 private:
  void visit_patch(const Region& region, Field field, const std::function<void(const VisitedCell&)>& visit) const {
    const PatchGeometry& geometry = region.get_geometry();
    const InputView values = region.read(field);
    const FieldSpec spec{options, "", dimension_count, {{}, geometry.patch_shape}};
    VisitedCell cell{geometry.level, {}, geometry.cell_size, std::vector<double>(options.component_count)};
    spec.get_padded_box().for_each_index([&](const Index& index) {
      cell.center = geometry.get_cell_center(index);
      int outside_count = 0;
      for (int axis = 0; axis < dimension_count; ++axis) {
        outside_count += int{index[axis] < 0 || index[axis] >= geometry.patch_shape[axis]};
        if (mesh.boundaries[axis] == Boundary::kWall && std::abs(cell.center[axis] - 0.5) > 0.5) return;
      }
      if (outside_count > 1 && !options.corner_ghosts) return;
      for (int component = 0; component < options.component_count; ++component) {
        cell.values[component] = values(index, component);
      }
      visit(cell);
    });
  }
};

}  // namespace nudge::mesh
