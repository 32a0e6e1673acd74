#include "mesh/edge_extrapolation.h"

#include <cmath>

namespace nudge::mesh {
namespace {

/// The foot of a captured shock misses a parabola by more than this share of its slope.
constexpr double kMaxSmoothError = 1.0 / 32;
/// As kMaxSmoothError, for monotone data at a wall. A half sine on 16 cells has less than half of it.
constexpr double kMaxMonotoneError = 1.0 / 8;

/// The relative rounding error that the third difference of linear data can collect in a run.
constexpr double kRoundingError = 0x1p-42;

/// `edge` is the cell at the face, and `stride` leads away from it.
double extrapolate_value(const double* edge, std::ptrdiff_t stride, int cell_count, bool is_wall) {
  if (cell_count < kMinExtrapolationCellCount) return edge[0];
  const auto get_difference = [&](int index) { return edge[index * stride] - edge[(index + 1) * stride]; };
  double max_error = 0;
  for (int index = 0; index + 3 < std::min(cell_count, kSmoothnessCellCount); ++index) {
    const double error = get_difference(index) - predict_difference(edge + (index + 1) * stride, stride);
    max_error = std::max(max_error, std::abs(error));
  }
  const double difference = predict_difference(edge, stride);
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
    if (is_wall) return add_to_edge(limit_change(kTolerance));
    // The division would amplify rounding errors in each regrid.
    const double rounding_error = kRoundingError * (std::abs(edge[0]) + magnitude);
    return add_to_edge(magnitude - std::max(max_error - rounding_error, 0.0) / kTolerance);
  }
  double monotone_change = is_monotone ? limit_change(kMaxMonotoneError) : 0;
  // A ramp that ends in a vacuum can pass the wider tolerance. A change of 2 |edge| gives 0 at the wall, and larger
  // changes toward 0 fade out at 3 |edge|.
  if (compute_minmod(difference, edge[0]) == 0) {
    monotone_change = std::min(monotone_change, 2 * (3 * std::abs(edge[0]) - magnitude));
  }
  return add_to_edge(std::max(limit_change(kMaxSmoothError), monotone_change));
}

}  // namespace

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

}  // namespace nudge::mesh
