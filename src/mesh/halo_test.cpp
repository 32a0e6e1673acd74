// Ghost values across refinement levels, on polynomials that restriction and prolongation reproduce exactly.
#include <gtest/gtest.h>

#include <cmath>

#include "mesh/testing/snapshot.h"

namespace nudge::mesh {
namespace {

constexpr std::array kWalls{Boundary::kWall, Boundary::kWall, Boundary::kWall};

/// The average over a cell or face of a product of quadratics. It is linear along the normal of a face.
double average_polynomial(const Point& center, const Point& cell_size, std::optional<int> face_axis, int component) {
  double product = 1 + component;
  for (int axis = 0; axis < 3; ++axis) {
    const double mean_square = center[axis] * center[axis] + cell_size[axis] * cell_size[axis] / 12;
    product *= 1 + (1 + axis) * center[axis] - (face_axis == axis ? 0 : 0.7 * mean_square);
  }
  return product;
}

struct PolynomialField {
  [[nodiscard]] double get_exact_value(const Region& region, const Index& index, int component) const {
    const PatchGeometry& geometry = region.get_geometry();
    Point center = geometry.get_cell_center(index);
    if (face_axis) center[*face_axis] -= 0.5 * geometry.cell_size[*face_axis];
    return average_polynomial(center, geometry.cell_size, face_axis, component);
  }

  template <typename Function>
  void for_each_value(const Region& region, const Function& function) const {
    for (int component = 0; component < 2; ++component) {
      const auto visit = [&](const Index& index) { function(index, component); };
      face_axis ? region.for_each_face(*face_axis, visit) : region.for_each_cell(visit);
    }
  }

  /// Checks the values within halo_width of the region.
  void check_values(const Region& region) const {
    const InputView values = region.read(field);
    const int depth = region.get_geometry().dimension_count == 3 ? halo_width : 0;
    const Box offsets{{-halo_width, -halo_width, -depth}, {halo_width + 1, halo_width + 1, depth + 1}};
    double max_error = 0;
    for_each_value(region, [&](const Index& center, int component) {
      offsets.for_each_index([&](const Index& offset) {
        const bool is_on_axis = std::ranges::count(offset, 0) >= 2;
        if (!is_on_axis && !corner_ghosts) return;
        const Index index{center[0] + offset[0], center[1] + offset[1], center[2] + offset[2]};
        const double error = std::abs(values(index, component) - get_exact_value(region, index, component));
        if (std::isnan(error) || error > max_error) max_error = error;
      });
    });
    ASSERT_LT(max_error, 1e-12) << "field " << field.index << ", step " << region.get_step().value;
  }

  Field field;
  std::optional<int> face_axis;
  int halo_width;
  bool corner_ghosts;
};

PolynomialField add_polynomial_field(SimulationBase& simulation, std::optional<int> face_axis, int halo_width,
                                     bool corner_ghosts) {
  const auto get_wall_value = [=](const WallGhost& ghost) {
    return average_polynomial(ghost.coordinates, ghost.cell_size, face_axis, ghost.component);
  };
  const FieldOptions options{.halo_width = halo_width,
                             .corner_ghosts = corner_ghosts,
                             .component_count = 2,
                             .face_axis = face_axis,
                             .prolongation = Prolongation::kQuadratic,
                             .wall = get_wall_value};
  return {simulation.add_field(std::to_string(face_axis.value_or(-1)), options), face_axis, halo_width, corner_ghosts};
}

void check_ghosts_under_random_regrids(int dimension_count, const MeshOptions& options, int halo_width,
                                       bool corner_ghosts, int step_count) {
  SimulationBase simulation(dimension_count, options);
  const std::vector<PolynomialField> fields{
      add_polynomial_field(simulation, std::nullopt, halo_width, corner_ghosts),
      add_polynomial_field(simulation, 0, 1, false),
      add_polynomial_field(simulation, dimension_count - 1, halo_width, corner_ghosts)};
  simulation.set_initializer([=](Region& region) {
    for (const PolynomialField& field : fields) {
      field.for_each_value(region, [&](const Index& index, int component) {
        region.write(field.field)(index, component) = field.get_exact_value(region, index, component);
      });
    }
  });
  const auto check_and_copy = [=](Region& region) {
    for (const PolynomialField& field : fields) {
      field.check_values(region);
      const InputView input = region.read(field.field);
      const OutputView output = region.write(field.field);
      field.for_each_value(
          region, [&](const Index& index, int component) { output(index, component) += input(index, component); });
    }
  };
  // The second kernel's halos are sent before the first kernel's interior tasks have run.
  for (int stage = 0; stage < 2; ++stage) {
    KernelBuilder kernel = simulation.add_kernel("check", check_and_copy).set_interior_task_count(2);
    for (const PolynomialField& field : fields) kernel.reads(field.field).writes(field.field);
  }
  const auto check_and_tag = [=, criterion = create_random_criterion(3)](const Region& region) {
    fields[0].check_values(region);
    return criterion(region);
  };
  simulation.set_refinement_criterion(check_and_tag, {fields[0].field});

  std::array<int, 3> patch_counts{};
  for (const StepSnapshot& step : run_simulation(simulation, step_count)) {
    for (const PatchSnapshot& patch : step.patches) ++patch_counts[patch.get_location().level];
  }
  EXPECT_GT(patch_counts[0], 0);
  EXPECT_GT(patch_counts[options.max_level], 0);
}

TEST(Halo, ReproducesPolynomialsAcrossLevelsIn2D) {
  for (const bool corner_ghosts : {false, true}) {
    for (const auto& [patch_cells, halo_width] : {std::pair{4, 2}, {6, 3}, {10, 1}, {14, 2}}) {
      check_ghosts_under_random_regrids(
          2, {.root_patches = {3, 2}, .patch_cells = patch_cells, .max_level = 2, .boundaries = kWalls}, halo_width,
          corner_ghosts, 9);
    }
  }
}

TEST(Halo, ReproducesPolynomialsAcrossLevelsIn3D) {
  for (const bool corner_ghosts : {false, true}) {
    check_ghosts_under_random_regrids(
        3, {.root_patches = {2, 3, 2}, .patch_cells = corner_ghosts ? 4 : 8, .max_level = 1, .boundaries = kWalls}, 1,
        corner_ghosts, 7);
  }
}

TEST(Halo, ReproducesPolynomialsWithUnrefinedAxes) {
  for (int mask = 1; mask < 7; ++mask) {
    for (const bool corner_ghosts : {false, true}) {
      check_ghosts_under_random_regrids(3,
                                        {.root_patches = {2, 3, 2},
                                         .max_level = 1,
                                         .boundaries = kWalls,
                                         .patch_shape = {4, 6, 4},
                                         .refined_axes = {(mask & 1) != 0, (mask & 2) != 0, (mask & 4) != 0}},
                                        1, corner_ghosts, 7);
    }
  }
}

TEST(Halo, LayersBeyondAFinerNeighborRepeatItsLast) {
  Simulation<2> simulation({.root_patches = {2, 1}, .patch_cells = 4, .max_level = 1, .refine_initial_state = true});
  const Field field = simulation.add_field("x", {.halo_width = 4, .repeats_last_ghost = true});
  simulation.set_initializer([=](Region& region) {
    region.for_each_cell(
        [&](const Index& cell) { region.write(field)(cell) = 8 * region.get_geometry().get_cell_center(cell)[0]; });
  });
  simulation.set_refinement_criterion([](const Region& region) {
    return region.get_geometry().position[0] == 1 ? Refinement::kRefine : Refinement::kKeep;
  });
  std::vector<double> row;
  const auto record_row = [&](Region& region) {
    for (int i = -4; region.get_geometry().level == 0 && i < 8; ++i) row.push_back(region.read(field)(i, 2));
  };
  simulation.add_kernel("record_row", record_row).reads(field).set_interior_task_count(0);
  static_cast<void>(run_simulation(simulation, 2));
  EXPECT_EQ(row, (std::vector{6.5, 6.5, 6.5, 7.5, 0.5, 1.5, 2.5, 3.5, 4.5, 5.5, 5.5, 5.5}));
}

TEST(Halo, SubcycledGhostsHaveTheSubstepsTime) {
  Simulation<2> simulation({.root_patches = {3, 3}, .patch_cells = 4, .max_level = 3});
  const Field time = simulation.add_field("time", {.halo_width = 2, .corner_ghosts = true});
  simulation.set_initializer([](Region&) {});
  simulation.set_refinement_criterion(create_random_criterion(1));
  const auto advance_time = [=](Region& region) {
    const InputView input = region.read(time);
    Box{{-2, -2, 0}, {6, 6, 1}}.for_each_index([&](const Index& cell) { ASSERT_EQ(input(cell), input(0, 0)); });
    region.for_each_cell(
        [&](const Index& cell) { region.write(time)(cell) = input(cell) + region.get_step_fraction(); });
  };
  simulation.add_subcycle(
      [&] { simulation.add_kernel("advance_time", advance_time).reads(time).writes(time).set_interior_task_count(0); });
  int max_level = 0;
  for (const StepSnapshot& step : run_simulation(simulation, 10)) {
    for (const PatchSnapshot& patch : step.patches) {
      ASSERT_EQ(patch.get_values(time)[0], static_cast<double>(step.commit.step.value));
      max_level = std::max(max_level, patch.get_location().level);
    }
  }
  EXPECT_EQ(max_level, 3);
}

TEST(Prolongation, LimitedSlopesCreateNoNewExtrema) {
  Simulation<2> simulation({.root_patches = {2, 1}, .patch_cells = 8, .max_level = 2});
  const Field field = simulation.add_field("u");
  simulation.set_initializer([=](Region& region) {
    region.for_each_cell([&](const Index& cell) {
      region.write(field)(cell) = std::floor(3 * hash_to_unit({cell[0], cell[1]}));
    });
  });
  simulation.set_refinement_criterion([](const Region&) { return Refinement::kRefine; });
  simulation.add_kernel("nothing", [](Region&) {});
  const StepSnapshot step = run_simulation(simulation, 2).back();
  for (const PatchSnapshot& patch : step.patches) {
    EXPECT_GE(std::ranges::min(patch.get_values(field)), 0);
    EXPECT_LE(std::ranges::max(patch.get_values(field)), 2);
  }
}

}  // namespace
}  // namespace nudge::mesh
