#include "routing/tile_map.h"

#include <gtest/gtest.h>

#include <map>
#include <numeric>
#include <set>

#include "graph/testing/ring_application.h"
#include "nudge/mesh.h"

namespace nudge {
namespace {

std::vector<NodeId> create_owners(std::uint64_t count) {
  std::vector<NodeId> owners;
  while (owners.size() < count) owners.push_back({owners.size() + 1});
  return owners;
}

TEST(Lattice, DealsEveryRegionEvenlyWithFewPeers) {
  const TilePosition grid{141, 141, 1};
  const Lattice lattice = choose_lattice(grid, 200, 1);
  std::map<std::uint64_t, int> flare_counts;
  for (std::uint64_t index = 0; index < 400; ++index)
    ++flare_counts[lattice.get_residue({50 + index % 20, 70 + index / 20, 0})];
  for (std::uint64_t residue = 0; residue < 200; ++residue) {
    const std::vector<TilePosition> tiles = lattice.list_tiles(grid, residue);
    EXPECT_NEAR(static_cast<double>(tiles.size()), 99.4, 3);
    EXPECT_LE(flare_counts[residue], 3);
    std::set<std::uint64_t> peers;
    for (const auto [x, y, z] : tiles) {
      for (const std::uint64_t offset : {1, 140}) {
        peers.insert(
            {lattice.get_residue({(x + offset) % 141, y, z}), lattice.get_residue({x, (y + offset) % 141, z})});
      }
    }
    EXPECT_LE(peers.size(), 8U);
  }
}

TEST(TileMap, OwnersListEachInitialPatchOnce) {
  const RingApplication ring({.pair_count = 23});
  const mesh::Simulation<3> box({.root_patches = {5, 3, 7}, .max_level = 2});
  for (const Application* application : std::initializer_list<const Application*>{&ring, &box}) {
    for (const std::uint64_t node_count : {3, 8, 200}) {
      const std::vector<NodeId> owners = create_owners(node_count);
      const TilePosition grid = application->get_tile_grid();
      for (TileMap map :
           {TileMap::create_compact(*application, owners), TileMap(choose_lattice(grid, node_count, 1), owners),
            TileMap(choose_lattice(grid, node_count, 2), owners)}) {
        map.assign_ranges(
            {{{application->get_initial_patch_id(4) + 1, application->get_initial_patch_id(9)}, owners[2]}});
        ASSERT_TRUE(map.is_valid());
        std::vector<int> counts(application->get_initial_patch_count());
        for (const NodeId owner : owners) {
          for (const std::uint64_t index : map.list_initial_indices(*application, owner)) ++counts.at(index);
        }
        EXPECT_EQ(counts, std::vector(counts.size(), 1)) << node_count << " nodes";
      }
    }
  }
}

TEST(TileMap, AssignedRangesSplitTilesAndOverrideEarlierOnes) {
  const RingApplication ring({.pair_count = 6});  // The initial ids are 0, 2, ..., 10.
  TileMap map(choose_lattice(ring.get_tile_grid(), 2, 1), create_owners(2));
  map.assign_ranges({{{{3}, {8}}, NodeId{7}}, {{{5}, {5}}, NodeId{8}}, {{{12}, kAllPatches.last}, NodeId{9}}});
  map.replace_owners([](NodeId owner) { return owner == NodeId{2} ? NodeId{4} : owner; });
  std::vector<std::uint64_t> owners;
  while (owners.size() < 13) owners.push_back(map.find_owner(ring, {owners.size()}).value);
  EXPECT_EQ(owners, (std::vector<std::uint64_t>{1, 1, 4, 7, 7, 8, 7, 7, 7, 1, 4, 4, 9}));
  EXPECT_EQ(map.find_extent(ring, {2}).last, PatchId{2});
  EXPECT_EQ(map.find_extent(ring, {7}).first, PatchId{6});
}

}  // namespace
}  // namespace nudge
