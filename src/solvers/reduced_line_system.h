// The general form of the reduced system of a line solve. It handles faces between levels, and pivoting.
#pragma once

#include <limits>
#include <optional>

#include "solvers/line_rotation_system.h"
#include "solvers/line_system.h"
#include "solvers/root_partition.h"

namespace nudge::mesh {

class ReducedLineSystem {
 public:
  /// Assembles and factorizes the equations. Removes the arrays that it reads from `records`.
  ReducedLineSystem(std::string_view name, const Topology& topology, const PatchGrid& grid, OuterCoupling coupling,
                    std::span<GatheredRecord> records, std::vector<GatheredLink> links, const LineScheme& scheme,
                    const std::optional<SolutionBounds>& input_bounds = {});

  [[nodiscard]] LineSolution compute_solution() const;

 private:
  static constexpr double kResidualRoundingError = 4 * std::numeric_limits<double>::epsilon();

  // The assembly, in reduced_line_system.cpp.
  /// Moves the lines that need pivoting from elimination_, where their equations become u = 0, to rotation_.
  void select_methods(const LineGraph& graph);
  [[nodiscard]] std::optional<SolutionBounds> collect_bounds() const;
  /// select_line_methods has tested the pivots of the cells that have no row sum.
  void check_pivot(const ReducedCell& cell);
  [[nodiscard]] int get_first_cell(const GatheredLink& entry) const;
  /// Views the elements of `values` on the side of `entry` as a patch that is one cell thick.
  [[nodiscard]] ConstArray view_side(const GatheredLink& entry, std::span<const double> values) const;
  /// The share of each fine face of `entry` in the volume_weight of its coarse face. Equal shares would not conserve
  /// the weighted integral.
  [[nodiscard]] std::vector<double> compute_weighted_shares(const GatheredLink& entry,
                                                            const PatchInterface& interface) const;
  /// Handles each interface once: from its coarser side, or else from its lower side.
  void connect_ends(const GatheredLink& entry, OuterCoupling coupling, std::span<const double> outer_coefficients,
                    LineGraph& graph);

  // The solution, in reduced_line_iteration.cpp.
  [[nodiscard]] std::vector<double> compute_slope_ratios(std::span<const double> values,
                                                         std::span<const double> terms) const;
  /// The interpolation terms couple adjacent lines, so they are iterated. They cancel in a coarse cell's equation as
  /// far as its branches are alike, so each pass settles about one level. In stiff equations their fluxes would
  /// round away the sources, so each later pass solves for a correction to the previous one.
  /// Returns the solution, and leaves the interpolation terms of its equations in `terms`.
  [[nodiscard]] std::vector<double> iterate_interpolation(std::vector<double>& terms) const;
  /// Solves for the residual of `values`, adds the result to them and returns its largest element. Empty `values`
  /// become the solution, and the result is then 0.
  double correct_solution(std::span<const double> terms, std::vector<double>& values) const;
  /// A line without row sums can amplify its interpolation terms, and the passes would then diverge. This replaces its
  /// `next_terms` by the limit of the passes, which are linear there. `scale` bounds next_terms - terms.
  void accelerate_terms(std::span<const double> terms, double scale, std::span<double> next_terms) const;
  /// The largest correction that the rounding errors of the residual can cause. It is proportional to the sources and
  /// fluxes, which far exceed row_sum * solution if the sources of a stiff line cancel.
  [[nodiscard]] double estimate_correction_error(std::span<const double> guess, std::span<const double> terms) const;
  [[nodiscard]] std::vector<double> compute_interpolation_terms(std::span<const double> values, int pass) const;
  /// Calls visit(cell, term) for each term that the residual adds to sources_. `terms` are the interpolation terms.
  /// An empty `guess` stands for zeros.
  template <typename Visitor>
  void for_each_residual_term(std::span<const double> guess, std::span<const double> terms, Visitor visit) const;

  [[nodiscard]] bool has_maximum_principle(int cell) const {
    return has_row_sums_ || methods_[cell] == LineMethod::kRowSums;
  }

  std::string_view name_;
  PatchGrid grid_;
  LineScheme scheme_;
  std::optional<SolutionBounds> input_bounds_;  ///< Of the equations before they were merged.
  AxisSet refined_axes_;
  std::vector<GatheredLink> links_;
  LineElimination elimination_;
  bool has_row_sums_ = true;         ///< In all equations.
  std::vector<LineMethod> methods_;  ///< By cell, unless has_row_sums_.
  std::optional<LineRotationSystem> rotation_;
  std::optional<SolutionBounds> bounds_;  ///< Of the lines with a maximum principle, if their terms are limited.
  std::vector<double> face_weights_;
  std::vector<double> sources_;
  std::vector<double> row_sums_;  ///< Before the elimination, like couplings_.
  std::vector<CellCoupling> couplings_;
  std::vector<BranchFace> branch_faces_;
  double rounding_error_ = 0;  ///< The largest relative one of a pivot, which the solution of each pass has too.
  double non_dominant_rounding_error_ = 0;  ///< Replaces rounding_error_ for the pivots whose row sum is NaN.
};

}  // namespace nudge::mesh
