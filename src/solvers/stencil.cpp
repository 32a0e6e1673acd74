#include "solvers/stencil.h"

#include <cstring>

#include "solvers/lanes.h"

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
  void select_row(Value* coefficients, const Stencil::RowHeader& header) {
    values = coefficients + header.offset;
    uniform_begin = header.uniform_begin;
    uniform_end = header.uniform_end;
  }

  Value* values;
  std::ptrdiff_t pitch;
  std::array<std::ptrdiff_t, 2> cross_strides{};  ///< Of the array that the stencil is applied to.
  std::ptrdiff_t uniform_begin = 0;               ///< See Stencil::RowHeader.
  std::ptrdiff_t uniform_end = 0;
};

constexpr int kGroupSize = 2 * kLaneCount;
/// The values and sources of a slab fit the L1 cache.
constexpr int kSlabCellCount = 1024;

/// The coefficients of one cell or of kLaneCount cells.
template <int CrossCount, typename Value>
struct CellCoefficients {
  bool operator==(const CellCoefficients&) const = default;

  std::array<Value, 2> row_faces;
  std::array<std::array<Value, 2>, CrossCount> cross_faces;
  Value mass;
  Value inverse_diagonal;
};

/// load(address, value) gets the address of the first cell's coefficient.
template <typename Value, typename Row, typename Load>
auto load_coefficients(const Row& row, std::ptrdiff_t cell, const Load& load) {
  CellCoefficients<Row::kCrossCount, Value> result;
  for (const int side : {0, 1}) {
    load(row.get_row_faces() + cell + side, result.row_faces[side]);
    for (int cross = 0; cross < Row::kCrossCount; ++cross) {
      load(row.get_cross_faces(cross, side) + cell, result.cross_faces[cross][side]);
    }
  }
  load(row.get_masses() + cell, result.mass);
  load(row.get_inverse_diagonals() + cell, result.inverse_diagonal);
  return result;
}

template <typename Row>
auto get_coefficients(const Row& row, std::ptrdiff_t cell) {
  return load_coefficients<double>(row, cell, [](const double* address, double& value) { value = *address; });
}

/// Finds those around the middle of `row`. Its ends differ next to a wall or another level.
template <typename Row>
void find_uniform_cells(const Row& row, Stencil::RowHeader& header) {
  const auto whole_count = static_cast<int>((row.pitch - 1) / kGroupSize * kGroupSize);
  const auto middle = get_coefficients(row, whole_count / 2);
  int begin = whole_count / 2, end = begin;
  while (begin > 0 && get_coefficients(row, begin - 1) == middle) --begin;
  while (end < whole_count && get_coefficients(row, end) == middle) ++end;
  header.uniform_end = end / kGroupSize * kGroupSize;
  header.uniform_begin = std::min(header.uniform_end, (begin + kGroupSize - 1) / kGroupSize * kGroupSize);
}

/// Calls function(first_cell, coefficients) for every `Step`-th cell of the whole groups of `row`. Returns their end.
template <int Step, typename Row, typename Load, typename Function>
std::ptrdiff_t for_each_group(const Row& row, const Load& load, const Function& function) {
  const std::ptrdiff_t end = (row.pitch - 1) / kGroupSize * kGroupSize;
  for (std::ptrdiff_t cell = 0; cell < end;) {
    if (cell == row.uniform_begin && cell < row.uniform_end) {
      const auto coefficients = get_coefficients(row, cell);
      for (; cell < row.uniform_end; cell += Step) function(cell, coefficients);
    } else {
      function(cell, load_coefficients<Lanes>(row, cell, load));
      cell += Step;
    }
  }
  return end;
}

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
  std::vector<Stencil::RowHeader> headers;
  const auto reuse_row = [&](std::size_t distance) {
    if (headers.size() < distance) return false;
    const Stencil::RowHeader header = headers[headers.size() - distance];
    if (std::memcmp(&coefficients[header.offset], row.data(), row_size * sizeof(double)) != 0) return false;
    headers.push_back(header);
    return true;
  };
  for_each_row(extents, [&](const Index& start) {
    copy_row(conductances, start, Row{row.data(), pitch});
    if (reuse_row(1) || reuse_row(extents[1])) return;
    find_uniform_cells(Row{row.data(), pitch}, headers.emplace_back(Stencil::RowHeader{coefficients.size()}));
    coefficients.insert(coefficients.end(), row.begin(), row.begin() + row_size);
  });
  for (std::size_t offset = 0; offset < coefficients.size(); offset += row_size) {
    const Row stored{&coefficients[offset], pitch};
    invert_diagonals(stored, stored.get_inverse_diagonals());
  }
  packer.append_array(headers);
  packer.append_array(coefficients);
}

/// Turns `source` into the new value of a cell. `previous` is its neighbor at -1, and load(offset, value) gets the
/// others.
template <typename Value, typename Row, typename Coefficients, typename Load>
void relax_cell(const Row& row, const Coefficients& cell, const Load& load, const Value& previous, Value& source) {
  Value lower = previous, upper;
  load(1, upper);
  source += cell.row_faces[0] * lower + cell.row_faces[1] * upper;
  for (int cross = 0; cross < Row::kCrossCount; ++cross) {
    load(-row.cross_strides[cross], lower);
    load(row.cross_strides[cross], upper);
    source += cell.cross_faces[cross][0] * lower + cell.cross_faces[cross][1] * upper;
  }
  source *= cell.inverse_diagonal;
}

/// Relaxes every second cell from `First` on. g++ 12 would give such a loop scalar stores and a long scalar epilogue.
template <int First, typename Row>
void smooth_row(const Row row, const double* __restrict sources, double* values) {
  const auto smooth_group = [&](std::ptrdiff_t start, const auto& coefficients) {
    // Each cell is stored with its lower neighbor, so that no load of the next group overlaps the store.
    double* pairs = values + start + First - 1;
    Lanes lower, results;
    load_alternate_lanes<0>(pairs, lower);
    load_alternate_lanes<First>(sources + start, results);
    const auto load_neighbors = [&](std::ptrdiff_t offset, Lanes& lanes) {
      load_alternate_lanes<1>(pairs + offset, lanes);
    };
    relax_cell(row, coefficients, load_neighbors, lower, results);
    store_alternate_lanes(lower, results, pairs);
  };
  const std::ptrdiff_t end = for_each_group<kGroupSize>(
      row, [](const double* address, Lanes& lanes) { load_alternate_lanes<First>(address, lanes); }, smooth_group);
  for (std::ptrdiff_t i = end + First; i < std::min(row.pitch - 1, end + kGroupSize); i += 2) {
    double result = sources[i];
    relax_cell(
        row, get_coefficients(row, i), [&](std::ptrdiff_t offset, double& value) { value = values[i + offset]; },
        values[i - 1], result);
    values[i] = result;
  }
}

/// Differences come first, so that the rounding error is relative to the fluxes and a constant has exactly none.
template <typename Value, typename Row, typename Coefficients>
void apply_to_cell(const Row& row, const Coefficients& cell, const double* address, double* image) {
  Value value, lower, upper;
  const auto load_neighbors = [&](std::ptrdiff_t stride) {
    std::memcpy(&lower, address - stride, sizeof(Value));
    std::memcpy(&upper, address + stride, sizeof(Value));
  };
  std::memcpy(&value, address, sizeof(Value));
  load_neighbors(1);
  Value sum = cell.row_faces[0] * (value - lower) + cell.row_faces[1] * (value - upper);
  for (int cross = 0; cross < Row::kCrossCount; ++cross) {
    load_neighbors(row.cross_strides[cross]);
    sum += cell.cross_faces[cross][0] * (value - lower) + cell.cross_faces[cross][1] * (value - upper);
  }
  sum += cell.mass * value;
  std::memcpy(image, &sum, sizeof(Value));
}

template <typename Row>
void apply_row(const Row row, const double* values, double* __restrict image) {
  const std::ptrdiff_t end = for_each_group<kLaneCount>(
      row, [](const double* address, Lanes& lanes) { load_lanes(address, lanes); },
      [&](std::ptrdiff_t i, const auto& coefficients) {
        apply_to_cell<Lanes>(row, coefficients, values + i, image + i);
      });
  for (std::ptrdiff_t i = end; i < std::min(row.pitch - 1, end + kGroupSize); ++i) {
    apply_to_cell<double>(row, get_coefficients(row, i), values + i, image + i);
  }
}

/// `sides` selects the lower or upper children along each cross axis.
template <typename Row>
void prolong_row(const Row row, const double* values, std::array<int, 2> sides, std::ptrdiff_t fine_size,
                 double* __restrict fine) {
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

/// One call for all rows, since those of a coarse level take less time than a call.
template <typename Function>
[[gnu::flatten]] NUDGE_VECTOR_LOOPS void run_vector_loops(const Function function) {
  function();
}

}  // namespace

void Stencil::pack_stencil(const Conductances& conductances, ArrayPacker& packer) {
  if (has_two_cross_axes(conductances.grid)) return pack_rows<StencilRow<2, double>>(conductances, packer);
  pack_rows<StencilRow<1, double>>(conductances, packer);
}

Stencil::Stencil(const PatchGrid& grid, ArrayUnpacker& unpacker)
    : grid_(grid), row_headers_(unpacker.read_array<RowHeader>()), coefficients_(unpacker.read_array()) {}

template <typename Function>
void Stencil::visit_level(const ConstArray& values, const Function& function) const {
  const std::array strides{values.strides[get_cross_axes(grid_)[0]], values.strides[2]};
  const auto visit_with = [&](const auto first_row) {
    run_vector_loops(
        [=, row_count = grid_.extents[1], headers = row_headers_.data(), coefficients = coefficients_.data()] {
          function([=](const Index& start) {
            auto row = first_row;
            row.select_row(coefficients, headers[start[1] + start[2] * row_count]);
            return row;
          });
        });
  };
  if (has_two_cross_axes(grid_)) return visit_with(StencilRow<2>{nullptr, grid_.extents[0] + 1, strides});
  visit_with(StencilRow<1>{nullptr, grid_.extents[0] + 1, strides});
}

template <typename Function>
void Stencil::visit_rows(const ConstArray& values, const Function& function) const {
  visit_level(values, [function, extents = grid_.extents](const auto& get_row) {
    for_each_row(extents, [&](const Index& start) { function(get_row(start), start); });
  });
}

void Stencil::smooth_values(const ConstArray& sources, const MutableArray& values, int sweep_count) const {
  // The second color follows the first at a distance of one row or plane, slab by slab, so a sweep passes through
  // memory once. A load would stall on the stores to an adjacent row, so the rows of a slab take two passes.
  const int outer_axis = grid_.axes[2] ? 2 : 1;
  const Index extents = grid_.extents;
  const int slab_size = std::max(2, kSlabCellCount / static_cast<int>(grid_.count_layer_cells(outer_axis)));
  visit_level(values, [=](const auto& get_row) {
    const auto smooth_rows = [&]<int First>(std::integral_constant<int, First>, const Box& rows, int color) {
      for (int k = rows.lower[2]; k < rows.upper[2]; ++k) {
        for (int j = rows.lower[1] + (rows.lower[1] + k + color + First) % 2; j < rows.upper[1]; j += 2) {
          smooth_row<First>(get_row({0, j, k}), &sources[{0, j, k}], &values[{0, j, k}]);
        }
      }
    };
    for (int sweep = 0; sweep < sweep_count; ++sweep) {
      for (int start = 0; start <= extents[outer_axis]; start += slab_size) {
        for (int color = 0; color < 2; ++color) {
          Box rows{{}, extents};
          rows.lower[outer_axis] = std::max(0, start - color);
          rows.upper[outer_axis] = std::min(extents[outer_axis], start - color + slab_size);
          smooth_rows(std::integral_constant<int, 0>{}, rows, color);
          smooth_rows(std::integral_constant<int, 1>{}, rows, color);
        }
      }
    }
  });
}

void Stencil::apply_operator(const ConstArray& values, const MutableArray& image) const {
  visit_rows(values, [=](const auto& row, const Index& start) { apply_row(row, &values[start], &image[start]); });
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
  visit_rows(values, [=](const auto& row, const Index& start) {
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
