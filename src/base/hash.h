// 128-bit hashes, and their order-independent sums.
#pragma once

#include <compare>
#include <cstdint>
#include <string>
#include <utility>

#include "base/buffer.h"
#include "nudge/types.h"

namespace nudge {

/// An integer modulo 2^128.
struct Hash128 {
  std::uint64_t high = 0;
  std::uint64_t low = 0;

  friend constexpr auto operator<=>(const Hash128&, const Hash128&) = default;
  constexpr Hash128& operator+=(const Hash128& other) {
    const std::uint64_t sum = low + other.low;
    high += other.high + (sum < low ? 1 : 0);
    low = sum;
    return *this;
  }
  constexpr Hash128& operator-=(const Hash128& other) {
    high -= other.high + (low < other.low ? 1 : 0);
    low -= other.low;
    return *this;
  }

  template <typename Archive>
  void serialize(Archive& archive) {
    archive(high, low);
  }
  template <typename State>
  friend State AbslHashValue(State state, const Hash128& hash) {  // NOLINT(readability-identifier-naming)
    return State::combine(std::move(state), hash.low);
  }
};

/// A patch's share of the run. A set of patches is a whole step, each patch counted once, exactly when its tokens sum
/// to kTotalToken.
using Token = Hash128;
inline constexpr Token kTotalToken{0x6e75646765746f6bULL, 0x9e3779b97f4a7c15ULL};

/// XXH3-128. It XORs `seed` into an input of 16 bytes, so nearby seeds with nearby inputs collide.
[[nodiscard]] Hash128 hash_bytes(ConstBytes bytes, std::uint64_t seed = 0);
/// As hash_bytes of the concatenated pieces.
[[nodiscard]] Hash128 hash_chain(const BufferChain& chain);
/// 32 hexadecimal digits.
[[nodiscard]] std::string format_hex(const Hash128& hash);

/// The SplitMix64 finalizer: a bijection with good avalanche, for seeded choices.
[[nodiscard]] constexpr std::uint64_t mix_bits(std::uint64_t value) {
  value = (value ^ (value >> 30U)) * 0xbf58476d1ce4e5b9ULL;
  value = (value ^ (value >> 27U)) * 0x94d049bb133111ebULL;
  return value ^ (value >> 31U);
}

}  // namespace nudge
