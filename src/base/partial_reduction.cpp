#include "base/partial_reduction.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <limits>

namespace nudge {
namespace {

/// Orders numbers by their bits, with -0 before +0. With denormals-are-zero, `<` takes all subnormals as equal.
std::int64_t compute_order_key(double value) {
  const auto bits = std::bit_cast<std::int64_t>(value);
  return bits < 0 ? bits ^ std::numeric_limits<std::int64_t>::max() : bits;
}

double select_minimum(double left, double right) {
  if (std::isnan(left) || std::isnan(right)) return std::numeric_limits<double>::quiet_NaN();
  return compute_order_key(left) < compute_order_key(right) ? left : right;
}

double select_maximum(double left, double right) {
  const double negated = select_minimum(-left, -right);
  return std::isnan(negated) ? negated : -negated;
}

}  // namespace

void PartialReduction::add_contribution(const Contribution& contribution, const Token& token) {
  require_declaration(contribution.op, contribution.lifetime);
  token_sum_ += token;
  element_count_ = std::max(element_count_, contribution.values.size());
  if (op_ != ReductionOperator::kSum) return add_extrema(contribution.values);
  sums_.add_terms(contribution.values);
}

void PartialReduction::merge_partial(const PartialReduction& other) {
  require_declaration(other.op_, other.lifetime_);
  token_sum_ += other.token_sum_;
  element_count_ = std::max(element_count_, other.element_count_);
  add_extrema(other.extrema_);
  sums_.merge_sum(other.sums_);
}

std::vector<double> PartialReduction::compute_values() const {
  return op_ == ReductionOperator::kSum ? sums_.round_to_doubles() : extrema_;
}

void PartialReduction::require_declaration(ReductionOperator op, Lifetime lifetime) const {
  if (op != op_ || lifetime != lifetime_) throw Error(describe_declaration_conflict(key_));
}

void PartialReduction::add_extrema(std::span<const double> values) {
  const bool is_minimum = op_ == ReductionOperator::kMin;
  const double infinity = std::numeric_limits<double>::infinity();
  extrema_.resize(std::max(extrema_.size(), values.size()), is_minimum ? infinity : -infinity);
  for (std::size_t i = 0; i < values.size(); ++i) {
    extrema_[i] = is_minimum ? select_minimum(extrema_[i], values[i]) : select_maximum(extrema_[i], values[i]);
  }
}

std::string describe_reduction(ReductionKey key) {
  if (key.round == std::numeric_limits<std::uint64_t>::max())
    return fmt::format("the reduction of the scalars of step {}", key.step);
  if (key.round == kKeepStepRound) return fmt::format("the keep_step of step {}", key.step);
  if (key.round == kEndRunRound) return fmt::format("the end_run of step {}", key.step);
  return fmt::format("reduction round {} of step {}", key.round, key.step);
}

std::string describe_declaration_conflict(ReductionKey key) {
  return fmt::format("patches declare different operators or lifetimes for {}", describe_reduction(key));
}

}  // namespace nudge
