#include "solvers/algebraic_multigrid.h"

#include <numeric>

namespace nudge::mesh {
namespace {

/// A row depends strongly on the columns whose coupling is at least this share of its largest.
constexpr double kStrengthThreshold = 0.25;
/// A diagonal below this share of the fine diagonals that were summed into it has lost digits to cancellation.
constexpr double kInaccurateDiagonalShare = 1e-10;
/// Below this share it belongs to a null space, or to a mode whose rounding errors would swamp all others.
constexpr double kNullDiagonalShare = 1e-24;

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

struct LevelMatrix {
  SparseRows off_diagonals;
  std::vector<double> diagonals;
  std::vector<double> magnitudes;  ///< The weighted sum of the finest level's diagonals under each row.
  std::vector<double> row_sums;    ///< Without the rounding errors of the diagonals.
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

enum class PointKind : std::uint8_t { kUndecided, kFine, kCoarse };

/// Repeatedly makes coarse the point on which most others depend, and those others fine.
std::vector<PointKind> select_coarse_points(const SparseRows& strong) {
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
  while (top_priority > 0) {
    auto& [queue, position] = queues[top_priority];
    if (position == queue.size()) {
      --top_priority;
      continue;
    }
    const int point = queue[position++];
    if (kinds[point] != PointKind::kUndecided) continue;
    kinds[point] = PointKind::kCoarse;
    for (const int dependent : dependents.get_columns(point)) {
      if (kinds[dependent] != PointKind::kUndecided) continue;
      kinds[dependent] = PointKind::kFine;
      for (const int other : strong.get_columns(dependent)) {
        if (kinds[other] == PointKind::kUndecided) raise_priority(other, 1);
      }
    }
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
  LevelMatrix coarse{
      {}, std::vector<double>(coarse_count), std::vector<double>(coarse_count), std::vector<double>(coarse_count)};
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

LevelMatrix assemble_matrix(std::span<const double> masses, std::span<const Coupling> couplings) {
  const SparseRows terms = sort_into_rows(masses.size(), [&](const auto& add_entry) {
    for (const auto& [row, column, conductance] : couplings) {
      if (row != column && conductance > 0) add_entry(row, column, conductance);
    }
  });
  LevelMatrix matrix{.diagonals = {masses.begin(), masses.end()}, .row_sums = {masses.begin(), masses.end()}};
  std::vector<int> positions(masses.size(), -1);
  for (int row = 0; row < terms.count_rows(); matrix.off_diagonals.end_row(), ++row) {
    terms.for_each_entry(row, [&](int column, double conductance) {
      matrix.diagonals[row] += conductance;
      matrix.off_diagonals.accumulate_entry(column, -conductance, positions);
    });
  }
  matrix.magnitudes = matrix.diagonals;
  return matrix;
}

}  // namespace

void pack_algebraic_hierarchy(std::span<const double> masses, std::span<const Coupling> couplings,
                              ArrayPacker& packer) {
  // A point without couplings is fine, and the smoother solves its equation. So the last level has only such points.
  for (LevelMatrix matrix = assemble_matrix(masses, couplings); !matrix.diagonals.empty();) {
    const SparseRows strong = select_strong_entries(matrix.off_diagonals);
    std::vector<PointKind> kinds = select_coarse_points(strong);
    complete_coarse_points(strong, kinds);
    std::vector<int> order(kinds.size());
    std::iota(order.begin(), order.end(), 0);
    const auto is_coarse = [&](int row) { return kinds[row] == PointKind::kCoarse; };
    const auto coarse_count =
        static_cast<int>(std::stable_partition(order.begin(), order.end(), is_coarse) - order.begin());
    std::vector<int> coarse_indices(kinds.size(), -1);
    for (int index = 0; index < coarse_count; ++index) coarse_indices[order[index]] = index;
    std::vector<double> inverse_diagonals(kinds.size());
    for (std::size_t row = 0; row < kinds.size(); ++row) {
      const double diagonal = matrix.diagonals[row];
      if (diagonal > kNullDiagonalShare * matrix.magnitudes[row]) inverse_diagonals[row] = 1 / diagonal;
    }
    const SparseRows weights = create_interpolation(matrix, strong, coarse_indices);
    packer.append_value(coarse_count);
    packer.append_array(order);
    packer.append_array(matrix.diagonals);
    packer.append_array(inverse_diagonals);
    matrix.off_diagonals.pack_rows(packer);
    weights.pack_rows(packer);
    matrix = create_coarse_matrix(matrix, weights, coarse_count);
  }
}

void run_algebraic_cycle(ArrayUnpacker hierarchy, std::span<const double> sources, std::span<double> values) {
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
  if (coarse_count == 0) return;
  std::vector<double> coarse_sources(coarse_count);
  std::vector<double> coarse_values(coarse_count);
  for (std::size_t row = 0; row < values.size(); ++row) {
    const double residual = sources[row] - off_diagonals.multiply_row(row, values) - diagonals[row] * values[row];
    for (int entry = weights.starts[row]; entry < weights.starts[row + 1]; ++entry) {
      coarse_sources[weights.columns[entry]] += weights.values[entry] * residual;
    }
  }
  run_algebraic_cycle(hierarchy, coarse_sources, coarse_values);
  for (std::size_t row = 0; row < values.size(); ++row) values[row] += weights.multiply_row(row, coarse_values);
  relax_rows(order.subspan(coarse_count));
  relax_rows(order.first(coarse_count));
}

}  // namespace nudge::mesh
