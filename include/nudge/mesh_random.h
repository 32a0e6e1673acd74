// Counter-based random numbers, which depend on neither the placement nor the order of tasks.
#pragma once

#include <array>
#include <cmath>
#include <cstdint>
#include <numbers>
#include <span>

namespace nudge::mesh {

namespace detail {
class ParticleStreams;
}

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
  friend class detail::ParticleStreams;

  void generate_words();

  Key key_;
  std::array<std::uint64_t, 4> counter_;
  std::array<std::uint64_t, 4> words_{};
  std::size_t used_count_ = words_.size();
};

namespace detail {

/// Restarts one stream for each particle of a loop. While the particles draw numbers, it computes their first four
/// words in vectors, which changes no number. See journal/particles.md.
class ParticleStreams {
 public:
  static constexpr std::size_t kBatchSize = 32;

  explicit ParticleStreams(RandomStream& stream) : stream_(stream) {}

  /// Call it for each `index` in ascending order, from 0.
  template <typename Type>
  [[nodiscard, gnu::always_inline]] RandomStream& restart_stream(std::span<const Type> particles, std::size_t index) {
    const std::size_t lane = index % kBatchSize;
    if (lane == 0) {
      const bool has_drawn = index == 0 || (stream_.counter_[3] > 0 && stream_.used_count_ > 0);
      has_batch_ = has_drawn && particles.size() - index >= kBatchSize && can_generate_batch();
      for (std::size_t offset = 0; has_batch_ && offset < kBatchSize; ++offset)
        words_[0][offset] = particles[index + offset].id;
      if (has_batch_) generate_batch();
    }
    stream_.restart(particles[index].id);
    if (has_batch_) {
      stream_.words_ = {words_[0][lane], words_[1][lane], words_[2][lane], words_[3][lane]};
      stream_.counter_[3] = 1;
      stream_.used_count_ = 0;
    }
    return stream_;
  }

 private:
  /// False on a processor without AVX-512.
  [[nodiscard]] static bool can_generate_batch();
  /// Replaces the ids in words_[0] by the words of their streams.
  void generate_batch();

  std::array<std::array<std::uint64_t, kBatchSize>, 4> words_;
  RandomStream& stream_;
  bool has_batch_ = false;
};

}  // namespace detail

}  // namespace nudge::mesh
