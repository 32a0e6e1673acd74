#include "solvers/line_rotation_system.h"

namespace nudge::mesh {
namespace {

/// Calls function(cell, side, end, rotated_line) for all cells. `rotated_line` is null if the patch's line is dominant.
template <typename Function>
void for_each_line_end(const LineGraph& graph, Function function) {
  int cell = 0;
  for (const auto& [ends, rotated_lines] : graph.patches) {
    const std::ptrdiff_t line_count = std::ssize(ends) / 2;
    for (const int side : {0, 1}) {
      auto next = rotated_lines.begin();
      for (std::ptrdiff_t line = 0; line < line_count; ++line) {
        const bool is_rotated = next != rotated_lines.end() && next->index == line;
        function(cell++, side, ends[side * line_count + line], is_rotated ? &*next++ : nullptr);
      }
    }
  }
}

/// Returns for each cell the lowest cell of its line, which includes all branches.
std::vector<int> label_connected_cells(const LineGraph& graph, const LineElimination& elimination) {
  std::vector<int> labels(elimination.cells.size());
  for (int cell = 0; cell < std::ssize(labels); ++cell) labels[cell] = std::min(cell, elimination.get_other_end(cell));
  const auto find_label = [&](int cell) {
    while (labels[cell] != cell) cell = labels[cell] = labels[labels[cell]];
    return cell;
  };
  for (const LineGraph::Face& face : graph.faces) {
    const int first = find_label(face.cell), second = find_label(face.other_cell);
    labels[std::max(first, second)] = std::min(first, second);
  }
  for (int& label : labels) label = labels[label];
  return labels;
}

LineElimination create_comparison_matrix(const LineGraph& graph, LineElimination matrix) {
  for (ReducedCell& cell : matrix.cells) {
    cell.diagonal = std::abs(cell.diagonal);
    cell.row_sum = std::numeric_limits<double>::quiet_NaN();
    for (ReducedNeighbor& neighbor : cell.neighbors) {
      neighbor = {neighbor.cell, -std::abs(neighbor.coefficient), -std::abs(neighbor.reverse_coefficient)};
    }
  }
  for_each_line_end(graph, [&](int index, int side, const LineEnd& end, const RotatedLine* line) {
    ReducedCell& cell = matrix.cells[index];
    if (line == nullptr) {
      cell.diagonal -= kMinRelativePivot * end.magnitude;
    } else if (line->comparison_diagonals[side] == 0) {
      cell.diagonal = 0;
    } else {
      cell.diagonal -= std::abs(end.diagonal + end.outer) - line->comparison_diagonals[side];
      cell.neighbors[1 - side].coefficient = -line->comparison_inners[side];
      cell.neighbors[1 - side].reverse_coefficient = -line->comparison_inners[1 - side];
    }
  });
  return matrix;
}

/// Scaled so that its rounding error is that of a rotated equation.
EndEquation convert_line_end(const LineEnd& end, int side) {
  const double scale = 1 / std::max(end.magnitude, std::numeric_limits<double>::min());
  EndEquation equation{.source = scale * end.source};
  equation.coefficients[side] = scale * (end.diagonal + end.outer);
  equation.coefficients[1 - side] = scale * end.inner;
  equation.coefficients[2 + side] = -scale * end.outer;
  return equation;
}

}  // namespace

std::vector<LineMethod> select_line_methods(const LineGraph& graph, const LineElimination& elimination) {
  LineElimination comparison = create_comparison_matrix(graph, elimination);
  comparison.eliminate_cells();
  const std::vector<int> labels = label_connected_cells(graph, elimination);
  std::vector<bool> lacks_row_sums(labels.size()), needs_pivoting(labels.size());
  for (std::size_t cell = 0; cell < labels.size(); ++cell) {
    const double inverse_pivot = comparison.cells[cell].diagonal;
    if (std::isnan(elimination.cells[cell].row_sum)) lacks_row_sums[labels[cell]] = true;
    if (!(inverse_pivot > 0 && std::isfinite(inverse_pivot))) needs_pivoting[labels[cell]] = true;
  }
  std::vector<LineMethod> methods(labels.size(), LineMethod::kRowSums);
  for (std::size_t cell = 0; cell < labels.size(); ++cell) {
    if (!lacks_row_sums[labels[cell]]) continue;
    methods[cell] = needs_pivoting[labels[cell]] ? LineMethod::kRotation : LineMethod::kElimination;
  }
  return methods;
}

LineRotationSystem::LineRotationSystem(std::string_view name, const LineGraph& graph,
                                       const LineElimination& elimination, std::span<const LineMethod> methods)
    : line_count_(elimination.line_count), columns_(methods.size()) {
  std::vector<SparseQr::Row> rows(assign_columns(graph, elimination, methods));
  sources_.resize(rows.size());
  for_each_line_end(graph, [&](int cell, int side, const LineEnd& end, const RotatedLine* line) {
    const int row = columns_[cell].own;
    if (row == kNoColumn) return;
    const EndEquation equation = line != nullptr ? line->equations[side] : convert_line_end(end, side);
    const CellColumns& first = columns_[cell - side * line_count_];
    const CellColumns& last = columns_[cell + (1 - side) * line_count_];
    const std::array columns{first.own, last.own, first.ghost, last.ghost};
    rows[row].reserve(columns.size());
    for (std::size_t index = 0; index < columns.size(); ++index) {
      if (columns[index] != kNoColumn) rows[row].push_back({columns[index], equation.coefficients[index]});
    }
    sources_[row] = equation.source;
  });
  const auto add_difference = [&](const CellColumns& cell, const CellColumns& other, double weight) {
    SparseQr::Row& row = rows[cell.ghost];
    if (row.empty()) row = {{cell.ghost, 1}, {cell.own, -1}};
    row.insert(row.end(), {{cell.own, weight}, {other.own, -weight}});
  };
  for (const LineGraph::Face& face : level_faces_) {
    add_difference(columns_[face.cell], columns_[face.other_cell], face.weight);
    add_difference(columns_[face.other_cell], columns_[face.cell], face.other_weight);
  }
  factors_ = SparseQr(std::move(rows));
  probe_ = factors_.compute_condition_probe();
  for (const double value : probe_) {
    check_condition_probe(name, value);
    condition_estimate_ = std::max(condition_estimate_, std::abs(value));
  }
}

/// The columns have the order of the elimination. With the ghost values at a change of level as unknowns, a finer
/// segment shares no equation with the far ends of its coarser neighbors, so the length of the rows is bounded.
int LineRotationSystem::assign_columns(const LineGraph& graph, const LineElimination& elimination,
                                       std::span<const LineMethod> methods) {
  std::vector<bool> is_at_level_face(columns_.size());
  for (const LineGraph::Face& face : graph.faces) {
    if (face.term_index == kNoTerm || methods[face.cell] != LineMethod::kRotation) continue;
    level_faces_.push_back(face);
    is_at_level_face[face.cell] = is_at_level_face[face.other_cell] = true;
  }
  int column_count = 0;
  elimination.for_each_cell([&](int cell) {
    if (is_at_level_face[cell]) columns_[cell].ghost = column_count++;
    if (methods[cell] == LineMethod::kRotation) columns_[cell].own = column_count++;
  });
  for (const LineGraph::Face& face : graph.faces) {
    if (face.term_index != kNoTerm) continue;
    columns_[face.cell].ghost = columns_[face.other_cell].own;
    columns_[face.other_cell].ghost = columns_[face.cell].own;
  }
  return column_count;
}

std::vector<double> LineRotationSystem::compute_unknowns(std::span<const double> terms, double source_factor) const {
  std::vector<double> sources = sources_;
  for (double& source : sources) source *= source_factor;
  for (const LineGraph::Face& face : level_faces_) {
    sources[columns_[face.cell].ghost] -= face.weight * terms[face.term_index];
    sources[columns_[face.other_cell].ghost] += face.other_weight * terms[face.term_index];
  }
  return factors_.compute_solution(std::move(sources));
}

void LineRotationSystem::write_solution(std::span<const double> terms, double source_factor,
                                        std::span<double> values) const {
  const std::vector<double> unknowns = compute_unknowns(terms, source_factor);
  for (std::size_t cell = 0; cell < columns_.size(); ++cell) {
    if (columns_[cell].own != kNoColumn) values[cell] = unknowns[columns_[cell].own];
  }
}

std::vector<double> LineRotationSystem::create_replies(std::span<const double> values,
                                                       std::span<const double> terms) const {
  const std::vector<double> unknowns = compute_unknowns(terms, 1);
  const auto get_element = [](std::span<const double> elements, int column) {
    return column == kNoColumn ? 0 : elements[column];
  };
  const std::size_t part_size = 2 * static_cast<std::size_t>(line_count_);
  std::vector<double> replies(kRotatedReplyPartCount * values.size());
  for (std::size_t cell = 0; cell < values.size(); ++cell) {
    const auto [own, ghost] = columns_[cell];
    double* reply = &replies[cell / part_size * part_size * kRotatedReplyPartCount + cell % part_size];
    reply[0] = values[cell];
    reply[part_size] = get_element(unknowns, ghost);
    reply[2 * part_size] = get_element(probe_, own);
    reply[3 * part_size] = get_element(probe_, ghost);
  }
  return replies;
}

}  // namespace nudge::mesh
