// shift_along_axis with an is_admissible test, and with labels.
#include <gmock/gmock.h>

#include <numeric>

#include "mesh/testing/profiles.h"
#include "nudge/mesh_solvers.h"

namespace nudge::mesh {
namespace {

constexpr int kShiftedCellCount = 16 * 16;

bool is_ascending_and_positive(std::span<const double> values) {
  return values[0] > 0 && std::ranges::is_sorted(values);
}

/// Shifts each component of a field with two jumps per component, and returns the result.
std::vector<double> shift_jumps(const FieldOptions& source_options, const FieldOptions& result_options) {
  Simulation<2> simulation({.root_patches = {1, 1}, .patch_cells = 16});
  const Field source = simulation.add_field("source", source_options);
  const Field result = simulation.add_field("result", result_options);
  simulation.set_initializer([&](Region& region) {
    for (int component = 0; component < source_options.component_count; ++component) {
      region.for_each_cell([&](const Index& cell) {
        region.write(source)(cell, component) = cell[1] >= 6 - 3 * component && cell[1] < 10 ? 1 + component : 1e-6;
      });
    }
  });
  const auto shift_components = [&](Region& region) {
    for (int component = 0; component < result_options.component_count; ++component) {
      shift_along_axis(region, {source, component}, {result, component},
                       {1, [](const Point& point) { return point[0] / 3; }});
    }
  };
  simulation.add_kernel("shift", shift_components).reads_local(source).writes(result);
  return list_field_values(run_simulation(simulation, 1).back(), result);
}

TEST(ShiftAlongAxis, KeepsTheAdmissibilityOfItsSourceOrResult) {
  const FieldOptions tested{.is_admissible = is_ascending_and_positive};
  const std::vector<double> cubic = shift_jumps({}, {});
  EXPECT_LT(std::ranges::min(cubic), -0.01);
  for (const std::vector<double>& values :
       {shift_jumps(tested, {}), shift_jumps({}, tested), shift_jumps({.component_count = 2}, tested)}) {
    EXPECT_THAT(values, testing::Each(testing::Gt(0)));
    EXPECT_NEAR(std::reduce(values.begin(), values.end()), std::reduce(cubic.begin(), cubic.end()), 1e-12);
  }
}

TEST(ShiftAlongAxis, KeepsTheAdmissibilityOfSeveralComponents) {
  const FieldOptions pair{.component_count = 2};
  const FieldOptions tested{.component_count = 2, .is_admissible = is_ascending_and_positive};
  for (const std::vector<double>& values : {shift_jumps(tested, pair), shift_jumps(pair, tested)}) {
    for (int cell = 0; cell < kShiftedCellCount; ++cell) {
      ASSERT_TRUE(is_ascending_and_positive(std::array{values[cell], values[cell + kShiftedCellCount]})) << cell;
    }
  }
}

TEST(ShiftAlongAxis, CopiesLabels) {
  Simulation<2> simulation({.root_patches = {1, 1}, .patch_cells = 16});
  const Field labels = simulation.add_field("labels", {.restriction = Restriction::kMostFrequent});
  simulation.set_initializer(create_profile_kernel(labels, [](const Point& point) { return point[1] < 0.5 ? 1 : 5; }));
  const TwistShift shift{1, [](const Point&) { return 2.4 / 16; }};
  simulation.add_kernel("shift", [=](Region& region) { shift_along_axis(region, labels, labels, shift); })
      .reads_local(labels)
      .writes(labels);
  const std::vector<double> values = list_field_values(run_simulation(simulation, 1).back(), labels);
  for (std::size_t cell = 0; cell < values.size(); ++cell) ASSERT_EQ(values[cell], (cell / 16 + 2) % 16 < 8 ? 1 : 5);
}

}  // namespace
}  // namespace nudge::mesh
