#include "mesh/limited_prolongation.h"

#include <algorithm>
#include <cmath>
#include <optional>
#include <vector>

#include "mesh/cell_reconstruction.h"
#include "mesh/component_dependence.h"
#include "mesh/edge_extrapolation.h"
#include "mesh/gas_layouts.h"

namespace nudge::mesh {
namespace {

/// Divides the coarse cells of one field along `AxisCount` axes.
template <int AxisCount>
class CellDivider {
 public:
  static constexpr int kChildCount = 1 << AxisCount;

  CellDivider(const FieldSpec& field, const CoarsePatch& coarse, const Box& cells)
      : field_(field),
        coarse_(coarse),
        cells_(cells),
        fine_weights_(tabulate_child_weights(field, coarse.geometry, cells)) {
    for (int axis = 0, slot = 0; axis < field.dimension_count; ++axis) {
      if (field.is_divided(axis)) axes_[slot++] = axis;
    }
  }

  /// Writes those children of `cell` that lie in `box`.
  void divide_cell(const Index& cell, const OutputView& target, const Box& box) const {
    Index first_child = cell;
    for (int slot = 0; slot < AxisCount; ++slot) first_child[axes_[slot]] *= 2;
    std::array<double*, kChildCount> addresses{};
    for (int child = 0; child < kChildCount; ++child) {
      Index index = first_child;
      for (int slot = 0; slot < AxisCount; ++slot) index[axes_[slot]] += child >> slot & 1;
      if (box.contains_index(index)) addresses[child] = target.get_address(index);
    }
    std::optional<ChildWeights> storage;
    const ChildWeights* weights =
        field_.volume_weight ? &storage.emplace(field_, coarse_.geometry, fine_weights_, cell) : nullptr;
    // Returns true if the bounds have scaled the children.
    const auto write_children = [&](const CellReconstruction& reconstruction, int component) {
      bool is_scaled = false;
      const ChildValues values = compute_child_values(reconstruction, kChildCount, weights, is_scaled);
      for (int child = 0; child < kChildCount; ++child) {
        if (addresses[child] != nullptr) addresses[child][component * target.component_stride] = values[child];
      }
      return is_scaled;
    };
    const bool is_coupled = field_.component_count > 1 && !field_.limits_components_separately;
    bool is_limited = false;
    for (int component = 0; component < field_.component_count && !(is_limited && is_coupled); ++component) {
      const CellReconstruction reconstruction = reconstruct_cell(cell, first_child, component);
      is_limited = write_children(reconstruction, component) || (is_coupled && !has_central_slopes(reconstruction));
    }
    if (!is_limited || !is_coupled) return;
    int component = 0;
    for (const CellReconstruction& reconstruction : reconstruct_together(cell, first_child, weights)) {
      write_children(reconstruction, component++);
    }
  }

 private:
  /// The change from a cell to what lies beyond one of its faces.
  struct Side {
    double difference;
    double max_change;  ///< The most by which the children at that face may differ from the cell.
    /// See CellReconstruction::differences.
    double linear_difference = difference;
    double wall_difference = linear_difference;
  };

  /// The children of this call's cells depend only on these cells, and on values beyond the patch.
  [[nodiscard]] Box get_stencil() const {
    Box stencil = cells_;
    for (int slot = 0; slot < AxisCount; ++slot) {
      --stencil.lower[axes_[slot]];
      ++stencil.upper[axes_[slot]];
    }
    return intersect_boxes(stencil, field_.owned_box);
  }

  /// Of all cells of this call. Empty if other calls must give `cell` the same children.
  [[nodiscard]] std::span<const ComponentTraits> get_traits(const Index& cell) const {
    if (field_.face_axis || is_divided_by_several_patches(cell)) return {};
    if (traits_.empty()) traits_ = classify_components(field_.component_count, coarse_.values, get_stencil());
    return traits_;
  }

  /// True for a cell near a corner of a finer patch. All patches that have its children as ghost cells must agree.
  [[nodiscard]] bool is_divided_by_several_patches(const Index& cell) const {
    if (!field_.corner_ghosts || coarse_.rescaling_tolerance) return false;
    const int depth = (field_.exchange_width + 1) / 2;
    int axis_count = 0;
    for (int axis = 0; axis < field_.dimension_count; ++axis) {
      const int fine_extent = field_.owned_box.upper[axis] >> field_.level_shifts[axis];
      const int offset = cell[axis] % fine_extent;
      const int margin = field_.is_divided(axis) ? depth : field_.exchange_width;
      axis_count += int{offset < margin || offset >= fine_extent - margin};
    }
    return axis_count > 1;
  }

  [[nodiscard]] static bool has_central_slopes(const CellReconstruction& reconstruction) {
    for (int slot = 0; slot < AxisCount; ++slot) {
      const auto [lower, upper] = reconstruction.differences[slot];
      if (reconstruction.slopes[slot] != 0.125 * (upper + lower)) return false;
    }
    return true;
  }

  /// Returns all components of `cell`. Valid until this thread's next call.
  [[nodiscard, gnu::noinline, gnu::flatten]] std::span<const CellReconstruction> reconstruct_together(
      const Index& cell, const Index& first_child, const ChildWeights* weights) const {
    thread_local std::vector<CellReconstruction> components, common;
    components.resize(field_.component_count);
    for (int component = 0; component < field_.component_count; ++component) {
      components[component] = reconstruct_cell(cell, first_child, component);
    }
    common = components;
    if (!limit_components_together(components, AxisCount, weights, get_traits(cell))) return components;
    if (!gas_layouts_) gas_layouts_ = find_gas_layouts(field_, coarse_.values, get_stencil());
    if (gas_layouts_->empty()) return components;
    limit_components_together(common, AxisCount, weights, {});
    restore_pressure(*gas_layouts_, traits_, common, kChildCount, weights, components);
    return components;
  }

  /// The fine values that lie `distance` layers beyond a face of the coarse cell of `first_child`: the means of their
  /// lower and upper halves along `split_axis`, or twice the mean of all if that is the `normal`.
  [[nodiscard]] std::array<double, 2> average_fine_layer(Index first_child, int component, int normal, bool is_upper,
                                                         int distance, int split_axis) const {
    const InputView& values = coarse_.fine_values;
    if (field_.face_axis) first_child[*field_.face_axis] <<= field_.level_shifts[*field_.face_axis];
    first_child[normal] += is_upper ? 2 + distance : -1 - distance;
    std::array<std::ptrdiff_t, 2> strides{};
    for (int slot = 0, count = 0; slot < AxisCount; ++slot) {
      if (axes_[slot] != normal && axes_[slot] != split_axis) strides[count++] = values.strides[axes_[slot]];
    }
    const auto average_from = [&](const double* first) {
      return 0.25 * ((first[0] + first[strides[0] + strides[1]]) + (first[strides[0]] + first[strides[1]]));
    };
    const double* first = values.get_address(first_child, component);
    return {average_from(first), average_from(first + (split_axis == normal ? 0 : values.strides[split_axis]))};
  }

  [[nodiscard]] bool has_fine_side(const Index& cell, int axis, bool is_upper) const {
    return coarse_.faces[axis][is_upper] == FaceData::kFine && is_at_edge(cell, axis, is_upper);
  }

  [[nodiscard]] bool is_at_edge(const Index& cell, int axis, bool is_upper) const {
    return cell[axis] == (is_upper ? field_.owned_box.upper[axis] - 1 : 0);
  }

  /// The amplitude of the mixed derivative in the children, from the patch's own cells.
  [[nodiscard]] double compute_cross_term(const double* center, const Index& cell, int axis, int other_axis) const {
    double factor = 1.0 / 64;
    const auto get_offset = [&](int offset_axis, bool is_upper) -> std::ptrdiff_t {
      if (!is_at_edge(cell, offset_axis, is_upper)) return (is_upper ? 1 : -1) * coarse_.values.strides[offset_axis];
      factor *= 2;
      return 0;
    };
    const std::ptrdiff_t lower = get_offset(axis, false), upper = get_offset(axis, true);
    const std::ptrdiff_t other_lower = get_offset(other_axis, false), other_upper = get_offset(other_axis, true);
    return factor * ((center[upper + other_upper] + center[lower + other_lower]) -
                     (center[upper + other_lower] + center[lower + other_upper]));
  }

  /// The change from `cell` to the ghost value beyond a wall. It is 0 for a boundary kernel that has not run.
  [[nodiscard]] double compute_wall_difference(const Index& cell, int component, int axis, bool is_upper) const {
    const double value = *coarse_.values.get_address(cell, component);
    const Index ghost = shift_index(cell, axis, is_upper ? 1 : -1);
    if (field_.boundary_kernels[axis]) {
      const double difference = coarse_.wall_values ? *coarse_.wall_values->get_address(ghost, component) - value : 0;
      // A kernel's inputs need not be valid at the end of the step.
      return std::isfinite(difference) ? difference : 0;
    }
    const Point coordinates = get_coordinates(field_, coarse_.geometry, ghost);
    return field_.wall({axis, is_upper, component, coordinates, coarse_.geometry.cell_size, value}) - value;
  }

  /// A halo cannot run the boundary kernel of its coarse neighbor, so all its cells at that wall take the slope from
  /// the fine cells. Returns the number of coarse cells from a fine face for which every receiver has those.
  [[nodiscard]] int get_visible_depth(int normal) const {
    const int halo_depth = (field_.halo_width + 1) / 2;
    if (!field_.prolongs_from_ghosts) return halo_depth;
    return std::min(halo_depth, field_.owned_box.upper[normal] / 2 - halo_depth);
  }

  /// Also extends `bounds` by the values beyond that face.
  [[nodiscard]] Side find_side(const Index& cell, const Index& first_child, int component, int axis, bool is_upper,
                               ValueRange& bounds) const {
    const double* center = coarse_.values.get_address(cell, component);
    if (has_fine_side(cell, axis, is_upper)) {
      const double nearest =
          bounds.include_value(average_fine_layer(first_child, component, axis, is_upper, 0, axis)[0]);
      const double next = average_fine_layer(first_child, component, axis, is_upper, 1, axis)[0];
      return {0.5 * (nearest + next) - *center, nearest - *center};
    }
    const std::ptrdiff_t outward = (is_upper ? 1 : -1) * coarse_.values.strides[axis];
    double difference = bounds.include_value(center[outward]) - *center;
    // A coarse neighbor is divided too, so each of the two cells may use half of the difference.
    if (!is_at_edge(cell, axis, is_upper)) return {difference, 0.5 * difference};

    const FaceData face_data = coarse_.faces[axis][is_upper];
    double linear_difference = difference;
    if (face_data != FaceData::kCoarse) {
      // Rounded like an extrapolated value, so that the two are equal for smooth data.
      linear_difference = field_.owned_box.upper[axis] < kMinExtrapolationCellCount
                              ? *center - center[-outward]
                              : (*center + predict_difference(center, -outward)) - *center;
    }
    double wall_difference = linear_difference;
    if (face_data == FaceData::kWall) {
      wall_difference = compute_wall_difference(cell, component, axis, is_upper);
      difference = blend_wall_difference(difference, linear_difference, wall_difference);
      // The value at the wall, since an odd reflection of a positive field has a negative ghost value.
      bounds.include_value(*center + 0.5 * difference);
    }
    double max_rise = std::max(difference, 0.0);
    double max_fall = std::min(difference, 0.0);
    // That neighbor was extrapolated, with caution. Fine cells beyond another face show the slope too.
    const bool is_kernel_wall = face_data == FaceData::kWall && field_.boundary_kernels[axis];
    for (int face = 0; face < 2 * AxisCount; ++face) {
      const int normal = axes_[face / 2];
      const bool is_upper_face = face % 2 == 1;
      if (coarse_.faces[normal][is_upper_face] != FaceData::kFine) continue;
      const int depth = is_upper_face ? field_.owned_box.upper[normal] - 1 - cell[normal] : cell[normal];
      if (depth > 0 && !(is_kernel_wall && normal != axis && depth < get_visible_depth(normal))) continue;
      const std::array halves = average_fine_layer(first_child, component, normal, is_upper_face, 2 * depth, axis);
      const double fine_difference = 2 * (bounds.include_value(halves[is_upper]) - halves[!is_upper]);
      max_rise = std::max(max_rise, fine_difference);
      max_fall = std::min(max_fall, fine_difference);
    }
    return {max_rise + max_fall, 0.5 * (max_rise + max_fall), linear_difference, wall_difference};
  }

  /// The slopes are limited for this component alone.
  [[nodiscard]] CellReconstruction reconstruct_cell(const Index& cell, const Index& first_child, int component) const {
    const double* center = coarse_.values.get_address(cell, component);
    CellReconstruction result{*center, ValueRange(*center)};
#pragma GCC unroll 3
    for (int slot = 0; slot < AxisCount; ++slot) {
      const Side lower = find_side(cell, first_child, component, axes_[slot], false, result.bounds);
      const Side upper = find_side(cell, first_child, component, axes_[slot], true, result.bounds);
      result.max_slopes[slot] = compute_minmod(-lower.max_change, upper.max_change);
      result.slopes[slot] = compute_minmod(0.125 * (upper.difference - lower.difference), result.max_slopes[slot]);
      result.differences[slot] = {-lower.linear_difference, upper.linear_difference};
      result.wall_differences[slot] = {-lower.wall_difference, upper.wall_difference};
      for (int other = 0; other < slot; ++other) {
        result.cross[slot + other - 1] = compute_cross_term(center, cell, axes_[slot], axes_[other]);
      }
    }
    return result;
  }

  const FieldSpec& field_;
  const CoarsePatch& coarse_;
  Box cells_;
  mutable std::vector<ComponentTraits> traits_;  ///< Empty until a cell needs it.
  mutable std::optional<std::vector<GasLayout>> gas_layouts_;
  OutputView fine_weights_;
  std::array<int, 3> axes_{};  ///< Those along which cells are divided.
};

template <int AxisCount>
[[gnu::flatten]] void divide_cells(const FieldSpec& field, const CoarsePatch& coarse, const OutputView& target,
                                   const Box& box) {
  const Box cells = coarsen_box(field, box);
  const CellDivider<AxisCount> divider(field, coarse, cells);
  cells.for_each_index([&](const Index& cell) { divider.divide_cell(cell, target, box); });
}

}  // namespace

Box coarsen_box(const FieldSpec& field, Box box) {
  for (int axis = 0; axis < field.dimension_count; ++axis) {
    if (!field.is_divided(axis)) continue;
    box.lower[axis] /= 2;
    box.upper[axis] = (box.upper[axis] + 1) / 2;
  }
  return box;
}

void prolong_limited(const FieldSpec& field, const CoarsePatch& coarse, const OutputView& target, const Box& box) {
  constexpr std::array kFunctions{divide_cells<0>, divide_cells<1>, divide_cells<2>, divide_cells<3>};
  int axis_count = 0;
  for (int axis = 0; axis < field.dimension_count; ++axis) axis_count += int{field.is_divided(axis)};
  kFunctions[axis_count](field, coarse, target, box);
}

}  // namespace nudge::mesh
