#include "solvers/stencil.h"

#include <cstring>

#include "mesh/vector_loops.h"

namespace nudge::mesh {
namespace {

/// The coefficients of a row of cells, as arrays of `pitch` values. A cross axis is a coupled axis other than 0.
template <int CrossCount, typename Value = const double>
struct StencilRow {
  static constexpr int kCrossCount = CrossCount;
  static constexpr int kFineArrayCount = 3 + 2 * CrossCount;
  static constexpr int kCoarseArrayCount = kFineArrayCount + 1 + CrossCount;

  [[nodiscard]] Value* get_row_faces() const { return values; }
  [[nodiscard]] Value* get_inverse_diagonals() const { return values + pitch; }
  [[nodiscard]] Value* get_cross_faces(int cross, int side) const { return values + (2 + 2 * cross + side) * pitch; }
  [[nodiscard]] Value* get_masses() const { return values + (kFineArrayCount - 1) * pitch; }
  [[nodiscard]] Value* get_row_resistances() const { return values + kFineArrayCount * pitch; }
  [[nodiscard]] Value* get_cross_resistances(int cross) const { return values + (kFineArrayCount + 1 + cross) * pitch; }

  Value* values;
  std::ptrdiff_t pitch;
  std::array<std::ptrdiff_t, 2> cross_strides{};  ///< Of the array that the stencil is applied to.
};

std::array<int, 2> get_cross_axes(const PatchGrid& grid) { return {grid.axes[1] ? 1 : 2, 2}; }
bool has_two_cross_axes(const PatchGrid& grid) { return grid.axes[1] && grid.axes[2]; }

template <typename Row>
void copy_row(const Conductances& conductances, const Index& start, const Row& row) {
  const auto copy_array = [](const ConstArray& array, const Index& first, double* target) {
    if (array.origin != nullptr) std::copy_n(&array[first], array.extents[0], target);
  };
  copy_array(conductances.faces[0], start, row.get_row_faces());
  copy_array(conductances.masses, start, row.get_masses());
  copy_array(conductances.child_resistances[0], start, row.get_row_resistances());
  for (int cross = 0; cross < Row::kCrossCount; ++cross) {
    const int axis = get_cross_axes(conductances.grid)[cross];
    copy_array(conductances.faces[axis], start, row.get_cross_faces(cross, 0));
    copy_array(conductances.faces[axis], shift_index(start, axis, 1), row.get_cross_faces(cross, 1));
    copy_array(conductances.child_resistances[axis], start, row.get_cross_resistances(cross));
  }
}

template <typename Row>
void invert_diagonals(const Row row, double* __restrict inverses) {
  for (int i = 0; i < row.pitch - 1; ++i) {
    double diagonal = row.get_masses()[i] + row.get_row_faces()[i] + row.get_row_faces()[i + 1];
    for (int cross = 0; cross < Row::kCrossCount; ++cross) {
      diagonal += row.get_cross_faces(cross, 0)[i] + row.get_cross_faces(cross, 1)[i];
    }
    inverses[i] = (diagonal == 0 ? 0 : 1) / (diagonal + kNegligibleConductance);
  }
}

template <typename Row>
void pack_rows(const Conductances& conductances, ArrayPacker& packer) {
  const Index& extents = conductances.grid.extents;
  const std::ptrdiff_t pitch = extents[0] + 1;
  const bool is_coarse = conductances.child_resistances[get_cross_axes(conductances.grid)[0]].origin != nullptr;
  const std::ptrdiff_t row_size = pitch * (is_coarse ? Row::kCoarseArrayCount : Row::kFineArrayCount);
  std::vector<double> row(pitch * Row::kCoarseArrayCount);
  std::vector<double> coefficients;
  std::vector<std::uint64_t> offsets;
  const auto reuse_row = [&](std::size_t distance) {
    if (offsets.size() < distance) return false;
    const std::uint64_t offset = offsets[offsets.size() - distance];
    if (std::memcmp(&coefficients[offset], row.data(), row_size * sizeof(double)) != 0) return false;
    offsets.push_back(offset);
    return true;
  };
  for_each_row(extents, [&](const Index& start) {
    copy_row(conductances, start, Row{row.data(), pitch});
    if (reuse_row(1) || reuse_row(extents[1])) return;
    offsets.push_back(coefficients.size());
    coefficients.insert(coefficients.end(), row.begin(), row.begin() + row_size);
  });
  for (std::size_t offset = 0; offset < coefficients.size(); offset += row_size) {
    const Row stored{&coefficients[offset], pitch};
    invert_diagonals(stored, stored.get_inverse_diagonals());
  }
  packer.append_array(offsets);
  packer.append_array(coefficients);
}

template <typename Row>
[[gnu::flatten]] NUDGE_VECTOR_LOOPS void smooth_row(const Row& row, int first, const double* __restrict sources,
                                                    double* __restrict values) {
  for (std::ptrdiff_t i = first; i < row.pitch - 1; i += 2) {
    double sum = sources[i] + (row.get_row_faces()[i] * values[i - 1] + row.get_row_faces()[i + 1] * values[i + 1]);
    for (int cross = 0; cross < Row::kCrossCount; ++cross) {
      sum += row.get_cross_faces(cross, 0)[i] * values[i - row.cross_strides[cross]] +
             row.get_cross_faces(cross, 1)[i] * values[i + row.cross_strides[cross]];
    }
    values[i] = sum * row.get_inverse_diagonals()[i];
  }
}

/// Differences come first, so that the rounding error is relative to the fluxes and a constant has exactly none.
template <typename Row>
[[gnu::flatten]] NUDGE_VECTOR_LOOPS void apply_row(const Row& row, const double* values, double* __restrict image) {
  for (std::ptrdiff_t i = 0; i < row.pitch - 1; ++i) {
    const double value = values[i];
    double sum =
        row.get_row_faces()[i] * (value - values[i - 1]) + row.get_row_faces()[i + 1] * (value - values[i + 1]);
    for (int cross = 0; cross < Row::kCrossCount; ++cross) {
      sum += row.get_cross_faces(cross, 0)[i] * (value - values[i - row.cross_strides[cross]]) +
             row.get_cross_faces(cross, 1)[i] * (value - values[i + row.cross_strides[cross]]);
    }
    image[i] = sum + row.get_masses()[i] * value;
  }
}

/// `sides` selects the lower or upper children along each cross axis.
template <typename Row>
[[gnu::flatten]] NUDGE_VECTOR_LOOPS void prolong_row(const Row& row, const double* values, std::array<int, 2> sides,
                                                     std::ptrdiff_t fine_size, double* __restrict fine) {
  const std::array offsets{(2 * sides[0] - 1) * row.cross_strides[0], (2 * sides[1] - 1) * row.cross_strides[1]};
  const auto interpolate_across = [&](std::ptrdiff_t i) {
    double value = values[i];
    for (int cross = 0; cross < Row::kCrossCount; ++cross) {
      value += row.get_cross_resistances(cross)[i] * row.get_cross_faces(cross, sides[cross])[i] *
               (values[i + offsets[cross]] - values[i]);
    }
    return value;
  };
  if (fine_size == row.pitch - 1) {
    for (std::ptrdiff_t i = 0; i < fine_size; ++i) fine[i] = interpolate_across(i);
    return;
  }
  for (std::ptrdiff_t i = 0; i < fine_size / 2; ++i) {
    const double value = interpolate_across(i);
    const double resistance = row.get_row_resistances()[i];
    fine[2 * i] = value + resistance * row.get_row_faces()[i] * (values[i - 1] - values[i]);
    fine[2 * i + 1] = value + resistance * row.get_row_faces()[i + 1] * (values[i + 1] - values[i]);
  }
  if (fine_size % 2 == 1) fine[fine_size - 1] = interpolate_across(fine_size / 2);
}

}  // namespace

void Stencil::pack_stencil(const Conductances& conductances, ArrayPacker& packer) {
  if (has_two_cross_axes(conductances.grid)) return pack_rows<StencilRow<2, double>>(conductances, packer);
  pack_rows<StencilRow<1, double>>(conductances, packer);
}

Stencil::Stencil(const PatchGrid& grid, ArrayUnpacker& unpacker)
    : grid_(grid), row_offsets_(unpacker.read_array<std::uint64_t>()), coefficients_(unpacker.read_array()) {}

template <typename Function>
void Stencil::visit_rows(const ConstArray& values, Function&& function) const {
  const std::array strides{values.strides[get_cross_axes(grid_)[0]], values.strides[2]};
  const auto visit_all = [&](auto row) {
    const std::uint64_t* offset = row_offsets_.data();
    for_each_row(grid_.extents, [&](const Index& start) {
      row.values = &coefficients_[*offset++];
      function(row, start);
    });
  };
  if (has_two_cross_axes(grid_)) return visit_all(StencilRow<2>{nullptr, grid_.extents[0] + 1, strides});
  visit_all(StencilRow<1>{nullptr, grid_.extents[0] + 1, strides});
}

void Stencil::smooth_values(const ConstArray& sources, const MutableArray& values, int sweep_count) const {
  // The second color follows the first at a distance of one row or plane, so a sweep passes through memory once.
  const int outer_axis = grid_.axes[2] ? 2 : 1;
  for (int sweep = 0; sweep < sweep_count; ++sweep) {
    visit_rows(values, [&](auto row, const Index& start) {
      const auto smooth_color = [&](int color, const Index& first) {
        row.values = &coefficients_[row_offsets_[first[1] + first[2] * grid_.extents[1]]];
        smooth_row(row, (color + first[1] + first[2]) % 2, &sources[first], &values[first]);
      };
      smooth_color(0, start);
      if (start[outer_axis] > 0) smooth_color(1, shift_index(start, outer_axis, -1));
      if (start[outer_axis] == grid_.extents[outer_axis] - 1) smooth_color(1, start);
    });
  }
}

void Stencil::apply_operator(const ConstArray& values, const MutableArray& image) const {
  visit_rows(values, [&](const auto& row, const Index& start) { apply_row(row, &values[start], &image[start]); });
}

double Stencil::sum_diagonal_squares(const ConstArray& values) const {
  double sum = 0;
  visit_rows(values, [&](const auto& row, const Index& start) {
    for (int i = 0; i < grid_.extents[0]; ++i) {
      const double inverse = row.get_inverse_diagonals()[i];
      const double term = inverse == 0 ? 0 : (&values[start])[i] / inverse;
      sum += term * term;
    }
  });
  return sum;
}

void Stencil::prolong_values(const ConstArray& values, const MutableArray& fine) const {
  const Index shifts = get_coarsening_shifts(fine.extents, grid_.extents);
  const int first_cross_axis = get_cross_axes(grid_)[0];
  visit_rows(values, [&](const auto& row, const Index& start) {
    Box children{{}, {1, 1, 1}};
    for (const int axis : {1, 2}) {
      children.lower[axis] = start[axis] << shifts[axis];
      children.upper[axis] = std::min((start[axis] + 1) << shifts[axis], fine.extents[axis]);
    }
    children.for_each_index([&](const Index& child) {
      prolong_row(row, &values[start], {child[first_cross_axis] % 2, child[2] % 2}, fine.extents[0], &fine[child]);
    });
  });
}

}  // namespace nudge::mesh
