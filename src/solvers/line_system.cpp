#include "solvers/line_system.h"

#include <cmath>
#include <numeric>

#include "solvers/conductances.h"

namespace nudge::mesh {
namespace {

constexpr int kNoCell = -1;
constexpr int kMaxInterpolationPassCount = 200;
constexpr double kInterpolationTolerance = 1e-13;
constexpr double kMaxUncorrectedRoundingError = 1e-10;
constexpr double kMaxStallTolerance = 1e-5;
/// Allows for the terms that propagate_magnitude omits in rows that are not dominant.
constexpr double kNonDominantMagnitudeFactor = 8;
constexpr double kResidualRoundingError = 4 * std::numeric_limits<double>::epsilon();

struct ReducedNeighbor {
  int cell = kNoCell;  ///< Unset for finer cells, until they are eliminated.
  double coefficient = 0;
  double reverse_coefficient = 0;  ///< Of this cell in the neighbor's equation.
};

struct ReducedCell {
  int level = 0;
  double diagonal = 0;  ///< Its inverse after the elimination.
  double magnitude = 0;
  double row_sum = 0;
  std::array<ReducedNeighbor, 2> neighbors;  ///< Lower and upper.
};

/// A face between levels. Its fine cell is coupled to the coarse cell's value plus an interpolation term.
struct BranchFace {
  int coarse_cell = 0;
  int fine_cell = 0;
  double coarse_conductance = 0;
  double fine_conductance = 0;
  int side = 0;  ///< Of the coarse cell: 0 is lower, 1 is upper.
};

/// The term conductance * (u(cell) - u(other_cell)) in the equation of `cell`. Both cells have the same level.
struct CellCoupling {
  int cell = 0;
  int other_cell = 0;
  double conductance = 0;
};

class LineSystem {
 public:
  LineSystem(std::string_view name, const Topology& topology, const PatchGrid& grid, OuterCoupling coupling,
             std::span<const GatheredRecord> records)
      : name_(name), grid_(grid), refined_axes_(get_refined_axes(topology)), links_(match_links(records, grid.axes)) {
    std::vector<double> outer_coefficients;
    for (const GatheredRecord& record : records) {
      ArrayUnpacker arrays(record.bytes);
      arrays.read_array<Link>();
      const int level = arrays.read_value<int>();
      const auto ends = arrays.read_array<LineEnd>();
      const auto start = static_cast<int>(cells_.size());
      line_count_ = static_cast<int>(ends.size() / 2);
      patch_starts_.push_back(start);
      cells_.reserve(records.size() * ends.size());
      for (int end = 0; end < 2 * line_count_; ++end) {
        const int other_end = (end + line_count_) % (2 * line_count_);
        cells_.push_back({level, ends[end].diagonal, ends[end].magnitude, ends[end].row_sum});
        cells_.back().neighbors[end < other_end ? 1 : 0] = {start + other_end, ends[end].inner, ends[other_end].inner};
        sources_.push_back(ends[end].source);
        row_sums_.push_back(std::isnan(ends[end].row_sum) ? ends[end].diagonal + ends[end].inner : ends[end].row_sum);
        couplings_.push_back({start + end, start + other_end, -ends[end].inner});
        outer_coefficients.push_back(ends[end].outer);
      }
    }
    for (const GatheredLink& entry : links_) connect_ends(entry, coupling, outer_coefficients);
    std::ranges::stable_sort(patch_starts_, std::greater{}, [&](int start) { return cells_[start].level; });
    for (const int start : patch_starts_) {
      for (int cell = start; cell < start + 2 * line_count_; ++cell) eliminate_cell(cell);
    }
  }

  /// The interpolation terms couple adjacent lines, so they are iterated. They cancel in a coarse cell's equation as
  /// far as its branches are alike, so each pass settles about one level. In stiff equations their fluxes would
  /// round away the sources, so each later pass solves for a correction to the previous one.
  [[nodiscard]] std::vector<double> compute_solution() const {
    std::vector<double> terms(branch_faces_.size());
    double previous_change = std::numeric_limits<double>::infinity();
    const bool needs_correction = rounding_error_ > kMaxUncorrectedRoundingError;
    const double stall_tolerance = std::max(std::min(rounding_error_, kMaxUncorrectedRoundingError),
                                            std::min(non_dominant_rounding_error_, kMaxStallTolerance));
    std::vector<double> guess;
    for (int pass = 0;; ++pass) {
      std::vector<double> values = sources_;
      for_each_residual_term(guess, terms, [&](std::size_t cell, double term) { values[cell] += term; });
      substitute_values(values);
      double change = 0;
      for (std::size_t cell = 0; cell < guess.size(); ++cell) {
        change = std::max(change, std::abs(values[cell]));
        values[cell] += guess[cell];
      }
      const std::vector<double> previous_terms = std::exchange(terms, compute_interpolation_terms(values));
      double magnitude = 0;
      for (std::size_t index = 0; index < terms.size(); ++index) {
        change = std::max(change, std::abs(terms[index] - previous_terms[index]));
      }
      for (const double value : values) magnitude = std::max(magnitude, std::abs(value));
      if (change <= kInterpolationTolerance * magnitude) return values;
      if (change >= std::exchange(previous_change, change)) {
        if (change <= stall_tolerance * magnitude) return values;
        if (needs_correction && change <= estimate_correction_error(guess, previous_terms)) return values;
      }
      if (pass == kMaxInterpolationPassCount) {
        throw Error(fmt::format(
            "'{}' has not converged at the faces between levels: after {} passes, values of up to {:g} still change by "
            "{:g}; make its equations diagonally dominant",
            name_, pass, magnitude, change));
      }
      if (needs_correction) guess = std::move(values);
    }
  }

 private:
  /// Calls visit(cell, term) for each term that the residual adds to sources_. `terms` are the interpolation terms.
  /// An empty `guess` stands for zeros.
  template <typename Visitor>
  void for_each_residual_term(std::span<const double> guess, std::span<const double> terms, Visitor visit) const {
    if (!guess.empty()) {
      for (std::size_t cell = 0; cell < guess.size(); ++cell) visit(cell, -row_sums_[cell] * guess[cell]);
      for (const auto& [cell, other_cell, conductance] : couplings_) {
        visit(cell, -conductance * (guess[cell] - guess[other_cell]));
      }
    }
    for (std::size_t index = 0; index < terms.size(); ++index) {
      const BranchFace& face = branch_faces_[index];
      const double difference = terms[index] - (guess.empty() ? 0 : guess[face.fine_cell] - guess[face.coarse_cell]);
      visit(face.fine_cell, face.fine_conductance * difference);
      visit(face.coarse_cell, -face.coarse_conductance * difference);
    }
  }

  /// The largest correction that the rounding errors of the residual can cause. It is proportional to the sources and
  /// fluxes, which far exceed row_sum * solution if the sources of a stiff line cancel.
  [[nodiscard]] double estimate_correction_error(std::span<const double> guess, std::span<const double> terms) const {
    std::vector<double> errors(sources_.size());
    for_each_residual_term(guess, terms, [&](std::size_t cell, double term) { errors[cell] += std::abs(term); });
    for (std::size_t cell = 0; cell < errors.size(); ++cell) {
      const double error = kResidualRoundingError * (errors[cell] + std::abs(sources_[cell]));
      errors[cell] = std::copysign(error, cells_[cell].diagonal);
    }
    substitute_values(errors);
    // The error of an interpolation term is a jump of the solution at its face. Jumps of one direction add up, and
    // act as a source in an asymmetric line.
    std::vector<double> term_errors(terms.size());
    for (std::size_t index = 0; index < terms.size(); ++index) {
      term_errors[index] = (2 * branch_faces_[index].side - 1) * kResidualRoundingError * std::abs(terms[index]);
    }
    std::vector<double> jump_errors(errors.size());
    for_each_residual_term({}, term_errors, [&](std::size_t cell, double term) { jump_errors[cell] += term; });
    substitute_values(jump_errors);
    for (std::size_t cell = 0; cell < errors.size(); ++cell) errors[cell] += std::abs(jump_errors[cell]);
    return std::ranges::max(errors);
  }

  [[nodiscard]] int get_first_cell(const GatheredLink& entry) const {
    const int side = entry.link.direction[entry.link.get_face_axis()] > 0 ? 1 : 0;
    return (2 * static_cast<int>(entry.record_index) + side) * line_count_;
  }

  /// Views the elements of `values` on the side of `entry` as a patch that is one cell thick.
  [[nodiscard]] ConstArray view_side(const GatheredLink& entry, std::span<const double> values) const {
    Index extents = grid_.extents;
    extents[entry.link.get_face_axis()] = 1;
    return view_dense(&values[get_first_cell(entry)], extents);
  }

  /// Handles each interface once: from its coarser side, or else from its lower side.
  void connect_ends(const GatheredLink& entry, OuterCoupling coupling, std::span<const double> outer_coefficients) {
    const int axis = entry.link.get_face_axis();
    const int side = entry.link.direction[axis] > 0 ? 1 : 0;
    const bool is_branch = entry.link.is_finer();
    if (entry.link.is_coarser() || (!is_branch && side == 0)) return;
    const PatchInterface interface(grid_, refined_axes_, entry.link);
    // This patch's cell size, relative to the distance between the two cell centers.
    const double size_ratio = is_branch && refined_axes_[axis] ? 4.0 / 3 : 1;
    interface.for_each_face(view_side(entry, outer_coefficients), 0, [&](const double& outer, int face) {
      const auto cell = static_cast<int>(&outer - outer_coefficients.data());
      const int other_cell = get_first_cell(links_[entry.reverse_index]) + face;
      double own = outer * interface.get_own_share();
      double other = outer_coefficients[other_cell];
      if (coupling == OuterCoupling::kToFace) {
        own = other = combine_in_series(own, other);
      } else {
        own *= size_ratio;
        other *= 2 - size_ratio;
      }
      cells_[cell].diagonal += own;
      cells_[other_cell].diagonal += other;
      cells_[other_cell].neighbors[1 - side] = {cell, -other, -own};
      if (is_branch) return branch_faces_.push_back({cell, other_cell, own, other, side});
      cells_[cell].neighbors[side] = {other_cell, -own, -other};
      couplings_.push_back({cell, other_cell, own});
      couplings_.push_back({other_cell, cell, other});
    });
  }

  void eliminate_cell(int index) {
    ReducedCell& cell = cells_[index];
    double row_sum_pivot = cell.row_sum;
    for (ReducedNeighbor& neighbor : cell.neighbors) {
      if (neighbor.cell == index) cell.diagonal += std::exchange(neighbor, {}).coefficient;
      row_sum_pivot -= neighbor.coefficient;
    }
    const bool is_dominant = !std::isnan(cell.row_sum);
    cell.diagonal = invert_pivot(name_, select_pivot(cell.diagonal, row_sum_pivot),
                                 (is_dominant ? 1 : kNonDominantMagnitudeFactor) * cell.magnitude);
    double& max_error = is_dominant ? rounding_error_ : non_dominant_rounding_error_;
    max_error = std::max(max_error, std::numeric_limits<double>::epsilon() * cell.magnitude * std::abs(cell.diagonal));
    for (const int side : {0, 1}) {
      const ReducedNeighbor& near = cell.neighbors[side];
      const ReducedNeighbor& far = cell.neighbors[1 - side];
      if (near.cell == kNoCell) continue;
      ReducedCell& neighbor = cells_[near.cell];
      const double term = near.reverse_coefficient * cell.diagonal * near.coefficient;
      check_element_growth(
          name_, term,
          neighbor.magnitude + std::abs(near.reverse_coefficient) + std::abs(neighbor.neighbors[side].coefficient));
      neighbor.diagonal -= term;
      neighbor.row_sum -= near.reverse_coefficient * cell.diagonal * cell.row_sum;
      neighbor.magnitude += std::abs(near.reverse_coefficient) * propagate_magnitude(cell.magnitude, cell.diagonal,
                                                                                     cell.diagonal * near.coefficient,
                                                                                     cell.diagonal * far.coefficient);
      ReducedNeighbor& bypass = neighbor.neighbors[1 - side];
      // A coarser neighbor collects the couplings of all its branches.
      if (neighbor.level == cell.level) {
        bypass = {};
      } else if (far.cell != kNoCell && cells_[far.cell].level == cell.level) {
        continue;
      }
      bypass.cell = far.cell;
      bypass.coefficient -= near.reverse_coefficient * cell.diagonal * far.coefficient;
      bypass.reverse_coefficient -= far.reverse_coefficient * cell.diagonal * near.coefficient;
    }
  }

  /// Turns the sources in `values` into the solution.
  void substitute_values(std::span<double> values) const {
    for (const int start : patch_starts_) {
      for (int index = start; index < start + 2 * line_count_; ++index) {
        values[index] *= cells_[index].diagonal;
        for (const ReducedNeighbor& neighbor : cells_[index].neighbors) {
          if (neighbor.cell != kNoCell) values[neighbor.cell] -= neighbor.reverse_coefficient * values[index];
        }
      }
    }
    for (std::size_t remaining = patch_starts_.size(); remaining > 0; --remaining) {
      const int start = patch_starts_[remaining - 1];
      for (int index = start + 2 * line_count_ - 1; index >= start; --index) {
        for (const ReducedNeighbor& neighbor : cells_[index].neighbors) {
          if (neighbor.cell == kNoCell) continue;
          values[index] -= cells_[index].diagonal * neighbor.coefficient * values[neighbor.cell];
        }
      }
    }
  }

  [[nodiscard]] std::vector<double> compute_interpolation_terms(std::span<const double> values) const {
    std::vector<double> terms(branch_faces_.size());
    std::span<double> remaining = terms;
    for (const GatheredLink& entry : links_) {
      if (!entry.link.is_finer()) continue;
      PatchInterface(grid_, refined_axes_, entry.link)
          .add_interpolation_terms(view_side(entry, values), take_prefix(remaining, line_count_));
    }
    return terms;
  }

  std::string_view name_;
  PatchGrid grid_;
  AxisSet refined_axes_;
  std::vector<GatheredLink> links_;
  int line_count_ = 0;             ///< Of one patch.
  std::vector<int> patch_starts_;  ///< The first cell of each patch, in the order of elimination.
  std::vector<ReducedCell> cells_;
  std::vector<double> sources_;
  std::vector<double> row_sums_;  ///< Before the elimination, like couplings_.
  std::vector<CellCoupling> couplings_;
  std::vector<BranchFace> branch_faces_;
  double rounding_error_ = 0;  ///< The largest relative one of a pivot, which the solution of each pass has too.
  double non_dominant_rounding_error_ = 0;  ///< Replaces rounding_error_ for the pivots whose row sum is NaN.
};

}  // namespace

void throw_pivot_error(std::string_view name, double pivot, double magnitude) {
  throw Error(fmt::format(
      "'{}' has a line that is singular or needs pivoting: a pivot is {:g} where the coefficients are about {:g}; make "
      "its equations diagonally dominant, such as by a positive a above 1e-14 b / cell_size^2",
      name, pivot, magnitude));
}

void throw_growth_error(std::string_view name, double term, double row_norm) {
  throw Error(fmt::format(
      "'{}' has a line that is singular or needs pivoting: a small pivot adds {:g} to an equation whose coefficients "
      "are about {:g}; make its equations diagonally dominant",
      name, -term, row_norm));
}

std::vector<double> solve_line_system(std::string_view name, const Topology& topology, const PatchGrid& grid,
                                      OuterCoupling coupling, std::span<const GatheredRecord> records) {
  return LineSystem(name, topology, grid, coupling, records).compute_solution();
}

}  // namespace nudge::mesh
