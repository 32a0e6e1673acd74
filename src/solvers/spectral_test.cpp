// EllipticProblem::is_spectral and FourierMultiplier.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "solvers/testing/test_mesh.h"

namespace nudge::mesh {
namespace {

using testing::HasSubstr;

/// Linear along the other axis, so that its differences are exact.
double get_wave(int periodic_axis, const Point& point) {
  return point[1 - periodic_axis] * std::sin(5 * kTwoPi * point[periodic_axis] + 1);
}

MeshOptions create_slab_options(int periodic_axis) {
  MeshOptions options{.root_patches = {3, 3}, .boundaries = kAllWalls, .patch_shape = {6, 6}};
  options.root_patches[periodic_axis] = 1;
  options.boundaries[periodic_axis] = Boundary::kPeriodic;
  options.patch_shape[periodic_axis] = 12;
  return options;
}

TEST(SpectralSolve, IsExactForAWaveOfFewerThanThreeCells) {
  for (const int axis : {0, 1}) {
    TestMesh mesh(2, create_slab_options(axis));
    const auto expected = std::bind_front(get_wave, axis);
    const auto get_ghost = [=](const WallGhost& ghost) {
      Point wall = ghost.coordinates;
      wall[1 - axis] = ghost.is_upper ? 1 : 0;
      return 2 * expected(wall) - ghost.mirror_value;
    };
    const Field solution = mesh.add_field(get_zero, {.wall = get_ghost});
    const Operand source(mesh.add_field(expected), 0, 25 * kTwoPi * kTwoPi);
    mesh.simulation.add_elliptic_solve("solve", {.solution = solution, .source = source, .is_spectral = true});
    mesh.run_steps();
    EXPECT_LT(mesh.measure_max_error(solution, expected), 1e-13);
  }
}

TEST(SpectralSolve, RefusesPlanesThatNeedMultigrid) {
  for (const bool spans_period : {false, true}) {
    MeshOptions options = create_slab_options(1);
    options.root_patches[1] = spans_period ? 1 : 2;
    TestMesh mesh(2, options);
    const Field noise = mesh.add_field(get_noise);
    mesh.simulation.add_elliptic_solve("solve", {.solution = noise, .source = 1.0, .a = noise, .is_spectral = true});
    EXPECT_THAT(mesh.get_error_message(), HasSubstr("'solve' has is_spectral"));
  }
}

Field add_multiplication(TestMesh& mesh, int axis, const std::vector<double>& factors) {
  const Field field = mesh.add_field([=](const Point& point) { return 1 + get_wave(axis, point); });
  const FourierMultiplier multiplier(axis, factors);
  mesh.simulation.add_kernel("multiply", [=](Region& region) { multiplier.multiply_modes(region, field, field); })
      .reads_local(field)
      .writes(field);
  return field;
}

TEST(FourierMultiplier, ScalesEachMode) {
  for (const int axis : {0, 1}) {
    TestMesh mesh(2, create_slab_options(axis));
    const Field field = add_multiplication(mesh, axis, {2, 9, 9, 9, 9, -3, 9});
    mesh.run_steps();
    EXPECT_LT(mesh.measure_max_error(field, [=](const Point& point) { return 2 - 3 * get_wave(axis, point); }), 1e-13);
  }
}

TEST(FourierMultiplier, RefusesAnotherPeriod) {
  for (const int axis : {0, 1}) {
    TestMesh mesh(2, create_slab_options(1));
    add_multiplication(mesh, axis, {1, 1, 1, 1});
    EXPECT_THAT(mesh.get_error_message(), HasSubstr("with 4 factors needs each patch to span axis"));
  }
}

}  // namespace
}  // namespace nudge::mesh
