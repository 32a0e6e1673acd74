// The combined contributions of some patches to one reduction.
#pragma once

#include <span>
#include <string>
#include <vector>

#include "base/exact_sum.h"
#include "base/hash.h"
#include "base/ids.h"
#include "base/small_vector.h"
#include "nudge/core.h"

namespace nudge {

/// The arguments of StageBuilder::contributes.
struct ContributionSpec {
  std::uint64_t round = 0;
  ReductionOperator op = ReductionOperator::kSum;
  Lifetime lifetime = Lifetime::kStep;
  friend bool operator==(const ContributionSpec&, const ContributionSpec&) = default;
  NUDGE_FIELDS(round, op, lifetime)
};

/// One patch's share of a reduction.
struct Contribution {
  ReductionKey key;
  ReductionOperator op = ReductionOperator::kSum;
  Lifetime lifetime = Lifetime::kStep;
  SmallVector<double, 2> values;
  NUDGE_FIELDS(key, op, lifetime, values)
};

/// Adding and merging are associative and commutative, bit for bit. Both throw Error if operators or lifetimes differ.
class PartialReduction {
 public:
  PartialReduction() = default;
  explicit PartialReduction(const Contribution& first) : key_(first.key), op_(first.op), lifetime_(first.lifetime) {}

  /// The identity of the same reduction.
  [[nodiscard]] PartialReduction create_empty() const {
    return PartialReduction(Contribution{key_, op_, lifetime_, {}});
  }
  void add_contribution(const Contribution& contribution, const Token& token);
  void merge_partial(const PartialReduction& other);

  [[nodiscard]] ReductionKey get_key() const { return key_; }
  [[nodiscard]] Lifetime get_lifetime() const { return lifetime_; }
  [[nodiscard]] const Token& get_token_sum() const { return token_sum_; }
  /// Of the longest contribution that was added on this node.
  [[nodiscard]] std::size_t get_element_count() const { return element_count_; }
  /// True if every patch of the step is included once.
  [[nodiscard]] bool is_complete() const { return token_sum_ == kTotalToken; }
  [[nodiscard]] std::vector<double> compute_values() const;

  NUDGE_FIELDS(key_, op_, lifetime_, token_sum_, sums_, extrema_)

 private:
  void require_declaration(ReductionOperator op, Lifetime lifetime) const;
  void add_extrema(std::span<const double> values);

  ReductionKey key_;
  ReductionOperator op_ = ReductionOperator::kSum;
  Lifetime lifetime_ = Lifetime::kStep;
  Token token_sum_;
  ExactSum sums_;
  std::vector<double> extrema_;
  std::size_t element_count_ = 0;
};

/// As in "reduction round 2 of step 7". The highest round is that of the scalars of a mesh program.
[[nodiscard]] std::string describe_reduction(ReductionKey key);
[[nodiscard]] std::string describe_declaration_conflict(ReductionKey key);

}  // namespace nudge
