// The matrices of algebraic multigrid.
#pragma once

#include <numeric>
#include <span>
#include <vector>

#include "solvers/packed_arrays.h"

namespace nudge::mesh {

/// A term conductance * (u[row] - u[column]) of equation `row`.
struct Coupling {
  int row = 0;
  int column = 0;
  double conductance = 0;
};

/// Compressed sparse rows.
struct SparseRows {
  [[nodiscard]] int count_rows() const { return static_cast<int>(starts.size()) - 1; }
  [[nodiscard]] std::span<const int> get_columns(int row) const {
    return std::span(columns).subspan(starts[row], starts[row + 1] - starts[row]);
  }
  template <typename Function>
  void for_each_entry(int row, Function&& function) const {
    for (int entry = starts[row], end = starts[row + 1]; entry < end; ++entry) function(columns[entry], values[entry]);
  }
  void append_entry(int column, double value) {
    columns.push_back(column);
    values.push_back(value);
  }
  /// Adds to the last row. `positions` has each column's latest entry, or -1.
  void accumulate_entry(int column, double value, std::vector<int>& positions) {
    if (positions[column] >= starts.back()) {
      values[positions[column]] += value;
    } else {
      positions[column] = static_cast<int>(columns.size());
      append_entry(column, value);
    }
  }
  void end_row() { starts.push_back(static_cast<int>(columns.size())); }
  void pack_rows(ArrayPacker& packer) const {
    packer.append_array(starts);
    packer.append_array(columns);
    packer.append_array(values);
  }

  std::vector<int> starts{0};
  std::vector<int> columns;
  std::vector<double> values;
};

struct PackedRows {
  explicit PackedRows(ArrayUnpacker& unpacker)
      : starts(unpacker.read_array<int>()), columns(unpacker.read_array<int>()), values(unpacker.read_array()) {}

  [[nodiscard]] double multiply_row(std::size_t row, std::span<const double> vector) const {
    double sum = 0;
    for (int entry = starts[row]; entry < starts[row + 1]; ++entry) sum += values[entry] * vector[columns[entry]];
    return sum;
  }

  std::span<const int> starts;
  std::span<const int> columns;
  std::span<const double> values;
};

/// visit_entries(add) must call add(row, column, value) for each entry, the same each time.
template <typename Visitor>
SparseRows sort_into_rows(std::size_t row_count, const Visitor& visit_entries) {
  SparseRows rows;
  rows.starts.resize(row_count + 1);
  visit_entries([&](int row, int, double) { ++rows.starts[row + 1]; });
  std::partial_sum(rows.starts.begin(), rows.starts.end(), rows.starts.begin());
  rows.columns.resize(rows.starts.back());
  rows.values.resize(rows.starts.back());
  std::vector<int> ends = rows.starts;
  visit_entries([&](int row, int column, double value) {
    rows.columns[ends[row]] = column;
    rows.values[ends[row]++] = value;
  });
  return rows;
}

/// Symmetric, and possibly singular.
struct LevelMatrix {
  LevelMatrix() = default;
  /// The terms masses[row] * u[row].
  explicit LevelMatrix(std::span<const double> masses);

  [[nodiscard]] int count_rows() const { return static_cast<int>(diagonals.size()); }
  /// They may repeat.
  void add_couplings(std::span<const Coupling> couplings);
  void pack_matrix(ArrayPacker& packer) const;
  /// Adds a matrix of pack_matrix as a further diagonal block.
  void append_packed_rows(ArrayUnpacker& packed);

  SparseRows off_diagonals;
  std::vector<double> diagonals;
  std::vector<double> magnitudes;  ///< The weighted sum of the finest level's diagonals under each row.
  std::vector<double> row_sums;    ///< Without the rounding errors of the diagonals.
};

}  // namespace nudge::mesh
