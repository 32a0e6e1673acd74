// The diagnosis of indices that a kernel must not access.
#include <gmock/gmock.h>

#include <limits>
#include <utility>

#include "mesh/testing/profiles.h"
#include "nudge/mesh.h"

namespace nudge::mesh {
namespace {

using testing::AllOf;
using testing::HasSubstr;
using testing::IsEmpty;

struct Scenario {
  int dimension_count = 2;
  bool reads_ghosts = true;
  bool corner_ghosts = false;
  int interior_task_count = 1;
};

/// Runs `function` at each cell of a field with two components and one layer of ghost cells. Returns the error.
/// A template, so that `function` is inlined into the loop, where constant offsets have their own check.
template <typename CellFunction>
std::string run_scenario(const Scenario& scenario, const CellFunction& function) {
  constexpr std::uint64_t kTestedStep = 3;
  SimulationBase simulation(scenario.dimension_count, {.root_patches = {1, 1, 1}, .patch_cells = 8});
  const Field field =
      simulation.add_field("density", {.halo_width = 1, .corner_ghosts = scenario.corner_ghosts, .component_count = 2});
  simulation.set_initializer([](Region&) {});
  KernelBuilder kernel = simulation.add_kernel("advect", [=](Region& region) {
    clear_output(region, field);
    if (region.get_step().value < kTestedStep) return;
    const InputView input = region.read(field);
    const OutputView output = region.write(field);
    region.for_each_cell([&](const Index& cell) { function(region, cell, input, output); });
  });
  (scenario.reads_ghosts ? kernel.reads(field) : kernel.reads_local(field)).writes(field);
  kernel.set_interior_task_count(scenario.interior_task_count);
  try {
    static_cast<void>(run_simulation(simulation, kTestedStep));
  } catch (const Error& error) {
    return error.what();
  }
  return {};
}

Index add_indices(const Index& left, const Index& right) {
  return {left[0] + right[0], left[1] + right[1], left[2] + right[2]};
}

std::string read_at_offset(const Scenario& scenario, const Index& offset, int component = 0) {
  return run_scenario(scenario,
                      [=](const Region&, const Index& cell, const InputView& input, const OutputView& output) {
                        output(cell) = 1 + input(add_indices(cell, offset), component);
                      });
}

/// Reads at `offset` only from `source_cell`, as a stencil that depends on the data might.
std::string read_from_one_cell(const Scenario& scenario, const Index& source_cell, const Index& offset) {
  return run_scenario(scenario,
                      [=](const Region&, const Index& cell, const InputView& input, const OutputView& output) {
                        if (cell == source_cell) output(cell) = input(add_indices(cell, offset)) > 1 ? 1 : 0;
                      });
}

TEST(IndexCheck, AcceptsDeclaredGhostCells) {
  EXPECT_THAT(read_at_offset({}, {-1, 0, 0}, 1), IsEmpty());
  EXPECT_THAT(read_at_offset({}, {0, 1, 0}), IsEmpty());
  EXPECT_THAT(read_at_offset({.dimension_count = 3}, {0, 0, -1}, 1), IsEmpty());
  EXPECT_THAT(read_at_offset({.dimension_count = 3, .corner_ghosts = true}, {1, -1, 1}), IsEmpty());
}

TEST(IndexCheck, NamesTheKernelTheFieldAndTheRemedy) {
  EXPECT_THAT(read_at_offset({.interior_task_count = 0}, {2, 0, 0}),
              AllOf(HasSubstr("advect"), HasSubstr("field 'density' is read at index (9, 0, 0)"),
                    HasSubstr("halo_width of at least 2, but the field has 1")));
  EXPECT_THAT(read_at_offset({.reads_ghosts = false}, {0, -1, 0}), HasSubstr("reads instead of reads_local"));
  EXPECT_THAT(read_at_offset({}, {1, -1, 0}), HasSubstr("corner_ghosts = true"));
  EXPECT_THAT(read_at_offset({}, {0, 0, 1}), HasSubstr("the third index must be 0"));
  EXPECT_THAT(read_at_offset({.dimension_count = 3}, {}, 2), HasSubstr("component 2, but its component_count is 2"));
}

TEST(IndexCheck, RefusesEveryConstantOffsetBeyondTheHalo) {
  Box{{-3, -3, -3}, {4, 4, 4}}.for_each_index([](const Index& offset) {
    SCOPED_TRACE(testing::PrintToString(offset));
    const int distance = std::abs(offset[0]) + std::abs(offset[1]) + std::abs(offset[2]);
    EXPECT_EQ(read_at_offset({.dimension_count = 3}, offset).empty(), distance <= 1);
    EXPECT_EQ(read_at_offset({.dimension_count = 3, .reads_ghosts = false}, offset).empty(), distance == 0);
  });
}

/// Reads at an offset that is known at compile time, and only from a cell on the patch's edges.
template <int OffsetI, int OffsetJ, int OffsetK>
void check_constant_offset() {
  const auto read_offset = [](const Region&, const Index& cell, const InputView& input, const OutputView& output) {
    const auto [i, j, k] = cell;
    if (i == (OffsetI > 0 ? 7 : 0) && j == (OffsetJ > 0 ? 7 : 0) && k == 0) {
      output(cell) = input(i + OffsetI, j + OffsetJ, k + OffsetK);
    }
  };
  const Index offset{OffsetI, OffsetJ, OffsetK};
  Box{{2, 0, 0}, {4, 2, 2}}.for_each_index([&](const Index& choice) {
    const Scenario scenario{
        .dimension_count = choice[0], .reads_ghosts = choice[1] == 1, .corner_ghosts = choice[2] == 1};
    const int depth = std::max({std::abs(OffsetI), std::abs(OffsetJ), std::abs(OffsetK)});
    const auto axis_count = 3 - std::ranges::count(offset, 0);
    const bool is_valid = depth <= (scenario.reads_ghosts ? 1 : 0) && (axis_count <= 1 || scenario.corner_ghosts) &&
                          (OffsetK == 0 || scenario.dimension_count == 3);
    EXPECT_EQ(run_scenario(scenario, read_offset).empty(), is_valid)
        << testing::PrintToString(offset) << " in scenario " << testing::PrintToString(choice);
  });
}

TEST(IndexCheck, ChecksOffsetsThatTheCompilerKnows) {
  check_constant_offset<0, 0, 0>();
  check_constant_offset<1, 0, 0>();
  check_constant_offset<0, -1, 0>();
  check_constant_offset<0, 0, -1>();
  check_constant_offset<-1, 1, 0>();
  check_constant_offset<1, 0, -1>();
  check_constant_offset<-2, 0, 0>();
  check_constant_offset<0, 0, -2>();
}

TEST(IndexCheck, TwoIndicesMeanTheFirstLayerOfA3dPatch) {
  const auto read_first_layer = [](const Region&, const Index& cell, const InputView& input, const OutputView& output) {
    output(cell) = input(cell[0], cell[1]);
  };
  EXPECT_THAT(run_scenario({.dimension_count = 3, .interior_task_count = 0}, read_first_layer), IsEmpty());
  EXPECT_THAT(run_scenario({.dimension_count = 3, .interior_task_count = 2}, read_first_layer),
              HasSubstr("interior task"));
}

TEST(IndexCheck, RefusesAWideReadAtOneCell) {
  for (const int distance : {2, 5, 13, std::numeric_limits<int>::max() - 7}) {
    EXPECT_THAT(read_from_one_cell({}, {0, 3, 0}, {-distance, 0, 0}), HasSubstr("halo_width of at least"));
    EXPECT_THAT(read_from_one_cell({}, {3, 7, 0}, {0, distance, 0}), HasSubstr("halo_width of at least"));
    EXPECT_THAT(read_from_one_cell({.dimension_count = 3}, {3, 3, 7}, {0, 0, distance}), HasSubstr("halo_width"));
  }
  EXPECT_THAT(read_from_one_cell({.dimension_count = 3}, {3, 0, 0}, {0, -1, -1}), HasSubstr("corner_ghosts"));
}

TEST(IndexCheck, RefusesAReadOfAnUndeclaredGhostAtOneCell) {
  EXPECT_THAT(read_from_one_cell({.reads_ghosts = false}, {0, 3, 0}, {-1, 0, 0}), HasSubstr("(-1, 3, 0)"));
}

TEST(IndexCheck, RefusesAWriteAcrossTheTaskBoundaryAtOneCell) {
  for (const auto& [source_i, target_i] : {std::pair{0, 1}, {1, 0}, {7, 8}}) {
    const auto scatter_value = [source = Index{source_i, 3, 0}, target = Index{target_i, 3, 0}](
                                   const Region&, const Index& cell, const InputView&, const OutputView& output) {
      if (cell == source) output(target) = 1;
    };
    EXPECT_THAT(run_scenario({}, scatter_value), HasSubstr("outside this task's boxes")) << source_i;
  }
}

TEST(IndexCheck, RefusesAWriteToAnotherTasksCells) {
  const auto write_center = [](const Region&, const Index&, const InputView&, const OutputView& output) {
    output(4, 4) = 1;
  };
  EXPECT_THAT(run_scenario({}, write_center), HasSubstr("is written at index (4, 4, 0): that is outside this task's"));
  EXPECT_THAT(run_scenario({.interior_task_count = 0}, write_center), IsEmpty());
}

TEST(IndexCheck, RefusesAnInteriorTaskThatReadsTheWholePatch) {
  const auto read_origin = [](const Region&, const Index& cell, const InputView& input, const OutputView& output) {
    output(cell) = input(0, 0);
  };
  EXPECT_THAT(run_scenario({.interior_task_count = 2}, read_origin), HasSubstr("set_interior_task_count(0)"));
}

/// Runs `kernel` for 4 steps on a field that is 1 and has no ghost cells. Returns the sum of the last step's values.
template <typename Kernel>
double sum_after_steps(const Kernel& kernel) {
  Simulation<2> simulation({.root_patches = {2, 1}, .patch_cells = 16});
  const Field ones = simulation.add_field("ones");
  const Field result = simulation.add_field("result");
  simulation.set_initializer([=](Region& region) { std::fill_n(region.write_array(ones), 256, 1.0); });
  const auto update_result = [=](Region& region) {
    clear_output(region, result);
    kernel(region, region.read(ones), region.write(result));
  };
  simulation.add_kernel("update", update_result).reads_local(ones).writes(result);
  return integrate_field(run_simulation(simulation, 4).back(), result, 2);
}

TEST(IndexCheck, AGuardedOffsetInALaterStepIsAppliedOnce) {
  EXPECT_EQ(sum_after_steps([](Region& region, const InputView& input, const OutputView& output) {
              const int limit = region.get_step() == Step{4} ? 14 : 0;
              region.for_each_cell([&](const Index& cell) {
                if (cell[0] < limit) output(cell) += input(shift_index(cell, 0, 2));
              });
            }),
            2 * 14 * 16);
}

TEST(IndexCheck, AGuardedOutputAccessInAFaceLoopNeverSeesWrongValues) {
  for (const int axis : {0, 1}) {
    int mismatch_count = 0;
    const auto update_output = [&](Region& region, const InputView&, const OutputView& output) {
      if (region.get_step() != Step{4}) return;
      region.for_each_cell([&](const Index& cell) { output(cell) = 2; });
      region.for_each_face(axis, [&](const Index& face) {
        if (face[0] == 16 || face[1] == 16) return;
        mismatch_count += int{output(face) != 2};
        output(face) = 3;
      });
      region.for_each_cell([&](const Index& cell) { mismatch_count += int{output(cell) != 3}; });
    };
    EXPECT_EQ(sum_after_steps(update_output), 2 * 3 * 256);
    EXPECT_EQ(mismatch_count, 0) << "axis " << axis;
  }
}

TEST(IndexCheck, AnOutputWithTwoIndicesIn3dNeverSeesWrongValues) {
  int mismatch_count = 0;
  const auto count_layers = [&](const Region&, const Index& cell, const InputView&, const OutputView& output) {
    mismatch_count += int{output(cell[0], cell[1]) != cell[2]};
    output(cell[0], cell[1]) += 1;
  };
  EXPECT_THAT(run_scenario({.dimension_count = 3, .interior_task_count = 0}, count_layers), IsEmpty());
  EXPECT_EQ(mismatch_count, 0);
}

TEST(IndexCheck, AnInvalidWriteAtAnUpperFaceDoesNotReachTheNextRow) {
  const auto write_upper_faces = [](Region& region, const InputView&, const OutputView& output) {
    region.for_each_face(0, [&](const Index& face) { output(face) += face[0]; });
    EXPECT_EQ(output(0, 1), 0);
  };
  EXPECT_THAT([&] { return sum_after_steps(write_upper_faces); },
              testing::ThrowsMessage<Error>(HasSubstr("is written at index (16, 0, 0)")));
}

TEST(IndexCheck, AFluxLoopAlongAnotherAxisSeesItsWrites) {
  if (!detail::kCanSpeculate) GTEST_SKIP() << "this build has no speculative loops";
  Simulation<2> simulation({.root_patches = {1, 1}, .patch_cells = 8});
  const Field field = simulation.add_field("density", {.halo_width = 1});
  simulation.set_initializer([](Region&) {});
  std::vector<double> read_values;
  simulation.add_flux_update("advect", field, 0.1, [&](Region& region, int axis, const OutputView& flux) {
    if (axis != 0) return;
    region.for_each_face(1, [&](const Index& face) {
      if (face[1] < 8) flux(face) = 2;
    });
    read_values.push_back(flux(0, 0));
    region.for_each_face(0, [&](const Index& face) { flux(face) = 0; });
  });
  static_cast<void>(run_simulation(simulation, 1));
  EXPECT_THAT(read_values, testing::AllOf(testing::Not(testing::IsEmpty()), testing::Each(2)));
}

TEST(IndexCheck, RefusesAFaceLoopOverACellFieldInALaterStep) {
  const auto write_faces = [](Region& region, const InputView&, const OutputView& output) {
    if (region.get_step() == Step{4}) region.for_each_face(1, [&](const Index& face) { output(face) = 1; });
  };
  EXPECT_THAT([&] { return sum_after_steps(write_faces); },
              testing::ThrowsMessage<Error>(HasSubstr("is written at index (0, 16, 0)")));
}

TEST(RegionLoops, ReduceCellsCombinesEveryCellAndKeepsNan) {
  sum_after_steps([](Region& region, const InputView& input, const OutputView&) {
    const auto get_value = [&](const Index& cell) { return input(cell) * (cell[0] - 2 * cell[1]); };
    EXPECT_EQ(region.reduce_cells(Sum{}, get_value), -16 * 120);
    EXPECT_EQ(region.reduce_cells(Min{}, get_value), -30);
    EXPECT_EQ(region.reduce_cells(Max{}, get_value), 15);
    EXPECT_THAT(region.reduce_cells(Max{},
                                    [](const Index& cell) {
                                      return cell == Index{3, 2, 0} ? NAN : 1.0;
                                    }),
                testing::IsNan());
  });
}

TEST(IndexCheck, ChecksTheInitializerAndTheCriterion) {
  for (const bool is_initializer_wrong : {false, true}) {
    Simulation<2> simulation({.root_patches = {2, 2}, .patch_cells = 4, .max_level = 1});
    const Field field = simulation.add_field("density", {.halo_width = 1});
    simulation.set_initializer([=](Region& region) { region.write(field)(is_initializer_wrong ? 4 : 3, 0) = 1; });
    simulation.set_refinement_criterion(
        [=](const Region& region) { return region.read(field)(-1, 0) > 0 ? Refinement::kRefine : Refinement::kKeep; });
    simulation.add_kernel("nothing", [](Region&) {});
    EXPECT_THAT([&] { static_cast<void>(run_simulation(simulation, 1)); },
                testing::ThrowsMessage<Error>(HasSubstr(is_initializer_wrong ? "(4, 0, 0)" : "halo_fields")));
  }
}

}  // namespace
}  // namespace nudge::mesh
