// Indices, boxes, array views and handles of the mesh library. A 2D mesh has one layer of cells along axis 2.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <type_traits>

#include "nudge/mesh_index_limits.h"
#include "nudge/types.h"

namespace nudge::mesh {

/// A cell, face or patch index along each axis.
using Index = std::array<int, 3>;
using Point = std::array<double, 3>;

/// Returns `index` moved by `distance` along `axis`.
[[nodiscard]] constexpr Index shift_index(Index index, int axis, int distance) {
  return {index[0] + (axis == 0 ? distance : 0), index[1] + (axis == 1 ? distance : 0),
          index[2] + (axis == 2 ? distance : 0)};
}

/// The indices from `lower` up to, but excluding, `upper`.
struct Box {
  Index lower{};
  Index upper{};

  [[nodiscard]] constexpr int get_extent(int axis) const { return upper[axis] - lower[axis]; }
  [[nodiscard]] constexpr bool is_empty() const {
    return get_extent(0) <= 0 || get_extent(1) <= 0 || get_extent(2) <= 0;
  }
  [[nodiscard]] constexpr std::size_t count_indices() const {
    return is_empty() ? 0 : static_cast<std::size_t>(get_extent(0)) * get_extent(1) * get_extent(2);
  }
  [[nodiscard]] constexpr bool contains_index(const Index& index) const {
    return lower[0] <= index[0] && index[0] < upper[0] && lower[1] <= index[1] && index[1] < upper[1] &&
           lower[2] <= index[2] && index[2] < upper[2];
  }
  /// Calls function(Index) in memory order: axis 0 varies fastest.
  template <typename Function>
  void for_each_index(Function&& function) const {
    for (int k = lower[2]; k < upper[2]; ++k) {
      for (int j = lower[1]; j < upper[1]; ++j) {
        for (int i = lower[0]; i < upper[0]; ++i) function(Index{i, j, k});
      }
    }
  }
  friend constexpr bool operator==(const Box&, const Box&) = default;
};

/// Numbers of cells beyond the lower and the upper faces of a box, by axis.
struct Margins {
  Index lower{};
  Index upper{};
};

/// The cells on both sides of the faces along `axis` have these margins, with a `width` of 1.
[[nodiscard]] constexpr Margins get_axis_margins(int axis, int width = 1) {
  return {shift_index({}, axis, width), shift_index({}, axis, width)};
}

/// Handles, returned by the add_ functions of Simulation.
struct Field {
  std::uint32_t index = 0;
  friend constexpr bool operator==(Field, Field) = default;
};
struct Reduction {
  std::uint32_t index = 0;
  friend constexpr bool operator==(Reduction, Reduction) = default;
};
struct Scalar {
  std::uint32_t index = 0;
};

/// The values of a field on one patch. Cells are indexed from 0 to patch_shape - 1, and ghost cells lie outside that
/// range. Face i is the lower face of cell i. A view is valid until the function that obtained it returns.
template <typename Value>
struct ArrayView {
  Value* origin = nullptr;      ///< Component 0 at index {0, 0, 0}. Kernels call get_address instead.
  std::ptrdiff_t strides[3]{};  ///< In values; strides[0] is 1.
  std::ptrdiff_t component_stride = 0;
  int component_count = 0;
  detail::IndexLimits limits{};

  /// Throws Error for an index that the task must not access. See "Index checks" in docs/guide/mesh.md.
  [[nodiscard, gnu::always_inline]] Value& operator()(int i, int j, int k = 0, int component = 0) const {
// The loops of Region are as fast with the checks as without. A kernel's own loops vectorize only without them, but a
// bad index then gives wrong values and no error. So define this only after a checked run. See journal/index-checks.md.
#ifndef NUDGE_UNCHECKED_INDICES
    using detail::loop_state;
    constexpr bool kIsOutput = !std::is_const_v<Value>;
    // Masks come from shifts, since g++ turns comparisons into branches that it then fails to move out of the loop.
    const std::int64_t bad_component_mask = __builtin_constant_p(component) && component == 0
                                                ? 0
                                                : (component | (component_count - std::int64_t{1} - component)) >> 63;
    const std::int64_t di = std::int64_t{i} - static_cast<int>(loop_state.i);
    const std::int64_t dj = std::int64_t{j} - static_cast<int>(loop_state.j);
    std::int64_t dk = std::int64_t{k} - static_cast<int>(loop_state.k);
    std::uint64_t violations = bad_component_mask;
    // An output access is redirected only if it is invalid at this index, so that a valid kernel sees its own writes.
    std::uint64_t discard_flags = bad_component_mask;
    auto upper_face_mask = static_cast<std::uint64_t>(loop_state.upper_face_mask);
    // view(i, j) of a 2D mesh.
    if (__builtin_constant_p(k) && k == 0) {
      violations |= dk;
      dk = 0;
      discard_flags |= -std::int64_t{limits.included.k_range.lower} >> 63;
      upper_face_mask &= ~detail::get_distance_bit(2, 0);
    }
    const detail::Reach reach_i = detail::get_reach(0, di), reach_j = detail::get_reach(1, dj),
                        reach_k = detail::get_reach(2, dk);
    const bool is_shifted = (di | dj | dk | static_cast<int>(loop_state.margins)) != 0;
    if (reach_i.is_small_constant() && reach_j.is_small_constant() && reach_k.is_small_constant() &&
        !(kIsOutput && is_shifted)) {
      violations |= limits.find_violations(reach_i, reach_j, reach_k);
      detail::add_violations(violations);
      if (loop_state.is_speculative != detail::LoopValue{}) {
        if constexpr (!kIsOutput) return origin[get_offset(i, j, k, component & ~bad_component_mask)];
        discard_flags |= limits.find_violations({}, {}, {}) & upper_face_mask;
        const std::uintptr_t valid_mask = ((discard_flags | -discard_flags) >> 63U) - 1;
        const auto row = reinterpret_cast<std::uintptr_t>(origin) + get_offset(0, j, k, component) * sizeof(Value);
        return reinterpret_cast<Value*>((row & valid_mask) |
                                        (reinterpret_cast<std::uintptr_t>(detail::discarded_row) & ~valid_mask))[i];
      }
      if (violations == 0) [[likely]]
        return origin[get_offset(i, j, k, component)];
    }
    if (bad_component_mask != 0 || !limits.allows_index(i, j, k, component, kIsOutput)) {
      detail::throw_index_error(limits.rule, i, j, k, component);
    }
#endif
    return origin[get_offset(i, j, k, component)];
  }
  [[nodiscard, gnu::always_inline]] Value& operator()(const Index& index, int component = 0) const {
    return (*this)(index[0], index[1], index[2], component);
  }
  /// Unchecked, for routines that take a pointer and strides.
  [[nodiscard, gnu::always_inline]] Value* get_address(const Index& index, int component = 0) const {
    if constexpr (std::is_const_v<Value>) detail::add_violations(limits.pointer_violations);
    return origin + get_offset(index[0], index[1], index[2], component);
  }

 private:
  [[nodiscard, gnu::always_inline]] std::ptrdiff_t get_offset(int i, int j, int k, int component) const {
    return i + j * strides[1] + k * strides[2] + component * component_stride;
  }
};
using InputView = ArrayView<const double>;
using OutputView = ArrayView<double>;

/// Where a patch lies.
struct PatchGeometry {
  PatchId id;
  int dimension_count = 0;
  int patch_cells = 0;  ///< patch_shape[0].
  int level = 0;
  Index position{};   ///< In patches of this level, from the domain's lower corner.
  Point lower{};      ///< The coordinates of the patch's lower corner.
  Point cell_size{};  ///< 1 along axis 2 of a 2D mesh.
  Point domain_center{};
  Point center_offset{};  ///< From domain_center to the center of cell {0, 0, 0}, in cells.
  Index patch_shape{};    ///< The cell count along each axis.

  [[nodiscard]] double get_cell_volume() const { return cell_size[0] * cell_size[1] * cell_size[2]; }
  /// Measured from the domain's center, so that mirrored cells have exactly opposite distances from it.
  [[nodiscard]] Point get_cell_center(const Index& cell) const {
    return {domain_center[0] + (center_offset[0] + cell[0]) * cell_size[0],
            domain_center[1] + (center_offset[1] + cell[1]) * cell_size[1],
            domain_center[2] + (center_offset[2] + cell[2]) * cell_size[2]};
  }
};

}  // namespace nudge::mesh
