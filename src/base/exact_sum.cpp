#include "base/exact_sum.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>
#include <limits>

namespace nudge {
namespace {

__extension__ using Uint128 = unsigned __int128;

constexpr int kDigitBits = 32;
constexpr std::int64_t kDigitMask = 0xffffffff;
constexpr int kFractionBits = 52;
/// The range of double takes 66 digits, and the others take the carries of 2^64 terms.
constexpr std::size_t kMaxDigitCount = 68;
constexpr std::size_t kElementsPerBlock = 64;

/// A packed element is this header and its 32-bit digits in two's complement, the lowest first.
struct PackedHeader {
  std::uint16_t first_index : 7;
  std::uint16_t digit_count : 7;
  std::uint16_t infinities : 2;
};
constexpr std::size_t kMaxPackedBytes = sizeof(PackedHeader) + kMaxDigitCount * sizeof(std::uint32_t);
constexpr unsigned kPositiveInfinity = 1;
constexpr unsigned kNegativeInfinity = 2;
constexpr unsigned kNotANumber = kPositiveInfinity | kNegativeInfinity;

template <typename T>
T take_value(ConstBytes& bytes) {
  if (bytes.size() < sizeof(T)) throw_error("malformed data: an element of an exact sum is truncated");
  T value{};
  std::memcpy(&value, bytes.data(), sizeof(T));
  bytes = bytes.subspan(sizeof(T));
  return value;
}

template <typename T>
std::byte* put_value(const T& value, std::byte* output) {
  std::memcpy(output, &value, sizeof(T));
  return output + sizeof(T);
}

/// Rounds `value` * 2^(`offset` - 1074) to nearest even, whatever the floating-point mode. `value` is below 2^96.
double round_magnitude(Uint128 value, std::size_t offset) {
  if (value == 0) return 0;
  const auto high_bits = static_cast<std::uint64_t>(value >> kDigitBits);
  const std::size_t width =
      high_bits != 0 ? kDigitBits + std::bit_width(high_bits) : std::bit_width(static_cast<std::uint64_t>(value));
  constexpr std::size_t kSignificandBits = kFractionBits + 1;
  const std::uint64_t shift = std::max(offset + width, kSignificandBits) - kSignificandBits;
  if (shift <= offset) {
    value <<= offset - shift;
  } else {
    const std::size_t dropped_count = shift - offset;
    value = (value + (Uint128{1} << (dropped_count - 1)) - 1 + (value >> dropped_count & 1U)) >> dropped_count;
  }
  constexpr auto kInfinityBits = std::bit_cast<std::uint64_t>(std::numeric_limits<double>::infinity());
  return std::bit_cast<double>(std::min((shift << kFractionBits) + static_cast<std::uint64_t>(value), kInfinityBits));
}

/// One element, unpacked.
class Accumulator {  // NOLINT(cppcoreguidelines-pro-type-member-init): extend_range initializes the digits in use.
 public:
  void add_term(double term) {
    if (!std::isfinite(term)) {
      const unsigned infinity = std::signbit(term) ? kNegativeInfinity : kPositiveInfinity;
      infinities_ |= std::isnan(term) ? kNotANumber : infinity;
      return;
    }
    const auto bits = std::bit_cast<std::uint64_t>(std::abs(term));
    if (bits == 0) return;
    const std::uint64_t biased_exponent = bits >> kFractionBits;
    const std::uint64_t shift = std::max<std::uint64_t>(biased_exponent, 1) - 1;
    const std::uint64_t significand = bits - (shift << kFractionBits);
    std::size_t index = shift / kDigitBits;
    extend_range(index, index + 3);
    for (Uint128 rest = Uint128{significand} << (shift % kDigitBits); rest != 0; rest >>= kDigitBits, ++index) {
      const auto digit = static_cast<std::int64_t>(rest & kDigitMask);
      digits_[index] += std::signbit(term) ? -digit : digit;
    }
  }

  /// Adds the first element of `bytes`, if there is one, and removes it from them. Throws Error if it is malformed.
  void add_packed(ConstBytes& bytes) {
    if (bytes.empty()) return;
    const auto header = take_value<PackedHeader>(bytes);
    infinities_ |= header.infinities;
    if (header.digit_count == 0) return;
    const std::size_t end = header.first_index + header.digit_count;
    if (end > kMaxDigitCount) throw_error("malformed data: an exact sum has {} digits, over {}", end, kMaxDigitCount);
    extend_range(header.first_index, end);
    for (std::size_t index = header.first_index; index + 1 < end; ++index)
      digits_[index] += take_value<std::uint32_t>(bytes);
    digits_[end - 1] += take_value<std::int32_t>(bytes);
  }

  /// Returns the end of the written bytes.
  std::byte* pack_into(std::byte* output) {
    normalize_digits();
    output = put_value(PackedHeader{static_cast<std::uint16_t>(begin_), static_cast<std::uint16_t>(end_ - begin_),
                                    static_cast<std::uint16_t>(infinities_)},
                       output);
    for (std::size_t index = begin_; index < end_; ++index)
      output = put_value(static_cast<std::uint32_t>(digits_[index]), output);
    return output;
  }

  double round_to_double() {
    using Limits = std::numeric_limits<double>;
    if (infinities_ == kNotANumber) return Limits::quiet_NaN();
    if (infinities_ != 0) return infinities_ == kPositiveInfinity ? Limits::infinity() : -Limits::infinity();
    normalize_digits();
    const bool is_negative = begin_ < end_ && digits_[end_ - 1] < 0;
    if (is_negative) {
      for (std::size_t index = begin_; index < end_; ++index) digits_[index] = -digits_[index];
      normalize_digits();
    }
    while (begin_ < end_ && digits_[end_ - 1] == 0) --end_;

    // Three digits hold at least 65 significant bits, so a sticky lowest bit gives the correct rounding.
    Uint128 leading_bits = 0;
    for (int count = 0; count < 3 && begin_ < end_; ++count)
      leading_bits = leading_bits << kDigitBits | static_cast<std::uint64_t>(digits_[--end_]);
    if (begin_ < end_) leading_bits |= 1U;
    const double magnitude = round_magnitude(leading_bits, kDigitBits * end_);
    return is_negative ? -magnitude : magnitude;
  }

 private:
  void extend_range(std::size_t begin, std::size_t end) {
    if (begin_ == end_) begin_ = end_ = begin;
    while (begin_ > begin) digits_[--begin_] = 0;
    while (end_ < end) digits_[end_++] = 0;
  }

  /// Gives the shortest range in which the highest digit is in [-2^31, 2^31), and the others are in [0, 2^32).
  void normalize_digits() {
    if (begin_ == end_) return;
    extend_range(begin_, std::min(end_ + 1, kMaxDigitCount));
    for (std::size_t index = begin_; index + 1 < end_; ++index) {
      digits_[index + 1] += digits_[index] >> kDigitBits;
      digits_[index] &= kDigitMask;
    }
    while (begin_ < end_ && digits_[begin_] == 0) ++begin_;
    for (; end_ - begin_ > 1; --end_) {
      const std::int64_t signed_digit = static_cast<std::int32_t>(digits_[end_ - 2]);
      if (digits_[end_ - 1] != signed_digit >> kDigitBits) break;
      digits_[end_ - 2] = signed_digit;
    }
  }

  /// digits_[i] has the weight 2^(32 * i - 1074). Only those from `begin_` to before `end_` are in use.
  std::array<std::int64_t, kMaxDigitCount> digits_;
  std::size_t begin_ = 0;
  std::size_t end_ = 0;
  unsigned infinities_ = 0;
};

/// Returns the sum of two packed blocks and of `terms`.
Buffer add_blocks(ConstBytes left, ConstBytes right, std::span<const double> terms) {
  std::array<std::byte, kElementsPerBlock * kMaxPackedBytes> bytes;  // NOLINT(cppcoreguidelines-pro-type-member-init)
  std::byte* end = bytes.data();
  for (std::size_t index = 0; index < terms.size() || !left.empty() || !right.empty(); ++index) {
    Accumulator accumulator;
    accumulator.add_packed(left);
    accumulator.add_packed(right);
    if (index < terms.size()) accumulator.add_term(terms[index]);
    end = accumulator.pack_into(end);
  }
  return Buffer::copy_from({bytes.data(), end});
}

}  // namespace

void ExactSum::add_terms(std::span<const double> terms) {
  for (std::size_t index = 0; !terms.empty(); ++index) {
    if (index == blocks_.size()) blocks_.emplace_back();
    const std::size_t count = std::min(terms.size(), kElementsPerBlock);
    blocks_[index] = add_blocks(blocks_[index].get_bytes(), {}, terms.first(count));
    terms = terms.subspan(count);
  }
}

void ExactSum::merge_sum(const ExactSum& other) {
  for (std::size_t index = 0; index < other.blocks_.size(); ++index) {
    if (index == blocks_.size()) {
      blocks_.push_back(other.blocks_[index]);
    } else {
      blocks_[index] = add_blocks(blocks_[index].get_bytes(), other.blocks_[index].get_bytes(), {});
    }
  }
}

std::vector<double> ExactSum::round_to_doubles() const {
  std::vector<double> values;
  if (blocks_.size() > 1) values.reserve(blocks_.size() * kElementsPerBlock);
  for (const Buffer& block : blocks_) {
    for (ConstBytes bytes = block.get_bytes(); !bytes.empty();) {
      Accumulator accumulator;
      accumulator.add_packed(bytes);
      values.push_back(accumulator.round_to_double());
    }
  }
  return values;
}

void ExactSum::load(Decoder& decoder) {
  decoder(blocks_);
  for (const Buffer& block : blocks_) {
    ConstBytes bytes = block.get_bytes();
    for (std::size_t count = 0; !bytes.empty(); ++count) {
      if (count == kElementsPerBlock)
        throw_error("malformed data: a block of an exact sum has over {} elements", count);
      Accumulator accumulator;
      accumulator.add_packed(bytes);
    }
  }
}

}  // namespace nudge
