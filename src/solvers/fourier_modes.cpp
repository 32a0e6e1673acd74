// The transform is not a library's, because those choose their arithmetic by the processor, which changes the bits.
#include "solvers/fourier_modes.h"

#include <bit>
#include <cmath>
#include <numbers>

#include "mesh/vector_loops.h"

namespace nudge::mesh {
namespace {

/// Transforms `count` rows of `width` values, which are `stride` apart in `input` and adjacent in `output`, and
/// multiplies by `scale`. It halves an even `count`, and sums an odd one directly.
NUDGE_VECTOR_LOOPS void transform_rows(std::span<const std::array<double, 2>> twiddles, double scale, std::size_t count,
                                       std::size_t width, std::size_t stride, const double* __restrict input,
                                       double* __restrict output) {
  const std::size_t twiddle_stride = twiddles.size() / count;
  if (count % 2 == 1) {
    for (std::size_t mode = 0; mode < count; ++mode, output += width) {
      for (std::size_t i = 0; i < width; ++i) output[i] = scale * input[i];
      for (std::size_t row = 1; row < count; ++row) {
        const auto [cosine, sine] = twiddles[mode * row % count * twiddle_stride];
        for (std::size_t i = 0; i < width; ++i) output[i] += scale * (cosine + sine) * input[row * stride + i];
      }
    }
    return;
  }
  const std::size_t half = count / 2;
  double* odd = output + half * width;
  transform_rows(twiddles, scale, half, width, 2 * stride, input, output);
  transform_rows(twiddles, scale, half, width, 2 * stride, input + stride, odd);
  for (std::size_t mode = 1; 2 * mode < half; ++mode) {
    const auto [cosine, sine] = twiddles[mode * twiddle_stride];
    double* __restrict first = odd + mode * width;
    double* __restrict second = odd + (half - mode) * width;
    for (std::size_t i = 0; i < width; ++i) {
      const double rotated = cosine * first[i] + sine * second[i];
      second[i] = sine * first[i] - cosine * second[i];
      first[i] = rotated;
    }
  }
  for (std::size_t i = 0; i < half * width; ++i) {
    const double sum = output[i] + odd[i];
    odd[i] = output[i] - odd[i];
    output[i] = sum;
  }
}

/// True if the layers of `array` from `first` to `last` along `axis` are equal.
bool has_equal_layers(const ConstArray& array, int axis, int first, int last) {
  Index extents = array.extents;
  extents[axis] = last - first;
  bool is_equal = true;
  for_each_row(extents, [&](const Index& start) {
    const double* row = &array[shift_index(start, axis, first)];
    is_equal = is_equal && std::equal(row, row + extents[0], row + array.strides[axis]);
  });
  return is_equal;
}

}  // namespace

std::optional<FourierModes> FourierModes::create_for_grid(const Program& program, const PatchGrid& grid) {
  const MeshOptions& mesh = program.topology.get_options();
  for (int axis = 2; grid.axes.count() == 2 && axis >= 0; --axis) {
    if (grid.axes[axis] && mesh.boundaries[axis] == Boundary::kPeriodic && mesh.root_patches[axis] == 1 &&
        !(can_have_levels(program) && mesh.refined_axes[axis]) &&
        std::ranges::count(mesh.connections, axis, &Connection::axis) == 0) {
      return FourierModes(axis, std::countr_zero(AxisSet(grid.axes).reset(axis).to_ulong()), grid.extents[axis]);
    }
  }
  return std::nullopt;
}

FourierModes::FourierModes(int periodic_axis, int line_axis, int cell_count)
    : periodic_axis_(periodic_axis), line_axis_(line_axis) {
  for (int mode = 0; mode < cell_count; ++mode) {
    const double angle = 2 * std::numbers::pi * (2 * mode > cell_count ? mode - cell_count : mode) / cell_count;
    twiddles_.push_back({std::cos(angle), std::sin(angle)});
    eigenvalues_.push_back(4 * std::sin(angle / 2) * std::sin(angle / 2));
  }
}

bool FourierModes::are_independent(const Conductances& conductances) const {
  const int last = conductances.grid.extents[periodic_axis_] - 1;
  const MutableArray& faces = conductances.faces[periodic_axis_];
  bool is_uniform = has_equal_layers(conductances.masses, periodic_axis_, 0, last) &&
                    has_equal_layers(conductances.faces[line_axis_], periodic_axis_, 0, last) &&
                    has_equal_layers(faces, periodic_axis_, 1, last);
  // A side has the conductance of half a cell, which is twice that of an inner face but for rounding.
  const auto inner = faces.get_layer(periodic_axis_, false, 1);
  for (const bool is_upper : {false, true}) {
    const auto side = faces.get_layer(periodic_axis_, is_upper);
    side.for_each_element([&](int p, int q, int) {
      is_uniform &= std::abs(side(p, q) - 2 * inner(p, q)) <= 4 * std::numeric_limits<double>::epsilon() * side(p, q);
    });
  }
  return is_uniform;
}

void FourierModes::load_equations(const PatchStage& stage, const Conductances& conductances, const ConstArray& sources,
                                  const LineEquations& equations) const {
  equations.load_conductances(stage, conductances);
  transform_values(sources, equations.sources);
  ConstArray inner_faces = conductances.faces[periodic_axis_];
  inner_faces.origin += std::exchange(inner_faces.strides[periodic_axis_], 0);
  ConstArray eigenvalues{eigenvalues_.data()};
  eigenvalues.strides[periodic_axis_] = 1;
  Box{{}, sources.extents}.for_each_index([=](const Index& cell) {
    const double mode_term = eigenvalues[cell] * inner_faces[cell];
    equations.diagonals[cell] += mode_term;
    equations.row_sums[cell] += mode_term;
  });
}

void FourierModes::transform_values(const ConstArray& input, const MutableArray& output) const {
  const std::size_t count = twiddles_.size();
  const std::size_t width = input.strides[periodic_axis_];
  for (std::size_t offset = 0; offset < count_elements(input.extents); offset += count * width) {
    transform_rows(twiddles_, 1 / std::sqrt(count), count, width, width, input.origin + offset, output.origin + offset);
  }
}

}  // namespace nudge::mesh
