#include "solvers/krylov.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <cmath>
#include <numeric>

#include "mesh/vector_loops.h"

namespace nudge::mesh {
namespace {

/// While nearly all cycles reduce the residual to below this share, older directions cost more time than they save.
constexpr double kFastReduction = 0.3;
constexpr double kStagnantReduction = 0.9;
/// The iteration has stalled if this many cycles do not reduce the residual to this share.
constexpr int kStallWindowCycleCount = 16;
constexpr double kStallReduction = 0.1;
/// The limiter changes the equations, so the cycles after a failed test reduce its residual only to this share.
constexpr double kLimiterReduction = 0.03;
constexpr int kMaxTestCount = 32;
/// If the rounding of the solution exceeds this share of the source, a single refinement has a large error of its own.
constexpr double kLargeRoundingShare = 1e-6;
constexpr int kExtendedRefinementCount = 3;
/// If the limiter changes the fluxes by more than this multiple of the target residual, their rounding errors act as a
/// source.
constexpr double kMaxLimiterFluxRatio = 10 / std::numeric_limits<double>::epsilon();
/// If less of an image's square is outside the stored images, its norm would be inaccurate, and the method restarts.
constexpr double kMinOrthogonalShare = 1e-8;

NUDGE_VECTOR_LOOPS void replace_stored_values(double scale, double projection, std::span<const double> values,
                                              double* __restrict stored) {
  for (std::size_t index = 0; index < values.size(); ++index)
    stored[index] = scale * (values[index] - projection * stored[index]);
}

/// As replace_stored_values, and then add_multiple of the result. One loop loads its three arrays in parallel.
NUDGE_VECTOR_LOOPS void replace_and_add(double scale, double projection, std::span<const double> values,
                                        double* __restrict stored, double factor, double* __restrict target) {
  for (std::size_t index = 0; index < values.size(); ++index) {
    stored[index] = scale * (values[index] - projection * stored[index]);
    target[index] += factor * stored[index];
  }
}

}  // namespace

NUDGE_VECTOR_LOOPS double compute_inner_product(std::span<const double> left, std::span<const double> right) {
  // A fixed number of partial sums lets the loop vectorize, with the same result for every vector width.
  std::array<double, 8> sums{};
  std::size_t index = 0;
  for (; index + sums.size() <= left.size(); index += sums.size()) {
    for (std::size_t lane = 0; lane < sums.size(); ++lane) sums[lane] += left[index + lane] * right[index + lane];
  }
  for (; index < left.size(); ++index) sums[0] += left[index] * right[index];
  return std::accumulate(sums.begin(), sums.end(), 0.0);
}

NUDGE_VECTOR_LOOPS void add_multiple(double factor, std::span<const double> values, double* __restrict target) {
  for (std::size_t index = 0; index < values.size(); ++index) target[index] += factor * values[index];
}

CycleSums::CycleSums(ArrayUnpacker packed) {
  append_values(products, packed.read_array());
  append_values(direction_integrals, packed.read_array());
}

void CycleSums::add_summary(ArrayUnpacker packed) {
  add_multiple(1, packed.read_array(), products.data());
  add_multiple(1, packed.read_array(), direction_integrals.data());
}

void CycleSums::pack_summary(ArrayPacker& packer) const {
  packer.append_array(products);
  packer.append_array(direction_integrals);
}

std::span<const double> KrylovUpdate::apply_values(std::span<const double> values, std::span<double> history,
                                                   std::size_t offset, std::size_t stride, double sign,
                                                   double* target) const {
  if (step.stored_count == 0) {
    // A rejected initial guess need not be finite.
    if (step.length != 0) add_multiple(sign * step.length, values, target);
    return values;
  }
  const std::size_t own_slot = step.stored_count - 1;
  if (count_slots() == 1) {
    replace_and_add(step.scale, projections.empty() ? 0 : projections.front(), values, &history[offset],
                    sign * step.length, target);
    return history.subspan(offset, values.size());
  }
  for (std::size_t start = 0; start < values.size(); start += kStripValueCount) {
    const std::size_t count = std::min(kStripValueCount, values.size() - start);
    const auto get_strip = [&](std::size_t slot) { return history.subspan(slot * stride + offset + start, count); };
    const std::span<double> stored = get_strip(own_slot);
    replace_stored_values(step.scale, own_slot < projections.size() ? projections[own_slot] : 0,
                          values.subspan(start, count), stored.data());
    for (std::size_t slot = 0; slot < projections.size(); ++slot) {
      if (slot != own_slot) add_multiple(-step.scale * projections[slot], get_strip(slot), stored.data());
    }
    add_multiple(sign * step.length, stored, target + start);
  }
  return history.subspan(own_slot * stride + offset, values.size());
}

KrylovUpdate KrylovControl::plan_update(std::string_view name, double tolerance, int max_cycle_count,
                                        KrylovAction action, int cycle, std::span<const double> products,
                                        bool accepts_unconverged) {
  const bool is_guess = action == KrylovAction::kTestGuess;
  const bool is_test = action == KrylovAction::kTestSolution;
  if (!is_test) std::shift_left(recent_norms_.begin(), recent_norms_.end(), 1);
  if (is_guess || is_test) first_cycle_ = cycle;
  const int window_offset = (cycle - first_cycle_) % kStallWindowCycleCount;
  // In a stall the stored images lose their orthogonality, and the residual's part along them would remain.
  if (phase_ >= Phase::kGmres && window_offset == 1) products = products.first(kFirstProjection);
  KrylovUpdate update = is_guess  ? plan_guess(tolerance, products)
                        : is_test ? plan_test(name, tolerance, products)
                                  : plan_direction(products);
  if (update.step.action == KrylovAction::kOmitInterpolation) return update;
  const bool is_finite = std::isfinite(recent_norms_.back());
  if (is_finite && accepts_unconverged && cycle >= max_cycle_count) {
    update.step.action = KrylovAction::kFinish;
  } else if (is_finite && recent_norms_.back() <= test_norm_) {
    // The updated residual drifts from the true one where large directions cancel, as they do in a slow iteration.
    const bool may_have_drifted = !is_guess && (options_.is_stiff || cycle > kStallWindowCycleCount);
    const bool needs_test = !is_test && (may_have_drifted || options_.has_limiter);
    update.step.action = needs_test ? KrylovAction::kTestSolution : KrylovAction::kFinish;
  } else if (!is_finite || cycle - (test_count_ == 0 ? 0 : first_cycle_) >= max_cycle_count) {
    for (double& norm : recent_norms_) norm /= reference_norm_;
    throw Error(fmt::format(
        "'{}' has not converged after {} cycles: its relative residual was {:.3g} at the start and {:.3g} in the last "
        "cycles, and the tolerance is {:g}. If it is falling, raise max_cycle_count; otherwise check that the problem "
        "has a solution",
        name, cycle, initial_norm_ / reference_norm_,
        fmt::join(std::span(recent_norms_).last(std::clamp<std::size_t>(cycle, 1, recent_norms_.size())), ", "),
        tolerance));
  } else if (window_offset == 0) {
    if (cycle > first_cycle_ && recent_norms_.back() > kStallReduction * window_start_norm_) handle_stall(update.step);
    window_start_norm_ = recent_norms_.back();
  } else if (window_offset == 1 && phase_ == Phase::kStationary) {
    window_start_norm_ = std::max(window_start_norm_, recent_norms_.back());
  }
  return update;
}

void KrylovControl::handle_stall(KrylovStep& step) {
  if (phase_ == Phase::kBeforeRestart) {
    step.action = KrylovAction::kSurvey;
  } else if (phase_ == Phase::kBeforeGmres) {
    phase_ = Phase::kGmres;
    step.action = KrylovAction::kCycleOnResidual;
  } else if (phase_ == Phase::kGmres && options_.is_stiff) {
    phase_ = Phase::kStationary;
    step.action = KrylovAction::kCycleOnResidual;
  } else {
    phase_ = Phase::kAfterGmres;
  }
}

KrylovUpdate KrylovControl::plan_guess(double tolerance, std::span<const double> products) {
  // Inhomogeneous walls add terms of order 1 / cell_size^2 to the right-hand side, which would loosen the tolerance.
  const double right_side_norm = std::sqrt(products[kResidualSquared]);
  if (reference_norm_ == 0) reference_norm_ = right_side_norm;
  test_norm_ = target_norm_ =
      std::max(tolerance * reference_norm_, std::numeric_limits<double>::epsilon() * right_side_norm);
  const bool is_better_than_zero = products[kGuessResidual] < products[kResidualSquared];
  recent_norms_.back() = initial_norm_ = is_better_than_zero ? std::sqrt(products[kGuessResidual]) : right_side_norm;
  return {{.length = is_better_than_zero ? 1.0 : 0.0, .action = KrylovAction::kCycleOnResidual}};
}

KrylovUpdate KrylovControl::plan_test(std::string_view name, double tolerance, std::span<const double> products) {
  const double norm = recent_norms_.back() = std::sqrt(products[kGuessResidual]);
  const double rounding_norm = std::numeric_limits<double>::epsilon() * std::sqrt(products[kDiagonalSquared]);
  const double excess = std::sqrt(products[kExcessSquared]);
  const double solution_norm = std::sqrt(products[kSolutionSquared]);
  const bool is_limited = products[kLimitedLinkCount] > 0;
  // The rounding of the solution can hide a smooth residual, which has a far larger error. A refinement removes that.
  const int refinement_count = rounding_norm > kLargeRoundingShare * reference_norm_ ? kExtendedRefinementCount : 1;
  const bool needs_refinement = options_.is_stiff && test_count_ < refinement_count;
  // The equations with the terms of the previous test are conservative too, so they serve if they keep the bounds.
  const bool keeps_bounds = excess <= tolerance * solution_norm;
  const bool is_solved = is_limited ? keeps_bounds && test_norm_ == target_norm_ : norm <= target_norm_ + rounding_norm;
  const bool rounds_source_away = is_limited && !keeps_bounds && norm > kMaxLimiterFluxRatio * target_norm_;
  if (norm <= target_norm_ || (is_solved && !needs_refinement)) {
    test_norm_ = norm;
  } else if (options_.has_limiter && (test_count_ == kMaxTestCount || rounds_source_away)) {
    return {{.action = KrylovAction::kOmitInterpolation}};
  } else if (test_count_++ == kMaxTestCount) {
    throw Error(
        fmt::format("'{}' has not converged: after {} restarts its true relative residual is {:.3g}, of which rounding "
                    "explains {:.3g}, "
                    "and the tolerance is {:g}. Raise the tolerance, or make the problem less singular",
                    name, test_count_, norm / reference_norm_, rounding_norm / reference_norm_, tolerance));
  } else {
    test_norm_ = is_limited && !keeps_bounds ? std::max(target_norm_, kLimiterReduction * norm) : target_norm_;
  }
  return {{.length = 1, .action = KrylovAction::kCycleOnResidual}};
}

/// A direction has the constant of each nearly singular region, whose rounding errors can have an image far above the
/// residual. A minimal residual then needs a step of 0. The full step gives the constants, and the next cycles remove
/// that image. See journal/bugs/solvers/nearly-singular-solves.md.
KrylovUpdate KrylovControl::plan_full_step(std::span<const double> products) {
  const double square_sum = products[kResidualSquared] + products[kImageSquared];
  recent_norms_.back() = std::sqrt(std::abs(square_sum - 2 * products[kResidualImage]) + kProductError * square_sum);
  return {{.length = 1, .action = KrylovAction::kCycleOnResidual}};
}

KrylovUpdate KrylovControl::plan_direction(std::span<const double> products) {
  // The estimate of the previous cycle includes kProductError, so it cannot detect an exact solution.
  if (products[kResidualSquared] == 0) {
    recent_norms_.back() = 0;
    return {};
  }
  if (phase_ == Phase::kStationary) return plan_full_step(products);
  std::span<const double> projections = products.subspan(kFirstProjection);
  double orthogonal_share = 1 - compute_inner_product(projections, projections) / products[kImageSquared];
  if (orthogonal_share < kMinOrthogonalShare) {
    projections = {};
    orthogonal_share = 1;
  }
  const double scale = 1 / std::sqrt(orthogonal_share * products[kImageSquared]);
  const double length = scale * products[kResidualImage];
  const double reduction =
      std::sqrt(std::abs(1 - length * length / products[kResidualSquared]) + kProductError / orthogonal_share);
  recent_norms_.back() = reduction * std::sqrt(products[kResidualSquared]);
  const bool restarts =
      (reduction < kFastReduction && projections.size() <= 2) || projections.size() == kMaxDirectionCount;
  return {{scale, length, restarts ? 1 : static_cast<std::uint32_t>(projections.size() + 1),
           reduction > kStagnantReduction ? KrylovAction::kCycleOnImage : KrylovAction::kCycleOnResidual},
          projections};
}

}  // namespace nudge::mesh
