// Solves a ReducedLineSystem, by iterating the interpolation terms at the faces between levels.
#include <cmath>

#include "solvers/gmres.h"
#include "solvers/reduced_line_system.h"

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
constexpr int kMaxUnacceleratedPassCount = 30;

}  // namespace

template <typename Visitor>
void ReducedLineSystem::for_each_residual_term(std::span<const double> guess, std::span<const double> terms,
                                               Visitor visit) const {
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

LineSolution ReducedLineSystem::compute_solution() const {
  std::vector<double> terms(branch_faces_.size());
  const std::vector<double> values = iterate_interpolation(terms);
  return {rotation_ ? rotation_->create_replies(values, terms) : values, compute_slope_ratios(values, terms)};
}

std::vector<double> ReducedLineSystem::compute_slope_ratios(std::span<const double> values,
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
  elimination_.for_each_cell([&](int cell) { keeps_bounds &= !has_maximum_principle(cell) || get_margin(cell) >= 0; });
  std::vector<double> ratios(keeps_bounds ? 0 : terms.size(), 1);
  for (std::size_t index = 0; index < ratios.size(); ++index) {
    const int cell = branch_faces_[index].coarse_cell;
    const double margin = std::max(0.0, get_margin(cell));
    if (has_maximum_principle(cell) && std::abs(terms[index]) > margin) ratios[index] = margin / std::abs(terms[index]);
  }
  return ratios;
}

std::vector<double> ReducedLineSystem::iterate_interpolation(std::vector<double>& terms) const {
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

double ReducedLineSystem::correct_solution(std::span<const double> terms, std::vector<double>& values) const {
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

void ReducedLineSystem::accelerate_terms(std::span<const double> terms, double scale,
                                         std::span<double> next_terms) const {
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

double ReducedLineSystem::estimate_correction_error(std::span<const double> guess,
                                                    std::span<const double> terms) const {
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

std::vector<double> ReducedLineSystem::compute_interpolation_terms(std::span<const double> values, int pass) const {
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

}  // namespace nudge::mesh
