// The tiles of a simulation: each root patch with its descendants.
#include "mesh/program.h"

namespace nudge::mesh {
namespace {

TilePosition to_tile_position(const Index& position) {
  TilePosition root{};
  for (int axis = 0; axis < 3; ++axis) root[axis] = static_cast<std::uint64_t>(position[axis]);
  return root;
}

}  // namespace

TilePosition SimulationBase::get_tile_grid() const {
  return to_tile_position(program_->topology.get_numbering().get_root_patches());
}

TilePosition SimulationBase::get_tile_position(PatchId patch) const {
  const PatchLocation location = program_->topology.get_numbering().get_location(patch);
  return to_tile_position(program_->topology.get_ancestor(location, 0).position);
}

PatchRange SimulationBase::get_tile_patches(const TilePosition& position) const {
  return program_->topology.get_numbering().get_tree_ids(
      {static_cast<int>(position[0]), static_cast<int>(position[1]), static_cast<int>(position[2])});
}

}  // namespace nudge::mesh
