// Views, copies and restricts boxes of field values.
#pragma once

#include <algorithm>
#include <cmath>
#include <memory>
#include <string>
#include <vector>

#include "mesh/topology.h"
#include "nudge/mesh_options.h"

namespace nudge::mesh {

/// A GhostSelection with its defaults filled in.
struct GhostSubset {
  [[nodiscard]] bool has_component(int component) const { return (omitted_components >> (component & 63) & 1U) == 0; }
  friend bool operator==(const GhostSubset&, const GhostSubset&) = default;

  Index widths{};
  std::uint64_t omitted_components = 0;  ///< By bit.
};

struct RelaxedLimiter;

/// The values that an input of a boundary kernel had when that kernel last ran, in a step with a regrid.
struct WallInputBackup {
  Field input;
  BlockId block = 0;
};

/// A field and the shape of its array on one patch.
struct FieldSpec : FieldOptions {
  std::string name;
  int dimension_count = 0;
  Box owned_box;  ///< The patch's cells, or its faces including those on both edges.
  /// Several patches share a corner ghost. They must get equal values, or their fluxes through a common face would
  /// differ. So each prolongs it from all neighbors of the coarse cell, which are among its own cells and ghost cells.
  bool prolongs_from_ghosts = false;
  int exchange_width = 0;                          ///< The halo_width, in whole coarse cells if prolongs_from_ghosts.
  Index level_shifts{1, 1, 1};                     ///< See Topology::get_level_shifts.
  std::array<BoundaryKernel, 3> boundary_kernels;  ///< By axis.
  std::vector<Field> boundary_inputs;
  std::vector<WallInputBackup> wall_input_backups;        ///< Of the inputs that the step reuses. See regrid_walls.h.
  std::shared_ptr<const RelaxedLimiter> relaxed_limiter;  ///< See relaxed_limiter.h.
  bool is_read_by_regrid = false;     ///< By a boundary kernel. Such a temporary field lives until the step ends.
  std::optional<BlockId> halo_block;  ///< The received halos in the order of the links. See halo_reuse.h.
  /// The cells that the flux corrections of this step have left inadmissible. A retry or a later kernel can repair
  /// them, so the step fails only if they would be stored.
  std::optional<BlockId> unrepaired_cells_block;
  /// Keeps a shifted ghost value between the two nearest values, because it becomes a bound of the limiter.
  bool clamps_twist_shift = false;
  bool fills_walls = true;  ///< Otherwise receive_halos leaves out the ghost cells beyond walls.
  /// True if a fine patch can lack the neighbor of a coarse cell beyond the face that the two patches share.
  bool extrapolates_along_normal = false;
  // Only in Operation::field_specs. See ghost_selection.h.
  std::optional<GhostSubset> read_ghosts;
  std::optional<GhostSubset> sent_ghosts;  ///< Includes the read_ghosts.

  /// True if a coarse value has two fine ones along `axis`.
  [[nodiscard]] bool is_divided(int axis) const { return level_shifts[axis] != 0 && face_axis != axis; }

  /// True if the field has ghost cells that are outside the patch along the axes where `direction` is not 0.
  template <typename Direction>
  [[nodiscard]] bool has_ghosts_toward(const Direction& direction) const {
    if (int{direction[0] != 0} + int{direction[1] != 0} + int{direction[2] != 0} <= 1) return true;
    return corner_ghosts && (direction[0] == 0 || corner_axes[0]) && (direction[1] == 0 || corner_axes[1]) &&
           (direction[2] == 0 || corner_axes[2]);
  }
  [[nodiscard]] bool has_all_corners() const { return has_ghosts_toward(Index{1, 1, dimension_count - 2}); }

  [[nodiscard]] Box get_padded_box() const { return grow_box(owned_box, halo_width); }
  [[nodiscard]] Box grow_box(Box box, int width) const {
    for (int axis = 0; axis < dimension_count; ++axis) {
      box.lower[axis] -= width;
      box.upper[axis] += width;
    }
    return box;
  }
  /// The indices within halo_width of `cells`.
  [[nodiscard]] Box get_stencil_box(Box cells) const {
    if (face_axis) ++cells.upper[*face_axis];
    return grow_box(cells, halo_width);
  }
  [[nodiscard]] std::size_t count_values(const Box& box) const { return box.count_indices() * component_count; }
  [[nodiscard]] std::size_t get_size_bytes() const { return count_values(owned_box) * sizeof(double); }
};

[[nodiscard]] FieldSpec create_field_spec(const Topology& topology, std::string name, FieldOptions options);
/// The indices that `child` covers within its parent, at the resolution of the parent if `is_restricted`, else its own.
[[nodiscard]] Box get_child_box(const FieldSpec& field, const PatchLocation& child, bool is_restricted);

[[nodiscard]] inline detail::IndexRanges convert_to_ranges(const Box& box) {
  const auto get_range = [&](int axis) {
    return detail::IndexRange{box.lower[axis], static_cast<unsigned>(box.get_extent(axis))};
  };
  return {get_range(0), get_range(1), get_range(2)};
}

/// Views `values` as a dense array over `box`, one component after another.
template <typename Value>
[[nodiscard]] ArrayView<Value> make_view(Value* values, const Box& box, int component_count = 0) {
  const std::ptrdiff_t row_size = box.get_extent(0);
  const std::ptrdiff_t plane_size = row_size * box.get_extent(1);
  return {values - (box.lower[0] + box.lower[1] * row_size + box.lower[2] * plane_size),
          {1, row_size, plane_size},
          plane_size * box.get_extent(2),
          component_count,
          {.included = convert_to_ranges(box)}};
}

[[nodiscard]] inline InputView make_input_view(const OutputView& view) {
  return {view.origin, {1, view.strides[1], view.strides[2]}, view.component_stride, view.component_count, view.limits};
}

[[nodiscard]] inline Box shift_box(Box box, const Index& distance) {
  for (int axis = 0; axis < 3; ++axis) {
    box.lower[axis] += distance[axis];
    box.upper[axis] += distance[axis];
  }
  return box;
}

[[nodiscard]] inline Box intersect_boxes(Box box, const Box& other) {
  for (int axis = 0; axis < 3; ++axis) {
    box.lower[axis] = std::max(box.lower[axis], other.lower[axis]);
    box.upper[axis] = std::min(box.upper[axis], other.upper[axis]);
  }
  return box;
}

/// `boxes` must not be empty.
[[nodiscard]] inline Box get_bounding_box(std::span<const Box> boxes) {
  Box bounds = boxes.front();
  for (const Box& box : boxes) {
    for (int axis = 0; axis < 3; ++axis) {
      bounds.lower[axis] = std::min(bounds.lower[axis], box.lower[axis]);
      bounds.upper[axis] = std::max(bounds.upper[axis], box.upper[axis]);
    }
  }
  return bounds;
}

[[nodiscard]] inline Box get_cell_box(const Index& cell) { return shift_box({{}, {1, 1, 1}}, cell); }

/// The indices of `box` with `layer` in place of those along `axis`.
[[nodiscard]] inline Box get_layer(Box box, int axis, int layer) {
  box.lower[axis] = layer;
  box.upper[axis] = layer + 1;
  return box;
}

/// A view, for get_address alone, whose index 0 is `origin` of `view`.
template <typename Value>
[[nodiscard]] ArrayView<Value> move_origin(ArrayView<Value> view, const Index& origin) {
  view.origin = view.get_address(origin);
  return view;
}

/// Views `storage`, which grows as needed, as a dense array of `field` over `box`.
[[nodiscard]] inline OutputView make_scratch_view(std::vector<double>& storage, const FieldSpec& field,
                                                  const Box& box) {
  storage.resize(std::max(storage.size(), field.count_values(box)));
  return make_view(storage.data(), box, field.component_count);
}

/// Views a block that holds `field`. Throws Error if no kernel has written it.
[[nodiscard]] InputView view_field(const FieldSpec& field, ConstBytes block);
[[nodiscard]] OutputView view_field(const FieldSpec& field, MutableBytes block);

/// Calls function(offset, index, component) for each value of a patch's `field`.
template <typename Function>
void for_each_value(const FieldSpec& field, const Function& function) {
  std::size_t offset = 0;
  for (int component = 0; component < field.component_count; ++component) {
    field.owned_box.for_each_index([&](const Index& index) { function(offset++, index, component); });
  }
}

/// The center of the cell or face `index`.
[[nodiscard]] inline Point get_coordinates(const FieldSpec& field, PatchGeometry geometry, const Index& index) {
  if (field.face_axis) geometry.center_offset[*field.face_axis] -= 0.5;
  return geometry.get_cell_center(index);
}

/// A position in an array, without the index limits of a view.
template <typename Value>
struct StridedPointer {
  [[gnu::always_inline]] StridedPointer(const ArrayView<Value>& view, const Index& index)
      : first(view.get_address(index)),
        row_stride(view.strides[1]),
        plane_stride(view.strides[2]),
        component_stride(view.component_stride) {}
  /// The start of a dense array over `box`.
  [[gnu::always_inline]] StridedPointer(Value* values, const Box& box)
      : first(values),
        row_stride(box.get_extent(0)),
        plane_stride(row_stride * box.get_extent(1)),
        component_stride(plane_stride * box.get_extent(2)) {}

  [[nodiscard, gnu::always_inline]] Value* get_row(int j, int k, int component) const {
    return first + j * row_stride + k * plane_stride + component * component_stride;
  }

  Value* first;
  std::ptrdiff_t row_stride;
  std::ptrdiff_t plane_stride;
  std::ptrdiff_t component_stride;
};

struct ArrayExtents {
  ArrayExtents(const FieldSpec& field, const Box& box)
      : row_size(box.get_extent(0)),
        row_count(box.get_extent(1)),
        plane_count(box.get_extent(2)),
        component_count(field.component_count) {}

  int row_size;
  int row_count;
  int plane_count;
  int component_count;
};

/// Starts loading the first of `values`, which copy_array cannot prefetch.
void prefetch_start(std::span<const double> values);
void copy_array(const StridedPointer<const double>& source, const StridedPointer<double>& target,
                const ArrayExtents& extents);

// Each function fills `box` of `target`. Index 0 of both views is the source patch's lower corner.

inline void copy_values(const FieldSpec& field, const InputView& source, const OutputView& target, const Box& box) {
  copy_array({source, box.lower}, {target, box.lower}, {field, box});
}
/// The target has half the resolution.
void restrict_values(const FieldSpec& field, const InputView& source, const OutputView& target, const Box& box);
/// The target has twice the resolution, and repeats each value.
void repeat_values(const FieldSpec& field, const InputView& source, const OutputView& target, const Box& box);

using WallFunctionPointer = double (*)(const WallGhost&);

/// Null unless the wall is a plain function. Only those can be compared.
[[nodiscard]] inline WallFunctionPointer find_wall_pointer(const FieldSpec& field) {
  const auto* pointer = field.wall.target<WallFunctionPointer>();
  return pointer == nullptr ? nullptr : *pointer;
}

/// Calls the field's is_admissible for the cell whose component 0 is at `first_component`.
[[nodiscard]] bool is_cell_admissible(const FieldSpec& field, const double* first_component,
                                      std::ptrdiff_t component_stride);

[[noreturn]] void throw_weight_error(const FieldSpec& field, const Point& center, double weight);

/// Calls the field's volume_weight. Throws Error unless it is positive and finite.
[[nodiscard, gnu::always_inline]] inline double get_volume_weight(const FieldSpec& field, const PatchGeometry& geometry,
                                                                  const Index& cell) {
  const Point center = geometry.get_cell_center(cell);
  const double weight = field.volume_weight(center, geometry.cell_size);
  if (!(weight > 0) || std::isinf(weight)) throw_weight_error(field, center, weight);
  return weight;
}

}  // namespace nudge::mesh
