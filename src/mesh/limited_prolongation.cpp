#include "mesh/limited_prolongation.h"

#include <algorithm>
#include <cmath>

namespace nudge::mesh {
namespace {

/// The foot of a captured shock misses a parabola by more than this share of its slope.
constexpr double kMaxSmoothError = 1.0 / 32;
/// As kMaxSmoothError, for monotone data at a wall. A half sine on 16 cells has less than half of it.
constexpr double kMaxMonotoneError = 1.0 / 8;

double compute_minmod(double left, double right) {
  return std::max(std::min(left, right), 0.0) + std::min(std::max(left, right), 0.0);
}

/// `edge` is the cell at the face, and `stride` leads away from it.
double extrapolate_value(const double* edge, std::ptrdiff_t stride, int cell_count, bool is_wall) {
  if (cell_count < 4) return edge[0];
  const auto get_difference = [&](int index) { return edge[index * stride] - edge[(index + 1) * stride]; };
  const auto predict_difference = [&](int index) { return 2 * get_difference(index + 1) - get_difference(index + 2); };
  double max_error = 0;
  for (int index = 0; index + 3 < std::min(cell_count, kSmoothnessCellCount); ++index) {
    max_error = std::max(max_error, std::abs(get_difference(index) - predict_difference(index)));
  }
  const double difference = predict_difference(-1);
  const double magnitude = std::abs(difference);
  const auto add_to_edge = [&](double change) { return edge[0] + std::copysign(std::max(change, 0.0), difference); };
  const bool has_all_cells = cell_count >= kSmoothnessCellCount;
  if (has_all_cells && !is_wall) return add_to_edge(magnitude - max_error / kMaxSmoothError);

  // An error of up to half of `tolerance` changes nothing, so that repeated refinements do not amplify rounding errors.
  const auto limit_change = [&](double tolerance) {
    return std::min(magnitude, 2 * (magnitude - max_error / tolerance));
  };
  bool is_monotone = true;
  for (int index = 0; index + 1 < std::min(cell_count, kSmoothnessCellCount - 1); ++index) {
    is_monotone = is_monotone && compute_minmod(difference, get_difference(index)) != 0;
  }
  if (!has_all_cells) {
    // Noise passes one test as often as it passes three with the cube root of the tolerance. The two jumps of
    // 0, 1, 1, 0 pass it exactly.
    constexpr double kTolerance = kMaxSmoothError * kMaxSmoothError * kMaxSmoothError;
    if (!is_monotone) return edge[0];
    return add_to_edge(is_wall ? limit_change(kTolerance) : magnitude - max_error / kTolerance);
  }
  double monotone_change = is_monotone ? limit_change(kMaxMonotoneError) : 0;
  // A ramp that ends in a vacuum can pass the wider tolerance. A change of 2 |edge| gives 0 at the wall, and larger
  // changes toward 0 fade out at 3 |edge|.
  if (compute_minmod(difference, edge[0]) == 0) {
    monotone_change = std::min(monotone_change, 2 * (3 * std::abs(edge[0]) - magnitude));
  }
  return add_to_edge(std::max(limit_change(kMaxSmoothError), monotone_change));
}

/// Divides the coarse cells of one field along `AxisCount` axes.
template <int AxisCount>
class CellDivider {
 public:
  static constexpr int kChildCount = 1 << AxisCount;

  CellDivider(const FieldSpec& field, const InputView& source, const FineSurroundings& surroundings)
      : field_(field), source_(source), surroundings_(surroundings) {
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
    for (int component = 0; component < field_.component_count; ++component) {
      const std::array<double, kChildCount> values = compute_children(cell, first_child, component);
      for (int child = 0; child < kChildCount; ++child) {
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

  /// The fine values that lie `distance` layers beyond a face of the coarse cell of `first_child`: the means of their
  /// lower and upper halves along `split_axis`, or twice the mean of all if that is the `normal`.
  [[nodiscard]] std::array<double, 2> average_fine_layer(Index first_child, int component, int normal, bool is_upper,
                                                         int distance, int split_axis) const {
    const InputView& values = surroundings_.values;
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
    return surroundings_.is_known[axis][is_upper] && is_at_edge(cell, axis, is_upper);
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
  [[nodiscard]] std::array<double, kChildCount> compute_children(const Index& cell, const Index& first_child,
                                                                 int component) const {
    const double* center = source_.get_address(cell, component);
    ValueRange bounds(*center);
    const auto get_side = [&](int axis, bool is_upper) {
      if (has_fine_side(cell, axis, is_upper)) {
        const double nearest =
            bounds.include_value(average_fine_layer(first_child, component, axis, is_upper, 0, axis)[0]);
        const double next = average_fine_layer(first_child, component, axis, is_upper, 1, axis)[0];
        return Side{0.5 * (nearest + next) - *center, nearest - *center};
      }
      const double coarse_difference =
          bounds.include_value(center[(is_upper ? 1 : -1) * source_.strides[axis]]) - *center;
      double max_rise = std::max(coarse_difference, 0.0);
      double max_fall = std::min(coarse_difference, 0.0);
      // That neighbor was extrapolated, with caution. Fine cells beyond another face show the slope too.
      for (int face = 0; face < 2 * AxisCount && is_at_edge(cell, axis, is_upper); ++face) {
        if (!has_fine_side(cell, axes_[face / 2], face % 2 == 1)) continue;
        const std::array halves = average_fine_layer(first_child, component, axes_[face / 2], face % 2 == 1, 0, axis);
        const double fine_difference = 2 * (bounds.include_value(halves[is_upper]) - halves[!is_upper]);
        max_rise = std::max(max_rise, fine_difference);
        max_fall = std::min(max_fall, fine_difference);
      }
      // A coarse neighbor is divided too, so each of the two cells may use half of the difference.
      return Side{max_rise + max_fall, 0.5 * (max_rise + max_fall)};
    };
    std::array<double, 3> linear{};
    std::array<double, 3> cross{};  // By the sum of the two slots, minus 1.
    for (int slot = 0; slot < AxisCount; ++slot) {
      const Side lower = get_side(axes_[slot], false);
      const Side upper = get_side(axes_[slot], true);
      linear[slot] = compute_minmod(0.125 * (upper.difference - lower.difference),
                                    compute_minmod(-lower.max_change, upper.max_change));
      for (int other = 0; other < slot; ++other) {
        cross[slot + other - 1] = compute_cross_term(center, cell, axes_[slot], axes_[other]);
      }
    }
    std::array<double, kChildCount> values;
    for (int child = 0; child < kChildCount; ++child) {
      const double x = (child & 1) * 2 - 1, y = (child & 2) - 1, z = (child >> 2) * 2 - 1;
      values[child] =
          (x * linear[0] + y * linear[1] + z * linear[2]) + (x * y * cross[0] + (x * z * cross[1] + y * z * cross[2]));
    }
    const auto [min_change, max_change] = std::ranges::minmax(values);
    const double scale = bounds.compute_scale(*center, min_change, max_change);
    // The clamp only removes the rounding error, which could otherwise make a zero density negative.
    for (double& value : values) value = bounds.clamp_value(*center + scale * value);
    return values;
  }

  const FieldSpec& field_;
  const InputView& source_;
  const FineSurroundings& surroundings_;
  std::array<int, 3> axes_{};  ///< Those along which cells are divided.
};

template <int AxisCount>
[[gnu::flatten]] void divide_cells(const FieldSpec& field, const InputView& source,
                                   const FineSurroundings& surroundings, const OutputView& target, const Box& box) {
  const CellDivider<AxisCount> divider(field, source, surroundings);
  coarsen_box(field, box).for_each_index([&](const Index& cell) { divider.divide_cell(cell, target, box); });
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

void extrapolate_layer(const FieldSpec& field, const InputView& source, const OutputView& target, int axis,
                       const Box& layer, bool is_wall) {
  const int inward = layer.lower[axis] < 0 ? 1 : -1;
  for (int component = 0; component < field.component_count; ++component) {
    layer.for_each_index([&](const Index& index) {
      *target.get_address(index, component) =
          extrapolate_value(source.get_address(shift_index(index, axis, inward), component),
                            inward * source.strides[axis], field.owned_box.upper[axis], is_wall);
    });
  }
}

void prolong_limited(const FieldSpec& field, const InputView& source, const FineSurroundings& surroundings,
                     const OutputView& target, const Box& box) {
  constexpr std::array kFunctions{divide_cells<0>, divide_cells<1>, divide_cells<2>, divide_cells<3>};
  int axis_count = 0;
  for (int axis = 0; axis < field.dimension_count; ++axis) axis_count += int{field.is_divided(axis)};
  kFunctions[axis_count](field, source, surroundings, target, box);
}

}  // namespace nudge::mesh
