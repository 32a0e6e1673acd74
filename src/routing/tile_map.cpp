#include "routing/tile_map.h"

#include <algorithm>
#include <array>
#include <map>
#include <ranges>

#include "base/check.h"

namespace nudge {

TileMap::TileMap(const Lattice& lattice, std::vector<NodeId> owners)
    : lattice_(lattice), lattice_owners_(std::move(owners)), boundaries_(1) {
  NUDGE_CHECK(is_valid());
}

TileMap TileMap::create_compact(const Application& application, const std::vector<NodeId>& owners) {
  TileMap map;
  const std::uint64_t patch_count = application.get_initial_patch_count();
  for (std::size_t index = 0; index < owners.size(); ++index) {
    const std::uint64_t begin = patch_count * index / owners.size();
    if (begin == patch_count * (index + 1) / owners.size()) continue;
    const PatchId first = begin == 0 ? PatchId{} : application.get_initial_patch_id(begin);
    // Ids that do not increase fail the run when their patches are created.
    if (map.boundaries_.empty() ||
        (first > map.boundaries_.back().first && owners[index] != map.boundaries_.back().owner))
      map.boundaries_.push_back({first, owners[index]});
  }
  return map;
}

NodeId TileMap::find_owner(const Application& application, PatchId patch) const {
  const NodeId owner = find_range(patch).owner;
  return owner != NodeId{} ? owner : lattice_owners_[lattice_.get_residue(application.get_tile_position(patch))];
}

PatchRange TileMap::find_extent(const Application& application, PatchId patch) const {
  const auto [range, owner] = find_range(patch);
  if (owner != NodeId{}) return range;
  const PatchRange tile = application.get_tile_patches(application.get_tile_position(patch));
  return {std::clamp(tile.first, range.first, patch), std::clamp(tile.last, patch, range.last)};
}

std::vector<std::uint64_t> TileMap::list_initial_indices(const Application& application, NodeId owner) const {
  std::vector<PatchRange> ranges;
  for (const Boundary& boundary : boundaries_) {
    if (boundary.owner == owner) ranges.push_back(find_range(boundary.first).patches);
  }
  for (std::uint64_t residue = 0; residue < lattice_owners_.size(); ++residue) {
    if (lattice_owners_[residue] != owner) continue;
    for (const TilePosition& tile : lattice_.list_tiles(application.get_tile_grid(), residue)) {
      ranges.push_back(application.get_tile_patches(tile));
    }
  }
  std::vector<std::uint64_t> indices;
  const std::uint64_t patch_count = application.get_initial_patch_count();
  for (const PatchRange& range : ranges) {
    for (std::uint64_t index = find_initial_index(application, range.first); index < patch_count; ++index) {
      const PatchId patch = application.get_initial_patch_id(index);
      if (patch > range.last) break;
      if (find_owner(application, patch) == owner) indices.push_back(index);
    }
  }
  std::ranges::sort(indices);
  indices.erase(std::ranges::unique(indices).begin(), indices.end());
  return indices;
}

std::vector<NodeId> TileMap::list_adjacent_owners(const Application& application, PatchId patch) const {
  constexpr int kNeighborhoodSize = 27;
  const TilePosition grid = application.get_tile_grid();
  const TilePosition center = application.get_tile_position(patch);
  std::vector<NodeId> owners;
  for (int index = 0; index < kNeighborhoodSize; ++index) {
    const std::array offsets{index % 3 - 1, index / 3 % 3 - 1, index / 9 - 1};
    TilePosition tile = center;
    bool is_inside = true;
    for (int axis = 0; axis < 3; ++axis) {
      tile[axis] += offsets[axis] * lattice_.block_side;  // A negative coordinate wraps to a large one.
      is_inside &= tile[axis] < grid[axis];
    }
    const auto zero_count = std::ranges::count(offsets, 0);
    if (is_inside && (zero_count == 2 || (zero_count == 1 && !getenv("X_FACE"))))
      owners.push_back(find_owner(application, application.get_tile_patches(tile).first));
  }
  return owners;
}

std::vector<std::uint64_t> TileMap::list_divided_residues(const Application& application) const {
  constexpr std::size_t kMaxSampleCount = 16;
  std::vector<std::uint64_t> residues;
  for (std::uint64_t residue = 0; boundaries_.size() > 1 && residue < lattice_owners_.size(); ++residue) {
    const std::vector<TilePosition> tiles = lattice_.list_tiles(application.get_tile_grid(), residue);
    const std::size_t sample_count = std::min(tiles.size(), kMaxSampleCount);
    std::size_t assigned_count = 0;
    for (std::size_t index = 0; index < sample_count; ++index) {
      const PatchId patch = application.get_tile_patches(tiles[index * tiles.size() / sample_count]).first;
      assigned_count += find_range(patch).owner == NodeId{} ? 0 : 1;
    }
    if (2 * assigned_count > sample_count) residues.push_back(residue);
  }
  return residues;
}

void TileMap::assign_residue(const Application& application, std::uint64_t residue, NodeId owner) {
  lattice_owners_.at(residue) = owner;
  std::vector<TileAssignment> assignments;
  for (const TilePosition& tile : lattice_.list_tiles(application.get_tile_grid(), residue)) {
    if (const PatchRange range = application.get_tile_patches(tile); range.first <= range.last)
      assignments.push_back({range, NodeId{}});
  }
  set_boundaries(assignments);
}

void TileMap::assign_ranges(const std::vector<TileAssignment>& assignments) {
  NUDGE_CHECK(std::ranges::count(assignments, NodeId{}, &TileAssignment::owner) == 0);
  set_boundaries(assignments);
}

void TileMap::set_boundaries(const std::vector<TileAssignment>& assignments) {
  std::map<PatchId, NodeId> owners;
  for (const Boundary& boundary : boundaries_) owners.emplace_hint(owners.end(), boundary.first, boundary.owner);
  for (const auto& [range, owner] : assignments) {
    NUDGE_CHECK(range.first <= range.last);
    if (range.last != kAllPatches.last)
      owners.emplace(range.last + 1, std::prev(owners.upper_bound(range.last))->second);
    owners.erase(owners.upper_bound(range.first), owners.upper_bound(range.last));
    owners[range.first] = owner;
  }
  boundaries_.clear();
  for (const auto& [first, owner] : owners) {
    if (boundaries_.empty() || boundaries_.back().owner != owner) boundaries_.push_back({first, owner});
  }
}

void TileMap::replace_owners(const std::function<NodeId(NodeId)>& get_substitute) {
  for (NodeId& owner : lattice_owners_) owner = get_substitute(owner);
  for (Boundary& boundary : boundaries_) {
    if (boundary.owner != NodeId{}) boundary.owner = get_substitute(boundary.owner);
  }
  assign_ranges({});
}

bool TileMap::is_valid() const {
  if (boundaries_.empty() || boundaries_.front().first != PatchId{}) return false;
  if (std::ranges::adjacent_find(boundaries_, std::greater_equal(), &Boundary::first) != boundaries_.end())
    return false;
  if (is_compact()) return std::ranges::count(boundaries_, NodeId{}, &Boundary::owner) == 0;
  return lattice_.modulus == lattice_owners_.size() && lattice_.block_side > 0;
}

TileAssignment TileMap::find_range(PatchId patch) const {
  const auto next = std::ranges::upper_bound(boundaries_, patch, {}, &Boundary::first);
  return {{next[-1].first, next == boundaries_.end() ? kAllPatches.last : next->first - 1}, next[-1].owner};
}

std::uint64_t find_initial_index(const Application& application, PatchId patch) {
  const auto indices = std::views::iota(std::uint64_t{0}, application.get_initial_patch_count());
  const auto found = std::ranges::partition_point(
      indices, [&](std::uint64_t index) { return application.get_initial_patch_id(index) < patch; });
  return static_cast<std::uint64_t>(found - indices.begin());
}

}  // namespace nudge
