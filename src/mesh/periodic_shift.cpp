#include "mesh/periodic_shift.h"

#include <cmath>
#include <utility>
#include <vector>

#include "mesh/value_range.h"
#include "mesh/vector_loops.h"

namespace nudge::mesh {
namespace {

NUDGE_VECTOR_LOOPS void interpolate_cubic(const double* __restrict values, const std::array<double, 4>& weights,
                                          int count, double* __restrict results, std::ptrdiff_t result_stride) {
  const auto [first, second, third, fourth] = weights;
  for (int cell = 0; cell < count; ++cell) {
    // The leading 0 turns a result of -0 into +0.
    results[cell * result_stride] =
        0.0 + first * values[cell] + second * values[cell + 1] + third * values[cell + 2] + fourth * values[cell + 3];
  }
}

/// A copy of a line, from which its shifted values are interpolated. A thread has one at a time.
class LineInterpolator {
 public:
  /// `source` has the cell count and the component stride of `line`, and may be its own values.
  LineInterpolator(const double* source, std::ptrdiff_t source_stride, const PeriodicLine& line, int component_count,
                   double distance)
      : line_(line), component_count_(component_count), fraction_(distance - std::floor(distance)) {
    const double t = fraction_;
    weights_ = {-t * (t - 1) * (t - 2) / 6, (t + 1) * (t - 1) * (t - 2) / 2, -(t + 1) * t * (t - 2) / 2,
                (t + 1) * t * (t - 1) / 6};
    const int count = line.cell_count;
    const int first = static_cast<int>(std::fmod(std::floor(distance), count)) + 2 * count - 1;
    thread_local std::vector<double> values;
    values.resize(static_cast<std::size_t>(count + 3) * component_count);
    values_ = values.data();
    double* value = values.data();
    for (int component = 0; component < component_count; ++component, source += line.component_stride) {
      for (int remaining_count = count + 3, index = first % count; remaining_count > 0; index = 0) {
        const int end = std::min(count, index + remaining_count);
        remaining_count -= end - index;
#pragma GCC unroll 4
        for (; index < end; ++index) *value++ = source[index * source_stride];
      }
    }
  }

  void write_cubic_values() const {
    for (int component = 0; component < component_count_; ++component) {
      interpolate_cubic(get_stencil(0, component), weights_, line_.cell_count, &line_.get_value(0, component),
                        line_.stride);
    }
  }

  /// Moves the components from `first_component` to `end_component` of `cell` toward their linear interpolants, until
  /// each lies between the two nearest values.
  void clamp_cell(int cell, int first_component, int end_component) const {
    const auto get_range = [&](int component) {
      ValueRange range(get_stencil(cell, component)[1]);
      range.include_value(get_stencil(cell, component)[2]);
      return range;
    };
    double factor = 1;
    for (int component = first_component; component < end_component; ++component) {
      const double linear = compute_linear_value(cell, component), change = line_.get_value(cell, component) - linear;
      // The rounding error of a constant component must not limit the others.
      if (std::abs(change) <= 1e-14 * std::abs(linear)) continue;
      const ValueRange range = get_range(component);
      factor = std::min(factor, range.compute_scale(range.clamp_value(linear), change, change));
    }
    for (int component = first_component; component < end_component; ++component) {
      double& value = line_.get_value(cell, component);
      if (factor < 1) value = std::lerp(compute_linear_value(cell, component), value, factor);
      value = get_range(component).clamp_value(value);
    }
  }

  /// The cubic interpolant is the linear one plus a difference of two face terms. This removes the terms at both faces
  /// of each inadmissible cell, which also changes its neighbors.
  void restore_admissibility(const FieldSpec& field) const {
    const int count = line_.cell_count;
    thread_local std::vector<bool> has_term;  // By the cell above the face.
    has_term.assign(count, true);
    for (bool has_changed = true; std::exchange(has_changed, false);) {
      // All cells are tested before any changes, so that the result does not depend on the direction of the axis.
      for (int cell = 0; cell < count; ++cell) {
        if (is_cell_admissible(field, &line_.get_value(cell, 0), line_.component_stride)) continue;
        for (const int face : {cell, (cell + 1) % count}) {
          has_changed = has_changed || has_term[face];
          has_term[face] = false;
        }
      }
      for (int cell = 0; cell < count && has_changed; ++cell) {
        write_cell(cell, has_term[cell], has_term[(cell + 1) % count]);
      }
    }
  }

 private:
  /// The 4 values around the position of the shifted `cell`.
  [[nodiscard]] const double* get_stencil(int cell, int component) const {
    return values_ + static_cast<std::ptrdiff_t>(component) * (line_.cell_count + 3) + cell;
  }

  [[nodiscard]] double compute_linear_value(int cell, int component) const {
    return std::lerp(get_stencil(cell, component)[1], get_stencil(cell, component)[2], fraction_);
  }

  void write_cell(int cell, bool has_lower_term, bool has_upper_term) const {
    const auto compute_term = [&](const double* values) {
      return weights_[0] * (values[1] - values[0]) + weights_[3] * (values[2] - values[1]);
    };
    for (int component = 0; component < component_count_; ++component) {
      const double* stencil = get_stencil(cell, component);
      line_.get_value(cell, component) =
          compute_linear_value(cell, component) +
          ((has_upper_term ? compute_term(stencil + 1) : 0) - (has_lower_term ? compute_term(stencil) : 0));
    }
  }

  const PeriodicLine& line_;
  int component_count_;
  double fraction_;
  std::array<double, 4> weights_{};
  const double* values_ = nullptr;
};

}  // namespace

void copy_shifted_line(const double* source, std::ptrdiff_t source_stride, const PeriodicLine& line, double distance) {
  LineInterpolator(source, source_stride, line, 1, distance).write_cubic_values();
}

void shift_field_line(const FieldSpec& field, const PeriodicLine& line, double distance) {
  if (field.restriction != Restriction::kMean) distance = std::round(distance);
  const LineInterpolator interpolator(line.first, line.stride, line, field.component_count, distance);
  interpolator.write_cubic_values();
  if (field.clamps_twist_shift) {
    const int group_size = field.limits_components_separately ? 1 : field.component_count;
    for (int first = 0; first < field.component_count; first += group_size) {
      for (int cell = 0; cell < line.cell_count; ++cell) interpolator.clamp_cell(cell, first, first + group_size);
    }
  } else if (field.is_admissible) {
    interpolator.restore_admissibility(field);
  }
}

}  // namespace nudge::mesh
