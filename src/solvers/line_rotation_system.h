// The root's part of the lines that need pivoting: their selection, and the QR factorization of their ends.
#pragma once

#include "solvers/line_elimination.h"
#include "solvers/sparse_qr.h"

namespace nudge::mesh {

inline constexpr int kNoTerm = -1;

/// The records of a tridiagonal solve, and how their cells adjoin. A cell's index is as in LineElimination.
struct LineGraph {
  struct Patch {
    std::span<const LineEnd> ends;
    std::span<const RotatedLine> rotated_lines;
  };
  /// With difference = u(other_cell) - u(cell) - term, the ghost value of `cell` is u(cell) plus the sum of weight *
  /// difference over its faces, and that of `other_cell` is u(other_cell) - other_weight * difference.
  struct Face {
    int cell = 0;
    int other_cell = 0;
    int term_index = kNoTerm;  ///< Of the interpolation term, if other_cell is finer.
    double weight = 1;
    double other_weight = 1;
  };

  std::vector<Patch> patches;
  std::vector<Face> faces;
};

/// For a whole line with its branches, from the most specific.
enum class LineMethod : std::uint8_t {
  kRowSums,  ///< All equations have a row sum: see select_pivot.
  /// The comparison matrix has positive pivots: see RotatedLine. Some scaling of the unknowns then makes the line
  /// strictly dominant, so elimination is stable. Unlike rotations, it also keeps the digits of tiny unknowns.
  kElimination,
  kRotation,
};

/// Returns the method of each cell. `elimination` has not run yet. Requires masked traps.
[[nodiscard]] std::vector<LineMethod> select_line_methods(const LineGraph& graph, const LineElimination& elimination);

class LineRotationSystem {
 public:
  /// Factors the lines with kRotation. Throws Error that names the operation if one is singular.
  LineRotationSystem(std::string_view name, const LineGraph& graph, const LineElimination& elimination,
                     std::span<const LineMethod> methods);

  [[nodiscard]] double get_condition_estimate() const { return condition_estimate_; }
  /// Overwrites the `values` of its cells. The sources other than `terms` are multiplied by `source_factor`.
  void write_solution(std::span<const double> terms, double source_factor, std::span<double> values) const;
  /// `values` is the solution of all cells, for the interpolation `terms`.
  [[nodiscard]] std::vector<double> create_replies(std::span<const double> values, std::span<const double> terms) const;

 private:
  static constexpr int kNoColumn = -1;
  struct CellColumns {
    int own = kNoColumn;
    int ghost = kNoColumn;  ///< Unset at a wall. At a change of level, an equation defines the ghost value.
  };

  /// Returns their number.
  int assign_columns(const LineGraph& graph, const LineElimination& elimination, std::span<const LineMethod> methods);
  [[nodiscard]] std::vector<double> compute_unknowns(std::span<const double> terms, double source_factor) const;

  int line_count_;
  std::vector<CellColumns> columns_;  ///< By cell. Each column is also the index of a row.
  std::vector<LineGraph::Face> level_faces_;
  std::vector<double> sources_;
  SparseQr factors_;
  std::vector<double> probe_;
  double condition_estimate_ = 0;
};

}  // namespace nudge::mesh
