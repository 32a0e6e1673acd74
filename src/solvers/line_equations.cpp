#include "solvers/line_equations.h"

#include <cmath>

#include "solvers/line_elimination.h"

namespace nudge::mesh {
namespace {

/// This many lines advance together: enough for their divisions to overlap, and few enough for the L1 cache.
constexpr int kStripLineCount = 16;

/// Calls function(offset) for each line's cell at `depth`. The offset applies to the origin of every array.
template <typename Function>
void for_each_line(const LineEquations& equations, int depth, const Function& function) {
  const auto layer = equations.sources.get_layer(equations.axis, false, depth);
  layer.for_each_element([&](int p, int q, int) { function(&layer(p, q) - equations.sources.origin); });
}

Index get_end_extents(Index extents, int axis) {
  extents[axis] = 2;
  return extents;
}

}  // namespace

std::size_t LineEquations::count_values(const Index& extents, int line_axis) {
  return 5 * count_elements(extents) + count_elements(get_end_extents(extents, line_axis));
}

LineEquations::LineEquations(std::span<double> storage, const Index& extents, int line_axis) : axis(line_axis) {
  for (MutableArray* array : {&off_diagonals.front(), &off_diagonals.back(), &diagonals, &sources, &row_sums}) {
    *array = view_dense(take_prefix(storage, count_elements(extents)).data(), extents);
  }
  cancelled_diagonals = view_dense(storage.data(), get_end_extents(extents, axis));
}

LineEquations LineEquations::select_box(const Box& box) const {
  LineEquations part = *this;
  for (MutableArray* array :
       {&part.off_diagonals.front(), &part.off_diagonals.back(), &part.diagonals, &part.sources, &part.row_sums}) {
    *array = array->select_box(box);
  }
  part.cancelled_diagonals = cancelled_diagonals.select_box({box.lower, get_end_extents(box.upper, axis)});
  return part;
}

/// Afterwards an inner cell's value is its source, minus its off_diagonals times the values at the ends of its line.
/// Its diagonal is replaced by the result of propagate_magnitude, which is eliminated like the source.
void LineEquations::eliminate_inner_cells(std::string_view name) const {
  double* lower = off_diagonals[0].origin;
  double* upper = off_diagonals[1].origin;
  double* values = sources.origin;
  double* center = diagonals.origin;
  double* sums = row_sums.origin;
  const std::ptrdiff_t stride = sources.strides[axis];
  const int last = sources.extents[axis] - 1;
  for (int depth = 1; depth < last; ++depth) {
    for_each_line(*this, depth, [&](std::ptrdiff_t cell) {
      const double factor = depth == 1 ? 0 : lower[cell];
      const double magnitude = std::abs(center[cell]) + std::abs(factor * center[cell - stride]);
      if (depth > 1) {
        lower[cell] = -factor * lower[cell - stride];
        sums[cell] -= factor * sums[cell - stride];
      }
      const double pivot =
          select_pivot(center[cell] - factor * upper[cell - stride], sums[cell] - lower[cell] - upper[cell]);
      if (!(std::abs(pivot) > kMinRelativePivot * magnitude)) throw_pivot_error(name, pivot, magnitude);
      const double inverse = 1 / pivot;
      lower[cell] *= inverse;
      sums[cell] *= inverse;
      values[cell] = (values[cell] - factor * values[cell - stride]) * inverse;
      upper[cell] *= inverse;
      center[cell] = propagate_magnitude(magnitude, inverse, upper[cell], lower[cell]);
    });
  }
  for (int depth = last - 2; depth > 0; --depth) {
    for_each_line(*this, depth, [&](std::ptrdiff_t cell) {
      lower[cell] -= upper[cell] * lower[cell + stride];
      values[cell] -= upper[cell] * values[cell + stride];
      sums[cell] -= upper[cell] * sums[cell + stride];
      center[cell] += std::abs(upper[cell]) * center[cell + stride];
      upper[cell] *= -upper[cell + stride];
    });
  }
}

void LineEquations::reduce_to_ends(std::string_view name, const PatchStage& stage, ArrayPacker& record) const {
  const auto [inner_axis, outer_axis] = get_tangential_axes(axis);
  const int strip_width = std::max(1, kStripLineCount / sources.extents[inner_axis]);
  for (Box strip{{}, sources.extents}; strip.lower[outer_axis] < sources.extents[outer_axis];
       strip.lower[outer_axis] += strip_width) {
    strip.upper[outer_axis] = std::min(strip.lower[outer_axis] + strip_width, sources.extents[outer_axis]);
    select_box(strip).eliminate_inner_cells(name);
  }
  const double* lower = off_diagonals[0].origin;
  const double* upper = off_diagonals[1].origin;
  const double* values = sources.origin;
  const double* center = diagonals.origin;
  const double* sums = row_sums.origin;
  const std::ptrdiff_t stride = sources.strides[axis];
  const int last = sources.extents[axis] - 1;
  std::vector<LineEnd> ends;
  ends.reserve(2 * get_grid().count_layer_cells(axis));
  const auto add_ends = [&](int depth, std::ptrdiff_t step, const double* outward, const double* inward) {
    for_each_line(*this, depth, [&](std::ptrdiff_t cell) {
      LineEnd& end = ends.emplace_back(LineEnd{center[cell] + outward[cell], inward[cell], -outward[cell], values[cell],
                                               std::abs(center[cell]) + std::abs(outward[cell]), sums[cell]});
      if (last == 1) return;
      end.diagonal -= inward[cell] * outward[cell + step];
      end.source -= inward[cell] * values[cell + step];
      end.row_sum -= inward[cell] * sums[cell + step];
      end.magnitude += std::abs(inward[cell]) * center[cell + step];
      end.inner *= -inward[cell + step];
    });
  };
  add_ends(0, stride, lower, upper);
  add_ends(last, -stride, upper, lower);
  for (const int side : {0, 1}) {
    const auto cancelled = cancelled_diagonals.get_layer(axis, side == 1);
    cancelled.for_each_element(
        [&](int p, int q, int line) { ends[side * ends.size() / 2 + line].magnitude += cancelled(p, q); });
  }
  record.append_array(stage.get_links());
  record.append_value(stage.get_location().level);
  record.append_array(ends);
}

void LineEquations::substitute_ends(std::span<const double> ends, const MutableArray& solution) const {
  const ConstArray first = get_grid().broadcast_profile(ends.data());
  const ConstArray last = get_grid().broadcast_profile(&ends[ends.size() / 2]);
  Box{{}, sources.extents}.for_each_index([&](const Index& cell) {
    solution[cell] = sources[cell] - off_diagonals[0][cell] * first[cell] - off_diagonals[1][cell] * last[cell];
  });
  for (const bool is_upper : {false, true}) {
    const auto side = solution.get_layer(axis, is_upper);
    side.for_each_element([&](int p, int q, int line) { side(p, q) = (is_upper ? last : first).origin[line]; });
  }
}

}  // namespace nudge::mesh
