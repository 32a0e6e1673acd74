#include "solvers/line_system.h"

#include <cmath>
#include <optional>

#include "solvers/gmres.h"
#include "solvers/line_merging.h"
#include "solvers/line_rotation_system.h"
#include "solvers/root_partition.h"
#include "solvers/trap_mask.h"

namespace nudge::mesh {
namespace {

constexpr int kMaxInterpolationPassCount = 450;
/// A limited slope can double a one-sided difference. Between very unlike branches the passes then hardly contract. So
/// from these passes on, the slopes are only bounded, and then 0. Both keep the range of the inputs.
constexpr int kFirstBoundedPass = 200;
constexpr int kFirstConstantPass = 400;
constexpr double kInterpolationTolerance = 1e-13;
constexpr double kMaxUncorrectedRoundingError = 1e-10;
constexpr double kMaxStallTolerance = 1e-5;
/// The interpolation terms enter as opposite fluxes. Above this rounding error of the pivots, a pass turns a change of
/// the terms into a larger error, unless its result is corrected before the terms are computed from it.
constexpr double kMaxSingleCorrectionError = 1.0 / 16;
constexpr int kExtraCorrectionCount = 2;
/// With interpolation terms, even the corrected solution has an error of about epsilon^2 / relative pivot.
constexpr double kMinRelativePivotAcrossLevels = 1e-22;
constexpr int kMaxUnacceleratedPassCount = 30;
constexpr double kResidualRoundingError = 4 * std::numeric_limits<double>::epsilon();

class LineSystem {
 public:
  LineSystem(std::string_view name, const Topology& topology, const PatchGrid& grid, OuterCoupling coupling,
             std::span<GatheredRecord> records, std::vector<GatheredLink> links, const LineScheme& scheme,
             const std::optional<SolutionBounds>& input_bounds = {})
      : name_(name),
        grid_(grid),
        scheme_(scheme),
        input_bounds_(input_bounds),
        refined_axes_(get_refined_axes(topology)),
        links_(std::move(links)) {
    std::vector<double> outer_coefficients;
    std::vector<ReducedCell>& cells = elimination_.cells;
    LineGraph graph;
    std::vector<LineEnd> converted_ends(2 * count_elements(grid.get_profile_extents()));
    for (GatheredRecord& record : records) {
      ArrayUnpacker arrays(record.bytes);
      ArrayUnpacker header = arrays;
      header.read_array<Link>();
      const int level = header.read_value<int>();
      if (coupling == OuterCoupling::kToFace) {
        ConductingEnds(arrays).convert_to_line_ends(converted_ends);
      } else {
        arrays = header;
      }
      const auto ends = coupling == OuterCoupling::kToFace ? converted_ends : arrays.read_array<LineEnd>();
      const auto start = static_cast<int>(cells.size());
      const int line_count = elimination_.line_count = static_cast<int>(ends.size() / 2);
      elimination_.patch_starts.push_back(start);
      cells.reserve(records.size() * ends.size());
      for (int end = 0; end < 2 * line_count; ++end) {
        const int other_end = end < line_count ? end + line_count : end - line_count;
        cells.push_back({level, ends[end].diagonal, ends[end].magnitude, ends[end].row_sum});
        cells.back().neighbors[end < other_end ? 1 : 0] = {start + other_end, ends[end].inner, ends[other_end].inner};
        sources_.push_back(ends[end].source);
        has_row_sums_ &= !std::isnan(ends[end].row_sum);
        row_sums_.push_back(std::isnan(ends[end].row_sum) ? ends[end].diagonal + ends[end].inner : ends[end].row_sum);
        couplings_.push_back({start + end, start + other_end, -ends[end].inner});
        outer_coefficients.push_back(ends[end].outer);
      }
      if (coupling == OuterCoupling::kToGhost) {
        graph.patches.push_back({ends, arrays.read_array<RotatedLine>()});
        append_values(face_weights_, arrays.read_array());
      }
      record.bytes = arrays.get_unread_bytes();
    }
    for (const GatheredLink& entry : links_) connect_ends(entry, coupling, outer_coefficients, graph);
    std::ranges::stable_sort(elimination_.patch_starts, std::greater{}, [&](int start) { return cells[start].level; });
    if (!has_row_sums_) select_methods(graph);
    if (!branch_faces_.empty() && scheme.interpolation == LevelInterpolation::kLimited) bounds_ = collect_bounds();
    elimination_.eliminate_cells();
    elimination_.for_each_cell([&](int cell) { check_pivot(cells[cell]); });
  }

  [[nodiscard]] LineSolution compute_solution() const {
    std::vector<double> terms(branch_faces_.size());
    const std::vector<double> values = iterate_interpolation(terms);
    return {rotation_ ? rotation_->create_replies(values, terms) : values, compute_slope_ratios(values, terms)};
  }

 private:
  /// Moves the lines that need pivoting from elimination_, where their equations become u = 0, to rotation_.
  void select_methods(const LineGraph& graph) {
    methods_ = select_line_methods(graph, elimination_);
    const auto is_rotated = [&](int cell) { return methods_[cell] == LineMethod::kRotation; };
    if (std::ranges::count(methods_, LineMethod::kRotation) == 0) return;
    rotation_.emplace(name_, graph, elimination_, methods_);
    non_dominant_rounding_error_ = kResidualRoundingError * rotation_->get_condition_estimate();
    elimination_.for_each_cell([&](int cell) {
      if (!is_rotated(cell)) return;
      elimination_.cells[cell] = {.diagonal = 1, .row_sum = 1};
      sources_[cell] = row_sums_[cell] = 0;
    });
    std::erase_if(couplings_, [&](const CellCoupling& coupling) { return is_rotated(coupling.cell); });
    for (BranchFace& face : branch_faces_) {
      if (is_rotated(face.coarse_cell)) face.coarse_conductance = face.fine_conductance = 0;
    }
  }

  [[nodiscard]] bool has_maximum_principle(int cell) const {
    return has_row_sums_ || methods_[cell] == LineMethod::kRowSums;
  }

  [[nodiscard]] std::optional<SolutionBounds> collect_bounds() const {
    if (input_bounds_) return input_bounds_->has_finite_bound() ? input_bounds_ : std::nullopt;
    SolutionBounds bounds;
    elimination_.for_each_cell([&](int cell) {
      const double sign = std::copysign(1.0, elimination_.cells[cell].diagonal);
      if (has_maximum_principle(cell)) bounds.add_equation(sign * row_sums_[cell], sign * sources_[cell]);
    });
    return bounds.has_finite_bound() ? std::optional(bounds) : std::nullopt;
  }

  [[nodiscard]] std::vector<double> compute_slope_ratios(std::span<const double> values,
                                                         std::span<const double> terms) const {
    const bool is_shared = scheme_.interpolation == LevelInterpolation::kShared && !terms.empty();
    const std::optional<SolutionBounds> bounds = is_shared ? collect_bounds() : std::nullopt;
    if (!bounds) return {};
    // Without a tolerance, the rounding errors of a constant component would flatten the others.
    const double tolerance = std::clamp(rounding_error_, kInterpolationTolerance, kMaxUncorrectedRoundingError);
    const auto get_margin = [&](int cell) {
      return bounds->get_margin(values[cell]) + tolerance * std::abs(values[cell]);
    };
    bool keeps_bounds = true;
    elimination_.for_each_cell(
        [&](int cell) { keeps_bounds &= !has_maximum_principle(cell) || get_margin(cell) >= 0; });
    std::vector<double> ratios(keeps_bounds ? 0 : terms.size(), 1);
    for (std::size_t index = 0; index < ratios.size(); ++index) {
      const int cell = branch_faces_[index].coarse_cell;
      const double margin = std::max(0.0, get_margin(cell));
      if (has_maximum_principle(cell) && std::abs(terms[index]) > margin)
        ratios[index] = margin / std::abs(terms[index]);
    }
    return ratios;
  }

  /// select_line_methods has tested the pivots of the cells that have no row sum.
  void check_pivot(const ReducedCell& cell) {
    const bool has_row_sum = !std::isnan(cell.row_sum);
    const double min_pivot =
        std::max(scheme_.min_relative_pivot, branch_faces_.empty() ? 0 : kMinRelativePivotAcrossLevels);
    if (has_row_sum && !(min_pivot * cell.magnitude * std::abs(cell.diagonal) < 1)) {
      throw_pivot_error(name_, 1 / cell.diagonal, cell.magnitude);
    }
    double& max_error = has_row_sum ? rounding_error_ : non_dominant_rounding_error_;
    max_error = std::max(max_error, std::numeric_limits<double>::epsilon() * cell.magnitude * std::abs(cell.diagonal));
  }

  /// The interpolation terms couple adjacent lines, so they are iterated. They cancel in a coarse cell's equation as
  /// far as its branches are alike, so each pass settles about one level. In stiff equations their fluxes would
  /// round away the sources, so each later pass solves for a correction to the previous one.
  /// Returns the solution, and leaves the interpolation terms of its equations in `terms`.
  [[nodiscard]] std::vector<double> iterate_interpolation(std::vector<double>& terms) const {
    double previous_change = std::numeric_limits<double>::infinity();
    const bool needs_correction = rounding_error_ > kMaxUncorrectedRoundingError;
    const bool needs_extra_corrections = !terms.empty() && rounding_error_ > kMaxSingleCorrectionError;
    const double stall_tolerance = std::max(std::min(rounding_error_, kMaxUncorrectedRoundingError),
                                            std::min(non_dominant_rounding_error_, kMaxStallTolerance));
    std::vector<double> guess;
    for (int pass = 0;; ++pass) {
      std::vector<double> values = guess;
      double change = correct_solution(terms, values);
      for (int index = 0; needs_extra_corrections && index < kExtraCorrectionCount; ++index) {
        change = correct_solution(terms, values);
      }
      if (rotation_) rotation_->write_solution(terms, 1, values);
      std::vector<double> next_terms = compute_interpolation_terms(values, pass);
      double magnitude = 0;
      for (std::size_t index = 0; index < terms.size(); ++index) {
        change = std::max(change, std::abs(next_terms[index] - terms[index]));
      }
      for (const double value : values) magnitude = std::max(magnitude, std::abs(value));
      if (change <= kInterpolationTolerance * magnitude) return values;
      if (change >= std::exchange(previous_change, change)) {
        if (change <= stall_tolerance * magnitude) return values;
        if (needs_correction && !needs_extra_corrections && change <= estimate_correction_error(guess, terms))
          return values;
      }
      if (pass == kMaxInterpolationPassCount) {
        throw Error(fmt::format(
            "'{}' has not converged at the faces between levels: after {} passes, values of up to {:g} still change by "
            "{:g}; make its equations diagonally dominant",
            name_, pass, magnitude, change));
      }
      if (rotation_ || (!has_row_sums_ && pass >= kMaxUnacceleratedPassCount)) {
        accelerate_terms(terms, change, next_terms);
      }
      terms = std::move(next_terms);
      if (needs_correction) guess = std::move(values);
    }
  }

  /// Solves for the residual of `values`, adds the result to them and returns its largest element. Empty `values`
  /// become the solution, and the result is then 0.
  double correct_solution(std::span<const double> terms, std::vector<double>& values) const {
    std::vector<double> corrections = sources_;
    for_each_residual_term(values, terms, [&](std::size_t cell, double term) { corrections[cell] += term; });
    elimination_.substitute_values(corrections);
    double change = 0;
    for (std::size_t cell = 0; cell < values.size(); ++cell) {
      change = std::max(change, std::abs(corrections[cell]));
      corrections[cell] += values[cell];
    }
    values = std::move(corrections);
    return change;
  }

  /// A line without row sums can amplify its interpolation terms, and the passes would then diverge. This replaces its
  /// `next_terms` by the limit of the passes, which are linear there. `scale` bounds next_terms - terms.
  void accelerate_terms(std::span<const double> terms, double scale, std::span<double> next_terms) const {
    const auto for_each_face = [&](const auto& function) {
      for (std::size_t index = 0; index < terms.size(); ++index) {
        if (!has_maximum_principle(branch_faces_[index].coarse_cell)) function(index);
      }
    };
    const auto subtract_response = [&](std::span<const double> changes) {
      std::vector<double> values(sources_.size());
      for_each_residual_term({}, changes, [&](std::size_t cell, double term) { values[cell] += term; });
      elimination_.substitute_values(values);
      if (rotation_) rotation_->write_solution(changes, 0, values);
      const std::vector<double> responses = compute_interpolation_terms(values, 0);
      std::vector<double> result(terms.size());
      for_each_face([&](std::size_t index) { result[index] = changes[index] - responses[index]; });
      return result;
    };
    std::vector<double> residual(terms.size());
    for_each_face([&](std::size_t index) { residual[index] = (next_terms[index] - terms[index]) / scale; });
    const std::vector<double> changes = solve_with_gmres(
        subtract_response, [](std::span<const double> values) { return std::vector(values.begin(), values.end()); },
        residual);
    for_each_face([&](std::size_t index) { next_terms[index] = terms[index] + scale * changes[index]; });
  }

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
      errors[cell] = std::copysign(error, elimination_.cells[cell].diagonal);
    }
    elimination_.substitute_values(errors);
    // The error of an interpolation term is a jump of the solution at its face. Jumps of one direction add up, and
    // act as a source in an asymmetric line.
    std::vector<double> term_errors(terms.size());
    for (std::size_t index = 0; index < terms.size(); ++index) {
      term_errors[index] = (2 * branch_faces_[index].side - 1) * kResidualRoundingError * std::abs(terms[index]);
    }
    std::vector<double> jump_errors(errors.size());
    for_each_residual_term({}, term_errors, [&](std::size_t cell, double term) { jump_errors[cell] += term; });
    elimination_.substitute_values(jump_errors);
    for (std::size_t cell = 0; cell < errors.size(); ++cell) errors[cell] += std::abs(jump_errors[cell]);
    return std::ranges::max(errors);
  }

  [[nodiscard]] int get_first_cell(const GatheredLink& entry) const {
    const int side = entry.link.direction[entry.link.get_face_axis()] > 0 ? 1 : 0;
    return (2 * static_cast<int>(entry.record_index) + side) * elimination_.line_count;
  }

  /// Views the elements of `values` on the side of `entry` as a patch that is one cell thick.
  [[nodiscard]] ConstArray view_side(const GatheredLink& entry, std::span<const double> values) const {
    Index extents = grid_.extents;
    extents[entry.link.get_face_axis()] = 1;
    return view_dense(&values[get_first_cell(entry)], extents);
  }

  /// The share of each fine face of `entry` in the volume_weight of its coarse face. Equal shares would not conserve
  /// the weighted integral.
  [[nodiscard]] std::vector<double> compute_weighted_shares(const GatheredLink& entry,
                                                            const PatchInterface& interface) const {
    const double* weights = &face_weights_[get_first_cell(links_[entry.reverse_index])];
    std::vector<double> sums(interface.count_faces()), shares(sums.size());
    const MutableArray coarse_sums = view_dense(sums.data(), view_side(entry, face_weights_).extents);
    interface.for_each_face(coarse_sums, 0, [&](double& sum, int face) { sum += weights[face]; });
    interface.for_each_face(coarse_sums, 0, [&](double sum, int face) {
      shares[face] = sum > 0 ? weights[face] / sum : interface.get_own_share();
    });
    return shares;
  }

  /// Handles each interface once: from its coarser side, or else from its lower side.
  void connect_ends(const GatheredLink& entry, OuterCoupling coupling, std::span<const double> outer_coefficients,
                    LineGraph& graph) {
    const int axis = entry.link.get_face_axis();
    const int side = entry.link.direction[axis] > 0 ? 1 : 0;
    const bool is_branch = entry.link.is_finer();
    if (entry.link.is_coarser() || (!is_branch && side == 0)) return;
    const PatchInterface interface(grid_, refined_axes_, entry.link);
    // This patch's cell size, relative to the distance between the two cell centers.
    const double size_ratio = is_branch && refined_axes_[axis] ? 4.0 / 3 : 1;
    const auto shares =
        is_branch && !face_weights_.empty() ? compute_weighted_shares(entry, interface) : std::vector<double>();
    interface.for_each_face(view_side(entry, outer_coefficients), 0, [&](const double& outer, int face) {
      const auto cell = static_cast<int>(&outer - outer_coefficients.data());
      const int other_cell = get_first_cell(links_[entry.reverse_index]) + face;
      const double share = shares.empty() ? interface.get_own_share() : shares[face];
      double own = outer * share;
      double other = outer_coefficients[other_cell];
      if (coupling == OuterCoupling::kToFace) {
        own = other = combine_in_series(own, other);
      } else {
        own *= size_ratio;
        other *= 2 - size_ratio;
      }
      if (!has_row_sums_) {
        graph.faces.push_back({cell, other_cell, is_branch ? static_cast<int>(branch_faces_.size()) : kNoTerm,
                               size_ratio * share, 2 - size_ratio});
      }
      elimination_.cells[cell].diagonal += own;
      elimination_.cells[other_cell].diagonal += other;
      elimination_.cells[other_cell].neighbors[1 - side] = {cell, -other, -own};
      if (is_branch) return branch_faces_.push_back({cell, other_cell, own, other, side});
      elimination_.cells[cell].neighbors[side] = {other_cell, -own, -other};
      couplings_.push_back({cell, other_cell, own});
      couplings_.push_back({other_cell, cell, other});
    });
  }

  [[nodiscard]] std::vector<double> compute_interpolation_terms(std::span<const double> values, int pass) const {
    std::vector<double> terms(branch_faces_.size());
    const SlopeLimiter limiter = pass < kFirstBoundedPass ? SlopeLimiter::kMonotonizedCentral : SlopeLimiter::kNone;
    const bool is_limited = bounds_ || scheme_.interpolation == LevelInterpolation::kConstant;
    std::vector<double> limited_terms(is_limited ? terms.size() : 0);
    std::span<double> remaining = terms, remaining_limited = limited_terms;
    for (const GatheredLink& entry : links_) {
      if (!entry.link.is_finer()) continue;
      const PatchInterface interface(grid_, refined_axes_, entry.link);
      const ConstArray side = view_side(entry, values);
      interface.add_interpolation_terms(side, take_prefix(remaining, interface.count_faces()));
      if (bounds_ && pass < kFirstConstantPass)
        interface.add_limited_terms(side, *bounds_, limiter, take_prefix(remaining_limited, interface.count_faces()));
    }
    for (std::size_t index = 0; index < scheme_.slope_factors.size(); ++index)
      terms[index] *= scheme_.slope_factors[index];
    for (std::size_t index = 0; index < limited_terms.size(); ++index) {
      if (has_maximum_principle(branch_faces_[index].coarse_cell)) terms[index] = limited_terms[index];
    }
    return terms;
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

}  // namespace

LineSolution solve_line_system(std::string_view name, const Topology& topology, const PatchGrid& grid,
                               OuterCoupling coupling, std::span<GatheredRecord> records, const LineScheme& scheme) {
  const ScopedTrapMask trap_mask;
  const bool is_conducting = coupling == OuterCoupling::kToFace;
  std::vector<GatheredLink> links =
      is_conducting ? match_end_links(records, grid.axes) : match_links(records, grid.axes);
  const bool has_level_faces = std::ranges::any_of(links, &Link::is_finer, &GatheredLink::link);
  LineSolution solution;
  if (!is_conducting) {
    solution = LineSystem(name, topology, grid, coupling, records, std::move(links), scheme).compute_solution();
  } else if (!has_level_faces || (get_refined_axes(topology) & ~grid.axes).none()) {
    solution.replies = solve_line_chains(name, count_elements(grid.get_profile_extents()), links, records);
  } else {
    // LineSystem takes one cell at a time, so it gets only the ends next to walls and to other levels.
    MergedLines lines({&name, 1}, grid, records);
    const auto packed_records = lines.pack_records();
    std::vector<GatheredRecord> merged_records;
    merged_records.reserve(packed_records.size());
    for (const auto& [patch, record] : packed_records) merged_records.push_back({patch, 0, record.get_bytes()});
    const bool uses_bounds =
        scheme.interpolation == LevelInterpolation::kLimited || scheme.interpolation == LevelInterpolation::kShared;
    solution = LineSystem(name, topology, grid, coupling, merged_records, match_end_links(merged_records, grid.axes),
                          scheme, uses_bounds ? lines.find_bounds(0) : kNoBounds)
                   .compute_solution();
    solution.replies = lines.split_replies(0, solution.replies);
    for (GatheredRecord& record : records) take_conducting_ends(record);
  }
  solution.has_level_faces = has_level_faces;
  return solution;
}

}  // namespace nudge::mesh
