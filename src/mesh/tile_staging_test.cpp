// Flux updates whose inputs are staged by tile give the bytes of those that get the whole patch.
#include <gmock/gmock.h>

#include <atomic>

#include "mesh/testing/snapshot.h"

namespace nudge::mesh {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

constexpr int kComponentCount = 16;
constexpr int kStepCount = 5;

struct StagingCase {
  int dimension_count = 3;
  int patch_cells = 18;
  int halo_width = 2;
  Boundary boundary = Boundary::kPeriodic;
  bool corner_ghosts = false;
  bool is_refined = false;
  bool is_subcycled = false;
  bool selects_ghosts = false;
  /// Interior tasks need the whole patch.
  int interior_task_count = 0;
  /// Added to each flux of component 0.
  double (*read_distant_value)(const Region& region, const InputView& values, const Index& face) = nullptr;
};

struct StagingResult {
  std::vector<std::vector<std::vector<std::byte>>> blocks;  ///< Of the last step, by patch.
  int tiled_call_count = 0;                                 ///< In the last step.
};

void initialize_randomly(Region& region, Field field) {
  const OutputView values = region.write(field);
  const auto patch = static_cast<std::int64_t>(region.get_geometry().id.value);
  for (int component = 0; component < values.component_count; ++component) {
    region.for_each_cell([&](const Index& cell) {
      values(cell, component) = hash_to_unit({patch, cell[0], cell[1], cell[2], component, field.index});
    });
  }
}

template <int Width, int Axis>
void compute_flux(const StagingCase& test_case, Region& region, Field input, Field speed, const OutputView& flux) {
  const InputView speeds = region.read(speed);
  for (const int component : {0, 3, kComponentCount - 1}) {
    const InputView values = region.read_component(input, component);
    region.for_each_face(Axis, [&](const Index& face) {
      flux(face, component) = speeds(shift_index(face, Axis, -1)) * values(shift_index(face, Axis, -Width)) -
                              speeds(face) * values(shift_index(face, Axis, Width - 1));
    });
    if (test_case.corner_ghosts) {
      region.for_each_face(Axis, [&](const Index& face) {
        const Index upper = shift_index(shift_index(face, Axis, Width - 1), Axis == 0 ? 1 : 0, Width);
        flux(face, component) += values(upper) - values(shift_index(face, Axis == 1 ? 0 : 1, -Width));
      });
    }
    if (test_case.read_distant_value != nullptr && component == 0) {
      region.for_each_face(
          Axis, [&](const Index& face) { flux(face) += test_case.read_distant_value(region, values, face); });
    }
  }
}

StagingResult run_case(const StagingCase& test_case) {
  const bool is_3d = test_case.dimension_count == 3;
  SimulationBase simulation(
      test_case.dimension_count,
      {.root_patches = {2, test_case.is_refined ? 2 : 1, is_3d ? 2 : 1},
       .patch_cells = test_case.patch_cells,
       .max_level = test_case.is_refined ? 1 : 0,
       .boundaries = {test_case.boundary, test_case.boundary, is_3d ? test_case.boundary : Boundary::kPeriodic}});
  FieldOptions options{
      .halo_width = test_case.halo_width,
      .corner_ghosts = test_case.corner_ghosts,
      .component_count = kComponentCount,
      .wall = [](const WallGhost& ghost) { return ghost.coordinates[1] + ghost.coordinates[2] - ghost.mirror_value; }};
  const Field state = simulation.add_field("state", options);
  const Field speed = simulation.add_field("speed", {.halo_width = 1});
  options.lifetime = Lifetime::kStep;
  const Field prediction = simulation.add_field("prediction", options);
  simulation.set_initializer([=](Region& region) {
    for (const Field field : {state, speed}) initialize_randomly(region, field);
  });
  if (test_case.is_refined) {
    simulation.set_refinement_criterion([](const Region& region) {
      return region.get_geometry().position == Index{} ? Refinement::kRefine : Refinement::kKeep;
    });
  }
  std::atomic<int> tiled_call_count = 0;
  const auto add_stages = [&] {
    for (const RungeKuttaOptions stage : {RungeKuttaOptions{state, prediction}, {prediction, state, 0.5}}) {
      const auto compute_stage_flux = [&, stage](Region& region, auto axis, const OutputView& flux) {
        const InputView values = region.read(*stage.input);
        const int last_axis = test_case.dimension_count - 1;
        if (values.component_stride < values.strides[last_axis] * test_case.patch_cells &&
            region.get_step().value == kStepCount) {
          ++tiled_call_count;
        }
        test_case.halo_width == 2 ? compute_flux<2, axis>(test_case, region, *stage.input, speed, flux)
                                  : compute_flux<4, axis>(test_case, region, *stage.input, speed, flux);
      };
      KernelBuilder update = simulation.add_flux_update("advect", state, 1e-4, compute_stage_flux, stage);
      update.reads(speed).set_interior_task_count(test_case.interior_task_count);
      if (test_case.selects_ghosts) update.reads(*stage.input, {.components = {0, 3, kComponentCount - 1}});
    }
  };
  test_case.is_subcycled ? simulation.add_subcycle(add_stages) : add_stages();
  StagingResult result;
  for (const std::vector<StepSnapshot> steps = run_simulation(simulation, kStepCount, false, kStepCount);
       const PatchSnapshot& patch : steps.back().patches) {
    result.blocks.push_back(patch.blocks);
  }
  result.tiled_call_count = tiled_call_count;
  return result;
}

/// Returns the number of calls that got a tile.
int compare_with_whole_patches(StagingCase test_case) {
  const StagingResult actual = run_case(test_case);
  test_case.interior_task_count = 1;
  const StagingResult expected = run_case(test_case);
  EXPECT_EQ(expected.tiled_call_count, 0);
  EXPECT_TRUE(actual.blocks == expected.blocks);
  return actual.tiled_call_count;
}

TEST(TileStaging, GivesTheValuesOfTheWholePatch) {
  if (!detail::kCanSpeculate) GTEST_SKIP() << "this build checks each access exactly, so no update is staged by tile";
  constexpr Boundary kWall = Boundary::kWall;
  for (int index = 0; const StagingCase& test_case : {
                          StagingCase{},
                          {.patch_cells = 34, .boundary = kWall, .corner_ghosts = true},
                          {.halo_width = 4, .boundary = kWall},
                          {.halo_width = 4, .corner_ghosts = true},
                          {.is_refined = true},
                          {.is_refined = true, .is_subcycled = true},
                          {.selects_ghosts = true},
                          {.dimension_count = 2, .patch_cells = 98, .boundary = kWall, .corner_ghosts = true},
                          {.dimension_count = 2, .patch_cells = 98, .halo_width = 4, .is_refined = true},
                      }) {
    SCOPED_TRACE(index++);
    EXPECT_GT(compare_with_whole_patches(test_case), 0);
  }
}

TEST(TileStaging, IsNotUsedForSmallPatches) { EXPECT_EQ(compare_with_whole_patches({.patch_cells = 12}), 0); }

/// Interior tasks may not read a distant cell. So the expected values come from a function that always uses a pointer.
void expect_fallback(decltype(StagingCase::read_distant_value) read_value,
                     decltype(StagingCase::read_distant_value) read_through_pointer) {
  const StagingResult actual = run_case({.read_distant_value = read_value});
  EXPECT_EQ(actual.tiled_call_count, 0);
  EXPECT_TRUE(actual.blocks == run_case({.read_distant_value = read_through_pointer}).blocks);
}

Index get_distant_cell(const Index& face) { return {face[0] % 18, 17 - face[1] % 18, 17 - face[2] % 18}; }

double read_from_step_4(const Region& region, const InputView& values, const Index& face) {
  return (region.get_step().value >= 4 ? 1 : 0) * *values.get_address(get_distant_cell(face));
}

TEST(TileStaging, EndsWhenAFunctionFirstReadsADistantCell) {
  expect_fallback([](const Region& region, const InputView& values,
                     const Index& face) { return region.get_step().value >= 4 ? values(get_distant_cell(face)) : 0; },
                  read_from_step_4);
  expect_fallback(
      [](const Region& region, const InputView& values, const Index& face) {
        return region.get_step().value >= 4 ? *values.get_address(get_distant_cell(face)) : 0;
      },
      read_from_step_4);
}

TEST(TileStaging, IsNotUsedForAFunctionThatReadsADistantCellThroughTheOrigin) {
  expect_fallback(
      [](const Region& /*region*/, const InputView& values, const Index& face) {
        const auto [i, j, k] = get_distant_cell(face);
        return values.origin[i + j * values.strides[1] + k * values.strides[2]];
      },
      [](const Region& /*region*/, const InputView& values, const Index& face) {
        return *values.get_address(get_distant_cell(face));
      });
}

TEST(TileStaging, KeepsTheErrorOfAnInvalidIndex) {
  const auto read_beyond_halo = [](const Region& region, const InputView& values, const Index& face) {
    return region.get_step().value >= 4 ? values(shift_index(face, 2, -3)) : 0;
  };
  EXPECT_THAT([&] { run_case({.read_distant_value = read_beyond_halo}); },
              ThrowsMessage<Error>(HasSubstr("needs a halo_width of at least 3")));
}

}  // namespace
}  // namespace nudge::mesh
