#include "solvers/setup_cache.h"

#include <gtest/gtest.h>

#include "solvers/testing/test_mesh.h"

namespace nudge::mesh {
namespace {

class SetupCacheTest : public testing::Test {
 protected:
  /// Returns true if it had to compute the setup.
  bool run_solve(std::uint64_t step, std::uint64_t patch, std::uint16_t operation, int key_value) {
    PatchStage stage(program_, {patch}, {});
    stage.step = {step};
    stage.get_cursor().operation = operation;
    ArrayPacker key;
    key.append_value(key_value);
    bool is_computed = false;
    const auto compute_setup = [&] {
      is_computed = true;
      return key_value;
    };
    EXPECT_EQ(*cache_.get_setup(stage, SetupKind::kOperator, key, compute_setup), key_value);
    cache_.end_solve(stage);
    return is_computed;
  }

  Program program_{2, {.root_patches = {1, 1}, .patch_shape = {4, 4, 1}}};
  SetupCache cache_;
};

TEST_F(SetupCacheTest, SharesASetupBetweenStepsPatchesAndOperations) {
  EXPECT_TRUE(run_solve(1, 0, 0, 7));
  EXPECT_TRUE(run_solve(1, 0, 1, 8));
  for (std::uint64_t step = 1; step < 20; ++step) {
    EXPECT_FALSE(run_solve(step, step, 0, 7));
    EXPECT_FALSE(run_solve(step, 0, 1, 8));
  }
}

TEST_F(SetupCacheTest, KeepsOneSetupPerPatchOfThoseThatAlwaysChangeUntilTheyStop) {
  for (int step = 1; step < 5; ++step) {
    for (std::uint16_t operation = 0; operation < 5; ++operation) {
      EXPECT_TRUE(run_solve(step, 0, operation, 10 * step + operation));
    }
  }
  EXPECT_EQ(cache_.count_setups(), 1);
  for (std::uint16_t operation = 0; operation < 5; ++operation) run_solve(5, 0, operation, 40 + operation);
  for (std::uint16_t operation = 0; operation < 5; ++operation)
    EXPECT_FALSE(run_solve(6, 0, operation, 40 + operation));
}

TEST_F(SetupCacheTest, DropsTheSetupsOfPatchesThatHaveLeft) {
  for (int step = 1; step < 100; ++step) run_solve(step, step, 0, step);
  EXPECT_LE(cache_.count_setups(), 5);
}

/// The solution of solve number `variant`, after the earlier ones if `has_earlier_solves`. Each differs from the first
/// in one input of the setup.
std::vector<double> solve_variant(int variant, bool has_earlier_solves, int period_patch_count) {
  TestMesh mesh(2, {.root_patches = {3, period_patch_count}, .patch_cells = 8, .boundaries = {Boundary::kWall}});
  const Field source = mesh.add_field(get_noise);
  const Field rising = mesh.add_field([](const Point& point) { return 1 + point[0]; });
  const Field kinked = mesh.add_field([](const Point& point) { return 1 + std::min(point[0], 0.5); });
  Field solution;
  for (int index = has_earlier_solves ? 0 : variant; index <= variant; ++index) {
    FieldOptions options{.wall = index == 1 ? reflect_even : reflect_odd};
    if (index == 2) options.wall = [](const WallGhost& ghost) { return 1 - ghost.mirror_value; };
    if (index == 3) options.volume_weight = [](const Point& center, const Point&) { return 1 + center[0]; };
    solution = mesh.add_field(get_zero, options);
    EllipticProblem problem{.solution = solution, .source = source, .a = index == 4 ? 2.0 : 1.0, .b = {rising}};
    if (index == 3) problem.weighting = Weighting::kApply;
    if (index == 5) problem.b = {kinked};
    if (index == 6) problem.b = {rising, 1.0};
    if (index == 7) problem.b = {Operand(rising, 0, 2.0)};
    mesh.simulation.add_elliptic_solve("solve", problem);
  }
  mesh.run_steps();
  std::vector<double> values;
  mesh.for_each_cell(solution, [&](const PatchGeometry&, const Point&, double value) { values.push_back(value); });
  return values;
}

TEST(KeptSetups, ChangeNoBitOfASolveWithOtherInputs) {
  for (const int period_patch_count : {1, 3}) {
    for (int variant = 1; variant < 8; ++variant) {
      const std::vector<double> expected = solve_variant(variant, false, period_patch_count);
      EXPECT_NE(expected, solve_variant(0, false, period_patch_count)) << variant;
      EXPECT_EQ(solve_variant(variant, true, period_patch_count), expected) << variant;
    }
  }
}

}  // namespace
}  // namespace nudge::mesh
