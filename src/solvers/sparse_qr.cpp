#include "solvers/sparse_qr.h"

#include <algorithm>
#include <limits>
#include <utility>

namespace nudge::mesh {
namespace {

constexpr int kNoRow = -1;

void sort_and_merge_entries(SparseQr::Row& row) {
  std::ranges::sort(row, {}, [](const SparseQr::Entry& entry) { return std::pair(entry.column, entry.value); });
  std::size_t size = 0;
  for (const SparseQr::Entry entry : row) {
    if (size > 0 && row[size - 1].column == entry.column) {
      row[size - 1].value += entry.value;
    } else {
      row[size++] = entry;
    }
  }
  row.resize(size);
}

}  // namespace

SparseQr::SparseQr(std::vector<Row> rows) : rows_(std::move(rows)), pivot_rows_(rows_.size(), kNoRow) {
  // The rows whose first entry has one column form a linked list, whose head becomes the pivot row.
  std::vector<int> next_rows(rows_.size());
  const auto link_row = [&](int row) {
    if (!rows_[row].empty()) next_rows[row] = std::exchange(pivot_rows_[rows_[row].front().column], row);
  };
  for (int row = 0; row < std::ssize(rows_); ++row) {
    sort_and_merge_entries(rows_[row]);
    link_row(row);
  }
  std::array<Row, 2> buffers;
  for (const int pivot_row : pivot_rows_) {
    if (pivot_row == kNoRow) continue;
    for (int row = next_rows[pivot_row]; row != kNoRow;) {
      rotate_rows(pivot_row, row, buffers);
      link_row(std::exchange(row, next_rows[row]));
    }
  }
}

void SparseQr::rotate_rows(int pivot_row, int other_row, std::array<Row, 2>& buffers) {
  Row& pivot = rows_[pivot_row];
  Row& other = rows_[other_row];
  const auto rotation = GivensRotation::create_for_pair(pivot.front().value, other.front().value);
  rotations_.push_back({pivot_row, other_row, rotation});
  for (Row& buffer : buffers) buffer.clear();
  const auto get_column = [](const Row& row, std::size_t index) {
    return index < row.size() ? row[index].column : std::numeric_limits<int>::max();
  };
  for (std::size_t pivot_index = 0, other_index = 0; pivot_index < pivot.size() || other_index < other.size();) {
    const int column = std::min(get_column(pivot, pivot_index), get_column(other, other_index));
    double first = get_column(pivot, pivot_index) == column ? pivot[pivot_index++].value : 0;
    double second = get_column(other, other_index) == column ? other[other_index++].value : 0;
    rotation.rotate_pair(first, second);
    buffers[0].push_back({column, first});
    buffers[1].push_back({column, second});
  }
  pivot = buffers[0];
  other.assign(buffers[1].begin() + 1, buffers[1].end());
}

/// Calls compute_unknown(row, pivot, known_terms) for each column, from the last.
template <typename Function>
std::vector<double> SparseQr::substitute_backward(Function compute_unknown) const {
  std::vector<double> values(rows_.size(), std::numeric_limits<double>::infinity());
  for (std::size_t column = values.size(); column-- > 0;) {
    if (pivot_rows_[column] == kNoRow) continue;
    const Row& row = rows_[pivot_rows_[column]];
    double known_terms = 0;
    for (auto entry = row.begin() + 1; entry != row.end(); ++entry) known_terms += entry->value * values[entry->column];
    values[column] = compute_unknown(pivot_rows_[column], row.front().value, known_terms);
  }
  return values;
}

std::vector<double> SparseQr::compute_solution(std::vector<double> sources) const {
  for (const auto& [pivot_row, other_row, rotation] : rotations_) {
    rotation.rotate_pair(sources[pivot_row], sources[other_row]);
  }
  return substitute_backward(
      [&](int row, double pivot, double known_terms) { return (sources[row] - known_terms) / pivot; });
}

std::vector<double> SparseQr::compute_condition_probe() const {
  return substitute_backward(
      [](int, double pivot, double known_terms) { return extend_condition_probe(pivot, known_terms); });
}

}  // namespace nudge::mesh
