#include "solvers/line_rotation.h"

#include "mesh/trap_mask.h"
#include "solvers/sparse_qr.h"

namespace nudge::mesh {
namespace {

/// An equation while cell i of a line is eliminated. Cell i + 2 can be the ghost cell beyond the last.
struct SweepRow {
  double first_cell = 0;
  double first_ghost = 0;
  std::array<double, 3> band{};  ///< Of cells i to i + 2.
  double source = 0;
};

/// Removes cell i from `other`, which then refers to cell i + 1.
void eliminate_from_row(SweepRow& pivot, SweepRow& other) {
  const auto rotation = GivensRotation::create_for_pair(pivot.band[0], other.band[0]);
  rotation.rotate_pair(pivot.first_cell, other.first_cell);
  rotation.rotate_pair(pivot.first_ghost, other.first_ghost);
  for (int index = 0; index < 3; ++index) rotation.rotate_pair(pivot.band[index], other.band[index]);
  rotation.rotate_pair(pivot.source, other.source);
  other.band = {other.band[1], other.band[2], 0};
}

/// A view of one line of a patch.
class PatchLine {
 public:
  PatchLine(const LineEquations& equations, int p, int q)
      : equations_(equations),
        offset_(&equations.sources.get_layer(equations.axis, false)(p, q) - equations.sources.origin),
        last_(equations.sources.extents[equations.axis] - 1),
        cancelled_{equations.cancelled_diagonals.get_layer(equations.axis, false)(p, q),
                   equations.cancelled_diagonals.get_layer(equations.axis, true)(p, q)} {}

  /// Appends the pivot row of each inner cell to `factors`.
  [[nodiscard]] std::array<EndEquation, 2> rotate_equations(std::vector<SweepRow>& factors) const {
    const SweepRow first = load_scaled_row(0), second = load_scaled_row(1);
    std::array rows{SweepRow{first.band[1], first.band[0], {first.band[2]}, first.source},
                    SweepRow{second.band[0], 0, {second.band[1], second.band[2]}, second.source}};
    for (int cell = 1; cell < last_; ++cell) {
      SweepRow& pivot = factors.emplace_back(load_scaled_row(cell + 1));
      for (SweepRow& row : rows) eliminate_from_row(pivot, row);
    }
    const auto convert_row = [](const SweepRow& row) {
      return EndEquation{{row.first_cell, row.band[0], row.first_ghost, row.band[1]}, row.source};
    };
    return {convert_row(rows[0]), convert_row(rows[1])};
  }

  /// Eliminates the inner cells of the comparison matrix. Returns false, and leaves `line`, unless all pivots are
  /// positive.
  bool reduce_comparison_matrix(RotatedLine& line) const {
    const auto get_diagonal = [&](int cell) {
      const double diagonal = std::abs(get_value(equations_.diagonals, cell));
      return diagonal - kMinRelativePivot * (diagonal + get_cancelled_diagonal(cell));
    };
    // Of the first cell and of the next one that remains.
    std::array diagonals{get_diagonal(0), get_diagonal(1)};
    std::array inners{std::abs(get_upper(0)), std::abs(get_lower(1))};
    for (int cell = 1; cell < last_; ++cell) {
      if (!(diagonals[1] > 0)) return false;
      const double first_factor = inners[0] / diagonals[1];
      const double next_factor = std::abs(get_lower(cell + 1)) / diagonals[1];
      const double upper = std::abs(get_upper(cell));
      diagonals = {diagonals[0] - first_factor * inners[1], get_diagonal(cell + 1) - next_factor * upper};
      inners = {first_factor * upper, next_factor * inners[1]};
    }
    if (!(diagonals[0] > 0 && diagonals[1] > inners[0] / diagonals[0] * inners[1])) return false;
    line.comparison_diagonals = diagonals;
    line.comparison_inners = inners;
    return true;
  }

  void clear_equations() const {
    for (int cell = 0; cell <= last_; ++cell) {
      get_lower(cell) = get_upper(cell) = get_value(equations_.sources, cell) = 0;
      get_value(equations_.diagonals, cell) = 1;
      get_value(equations_.row_sums, cell) = std::numeric_limits<double>::quiet_NaN();
    }
  }

 private:
  [[nodiscard]] double& get_value(const MutableArray& array, int cell) const {
    return array.origin[offset_ + cell * array.strides[equations_.axis]];
  }
  [[nodiscard]] double& get_lower(int cell) const { return get_value(equations_.off_diagonals[0], cell); }
  [[nodiscard]] double& get_upper(int cell) const { return get_value(equations_.off_diagonals[1], cell); }
  [[nodiscard]] double get_cancelled_diagonal(int cell) const {
    return (cell == 0 ? cancelled_[0] : 0) + (cell == last_ ? cancelled_[1] : 0);
  }

  /// The equation of `cell`, whose band starts at cell - 1. Without the scaling, rotations would round away a small
  /// equation in a large one.
  [[nodiscard]] SweepRow load_scaled_row(int cell) const {
    const double lower = get_lower(cell), diagonal = get_value(equations_.diagonals, cell), upper = get_upper(cell);
    const double scale = 1 / std::max({std::abs(lower), std::abs(diagonal) + get_cancelled_diagonal(cell),
                                       std::abs(upper), std::numeric_limits<double>::min()});
    return {.band = {scale * lower, scale * diagonal, scale * upper},
            .source = scale * get_value(equations_.sources, cell)};
  }

  const LineEquations& equations_;
  std::ptrdiff_t offset_;
  int last_;
  std::array<double, 2> cancelled_;
};

/// Returns by line whether it has an equation that is not dominant. Allows for the rounding of a diagonal that is meant
/// to equal the sum of the off-diagonals.
std::vector<char> find_non_dominant_lines(const LineEquations& equations) {
  const PatchGrid grid = equations.get_grid();
  std::vector<char> flags(grid.count_layer_cells(equations.axis));
  const GridArray<char> line_flags = grid.broadcast_profile(flags.data());
  for_each_row(grid.extents, [&](const Index& row) {
    const double* lower = &equations.off_diagonals[0][row];
    const double* upper = &equations.off_diagonals[1][row];
    const double* center = &equations.diagonals[row];
    for (int i = 0; i < grid.extents[0]; ++i) {
      const bool is_dominant = std::abs(lower[i]) + std::abs(upper[i]) <= (1 + kMinRelativePivot) * std::abs(center[i]);
      if (!is_dominant) line_flags[shift_index(row, 0, i)] = 1;
    }
  });
  return flags;
}

/// `ends` is as in an EndEquation. Calls compute_unknown(cell, row, known_terms) for the inner cells, from the last.
template <typename Function>
void substitute_inner_cells(std::span<const SweepRow> rows, const std::array<double, 4>& ends,
                            Function compute_unknown) {
  std::array next_values{ends[1], ends[3]};
  for (auto cell = static_cast<int>(rows.size()); cell > 0; --cell) {
    const SweepRow& row = rows[cell - 1];
    const double known_terms = row.first_cell * ends[0] + row.first_ghost * ends[2] + row.band[2] * next_values[1] +
                               row.band[1] * next_values[0];
    next_values = {compute_unknown(cell, row, known_terms), next_values[0]};
  }
}

}  // namespace

std::vector<RotatedLine> rotate_lines(const LineEquations& equations, ArrayPacker& factors) {
  const ScopedTrapMask trap_mask;
  const std::vector<char> is_non_dominant = find_non_dominant_lines(equations);
  std::vector<RotatedLine> lines;
  std::vector<std::int64_t> indexes;
  std::vector<SweepRow> rows;
  equations.sources.get_layer(equations.axis, false).for_each_element([&](int p, int q, int index) {
    if (is_non_dominant[index] == 0) return;
    const PatchLine line(equations, p, q);
    indexes.push_back(index);
    lines.push_back({index, line.rotate_equations(rows)});
    if (!line.reduce_comparison_matrix(lines.back())) line.clear_equations();
  });
  factors.append_array(indexes);
  factors.append_array(rows);
  return lines;
}

void substitute_rotated_lines(std::string_view name, int axis, ArrayUnpacker& factors, std::span<const double> reply,
                              const MutableArray& solution) {
  const auto indexes = factors.read_array<std::int64_t>();
  auto remaining_rows = factors.read_array<SweepRow>();
  const auto first_cells = solution.get_layer(axis, false);
  const std::size_t line_count = count_elements(solution.extents) / solution.extents[axis];
  if (reply.size() == 2 * line_count) return;
  const ScopedTrapMask trap_mask;
  for (const std::int64_t index : indexes) {
    const auto rows = take_prefix(remaining_rows, solution.extents[axis] - 2);
    std::array<double, 4> ends{}, probes{};
    for (std::size_t end = 0; end < ends.size(); ++end) {
      ends[end] = reply[end * line_count + index];
      probes[end] = reply[(ends.size() + end) * line_count + index];
    }
    if (probes[0] == 0) continue;
    substitute_inner_cells(rows, probes, [&](int, const SweepRow& row, double known_terms) {
      const double probe = extend_condition_probe(row.band[0], known_terms);
      check_condition_probe(name, probe);
      return probe;
    });
    const int row_size = first_cells.extents[0];
    double* values = &first_cells(static_cast<int>(index % row_size), static_cast<int>(index / row_size));
    substitute_inner_cells(rows, ends, [&](int cell, const SweepRow& row, double known_terms) {
      return values[cell * solution.strides[axis]] = (row.source - known_terms) / row.band[0];
    });
  }
}

}  // namespace nudge::mesh
