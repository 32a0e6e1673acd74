// Seeded choices that are the same with every standard library.
#pragma once

#include <cmath>
#include <cstdint>
#include <iterator>

#include "base/hash.h"
#include "base/ids.h"

namespace nudge {

/// SplitMix64.
class SeededRandom {
 public:
  explicit SeededRandom(std::uint64_t seed) : state_(mix_bits(seed)) {}

  std::uint64_t draw_bits() { return mix_bits(state_ += 0x9e3779b97f4a7c15ULL); }
  /// In [0, count). `count` is positive.
  std::uint64_t draw_index(std::uint64_t count) { return draw_bits() % count; }
  /// In [minimum, maximum].
  std::uint64_t draw_integer(std::uint64_t minimum, std::uint64_t maximum) {
    return minimum + draw_index(maximum - minimum + 1);
  }
  /// In [0, 1).
  double draw_fraction() { return static_cast<double>(draw_bits() >> 11U) * 0x1p-53; }
  /// With mean 1.
  double draw_exponential() { return -std::log(1 - draw_fraction()); }
  bool draw_boolean(double probability) { return probability > 0 && draw_fraction() < probability; }
  /// In [0, maximum].
  Duration draw_duration(Duration maximum) { return Duration(draw_integer(0, maximum.count())); }
  /// In [minimum, maximum]. `minimum` is positive.
  Duration draw_log_uniform(Duration minimum, Duration maximum) {
    return from_seconds(to_seconds(minimum) * std::pow(to_seconds(maximum) / to_seconds(minimum), draw_fraction()));
  }
  template <typename Range>
  auto draw_element(const Range& range) {
    return *std::next(std::begin(range), draw_index(std::size(range)));
  }

 private:
  std::uint64_t state_;
};

}  // namespace nudge
