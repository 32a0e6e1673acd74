// What a task computes must depend on its inputs alone, and `read` must give the stored values of the patch.
#include <gmock/gmock.h>

#include <cmath>

#include "mesh/testing/profiles.h"

namespace nudge::mesh {
namespace {

TEST(KernelInput, PrefetchedHalosAtATwistShiftNeedNoInteriorTask) {
  const auto compute_values = [](int interior_task_count) {
    MeshOptions options{.root_patches = {1, 2}, .max_level = 1, .refine_initial_state = true};
    add_twist_connection(options, 0.02);
    Simulation<2> simulation(options);
    const Field field = simulation.add_field("density", {.halo_width = 1});
    simulation.set_initializer(create_profile_kernel(field, [](const Point& point) { return 2 + point[1]; }));
    simulation.set_refinement_criterion(create_half_space_criterion(1, 0.49));
    // The interior cells stay zero, as they are until their tasks have run.
    const auto copy_boundary_cells = [=](Region& region) {
      if (region.get_task_index() > 0) return clear_output(region, field);
      region.for_each_cell([&](const Index& cell) { region.write(field)(cell) = region.read(field)(cell); });
    };
    simulation.add_kernel("copy", copy_boundary_cells)
        .reads(field)
        .writes(field)
        .set_interior_task_count(interior_task_count);
    std::vector<double> ghosts;
    simulation.add_kernel("read", [&](Region& region) { ghosts.push_back(region.read(field)(16, -1)); }).reads(field);
    static_cast<void>(run_simulation(simulation, 2));
    std::ranges::sort(ghosts);
    return ghosts;
  };
  EXPECT_EQ(compute_values(2), compute_values(0));
}

TEST(KernelInput, TheCopyOfALoopDoesNotDependOnEarlierTasks) {
  Simulation<2> simulation({.root_patches = {1, 1}, .patch_cells = 8});
  const Field input = simulation.add_field("input"), output = simulation.add_field("is_speculative");
  simulation.set_initializer([](Region&) {});
  // The two copies give different values, as they do with a vector exp. Step 3 has a guarded read.
  const auto record_copy = [=](Region& region) {
    const InputView zeros = region.read(input);
    const OutputView flags = region.write(output);
    const int guard_limit = region.get_step() == Step{3} ? 7 : 0;
    region.for_each_cell([&](const Index& cell) {
      flags(cell) = static_cast<int>(detail::loop_state.is_speculative);
      if (cell[0] < guard_limit) flags(cell) += zeros(shift_index(cell, 0, 1));
    });
  };
  simulation.add_kernel("record_copy", record_copy).reads_local(input).writes(output);
  const std::vector<StepSnapshot> steps = run_simulation(simulation, 4);
  for (const int index : {0, 1, 3}) {
    EXPECT_THAT(list_field_values(steps[index], output), testing::Each(detail::kCanSpeculate ? 1 : 0)) << index;
  }
}

TEST(KernelInput, AKernelThatWritesThePayloadGetsZeroedOutputs) {
  Simulation<2> simulation({.root_patches = {1, 1}, .patch_cells = 8});
  const Field field = simulation.add_field("charge");
  simulation.set_initializer([](Region& region) { region.create_payload(1); });
  const auto deposit_charge = [=](Region& region) {
    const OutputView output = region.write(field);
    region.for_each_cell([&](const Index& cell) { output(cell) += 1; });
  };
  simulation.add_kernel("deposit", deposit_charge).writes(field).writes_payload([](Step, std::uint64_t size_bytes) {
    return ByteRange{0, size_bytes};
  });
  for (const StepSnapshot& step : run_simulation(simulation, 8)) {
    EXPECT_THAT(list_field_values(step, field), testing::Each(1));
  }
}

TEST(KernelInput, AnInvalidOffsetInTheFirstCallIsAnIndexError) {
  for (const int halo_width : {0, 1}) {
    Simulation<2> simulation({.root_patches = {1, 1}, .patch_cells = 1024});
    const Field field = simulation.add_field("density", {.halo_width = halo_width});
    simulation.set_initializer([](Region&) {});
    const auto read_other_planes = [=](Region& region) {
      const InputView input = region.read(field);
      const OutputView output = region.write(field);
      region.for_each_cell(
          [&](const Index& cell) { output(cell) = input(shift_index(cell, 2, -4)) + input(shift_index(cell, 2, 4)); });
    };
    simulation.add_kernel("read", read_other_planes).reads(field).writes(field);
    EXPECT_THAT([&] { return run_simulation(simulation, 1); },
                testing::ThrowsMessage<Error>(testing::HasSubstr("field 'density' is read at index (0, 0, ")));
  }
}

TEST(KernelInput, ACoarserNeighborChangesNoFaceOfAFinePatch) {
  for (const bool corner_ghosts : {false, true}) {
    for (const Prolongation prolongation :
         {Prolongation::kLimited, Prolongation::kQuadratic, Prolongation::kConstant}) {
      Simulation<2> simulation(
          {.root_patches = {2, 1}, .patch_cells = 8, .max_level = 1, .refine_initial_state = true});
      const Field field = simulation.add_field(
          "level", {.halo_width = 1, .corner_ghosts = corner_ghosts, .face_axis = 0, .prolongation = prolongation});
      simulation.set_initializer([=](Region& region) {
        region.for_each_face(0, [&](const Index& face) { region.write(field)(face) = region.get_geometry().level; });
      });
      simulation.set_refinement_criterion(create_half_space_criterion(0, 0.49));
      std::vector<double> values;
      const auto read_faces = [&](Region& region) {
        if (region.get_geometry().level == 0) return;
        // The ghost rows belong to other fine patches.
        Box{{0, -1, 0}, {9, 9, 1}}.for_each_index(
            [&](const Index& face) { values.push_back(region.read(field)(face)); });
      };
      simulation.add_kernel("read", read_faces).reads(field);
      static_cast<void>(run_simulation(simulation, 2));
      EXPECT_EQ(std::ranges::count(values, 1), 4 * 90) << corner_ghosts;
    }
  }
}

class BoundaryKernelInput : public testing::Test {
 protected:
  /// Adds a field that is 1, with 5 beyond the walls.
  Field add_constant_field(const char* name, int halo_width, bool corner_ghosts) {
    const Field field = simulation.add_field(
        name, {.halo_width = halo_width, .corner_ghosts = corner_ghosts, .wall = [](const WallGhost&) { return 5.0; }});
    simulation.add_kernel("fill", create_profile_kernel(field, [](const Point&) { return 1.0; })).writes(field);
    return field;
  }

  /// The values of `input` at `index` that a boundary kernel of `field` sees at the two walls of axis 0.
  std::vector<double> read_in_boundary_kernel(Field field, Field input, const Index& index) {
    std::vector<double> values;
    simulation.set_initializer([](Region&) {});
    simulation.set_boundary_kernel(field, 0, {input},
                                   [&](WallRegion& wall) { values.push_back(wall.read(input)(index)); });
    simulation.add_kernel("read", [](Region&) {}).reads(field).reads(input);
    static_cast<void>(run_simulation(simulation, 1));
    return values;
  }

  Simulation<2> simulation{
      {.root_patches = {1, 1}, .patch_cells = 6, .boundaries = {Boundary::kWall, Boundary::kWall}}};
};

TEST_F(BoundaryKernelInput, HasTheWallValuesOfALaterAxis) {
  const Field field = add_constant_field("velocity", 1, false);
  EXPECT_THAT(read_in_boundary_kernel(field, field, {0, -1, 0}), testing::ElementsAre(5, 5));
}

TEST(BoundaryKernel, GetsTheIterationOfTheReadingOperation) {
  Simulation<2> simulation({.root_patches = {1, 1}, .patch_cells = 8, .max_level = 1, .boundaries = {Boundary::kWall}});
  const Field field = simulation.add_field("density", {.halo_width = 1});
  simulation.set_initializer([](Region&) {});
  simulation.set_boundary_kernel(field, 0, {}, [](WallRegion& wall) {
    wall.get_ghost_box().for_each_index([&](const Index& ghost) { wall.write_ghosts()(ghost) = wall.get_iteration(); });
  });
  std::vector<double> kernel_values, criterion_values;
  const auto evaluate_criterion = [&](const Region& region) {
    criterion_values.push_back(region.read(field)(-1, 0));
    return Refinement::kKeep;
  };
  simulation.set_refinement_criterion(evaluate_criterion, {field});
  const auto add_reader = [&] {
    simulation.add_kernel("read", [&](Region& region) { kernel_values.push_back(region.read(field)(-1, 0)); })
        .reads(field);
  };
  const auto add_outer_body = [&] {
    simulation.add_while([](Control& control) { return control.get_iteration() < 3; }, add_reader);
    add_reader();
  };
  simulation.add_while([](Control& control) { return control.get_iteration() < 2; }, add_outer_body);
  add_reader();
  static_cast<void>(run_simulation(simulation, 1));
  EXPECT_THAT(kernel_values, testing::ElementsAre(0, 1, 2, 0, 0, 1, 2, 1, 0));
  EXPECT_THAT(criterion_values, testing::ElementsAre(0));
}

TEST_F(BoundaryKernelInput, ExcludesUndeclaredCorners) {
  const Field field = add_constant_field("velocity", 2, false);
  const auto read_corner = [&] { return read_in_boundary_kernel(field, field, {-1, -1, 0}); };
  EXPECT_THAT(read_corner,
              testing::ThrowsMessage<Error>(testing::HasSubstr("'velocity' is read at index (-1, -1, 0)")));
}

TEST_F(BoundaryKernelInput, HasTheGhostCellsThatTheKernelReads) {
  const Field field = add_constant_field("velocity", 1, true), input = add_constant_field("temperature", 3, false);
  EXPECT_THAT(read_in_boundary_kernel(field, input, {0, -1, 0}), testing::ElementsAre(5, 5));
}

TEST_F(BoundaryKernelInput, IsNamedIfItLacksGhostCells) {
  const Field field = add_constant_field("velocity", 1, true), input = add_constant_field("temperature", 0, false);
  const auto read_ghost = [&] { return read_in_boundary_kernel(field, input, {0, -1, 0}); };
  EXPECT_THAT(read_ghost, testing::ThrowsMessage<Error>(testing::HasSubstr(
                              "'temperature' is read at index (0, -1, 0): that needs a halo_width")));
}

}  // namespace
}  // namespace nudge::mesh
