#include "mesh/limited_prolongation.h"

#include <algorithm>
#include <cmath>

namespace nudge::mesh {
namespace {

/// Data counts as smooth to the extent that this many cells lie on one parabola.
constexpr int kSmoothnessCellCount = 6;

double compute_minmod(double left, double right) {
  return std::max(std::min(left, right), 0.0) + std::min(std::max(left, right), 0.0);
}

/// `edge` is the cell at the face, and `stride` leads away from it.
double extrapolate_value(const double* edge, std::ptrdiff_t stride, int cell_count) {
  if (cell_count < 4) return edge[0];
  const auto get_difference = [&](int index) { return edge[index * stride] - edge[(index + 1) * stride]; };
  const auto predict_difference = [&](int index) { return 2 * get_difference(index + 1) - get_difference(index + 2); };
  double max_error = 0;
  for (int index = 0; index + 3 < std::min(cell_count, kSmoothnessCellCount); ++index) {
    max_error = std::max(max_error, std::abs(get_difference(index) - predict_difference(index)));
  }
  const double difference = predict_difference(-1);
  return edge[0] + std::copysign(std::max(std::abs(difference) - 2 * max_error, 0.0), difference);
}

/// Divides the coarse cells of one field.
class CellDivider {
 public:
  CellDivider(const FieldSpec& field, const InputView& source, const std::optional<FineNeighbor>& fine_neighbor)
      : field_(field), source_(source), fine_neighbor_(fine_neighbor) {
    for (int axis = 0; axis < field.dimension_count; ++axis) {
      if (field.face_axis != axis) axes_[axis_count_++] = axis;
    }
  }

  /// Writes those children of `cell` that lie in `box`.
  void divide_cell(const Index& cell, const OutputView& target, const Box& box) const {
    Index first_child = cell;
    for (int slot = 0; slot < axis_count_; ++slot) first_child[axes_[slot]] *= 2;
    std::array<double*, 8> addresses{};
    for (int child = 0; child < 1 << axis_count_; ++child) {
      Index index = first_child;
      for (int slot = 0; slot < axis_count_; ++slot) index[axes_[slot]] += child >> slot & 1;
      if (box.contains_index(index)) addresses[child] = target.get_address(index);
    }
    for (int component = 0; component < field_.component_count; ++component) {
      const std::array<double, 8> values = compute_children(cell, first_child, component);
      for (int child = 0; child < 1 << axis_count_; ++child) {
        if (addresses[child] != nullptr) addresses[child][component * target.component_stride] = values[child];
      }
    }
  }

 private:
  /// The change from a cell to what lies beyond one of its faces.
  struct Side {
    double difference;
    double max_change;  ///< The most by which the children at that face may differ from the cell.
  };

  /// The mean of the fine neighbor's cells that lie `distance` layers beyond the coarse cell of `first_child`.
  [[nodiscard]] double average_fine_layer(Index first_child, int component, int distance) const {
    const auto& [values, normal, is_upper] = *fine_neighbor_;
    first_child[normal] += is_upper ? 2 + distance : -1 - distance;
    const double* first = values.get_address(first_child, component);
    std::array<std::ptrdiff_t, 2> strides{};
    for (int slot = 0, count = 0; slot < axis_count_; ++slot) {
      if (axes_[slot] != normal) strides[count++] = values.strides[axes_[slot]];
    }
    return 0.25 * ((first[0] + first[strides[0] + strides[1]]) + (first[strides[0]] + first[strides[1]]));
  }

  [[nodiscard]] bool is_at_edge(const Index& cell, int axis, bool is_upper) const {
    return cell[axis] == (is_upper ? field_.owned_box.upper[axis] - 1 : 0);
  }

  /// The amplitude of the mixed derivative in the children, from the patch's own cells.
  [[nodiscard]] double compute_cross_term(const double* center, const Index& cell, int axis, int other_axis) const {
    double factor = 1.0 / 64;
    const auto get_offset = [&](int offset_axis, bool is_upper) -> std::ptrdiff_t {
      if (!is_at_edge(cell, offset_axis, is_upper)) return (is_upper ? 1 : -1) * source_.strides[offset_axis];
      factor *= 2;
      return 0;
    };
    const std::ptrdiff_t lower = get_offset(axis, false), upper = get_offset(axis, true);
    const std::ptrdiff_t other_lower = get_offset(other_axis, false), other_upper = get_offset(other_axis, true);
    return factor * ((center[upper + other_upper] + center[lower + other_lower]) -
                     (center[upper + other_lower] + center[lower + other_upper]));
  }

  /// Bit s of an index into the result selects the upper half along axes_[s].
  [[nodiscard]] std::array<double, 8> compute_children(const Index& cell, const Index& first_child,
                                                       int component) const {
    const double* center = source_.get_address(cell, component);
    double min_bound = *center;
    double max_bound = *center;
    const auto get_side = [&](int axis, bool is_upper) {
      const bool is_fine = fine_neighbor_ && fine_neighbor_->axis == axis && fine_neighbor_->is_upper == is_upper &&
                           is_at_edge(cell, axis, is_upper);
      const double nearest =
          is_fine ? average_fine_layer(first_child, component, 0) : center[(is_upper ? 1 : -1) * source_.strides[axis]];
      min_bound = std::min(min_bound, nearest);
      max_bound = std::max(max_bound, nearest);
      // A coarse neighbor is divided too, so each of the two cells may use half of the difference.
      if (!is_fine) return Side{nearest - *center, 0.5 * (nearest - *center)};
      return Side{0.5 * (nearest + average_fine_layer(first_child, component, 1)) - *center, nearest - *center};
    };
    std::array<double, 3> linear{};
    std::array<double, 3> cross{};  // By the sum of the two slots, minus 1.
    for (int slot = 0; slot < axis_count_; ++slot) {
      const Side lower = get_side(axes_[slot], false);
      const Side upper = get_side(axes_[slot], true);
      linear[slot] = compute_minmod(0.125 * (upper.difference - lower.difference),
                                    compute_minmod(-lower.max_change, upper.max_change));
      for (int other = 0; other < slot; ++other) {
        cross[slot + other - 1] = compute_cross_term(center, cell, axes_[slot], axes_[other]);
      }
    }
    std::array<double, 8> values;
    for (int child = 0; child < 8; ++child) {
      const double x = (child & 1) * 2 - 1, y = (child & 2) - 1, z = (child >> 2) * 2 - 1;
      values[child] =
          (x * linear[0] + y * linear[1] + z * linear[2]) + (x * y * cross[0] + (x * z * cross[1] + y * z * cross[2]));
    }
    const auto [min_change, max_change] = std::ranges::minmax(values);
    double scale = 1;
    if (max_change > max_bound - *center) scale = (max_bound - *center) / max_change;
    if (min_change < min_bound - *center) scale = std::min(scale, (min_bound - *center) / min_change);
    // The clamp only removes the rounding error, which could otherwise make a zero density negative.
    for (double& value : values) value = std::min(std::max(*center + scale * value, min_bound), max_bound);
    return values;
  }

  const FieldSpec& field_;
  const InputView& source_;
  const std::optional<FineNeighbor>& fine_neighbor_;
  std::array<int, 3> axes_{};  ///< Those along which cells are divided.
  int axis_count_ = 0;
};

}  // namespace

Box coarsen_box(const FieldSpec& field, Box box) {
  for (int axis = 0; axis < field.dimension_count; ++axis) {
    if (field.face_axis == axis) continue;
    box.lower[axis] /= 2;
    box.upper[axis] = (box.upper[axis] + 1) / 2;
  }
  return box;
}

void extrapolate_layer(const FieldSpec& field, const InputView& source, const OutputView& target, int axis,
                       const Box& layer) {
  const int inward = layer.lower[axis] < 0 ? 1 : -1;
  for (int component = 0; component < field.component_count; ++component) {
    layer.for_each_index([&](const Index& index) {
      *target.get_address(index, component) =
          extrapolate_value(source.get_address(shift_index(index, axis, inward), component),
                            inward * source.strides[axis], field.owned_box.upper[axis]);
    });
  }
}

void prolong_limited(const FieldSpec& field, const InputView& source, const std::optional<FineNeighbor>& fine_neighbor,
                     const OutputView& target, const Box& box) {
  const CellDivider divider(field, source, fine_neighbor);
  coarsen_box(field, box).for_each_index([&](const Index& cell) { divider.divide_cell(cell, target, box); });
}

}  // namespace nudge::mesh
