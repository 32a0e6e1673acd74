// Flux updates on patches of several tiles.
#include <gmock/gmock.h>

#include <cmath>
#include <map>

#include "mesh/testing/snapshot.h"

namespace nudge::mesh {
namespace {

constexpr int kTiledComponentCount = 16;
constexpr int kTiledDomainCells = 36;

struct TileCase {
  bool corner_ghosts = false;
  Boundary boundary = Boundary::kPeriodic;
  int interior_task_count = 0;
};

Index get_domain_index(const Index& position, int patch_cells, Index index) {
  for (int axis = 0; axis < 3; ++axis) index[axis] = (index[axis] + position[axis] * patch_cells) % kTiledDomainCells;
  return index;
}

/// Returns the components of each cell after three steps.
std::map<Index, std::vector<double>> advect_random_state(const TileCase& test_case, int patch_cells) {
  const int side = kTiledDomainCells / patch_cells;
  Simulation<3> simulation({.root_patches = {side, side, side},
                            .patch_cells = patch_cells,
                            .boundaries = {test_case.boundary},
                            .upper = {kTiledDomainCells, kTiledDomainCells, kTiledDomainCells}});
  const Field state = simulation.add_field(
      "state", {.halo_width = 2, .corner_ghosts = test_case.corner_ghosts, .component_count = kTiledComponentCount});
  const Field speed = simulation.add_field("speed", {.halo_width = 1, .corner_ghosts = true, .face_axis = 2});
  simulation.set_initializer([=](Region& region) {
    const auto get_value = [&](const Index& index, int component) {
      const auto [i, j, k] = get_domain_index(region.get_geometry().position, patch_cells, index);
      return hash_to_unit({i, j, k, component});
    };
    const OutputView values = region.write(state), speeds = region.write(speed);
    for (int component = 0; component < kTiledComponentCount; ++component) {
      region.for_each_cell([&](const Index& cell) { values(cell, component) = get_value(cell, component); });
    }
    region.for_each_face(2, [&](const Index& face) { speeds(face) = get_value(face, -1); });
  });
  const auto compute_flux = [=](Region& region, auto axis, const OutputView& flux) {
    const InputView values = region.read(state), speeds = region.read(speed);
    const int transverse_distance = test_case.corner_ghosts ? 2 : 0;
    // The last component keeps its initial flux of zero.
    for (int component = 0; component + 1 < kTiledComponentCount; ++component) {
      region.for_each_face(axis, [&](const Index& face) {
        const Index upper = shift_index(shift_index(face, axis, 1), (axis + 1) % 3, transverse_distance);
        flux(face, component) +=
            speeds(shift_index(face, 2, 1)) * values(shift_index(face, axis, -2), component) - values(upper, component);
      });
    }
  };
  simulation.add_flux_update("advect", state, 0.125, compute_flux)
      .reads(speed)
      .set_interior_task_count(test_case.interior_task_count);

  std::map<Index, std::vector<double>> cells;
  const std::vector<StepSnapshot> steps = run_simulation(simulation, 3, false, 3);
  for (const PatchSnapshot& patch : steps.back().patches) {
    const FieldSpec spec{
        {.component_count = kTiledComponentCount}, "", 3, {{}, {patch_cells, patch_cells, patch_cells}}};
    for_each_value(spec, [&](std::size_t offset, const Index& cell, int /*component*/) {
      cells[get_domain_index(patch.get_location().position, patch_cells, cell)].push_back(
          patch.get_values(state)[offset]);
    });
  }
  return cells;
}

TEST(FluxUpdate, GivesEqualValuesOnPatchesOfOneTileAndOfSeveral) {
  for (const TileCase& test_case :
       {TileCase{}, {.corner_ghosts = true}, {.boundary = Boundary::kWall}, {.interior_task_count = 2}}) {
    const auto expected = advect_random_state(test_case, 6);
    EXPECT_EQ(expected.size(), kTiledDomainCells * kTiledDomainCells * kTiledDomainCells);
    EXPECT_TRUE(advect_random_state(test_case, 18) == expected);
    EXPECT_TRUE(advect_random_state(test_case, 36) == expected);
  }
}

}  // namespace
}  // namespace nudge::mesh
