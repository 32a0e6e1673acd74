// Deals blocks of tiles to the nodes, so that any region of the grid falls on all of them alike.
#pragma once

#include <cstdint>
#include <vector>

#include "base/codec.h"
#include "nudge/core.h"

namespace nudge {

/// The block at (x, y, z) has the residue (x + stride y + stride^2 z) mod modulus. The neighbors of all blocks of one
/// residue have the same few residues, so a node has few halo peers.
struct Lattice {
  std::uint64_t modulus = 1;
  std::uint64_t block_side = 1;  ///< In tiles.
  std::uint64_t stride = 1;

  [[nodiscard]] std::uint64_t get_residue(const TilePosition& tile) const {
    return (tile[0] / block_side + stride * (tile[1] / block_side + stride * (tile[2] / block_side))) % modulus;
  }
  /// Takes time in proportion to the result and the rows of `grid`.
  [[nodiscard]] std::vector<TilePosition> list_tiles(const TilePosition& grid, std::uint64_t residue) const;

  friend bool operator==(const Lattice&, const Lattice&) = default;
  NUDGE_FIELDS(modulus, block_side, stride)
};

/// Chooses the stride that deals the whole `grid`, and regions of about one block per node, most evenly.
[[nodiscard]] Lattice choose_lattice(const TilePosition& grid, std::uint64_t node_count, std::uint64_t block_side);

/// The axes along which `grid` has more than one tile.
[[nodiscard]] int count_dimensions(const TilePosition& grid);

}  // namespace nudge
