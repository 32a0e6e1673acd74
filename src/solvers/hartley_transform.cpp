// Each lane holds one line, so lines do not share rounding errors.
#include "solvers/hartley_transform.h"

#include <cmath>
#include <memory>
#include <numbers>

#include "solvers/lanes.h"

namespace nudge::mesh {
namespace {

/// Explicitly aligned, since the alignment of Lanes depends on the instruction set.
struct alignas(64) ComplexLanes {
  Lanes real;
  Lanes imaginary;
};

/// Sets `result` to (real + i imaginary) exp(-i angle).
[[gnu::always_inline]] inline void rotate_lanes(const Lanes& real, const Lanes& imaginary,
                                                const std::array<double, 2>& angle, ComplexLanes& result) {
  result = {angle[0] * real + angle[1] * imaginary, angle[0] * imaginary - angle[1] * real};
}

/// Each function for butterflies splits the transforms of `length` elements into those of length / radix.
template <bool IsLast>
[[gnu::always_inline]] inline void run_butterflies_4(const std::array<double, 2>* angles, std::ptrdiff_t count,
                                                     std::ptrdiff_t length, ComplexLanes* values) {
  const std::ptrdiff_t part = IsLast ? 1 : length / 4, angle_stride = 2 * count / length;
  for (ComplexLanes* group = values; group < values + count; group += length) {
    for (std::ptrdiff_t index = 0; index < part; ++index) {
      ComplexLanes &a = group[index], &b = (&a)[part], &c = (&b)[part], &d = (&c)[part];
      const ComplexLanes even_sum{a.real + c.real, a.imaginary + c.imaginary};
      const ComplexLanes even_difference{a.real - c.real, a.imaginary - c.imaginary};
      const ComplexLanes odd_sum{b.real + d.real, b.imaginary + d.imaginary};
      const ComplexLanes odd_difference{b.real - d.real, b.imaginary - d.imaginary};
      const auto store_mode = [&](int mode, const Lanes& real, const Lanes& imaginary, ComplexLanes& result) {
        if (!IsLast) return rotate_lanes(real, imaginary, angles[mode * index * angle_stride], result);
        result = {real, imaginary};
      };
      a = {even_sum.real + odd_sum.real, even_sum.imaginary + odd_sum.imaginary};
      store_mode(1, even_difference.real + odd_difference.imaginary, even_difference.imaginary - odd_difference.real,
                 b);
      store_mode(2, even_sum.real - odd_sum.real, even_sum.imaginary - odd_sum.imaginary, c);
      store_mode(3, even_difference.real - odd_difference.imaginary, even_difference.imaginary + odd_difference.real,
                 d);
    }
  }
}

/// Only as the first pass, in which `length` is `count`.
[[gnu::always_inline]] inline void run_butterflies_2(const std::array<double, 2>* angles, std::ptrdiff_t count,
                                                     ComplexLanes* values) {
  for (std::ptrdiff_t index = 0; index < count / 2; ++index) {
    const ComplexLanes a = values[index], b = values[index + count / 2];
    values[index] = {a.real + b.real, a.imaginary + b.imaginary};
    rotate_lanes(a.real - b.real, a.imaginary - b.imaginary, angles[2 * index], values[index + count / 2]);
  }
}

/// `scratch` has `radix` elements.
[[gnu::always_inline]] inline void run_odd_butterflies(const std::array<double, 2>* angles, std::ptrdiff_t count,
                                                       std::ptrdiff_t length, std::ptrdiff_t radix,
                                                       ComplexLanes* values, ComplexLanes* scratch) {
  const std::ptrdiff_t part = length / radix, angle_stride = 2 * count / length, root_stride = 2 * count / radix;
  for (ComplexLanes* group = values; group < values + count; group += length) {
    for (std::ptrdiff_t index = 0; index < part; ++index) {
      ComplexLanes* inputs = group + index;
      const ComplexLanes first = inputs[0];
      for (std::ptrdiff_t term = 1; 2 * term < radix; ++term) {
        const ComplexLanes a = inputs[term * part], b = inputs[(radix - term) * part];
        scratch[term] = {a.real + b.real, a.imaginary + b.imaginary};
        scratch[radix - term] = {a.real - b.real, a.imaginary - b.imaginary};
        inputs[0] = {inputs[0].real + scratch[term].real, inputs[0].imaginary + scratch[term].imaginary};
      }
      for (std::ptrdiff_t mode = 1; 2 * mode < radix; ++mode) {
        ComplexLanes even = first, odd{};
        for (std::ptrdiff_t term = 1, root = mode; 2 * term < radix; ++term) {
          const auto [cosine, sine] = angles[root * root_stride];
          even = {even.real + cosine * scratch[term].real, even.imaginary + cosine * scratch[term].imaginary};
          odd = {odd.real + sine * scratch[radix - term].imaginary, odd.imaginary - sine * scratch[radix - term].real};
          root += root + mode < radix ? mode : mode - radix;
        }
        rotate_lanes(even.real + odd.real, even.imaginary + odd.imaginary, angles[mode * index * angle_stride],
                     inputs[mode * part]);
        rotate_lanes(even.real - odd.real, even.imaginary - odd.imaginary,
                     angles[(radix - mode) * index * angle_stride], inputs[(radix - mode) * part]);
      }
    }
  }
}

/// Overwrites `values`. Both arrays have kLaneCount doubles per cell. Unless `factors` is null, it scales the modes.
[[gnu::flatten]] NUDGE_VECTOR_LOOPS void transform_strip(const HartleyTransform::Plan& plan, const double* factors,
                                                         ComplexLanes* values, ComplexLanes* output) {
  const std::ptrdiff_t count = std::ssize(plan.positions);
  const std::array<double, 2>* angles = plan.angles.data();
  std::ptrdiff_t length = count;
  for (const int radix : plan.radices) {
    if (radix == 2) run_butterflies_2(angles, count, values);
    if (radix == 4 && length == 4) run_butterflies_4<true>(angles, count, length, values);
    if (radix == 4 && length > 4) run_butterflies_4<false>(angles, count, length, values);
    if (radix % 2 == 1) run_odd_butterflies(angles, count, length, radix, values, output);
    length /= radix;
  }
  // Separates the transforms of the even and the odd cells, and combines them.
  const double scale = 1 / std::sqrt(2.0 * static_cast<double>(count));
  const auto get_factor = [&](std::ptrdiff_t mode) { return factors == nullptr ? scale : scale * factors[mode]; };
  const auto store_mode = [modes = reinterpret_cast<double*>(output)](const Lanes& amplitudes, std::ptrdiff_t mode) {
    store_lanes(amplitudes, modes + mode * kLaneCount);
  };
  const int* positions = plan.positions.data();
  store_mode(get_factor(0) * (values[0].real + values[0].imaginary), 0);
  store_mode(get_factor(count) * (values[0].real - values[0].imaginary), count);
  for (std::ptrdiff_t mode = 1; 2 * mode <= count; ++mode) {
    const ComplexLanes a = values[positions[mode]], b = values[positions[count - mode]];
    const ComplexLanes even{a.real + b.real, a.imaginary - b.imaginary};
    ComplexLanes odd;
    rotate_lanes(a.imaginary + b.imaginary, b.real - a.real, angles[mode], odd);
    const ComplexLanes sum{even.real + odd.real, even.imaginary + odd.imaginary};
    const ComplexLanes difference{even.real - odd.real, even.imaginary - odd.imaginary};
    const double low_factor = 0.5 * get_factor(mode), high_factor = 0.5 * get_factor(count - mode);
    store_mode(low_factor * (sum.real - sum.imaginary), mode);
    store_mode(low_factor * (sum.real + sum.imaginary), 2 * count - mode);
    store_mode(high_factor * (difference.real + difference.imaginary), count - mode);
    store_mode(high_factor * (difference.real - difference.imaginary), count + mode);
  }
}

}  // namespace

HartleyTransform::HartleyTransform(int cell_count) {
  for (int index = 0; index < cell_count; ++index) {
    const double angle = 2 * std::numbers::pi * (2 * index > cell_count ? index - cell_count : index) / cell_count;
    plan_.angles.push_back({std::cos(angle), std::sin(angle)});
  }
  const int count = cell_count / 2;
  int length = count;
  const auto add_radices = [&](int radix) {
    for (; length % radix == 0; length /= radix) plan_.radices.insert(plan_.radices.begin(), radix);
  };
  add_radices(4);
  for (int radix = 3; radix <= length; radix += 2) add_radices(radix);
  add_radices(2);
  for (int mode = 0; mode < count; ++mode) {
    int position = 0, digits = mode;
    for (const int radix : plan_.radices) {
      position = position * radix + digits % radix;
      digits /= radix;
    }
    plan_.positions.push_back(position);
  }
}

void HartleyTransform::process_lines(int axis, const ConstArray& input, std::span<const double> factors,
                                     const MutableArray& output) const {
  const auto storage = std::make_unique_for_overwrite<ComplexLanes[]>(2 * plan_.positions.size());
  ComplexLanes *values = storage.get(), *modes = values + plan_.positions.size();
  const auto [first_axis, second_axis] = get_tangential_axes(axis);
  const bool is_first_short = input.extents[first_axis] < std::min<int>(kLaneCount, input.extents[second_axis]);
  const int lane_axis = is_first_short ? second_axis : first_axis;
  const int outer_axis = is_first_short ? first_axis : second_axis;
  const int cell_count = input.extents[axis];
  for (Index start{}; start[outer_axis] < input.extents[outer_axis]; ++start[outer_axis]) {
    for (start[lane_axis] = 0; start[lane_axis] < input.extents[lane_axis]; start[lane_axis] += kLaneCount) {
      const int line_count = std::min<int>(kLaneCount, input.extents[lane_axis] - start[lane_axis]);
      const auto view_strip = [&]<typename Value>(const GridArray<Value>& array) {
        return GridArray<Value>{
            &array[start], {line_count, cell_count, 1}, {array.strides[lane_axis], array.strides[axis]}};
      };
      const auto view_lanes = [&](ComplexLanes* lanes) {
        return MutableArray{reinterpret_cast<double*>(lanes), {line_count, cell_count, 1}, {1, kLaneCount}};
      };
      if (line_count < kLaneCount) std::fill(values, modes, ComplexLanes{});
      copy_values(view_strip(input), view_lanes(values));
      transform_strip(plan_, factors.empty() ? nullptr : factors.data(), values, modes);
      if (!factors.empty()) transform_strip(plan_, nullptr, modes, values);
      copy_values(view_lanes(factors.empty() ? modes : values), view_strip(output));
    }
  }
}

}  // namespace nudge::mesh
