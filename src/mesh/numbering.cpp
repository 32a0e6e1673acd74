#include "mesh/numbering.h"

#include <fmt/format.h>

#include <algorithm>
#include <bit>

namespace nudge::mesh {
namespace {

constexpr int kLevelBitCount = 4;
static_assert(kMaxLevel < 1 << kLevelBitCount);

constexpr unsigned encode_gray(unsigned value) { return value ^ (value >> 1); }

/// The orientation of the Hilbert curve within a cube: its entry corner and the axis toward its exit corner.
class CurveOrientation {
 public:
  explicit CurveOrientation(int dimension_count) : dimension_count_(dimension_count) {}

  /// The sub-cube that the curve visits `digit`-th, as one bit per axis.
  [[nodiscard]] unsigned get_corner(unsigned digit) const { return rotate_bits(encode_gray(digit)) ^ entry_corner_; }

  [[nodiscard]] unsigned find_digit(unsigned corner) const {
    unsigned digit = 0;
    while (get_corner(digit) != corner) ++digit;
    return digit;
  }

  void enter_subcube(unsigned digit) {
    int axis_change = 0;
    if (digit > 0) {
      entry_corner_ ^= rotate_bits(encode_gray((digit - 1) & ~1U));
      axis_change = std::countr_one(digit % 2 == 0 ? digit - 1 : digit);
    }
    axis_ = (axis_ + axis_change + 1) % dimension_count_;
  }

 private:
  [[nodiscard]] unsigned rotate_bits(unsigned bits) const {
    const int distance = axis_ + 1;
    return ((bits << distance) | (bits >> (dimension_count_ - distance))) & ((1U << dimension_count_) - 1);
  }

  int dimension_count_;
  unsigned entry_corner_ = 0;
  int axis_ = 0;
};

Index add_corner(Index position, unsigned corner, int bit) {
  for (int axis = 0; axis < 3; ++axis) position[axis] |= static_cast<int>((corner >> axis) & 1U) << bit;
  return position;
}

}  // namespace

PatchNumbering::PatchNumbering(int dimension_count, const Index& root_patches, int max_level, const Index& level_shifts,
                               const Index& patch_shape)
    : dimension_count_(dimension_count),
      root_patches_(root_patches),
      max_level_(max_level),
      level_shifts_(level_shifts) {
  const int max_bit_count = (63 - kLevelBitCount) / dimension_count;
  int min_extent = std::ranges::max(patch_shape);
  for (int axis = 0; axis < dimension_count; ++axis) {
    if (root_patches[axis] > 1) min_extent = std::min(min_extent, patch_shape[axis]);
  }
  for (int axis = 0; axis < dimension_count; ++axis) {
    if (root_patches[axis] == 1) continue;
    const auto bit_count = static_cast<int>(std::bit_width(static_cast<unsigned>(root_patches[axis] - 1)));
    const auto aspect_bit_count =
        static_cast<int>(std::bit_width(static_cast<unsigned>(patch_shape[axis] / min_extent / 2)));
    root_shifts_[axis] = std::clamp(max_bit_count - max_level - bit_count, 0, aspect_bit_count);
    root_bit_count_ = std::max(root_bit_count_, bit_count + root_shifts_[axis]);
  }
  if (root_bit_count_ + max_level > max_bit_count) {
    throw Error(fmt::format("root_patches {} with max_level {} exceeds 2^{} finest patches along an axis",
                            std::ranges::max(root_patches), max_level, max_bit_count));
  }
}

PatchId PatchNumbering::get_id(const PatchLocation& location) const {
  Index position = location.position;
  for (int axis = 0; axis < 3; ++axis) {
    const int bit_count = location.level * level_shifts_[axis];
    position[axis] =
        position[axis] >> bit_count << (root_shifts_[axis] + location.level) | position[axis] % (1 << bit_count);
  }
  CurveOrientation orientation(dimension_count_);
  std::uint64_t key = 0;
  for (int bit = root_bit_count_ + location.level - 1; bit >= 0; --bit) {
    unsigned corner = 0;
    for (int axis = 0; axis < dimension_count_; ++axis) corner |= ((position[axis] >> bit) & 1U) << axis;
    const unsigned digit = orientation.find_digit(corner);
    key = key << dimension_count_ | digit;
    orientation.enter_subcube(digit);
  }
  return {key << (dimension_count_ * (max_level_ - location.level) + kLevelBitCount) | location.level};
}

PatchLocation PatchNumbering::get_location(PatchId id) const {
  PatchLocation location{.level = static_cast<int>(id.value % (1U << kLevelBitCount))};
  const std::uint64_t key = id.value >> (dimension_count_ * (max_level_ - location.level) + kLevelBitCount);
  CurveOrientation orientation(dimension_count_);
  for (int bit = root_bit_count_ + location.level - 1; bit >= 0; --bit) {
    const unsigned digit = (key >> (dimension_count_ * bit)) % (1U << dimension_count_);
    location.position = add_corner(location.position, orientation.get_corner(digit), bit);
    orientation.enter_subcube(digit);
  }
  for (int axis = 0; axis < 3; ++axis) {
    const int bit_count = location.level * level_shifts_[axis];
    int& position = location.position[axis];
    position = position >> (root_shifts_[axis] + location.level) << bit_count | position % (1 << bit_count);
  }
  return location;
}

PatchRange PatchNumbering::get_tree_ids(const Index& position) const {
  const PatchId root = get_id({.position = position});
  return {root, root + ((std::uint64_t{1} << (dimension_count_ * max_level_ + kLevelBitCount)) - 1)};
}

PatchId PatchNumbering::get_root_id(std::uint64_t rank) const {
  CurveOrientation orientation(dimension_count_);
  Index position{};
  std::uint64_t key = 0;
  for (int bit = root_bit_count_ - 1; bit >= 0; --bit) {
    for (unsigned digit = 0; digit < 1U << dimension_count_; ++digit) {
      const Index corner = add_corner(position, orientation.get_corner(digit), bit);
      Box roots;
      for (int axis = 0; axis < 3; ++axis) {
        roots.lower[axis] = ((corner[axis] - 1) >> root_shifts_[axis]) + 1;
        roots.upper[axis] = std::min(((corner[axis] + (1 << bit) - 1) >> root_shifts_[axis]) + 1, root_patches_[axis]);
      }
      if (rank < roots.count_indices()) {
        position = corner;
        key = key << dimension_count_ | digit;
        orientation.enter_subcube(digit);
        break;
      }
      rank -= roots.count_indices();
    }
  }
  return {key << (dimension_count_ * max_level_ + kLevelBitCount)};
}

}  // namespace nudge::mesh
