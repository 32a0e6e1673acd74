// The transfers between particles and fields. See docs/guide/particles.md.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>

#include "nudge/mesh_types.h"

namespace nudge::mesh {

class CloudDeposits;
struct FieldSpec;

namespace detail {

/// A position with 2 or 3 coordinates as a Point.
template <std::size_t Size>
[[nodiscard, gnu::always_inline]] inline Point extend_position(const std::array<double, Size>& position) {
  static_assert(Size == 2 || Size == 3, "a position has 2 or 3 coordinates");
  return {position[0], position[1], Size == 3 ? position[Size - 1] : 0};
}

/// For a position with 2 coordinates on a 3D mesh.
[[noreturn]] void throw_position_size_error();

/// A dense array of a field with its ghost cells, as a grid of points.
struct PointGrid {
  /// The point below a position, and the position's distance from it in cells.
  struct Stencil {
    std::ptrdiff_t index[3];
    double fraction[3];
  };

  /// Throws Error unless `position` lies between the grid's points.
  template <int DimensionCount>
  [[nodiscard, gnu::always_inline]] Stencil find_stencil(const Point& position, int component) const {
    Stencil stencil{};
    bool is_valid = static_cast<unsigned>(component) < static_cast<unsigned>(component_count);
#pragma GCC unroll 3
    for (int axis = 0; axis < DimensionCount; ++axis) {
      stencil.fraction[axis] = (position[axis] - first_point[axis]) * inverse_spacing[axis];
      is_valid = is_valid && stencil.fraction[axis] >= 0 && stencil.fraction[axis] < last_index[axis];
    }
    if (!is_valid) [[unlikely]]
      throw_access_error(position[0], position[1], position[2], component);
#pragma GCC unroll 3
    for (int axis = 0; axis < DimensionCount; ++axis) {
      stencil.index[axis] = static_cast<std::ptrdiff_t>(stencil.fraction[axis]);
      stencil.fraction[axis] -= static_cast<double>(stencil.index[axis]);
    }
    return stencil;
  }
  [[nodiscard, gnu::always_inline]] std::ptrdiff_t get_offset(const Stencil& stencil, int component) const {
    return stencil.index[0] + stencil.index[1] * row_stride + stencil.index[2] * plane_stride +
           component * component_stride;
  }
  /// Throws Error if a position with `Size` coordinates is too short.
  template <std::size_t Size>
  [[nodiscard, gnu::always_inline]] bool has_third_axis() const {
    if (Size == 2 && is_3d) [[unlikely]]
      throw_position_size_error();
    return Size == 3 && is_3d;
  }
  [[noreturn]] void throw_access_error(double x, double y, double z, int component) const;

  Point first_point{};
  Point inverse_spacing{};
  Point last_index{};
  std::ptrdiff_t row_stride = 0;
  std::ptrdiff_t plane_stride = 0;
  std::ptrdiff_t component_stride = 0;
  int component_count = 0;
  int ghost_width = 0;
  bool is_3d = false;
  bool is_deposit = false;
  const FieldSpec* field = nullptr;
};

/// What changes the linear weights of a deposit.
struct CloudRules {
  /// Bit 2 * axis is set if the stencil reaches beyond the lower face of the patch, and the next bit for the upper one.
  template <int DimensionCount>
  [[nodiscard, gnu::always_inline]] unsigned find_crossed_faces(const PointGrid::Stencil& stencil) const {
    unsigned faces = 0;
#pragma GCC unroll 3
    for (int axis = 0; axis < DimensionCount; ++axis) {
      faces |= unsigned{stencil.index[axis] <= lower_face_index} << 2 * axis;
      faces |= unsigned{stencil.index[axis] >= upper_face_indices[axis]} << (2 * axis + 1);
    }
    return faces;
  }
  /// One value per axis. Needs weight_corrections.
  [[nodiscard, gnu::always_inline]] const double* get_corrections(const PointGrid::Stencil& stencil) const {
    return weight_corrections + stencil.index[0] * correction_strides[0] + stencil.index[1] * correction_strides[1] +
           stencil.index[2] * correction_strides[2];
  }
  [[nodiscard, gnu::always_inline]] static double correct_fraction(double fraction, double correction) {
    return fraction + correction * fraction * (1 - fraction);
  }

  std::ptrdiff_t lower_face_index = 0;  ///< Of the grid points just below a face of the patch.
  std::array<std::ptrdiff_t, 3> upper_face_indices{};
  /// Bit n is set if a cloud for which find_crossed_faces gives n depends on the levels of other patches.
  std::uint64_t level_dependent_faces = 0;
  const double* weight_corrections = nullptr;  ///< Null without a volume_weight.
  std::array<std::ptrdiff_t, 3> correction_strides{};
};

}  // namespace detail

/// The values of a field between the centers of its cells or faces. Valid until the kernel returns.
class FieldInterpolator {
 public:
  FieldInterpolator(const detail::PointGrid& grid, const double* values) : grid_(grid), values_(values) {}

  /// Linear along each axis. Throws Error if `position` is over halo_width - 1/2 cells outside the patch.
  template <std::size_t Size>
  [[nodiscard, gnu::always_inline]] double operator()(const std::array<double, Size>& position,
                                                      int component = 0) const {
    const Point point = detail::extend_position(position);
    return grid_.has_third_axis<Size>() ? interpolate<3>(point, component) : interpolate<2>(point, component);
  }

 private:
  template <int DimensionCount>
  [[nodiscard, gnu::always_inline]] double interpolate(const Point& position, int component) const {
    const auto stencil = grid_.find_stencil<DimensionCount>(position, component);
    const auto blend = [&](int axis, double lower, double upper) __attribute__((always_inline)) {
      return lower + stencil.fraction[axis] * (upper - lower);
    };
    const auto blend_plane = [&](const double* plane) __attribute__((always_inline)) {
      return blend(1, blend(0, plane[0], plane[1]), blend(0, plane[grid_.row_stride], plane[grid_.row_stride + 1]));
    };
    const double* first = values_ + grid_.get_offset(stencil, component);
    if constexpr (DimensionCount == 2) return blend_plane(first);
    return blend(2, blend_plane(first), blend_plane(first + grid_.plane_stride));
  }

  detail::PointGrid grid_;
  const double* values_;
};

/// Collects amounts, such as masses, which the library turns into densities. Valid until the kernel returns.
class DepositView {
 public:
  DepositView(const detail::PointGrid& grid, const detail::CloudRules& rules, double* amounts, CloudDeposits& clouds)
      : grid_(grid), rules_(rules), amounts_(amounts), clouds_(&clouds) {}

  /// Shares `amount` among the cells around `position` with linear weights (cloud in cell). Throws Error if `position`
  /// is over ghost_width - 1/2 cells outside the patch.
  template <std::size_t Size>
  [[gnu::always_inline]] void add(const std::array<double, Size>& position, double amount, int component = 0) const {
    const Point point = detail::extend_position(position);
    grid_.has_third_axis<Size>() ? share_amount<3>(point, amount, component)
                                 : share_amount<2>(point, amount, component);
  }
  /// Gives `amount` to one cell or ghost cell.
  [[gnu::always_inline]] void add_to_cell(const Index& cell, double amount, int component = 0) const {
    detail::PointGrid::Stencil stencil{};
    bool is_valid = static_cast<unsigned>(component) < static_cast<unsigned>(grid_.component_count);
#pragma GCC unroll 3
    for (int axis = 0; axis < 3; ++axis) {
      stencil.index[axis] = std::ptrdiff_t{cell[axis]} + (axis < 2 || grid_.is_3d ? grid_.ghost_width : 0);
      is_valid =
          is_valid && stencil.index[axis] >= 0 && static_cast<double>(stencil.index[axis]) <= grid_.last_index[axis];
    }
    if (!is_valid) [[unlikely]]
      throw_cell_error(cell[0], cell[1], cell[2], component);
    amounts_[grid_.get_offset(stencil, component)] += amount;
  }

 private:
  template <int DimensionCount>
  [[gnu::always_inline]] void share_amount(const Point& position, double amount, int component) const {
    auto stencil = grid_.find_stencil<DimensionCount>(position, component);
    if (rules_.level_dependent_faces != 0 &&
        (rules_.level_dependent_faces >> rules_.find_crossed_faces<DimensionCount>(stencil) & 1U) != 0) [[unlikely]]
      return share_between_levels(*clouds_, position[0], position[1], position[2], amount, component);
    if (rules_.weight_corrections != nullptr) {
      const double* corrections = rules_.get_corrections(stencil);
#pragma GCC unroll 3
      for (int axis = 0; axis < DimensionCount; ++axis)
        stencil.fraction[axis] = detail::CloudRules::correct_fraction(stencil.fraction[axis], corrections[axis]);
    }
    const auto add_to_row = [&](double* row, double part) __attribute__((always_inline)) {
      const double upper_part = stencil.fraction[0] * part;
      row[0] += part - upper_part;
      row[1] += upper_part;
    };
    const auto add_to_plane = [&](double* plane, double part) __attribute__((always_inline)) {
      const double upper_part = stencil.fraction[1] * part;
      add_to_row(plane, part - upper_part);
      add_to_row(plane + grid_.row_stride, upper_part);
    };
    double* first = amounts_ + grid_.get_offset(stencil, component);
    if constexpr (DimensionCount == 2) return add_to_plane(first, amount);
    const double upper_part = stencil.fraction[2] * amount;
    add_to_plane(first, amount - upper_part);
    add_to_plane(first + grid_.plane_stride, upper_part);
  }
  [[gnu::cold]] static void share_between_levels(CloudDeposits& clouds, double x, double y, double z, double amount,
                                                 int component);
  [[noreturn]] void throw_cell_error(int i, int j, int k, int component) const;

  detail::PointGrid grid_;
  detail::CloudRules rules_;
  double* amounts_;
  CloudDeposits* clouds_;
};

}  // namespace nudge::mesh
