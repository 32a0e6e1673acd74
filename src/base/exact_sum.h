// Floating-point sums that do not depend on the order of the terms.
#pragma once

#include <cstdint>
#include <vector>

#include "base/codec.h"

namespace nudge {

/// A fixed-point accumulator that covers the range of double. Exact for up to 2^31 terms in all.
class ExactSum {
 public:
  void add_term(double term);
  void merge_sum(const ExactSum& other);
  /// Rounds once, to nearest even. An exact zero is +0. NaN if a term was NaN or infinities of both signs were added.
  [[nodiscard]] double round_to_double() const;

  NUDGE_FIELDS(first_index_, digits_, non_finite_sum_)

 private:
  void add_digit(std::size_t index, std::int64_t digit);

  /// digits_[i] has the weight 2^(32 * (first_index_ + i) - 1074). Carries are propagated only when rounding.
  std::uint8_t first_index_ = 0;
  std::vector<std::int64_t> digits_;
  double non_finite_sum_ = 0;
};

}  // namespace nudge
