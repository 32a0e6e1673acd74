#include "solvers/algebraic_multigrid.h"

#include <numeric>
#include <set>

namespace nudge::mesh {
namespace {

/// A row depends strongly on the columns whose coupling is at least this share of its largest.
constexpr double kStrengthThreshold = 0.25;
/// A diagonal below this share of the fine diagonals that were summed into it has lost digits to cancellation.
constexpr double kInaccurateDiagonalShare = 1e-10;
/// Below this share it belongs to a null space, or to a mode whose rounding errors would swamp all others.
constexpr double kNullDiagonalShare = 1e-24;
/// Further levels would be mostly fixed rows.
constexpr std::size_t kFixedRowsPerRemainingRow = 4;

SparseRows transpose_rows(const SparseRows& rows, int column_count) {
  return sort_into_rows(column_count, [&](const auto& add_entry) {
    for (int row = 0; row < rows.count_rows(); ++row) {
      rows.for_each_entry(row, [&](int column, double value) { add_entry(column, row, value); });
    }
  });
}

SparseRows select_strong_entries(const SparseRows& matrix) {
  SparseRows strong;
  for (int row = 0; row < matrix.count_rows(); ++row) {
    double limit = 0;
    matrix.for_each_entry(row, [&](int, double value) { limit = std::min(limit, kStrengthThreshold * value); });
    matrix.for_each_entry(row, [&](int column, double value) {
      if (value < limit) strong.append_entry(column, value);
    });
    strong.end_row();
  }
  return strong;
}

enum class PointKind : std::uint8_t { kUndecided, kFine, kCoarse, kFixed };

/// Repeatedly makes coarse the point on which most others depend, and those others fine.
std::vector<PointKind> select_coarse_points(const SparseRows& strong, std::span<const int> fixed_rows) {
  const int row_count = strong.count_rows();
  const SparseRows dependents = transpose_rows(strong, row_count);
  std::vector<PointKind> kinds(row_count, PointKind::kUndecided);
  std::vector<std::size_t> priorities(row_count);
  // A queue per priority, with its read position. An entry is outdated once its point is decided.
  std::vector<std::pair<std::vector<int>, std::size_t>> queues(1);
  std::size_t top_priority = 0;
  const auto raise_priority = [&](int point, std::size_t increment) {
    const std::size_t priority = priorities[point] += increment;
    if (priority >= queues.size()) queues.resize(priority + 1);
    queues[priority].first.push_back(point);
    top_priority = std::max(top_priority, priority);
  };
  for (int point = 0; point < row_count; ++point) raise_priority(point, dependents.get_columns(point).size());
  const auto make_dependents_fine = [&](int point) {
    for (const int dependent : dependents.get_columns(point)) {
      if (kinds[dependent] != PointKind::kUndecided) continue;
      kinds[dependent] = PointKind::kFine;
      for (const int other : strong.get_columns(dependent)) {
        if (kinds[other] == PointKind::kUndecided) raise_priority(other, 1);
      }
    }
  };
  for (const int point : fixed_rows) kinds[point] = PointKind::kCoarse;
  for (const int point : fixed_rows) make_dependents_fine(point);
  while (top_priority > 0) {
    auto& [queue, position] = queues[top_priority];
    if (position == queue.size()) {
      --top_priority;
      continue;
    }
    const int point = queue[position++];
    if (kinds[point] != PointKind::kUndecided) continue;
    kinds[point] = PointKind::kCoarse;
    make_dependents_fine(point);
  }
  std::ranges::replace(kinds, PointKind::kUndecided, PointKind::kFine);
  return kinds;
}

/// Adds coarse points until every two strongly coupled fine points share one.
void complete_coarse_points(const SparseRows& strong, std::vector<PointKind>& kinds) {
  std::vector<int> interpolated_rows(kinds.size(), -1);
  for (int row = 0; row < strong.count_rows(); ++row) {
    if (kinds[row] != PointKind::kFine) continue;
    for (const int column : strong.get_columns(row)) {
      if (kinds[column] == PointKind::kCoarse) interpolated_rows[column] = row;
    }
    const auto is_shared = [&](int point) { return interpolated_rows[point] == row; };
    for (const int column : strong.get_columns(row)) {
      if (kinds[column] == PointKind::kCoarse || std::ranges::any_of(strong.get_columns(column), is_shared)) continue;
      kinds[column] = PointKind::kCoarse;
      interpolated_rows[column] = row;
    }
  }
}

/// A fine point's coupling to a point that it does not interpolate from is spread over the coarse points that the two
/// share, or else added to its diagonal. `coarse_indices` is -1 for fine points.
SparseRows create_interpolation(const LevelMatrix& matrix, const SparseRows& strong,
                                const std::vector<int>& coarse_indices) {
  SparseRows weights;
  std::vector<int> positions(coarse_indices.size(), -1);
  for (int row = 0; row < strong.count_rows(); weights.end_row(), ++row) {
    if (coarse_indices[row] >= 0) {
      weights.append_entry(coarse_indices[row], 1);
      continue;
    }
    const int start = weights.starts.back();
    for (const int column : strong.get_columns(row)) {
      if (coarse_indices[column] < 0) continue;
      positions[column] = static_cast<int>(weights.columns.size());
      weights.append_entry(coarse_indices[column], 0);
    }
    double diagonal = matrix.diagonals[row];
    matrix.off_diagonals.for_each_entry(row, [&](int column, double value) {
      if (positions[column] >= start) {
        weights.values[positions[column]] -= value;
        return;
      }
      double shared_sum = 0;
      strong.for_each_entry(column,
                            [&](int point, double part) { shared_sum += positions[point] >= start ? part : 0; });
      if (shared_sum == 0 || value > 0) {
        diagonal += value;
        return;
      }
      strong.for_each_entry(column, [&, share = value / shared_sum](int point, double part) {
        if (positions[point] >= start) weights.values[positions[point]] -= share * part;
      });
    });
    const std::span<double> row_weights = std::span(weights.values).subspan(start);
    diagonal = std::max(diagonal, std::accumulate(row_weights.begin(), row_weights.end(), 0.0));
    for (double& weight : row_weights) weight /= diagonal;
  }
  return weights;
}

/// The image of the interpolated constant 1. It is computed from the small amounts by which that falls short of 1.
std::vector<double> compute_constant_image(const LevelMatrix& matrix, const SparseRows& weights) {
  std::vector<double> deficits(matrix.row_sums.size(), 1);
  for (int row = 0; row < weights.count_rows(); ++row) {
    weights.for_each_entry(row, [&](int, double weight) { deficits[row] -= weight; });
  }
  std::vector<double> image(deficits.size());
  for (int row = 0; row < weights.count_rows(); ++row) {
    double sum = matrix.row_sums[row] * (1 - deficits[row]);
    matrix.off_diagonals.for_each_entry(
        row, [&](int column, double value) { sum += value * (deficits[row] - deficits[column]); });
    image[row] = sum;
  }
  return image;
}

/// transpose(weights) * matrix * weights.
LevelMatrix create_coarse_matrix(const LevelMatrix& matrix, const SparseRows& weights, int coarse_count) {
  std::vector<int> positions(coarse_count, -1);
  SparseRows product;
  for (int row = 0; row < weights.count_rows(); product.end_row(), ++row) {
    const auto add_term = [&](int point, double value) {
      weights.for_each_entry(
          point, [&](int column, double weight) { product.accumulate_entry(column, value * weight, positions); });
    };
    add_term(row, matrix.diagonals[row]);
    matrix.off_diagonals.for_each_entry(row, add_term);
  }
  const SparseRows restriction = transpose_rows(weights, coarse_count);
  LevelMatrix coarse;
  coarse.diagonals = coarse.magnitudes = coarse.row_sums = std::vector<double>(coarse_count);
  const std::vector<double> constant_image = compute_constant_image(matrix, weights);
  std::ranges::fill(positions, -1);
  for (int row = 0; row < coarse_count; coarse.off_diagonals.end_row(), ++row) {
    restriction.for_each_entry(row, [&](int point, double weight) {
      coarse.magnitudes[row] += weight * matrix.magnitudes[point];
      coarse.row_sums[row] += weight * constant_image[point];
      product.for_each_entry(point, [&](int column, double value) {
        if (column != row) return coarse.off_diagonals.accumulate_entry(column, weight * value, positions);
        coarse.diagonals[row] += weight * value;
      });
    });
  }
  // Where a row stands for a whole region that is nearly isolated, its diagonal is about its row sum.
  for (int row = 0; row < coarse_count; ++row) {
    if (coarse.diagonals[row] > kInaccurateDiagonalShare * coarse.magnitudes[row]) continue;
    coarse.diagonals[row] = coarse.row_sums[row];
    coarse.off_diagonals.for_each_entry(row, [&](int, double value) { coarse.diagonals[row] -= value; });
  }
  return coarse;
}

}  // namespace

LevelMatrix pack_algebraic_hierarchy(LevelMatrix matrix, std::span<int> fixed_rows, ArrayPacker& packer) {
  const std::size_t fixed_count = std::set(fixed_rows.begin(), fixed_rows.end()).size();
  // A point without couplings is fine, and the smoother solves its equation. So the last level has only such points.
  while (matrix.diagonals.size() > fixed_count + fixed_count / kFixedRowsPerRemainingRow) {
    const SparseRows strong = select_strong_entries(matrix.off_diagonals);
    std::vector<PointKind> kinds = select_coarse_points(strong, fixed_rows);
    complete_coarse_points(strong, kinds);
    std::vector<int> order(kinds.size());
    std::iota(order.begin(), order.end(), 0);
    const auto is_coarse = [&](int row) { return kinds[row] == PointKind::kCoarse; };
    const auto coarse_count =
        static_cast<int>(std::stable_partition(order.begin(), order.end(), is_coarse) - order.begin());
    if (coarse_count == matrix.count_rows()) break;
    std::vector<int> coarse_indices(kinds.size(), -1);
    for (int index = 0; index < coarse_count; ++index) coarse_indices[order[index]] = index;
    std::vector<double> inverse_diagonals(kinds.size());
    for (std::size_t row = 0; row < kinds.size(); ++row) {
      const double diagonal = matrix.diagonals[row];
      if (diagonal > kNullDiagonalShare * matrix.magnitudes[row]) inverse_diagonals[row] = 1 / diagonal;
    }
    for (const int row : fixed_rows) kinds[row] = PointKind::kFixed;
    std::erase_if(order, [&](int row) { return kinds[row] == PointKind::kFixed; });
    for (int& row : fixed_rows) row = coarse_indices[row];
    const SparseRows weights = create_interpolation(matrix, strong, coarse_indices);
    packer.append_value(coarse_count);
    packer.append_array(order);
    packer.append_array(matrix.diagonals);
    packer.append_array(inverse_diagonals);
    matrix.off_diagonals.pack_rows(packer);
    weights.pack_rows(packer);
    matrix = create_coarse_matrix(matrix, weights, coarse_count);
  }
  return matrix;
}

bool run_algebraic_cycle(ArrayUnpacker hierarchy, std::span<const double> sources, std::span<double> values,
                         const RemainderSolver& solve_remainder) {
  if (hierarchy.is_at_end()) return solve_remainder(sources, values);
  const int coarse_count = hierarchy.read_value<int>();
  const auto order = hierarchy.read_array<int>();
  const auto diagonals = hierarchy.read_array();
  const auto inverse_diagonals = hierarchy.read_array();
  const PackedRows off_diagonals(hierarchy);
  const PackedRows weights(hierarchy);
  const auto relax_rows = [&](std::span<const int> rows) {
    for (const int row : rows) {
      values[row] = (sources[row] - off_diagonals.multiply_row(row, values)) * inverse_diagonals[row];
    }
  };
  relax_rows(order);
  if (coarse_count == 0) return true;
  std::vector<double> coarse_sources(coarse_count);
  std::vector<double> coarse_values(coarse_count);
  for (std::size_t row = 0; row < values.size(); ++row) {
    const double residual = sources[row] - off_diagonals.multiply_row(row, values) - diagonals[row] * values[row];
    for (int entry = weights.starts[row]; entry < weights.starts[row + 1]; ++entry) {
      coarse_sources[weights.columns[entry]] += weights.values[entry] * residual;
    }
  }
  if (!run_algebraic_cycle(hierarchy, coarse_sources, coarse_values, solve_remainder)) return false;
  for (std::size_t row = 0; row < values.size(); ++row) values[row] += weights.multiply_row(row, coarse_values);
  const std::size_t fine_count = values.size() - coarse_count;
  relax_rows(order.last(fine_count));
  relax_rows(order.first(order.size() - fine_count));
  return true;
}

}  // namespace nudge::mesh
