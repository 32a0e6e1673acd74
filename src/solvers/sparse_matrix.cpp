#include "solvers/sparse_matrix.h"

namespace nudge::mesh {

LevelMatrix::LevelMatrix(std::span<const double> masses)
    : diagonals(masses.begin(), masses.end()), magnitudes(diagonals), row_sums(diagonals) {
  off_diagonals.starts.resize(masses.size() + 1);
}

void LevelMatrix::add_couplings(std::span<const Coupling> couplings) {
  const SparseRows terms = sort_into_rows(diagonals.size(), [&](const auto& add_entry) {
    for (const auto& [row, column, conductance] : couplings) {
      if (row != column && conductance > 0) add_entry(row, column, conductance);
    }
  });
  const SparseRows former = std::exchange(off_diagonals, {});
  std::vector<int> positions(diagonals.size(), -1);
  for (int row = 0; row < count_rows(); off_diagonals.end_row(), ++row) {
    former.for_each_entry(row,
                          [&](int column, double value) { off_diagonals.accumulate_entry(column, value, positions); });
    terms.for_each_entry(row, [&](int column, double conductance) {
      diagonals[row] += conductance;
      magnitudes[row] += conductance;
      off_diagonals.accumulate_entry(column, -conductance, positions);
    });
  }
}

void LevelMatrix::pack_matrix(ArrayPacker& packer) const {
  off_diagonals.pack_rows(packer);
  for (const std::vector<double>* values : {&diagonals, &magnitudes, &row_sums}) packer.append_array(*values);
}

void LevelMatrix::append_packed_rows(ArrayUnpacker& packed) {
  const PackedRows rows(packed);
  const auto first_entry = static_cast<int>(off_diagonals.columns.size());
  for (const int start : rows.starts.subspan(1)) off_diagonals.starts.push_back(first_entry + start);
  for (const int column : rows.columns) off_diagonals.columns.push_back(count_rows() + column);
  append_values(off_diagonals.values, rows.values);
  for (std::vector<double>* values : {&diagonals, &magnitudes, &row_sums}) append_values(*values, packed.read_array());
}

}  // namespace nudge::mesh
