// The sign of the fine values of a positive field that falls linearly to 0.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "mesh/testing/cell_visits.h"

namespace nudge::mesh {
namespace {

/// Of the cells and ghost cells of a ramp that reaches its floor of 0 in the last cell of a coarse patch.
double measure_min_ramp_value(bool checks_sign) {
  RegriddedProfile setup{
      .mesh = {.root_patches = {4, 4}, .patch_cells = 8, .max_level = 1},
      .options = {.halo_width = 1},
      .profile = [](const Point& center, const Point&, int) { return std::max(15.6 - 32 * center[1], 0.0); },
      .criterion = create_half_space_criterion(0, 0.49),
      .step_count = 2};
  if (checks_sign) setup.options.is_admissible = [](std::span<const double> values) { return values[0] >= 0; };
  double min_value = 0;
  setup.visit_cells([&](const VisitedCell& cell) { min_value = std::min(min_value, cell.values[0]); });
  return min_value;
}

TEST(RampPositivity, KeepsARampPositiveWithIsAdmissible) { EXPECT_EQ(measure_min_ramp_value(true), 0); }

// Expected to fail: see journal/bugs/mesh/ramp-undershoots-at-patch-edge.md.
TEST(RampPositivity, KeepsARampPositiveBetweenLevels) {
  const double min_value = measure_min_ramp_value(false);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(min_value, 0), "min_value");
}

}  // namespace
}  // namespace nudge::mesh
