#include "solvers/gather_tree.h"

#include <gtest/gtest.h>

#include "solvers/testing/test_mesh.h"

namespace nudge::mesh {
namespace {

TEST(GatherTree, ListsAllRanksInPreorderWithFewChildrenPerTier) {
  for (const std::size_t count : {1, 2, 32, 33, 257, 1024, 1025, 5000, 32769, 200000}) {
    std::size_t next_rank = 0;
    const auto visit_subtree = [&](const auto& visit, std::size_t rank, std::size_t parent, int depth) -> void {
      const std::vector<std::size_t> ranks = list_tree_ranks(rank, count, 0);
      ASSERT_EQ(rank, next_rank++);
      ASSERT_EQ(ranks.front(), parent);
      ASSERT_LE(ranks.size(), 100);
      ASSERT_LE(depth, 4);
      for (const std::size_t child : std::span(ranks).subspan(1)) visit(visit, child, rank, depth + 1);
    };
    visit_subtree(visit_subtree, 0, 0, 0);
    EXPECT_EQ(next_rank, count);
  }
}

/// Returns the largest difference between an elliptic line solve, whose inner patches merge their subtrees' lines, and
/// a tridiagonal solve of the same equations, whose root gets all of them.
double compare_long_lines(int patch_count, Boundary boundary, int max_level) {
  TestMesh mesh(2, {.root_patches = {patch_count, 1},
                    .patch_cells = 2 + 2 * max_level,
                    .max_level = max_level,
                    .boundaries = {boundary}});
  const auto get_source = [](const Point& point) { return std::sin(kTwoPi * point[0]) + point[1]; };
  const Field source = mesh.add_field(get_source);
  const Field coupling = mesh.add_field(get_zero), diagonal = mesh.add_field(get_zero);
  const FieldOptions options{.prolongation = Prolongation::kQuadratic, .wall = reflect_odd};
  const Field actual = mesh.add_field(get_zero, options), expected = mesh.add_field(get_zero, options);
  constexpr double kB = 1e-3;
  const auto write_coefficients = [=](Region& region) {
    const double ratio = kB / std::pow(region.get_geometry().cell_size[0], 2);
    region.for_each_cell([&, sides = region.write(coupling), centers = region.write(diagonal)](const Index& cell) {
      sides(cell) = -ratio;
      centers(cell) = 1 + 2 * ratio;
    });
  };
  mesh.simulation.add_kernel("write_coefficients", write_coefficients).writes(coupling).writes(diagonal);
  mesh.simulation.add_elliptic_solve("merged",
                                     {.solution = actual, .source = source, .a = 1.0, .b = {kB}, .axes = {0}});
  mesh.simulation.add_tridiagonal_solve("gathered", {expected, 0, coupling, diagonal, coupling, source});
  mesh.run_steps();
  std::vector<double> values;
  mesh.for_each_cell(expected, [&](const PatchGeometry&, const Point&, double value) { values.push_back(value); });
  double difference = 0;
  mesh.for_each_cell(actual, [&, value = values.begin()](const PatchGeometry&, const Point&, double own) mutable {
    difference = std::max(difference, std::abs(own - *value++));
  });
  return difference;
}

TEST(MergedLines, GiveTheSolutionOfTheWholeLines) {
  for (const Boundary boundary : {Boundary::kWall, Boundary::kPeriodic}) {
    for (const int patch_count : {300, 1100}) {
      for (const int max_level : {0, 1}) EXPECT_LT(compare_long_lines(patch_count, boundary, max_level), 1e-9);
    }
  }
}

}  // namespace
}  // namespace nudge::mesh
