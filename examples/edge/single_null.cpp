// The topology of the mesh.
#include <cmath>

#include "edge.h"

namespace edge {
namespace {

using namespace nudge::mesh;

int convert_to_patches(const char* name, double fraction, int patch_count) {
  const double count = fraction * patch_count;
  if (std::abs(count - std::round(count)) < 1e-9) return static_cast<int>(std::lround(count));
  throw nudge::Error(std::string("the grid's ") + name + " of " + std::to_string(fraction) +
                     " is not a whole number of the " + std::to_string(patch_count) +
                     " patches along its axis; change mesh.x_patches or mesh.y_patches");
}

}  // namespace

MeshOptions create_mesh_options(const Settings& settings) {
  const Grid& grid = settings.grid;
  const int separatrix = convert_to_patches("separatrix_fraction", grid.separatrix_fraction, settings.root_patches[0]);
  const int core_start = convert_to_patches("leg_fraction", grid.leg_fraction, settings.root_patches[1]);
  const int core_end = settings.root_patches[1] - core_start;
  const auto get_shear_distance = [grid](const Point& point) {
    return grid.shear * grid.get_separatrix_distance(point);
  };
  const TwistShift twist{
      2, [=, distance = grid.twist_shift](const Point& point) { return distance + get_shear_distance(point); }};
  std::vector<Connection> connections{
      {kParallelAxis, {{0, core_end - 1, 0}, {separatrix, core_end, 1}}, {0, core_start, 0}, twist}};
  if (core_start > 0) {
    // The private flux region joins the two legs, and skips the shear of the core.
    const TwistShift reverse_twist{2, [=](const Point& point) { return -get_shear_distance(point); }};
    connections.push_back(
        {kParallelAxis, {{0, core_start - 1, 0}, {separatrix, core_start, 1}}, {0, core_end, 0}, reverse_twist});
  }
  return {.root_patches = settings.root_patches,
          .max_level = settings.max_level,
          .regrid_interval = 5,
          .boundaries = {Boundary::kWall, Boundary::kWall, Boundary::kPeriodic},
          .upper = {grid.width, 1, settings.period},
          .patch_shape = settings.patch_shape,
          .refined_axes = {true, true, false},
          .connections = connections};
}

}  // namespace edge
