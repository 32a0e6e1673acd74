// The shape of a patch at one multigrid level, and unchecked views of arrays on it.
#pragma once

#include <array>
#include <bitset>
#include <cstddef>
#include <memory>
#include <span>

#include "nudge/mesh_types.h"

namespace nudge::mesh {

using AxisSet = std::bitset<3>;

[[nodiscard]] constexpr std::array<int, 2> get_tangential_axes(int axis) {
  return {axis == 0 ? 1 : 0, axis == 2 ? 1 : 2};
}

[[nodiscard]] constexpr std::size_t count_elements(const Index& extents) { return Box{{}, extents}.count_indices(); }

/// Calls function(Index) for the first element of each row along axis 0, in memory order.
template <typename Function>
void for_each_row(const Index& extents, Function&& function) {
  Box{{}, {1, extents[1], extents[2]}}.for_each_index(function);
}

/// The elements of an array that have one index along an axis. p and q follow the tangential axes.
template <typename Value>
struct GridLayer {
  [[nodiscard]] Value& operator()(int p, int q) const { return origin[p * strides[0] + q * strides[1]]; }
  /// Calls function(p, q, position), where position counts the calls.
  template <typename Function>
  void for_each_element(Function&& function) const {
    for (int q = 0; q < extents[1]; ++q) {
      for (int p = 0; p < extents[0]; ++p) function(p, q, q * extents[0] + p);
    }
  }

  Value* origin;
  std::array<int, 2> extents;
  std::array<std::ptrdiff_t, 2> strides;
};

template <typename Value>
struct GridArray {
  [[nodiscard]] Value& operator[](const Index& index) const {
    return origin[index[0] * strides[0] + index[1] * strides[1] + index[2] * strides[2]];
  }
  /// The layer at `depth` from the lower or upper end of `axis`. The ghost cells have depth -1.
  [[nodiscard]] GridLayer<Value> get_layer(int axis, bool is_upper, int depth = 0) const {
    const auto [first, second] = get_tangential_axes(axis);
    return {origin + (is_upper ? extents[axis] - 1 - depth : depth) * strides[axis],
            {extents[first], extents[second]},
            {strides[first], strides[second]}};
  }
  [[nodiscard]] GridArray select_box(const Box& box) const {
    return {&(*this)[box.lower], {box.get_extent(0), box.get_extent(1), box.get_extent(2)}, strides};
  }
  // NOLINTNEXTLINE(google-explicit-constructor)
  operator GridArray<const Value>() const { return {origin, extents, strides}; }

  Value* origin = nullptr;
  Index extents{};  ///< Without ghost cells.
  std::array<std::ptrdiff_t, 3> strides{};
};
using ConstArray = GridArray<const double>;
using MutableArray = GridArray<double>;

template <typename Value>
[[nodiscard]] GridArray<Value> view_dense(Value* values, const Index& extents) {
  return {values, extents, {1, extents[0], std::ptrdiff_t{extents[0]} * extents[1]}};
}

/// Copies the elements within the extents of `output`. The arrays may have any strides, and must not overlap.
void copy_values(const ConstArray& input, const MutableArray& output);

/// A dense array whose values are uninitialized.
class ScratchArray {
 public:
  explicit ScratchArray(const Index& extents)
      : extents_(extents), values_(std::make_unique_for_overwrite<double[]>(count_elements(extents))) {}

  [[nodiscard]] std::span<double> get_values() const { return {values_.get(), count_elements(extents_)}; }
  [[nodiscard]] MutableArray get_array() const { return view_dense(values_.get(), extents_); }

 private:
  Index extents_;
  std::unique_ptr<double[]> values_;
};

struct PatchGrid {
  [[nodiscard]] std::size_t count_cells() const { return count_elements(extents); }
  [[nodiscard]] std::size_t count_layer_cells(int axis) const {
    const auto [first, second] = get_tangential_axes(axis);
    return static_cast<std::size_t>(extents[first]) * extents[second];
  }
  [[nodiscard]] Index get_face_extents(int axis) const { return shift_index(extents, axis, 1); }
  /// Axis 0 always has ghost cells, so that the loops over a row need no second form.
  [[nodiscard]] Index get_ghost_widths() const { return {1, axes[1] ? 1 : 0, axes[2] ? 1 : 0}; }
  [[nodiscard]] Index get_padded_extents() const {
    const Index widths = get_ghost_widths();
    return {extents[0] + 2 * widths[0], extents[1] + 2 * widths[1], extents[2] + 2 * widths[2]};
  }
  [[nodiscard]] std::size_t count_padded_cells() const { return count_elements(get_padded_extents()); }
  template <typename Value>
  [[nodiscard]] GridArray<Value> view_padded(Value* values) const {
    const GridArray<Value> padded = view_dense(values, get_padded_extents());
    return {&padded[get_ghost_widths()], extents, padded.strides};
  }
  /// A profile has one element for all cells that differ only along `axes`.
  [[nodiscard]] Index get_profile_extents() const {
    return {axes[0] ? 1 : extents[0], axes[1] ? 1 : extents[1], axes[2] ? 1 : extents[2]};
  }
  /// Views a profile as an array over all cells.
  template <typename Value>
  [[nodiscard]] GridArray<Value> broadcast_profile(Value* profile) const {
    GridArray<Value> array{profile, extents, view_dense(profile, get_profile_extents()).strides};
    for_each_axis([&](int axis) { array.strides[axis] = 0; });
    return array;
  }
  template <typename Function>
  void for_each_axis(Function&& function) const {
    for (int axis = 0; axis < 3; ++axis) {
      if (axes[axis]) function(axis);
    }
  }
  /// Calls function(axis, is_upper) for the patch's faces along `axes`.
  template <typename Function>
  void for_each_side(Function&& function) const {
    for_each_axis([&](int axis) {
      function(axis, false);
      function(axis, true);
    });
  }

  Index extents{};
  AxisSet axes;                     ///< Along which cells are coupled.
  bool interpolates_traces = true;  ///< False for LevelInterpolation::kConstant. See PatchInterface.
};

/// 1 along the axes that are coarsened from `fine` to `coarse` extents, else 0. A coarse cell has two children along
/// such an axis, except for the last one of an odd extent.
[[nodiscard]] constexpr Index get_coarsening_shifts(const Index& fine, const Index& coarse) {
  return {fine[0] > coarse[0] ? 1 : 0, fine[1] > coarse[1] ? 1 : 0, fine[2] > coarse[2] ? 1 : 0};
}

}  // namespace nudge::mesh
