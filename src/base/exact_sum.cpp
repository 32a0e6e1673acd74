#include "base/exact_sum.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <limits>

namespace nudge {
namespace {

__extension__ using Uint128 = unsigned __int128;

constexpr int kDigitBits = 32;
constexpr std::int64_t kDigitMask = 0xffffffff;
constexpr int kFractionBits = 52;
constexpr int kLowestExponent = -1074;

/// Brings every digit into [0, 2^32) and returns the carry out of the highest: -1 for a negative number.
std::int64_t propagate_carries(std::vector<std::int64_t>& digits) {
  std::int64_t carry = 0;
  for (std::int64_t& digit : digits) {
    digit += carry;
    carry = digit >> kDigitBits;
    digit &= kDigitMask;
  }
  return carry;
}

}  // namespace

void ExactSum::add_term(double term) {
  if (!std::isfinite(term)) {
    non_finite_sum_ += term;
    return;
  }
  const auto bits = std::bit_cast<std::uint64_t>(std::abs(term));
  const std::uint64_t biased_exponent = bits >> kFractionBits;
  const std::uint64_t shift = std::max<std::uint64_t>(biased_exponent, 1) - 1;
  const std::uint64_t significand = bits - (shift << kFractionBits);
  std::size_t index = shift / kDigitBits;
  for (Uint128 rest = Uint128{significand} << (shift % kDigitBits); rest != 0; rest >>= kDigitBits, ++index) {
    const auto digit = static_cast<std::int64_t>(rest & kDigitMask);
    add_digit(index, term < 0 ? -digit : digit);
  }
}

void ExactSum::merge_sum(const ExactSum& other) {
  non_finite_sum_ += other.non_finite_sum_;
  for (std::size_t i = 0; i < other.digits_.size(); ++i) add_digit(other.first_index_ + i, other.digits_[i]);
}

double ExactSum::round_to_double() const {
  if (std::isnan(non_finite_sum_)) return std::numeric_limits<double>::quiet_NaN();
  if (non_finite_sum_ != 0) return non_finite_sum_;

  std::vector<std::int64_t> digits = digits_;
  digits.resize(digits.size() + 2);
  const bool is_negative = propagate_carries(digits) < 0;
  if (is_negative) {
    for (std::int64_t& digit : digits) digit = -digit;
    propagate_carries(digits);
  }
  while (!digits.empty() && digits.back() == 0) digits.pop_back();

  // Three digits hold at least 65 significant bits, so a sticky lowest bit gives the correct rounding. A subnormal
  // result has at most 52 bits, so the scaling does not round again.
  Uint128 leading_bits = 0;
  for (int count = 0; count < 3 && !digits.empty(); ++count) {
    leading_bits = leading_bits << kDigitBits | static_cast<std::uint64_t>(digits.back());
    digits.pop_back();
  }
  if (std::any_of(digits.begin(), digits.end(), [](std::int64_t digit) { return digit != 0; })) leading_bits |= 1U;
  const int exponent = kDigitBits * static_cast<int>(first_index_ + digits.size()) + kLowestExponent;
  const double magnitude = std::ldexp(static_cast<double>(leading_bits), exponent);
  return is_negative ? -magnitude : magnitude;
}

void ExactSum::add_digit(std::size_t index, std::int64_t digit) {
  if (digits_.empty()) first_index_ = static_cast<std::uint8_t>(index);
  if (index < first_index_) {
    digits_.insert(digits_.begin(), first_index_ - index, 0);
    first_index_ = static_cast<std::uint8_t>(index);
  }
  if (index - first_index_ >= digits_.size()) digits_.resize(index - first_index_ + 1);
  digits_[index - first_index_] += digit;
}

}  // namespace nudge
