// Counter-based random numbers, which depend on neither the placement nor the order of tasks.
#pragma once

#include <array>
#include <cmath>
#include <cstdint>
#include <numbers>

namespace nudge::mesh {

/// Philox4x64-10. It is also a uniform random bit generator, for the distributions of <random>.
class RandomStream {
 public:
  using result_type = std::uint64_t;  // NOLINT(readability-identifier-naming): the standard library needs this name.
  using Key = std::array<std::uint64_t, 2>;
  /// Streams with different keys or positions are independent. The fourth word of the counter numbers the draws.
  using Position = std::array<std::uint64_t, 3>;

  RandomStream(const Key& key, const Position& position)
      : key_(key), counter_{position[0], position[1], position[2], 0} {}
  /// A copy would repeat the numbers of the original.
  RandomStream(const RandomStream&) = delete;
  RandomStream& operator=(const RandomStream&) = delete;

  [[nodiscard]] static constexpr result_type min() { return 0; }
  [[nodiscard]] static constexpr result_type max() { return ~result_type{0}; }
  result_type operator()() {
    if (used_count_ == words_.size()) generate_words();
    return words_[used_count_++];
  }

  /// Strictly between 0 and 1.
  [[nodiscard]] double draw_uniform() {
    return (static_cast<double>(static_cast<std::int64_t>((*this)() >> 12U)) + 0.5) * 0x1p-52;
  }
  /// With mean 0 and variance 1.
  [[nodiscard]] double draw_normal() {
    const double radius = std::sqrt(-2 * std::log(draw_uniform()));
    return radius * std::cos(2 * std::numbers::pi * draw_uniform());
  }

  /// Starts the stream whose position has another `first_word`.
  void restart(std::uint64_t first_word) {
    counter_[0] = first_word;
    counter_[3] = 0;
    used_count_ = words_.size();
  }

 private:
  void generate_words();

  Key key_;
  std::array<std::uint64_t, 4> counter_;
  std::array<std::uint64_t, 4> words_{};
  std::size_t used_count_ = words_.size();
};

}  // namespace nudge::mesh
