#include "routing/lattice.h"

#include <algorithm>
#include <cmath>
#include <limits>

#include "base/hash.h"

namespace nudge {
namespace {

/// Good strides are frequent, so a sample of this size has one.
constexpr std::uint64_t kMaxStrideCount = 128;

/// The sum over the residues of the squared count of the blocks in a box with `sides`. Lowest if the counts are equal.
double sum_squared_counts(const Lattice& lattice, const TilePosition& sides) {
  const std::uint64_t modulus = lattice.modulus;
  // A row adds whole cycles of the residues and one cyclic interval, which these differences record.
  std::vector<std::int64_t> differences(modulus);
  for (std::uint64_t z = 0; z < sides[2]; ++z) {
    for (std::uint64_t y = 0; y < sides[1]; ++y) {
      const std::uint64_t begin = lattice.stride * (y + lattice.stride * z) % modulus;
      ++differences[begin];
      --differences[(begin + sides[0]) % modulus];
      differences[0] += static_cast<std::int64_t>((begin + sides[0]) / modulus);
    }
  }
  double sum = 0;
  double count = 0;
  for (const std::int64_t difference : differences) {
    count += static_cast<double>(difference);
    sum += count * count;
  }
  return sum;
}

}  // namespace

std::vector<TilePosition> Lattice::list_tiles(const TilePosition& grid, std::uint64_t residue) const {
  std::vector<TilePosition> tiles;
  for (std::uint64_t z = 0; z < grid[2]; ++z) {
    for (std::uint64_t y = 0; y < grid[1]; ++y) {
      const std::uint64_t first_block = (residue + modulus - get_residue({0, y, z})) % modulus;
      for (std::uint64_t begin = first_block * block_side; begin < grid[0]; begin += modulus * block_side) {
        for (std::uint64_t x = begin; x < std::min(begin + block_side, grid[0]); ++x) tiles.push_back({x, y, z});
      }
    }
  }
  return tiles;
}

Lattice choose_lattice(const TilePosition& grid, std::uint64_t node_count, std::uint64_t block_side) {
  const auto spacing = static_cast<std::uint64_t>(
      std::ceil(std::pow(static_cast<double>(node_count), 1.0 / std::max(count_dimensions(grid), 1))));
  Lattice best;
  double best_score = std::numeric_limits<double>::infinity();
  for (std::uint64_t index = 0; index < std::min(node_count, kMaxStrideCount); ++index) {
    const Lattice lattice{node_count, block_side, node_count <= kMaxStrideCount ? index : mix_bits(index) % node_count};
    double score = 0;
    for (const std::uint64_t side : {std::ranges::max(grid), 2 * spacing, spacing, 2 * spacing / 3}) {
      TilePosition sides{};
      for (int axis = 0; axis < 3; ++axis) sides[axis] = std::min(side, (grid[axis] + block_side - 1) / block_side);
      score += sum_squared_counts(lattice, sides);
    }
    if (score >= best_score) continue;
    best_score = score;
    best = lattice;
  }
  return best;
}

int count_dimensions(const TilePosition& grid) {
  return static_cast<int>(std::ranges::count_if(grid, [](std::uint64_t side) { return side > 1; }));
}

}  // namespace nudge
