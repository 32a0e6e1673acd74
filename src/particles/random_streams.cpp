#include "particles/random_streams.h"

#include <Random123/philox.h>

#ifdef __x86_64__
#include <immintrin.h>
#endif

#include <cstring>

namespace nudge::mesh {

#ifdef __x86_64__
namespace {

using WordVector [[gnu::vector_size(64)]] = std::uint64_t;
constexpr std::size_t kWordsPerVector = sizeof(WordVector) / sizeof(std::uint64_t);
constexpr std::uint64_t kLowHalfMask = 0xffffffff;

/// The products of the low halves.
[[gnu::target("avx512f"), gnu::always_inline]] inline WordVector multiply_halves(WordVector left, std::uint64_t right) {
  // NOLINTNEXTLINE(portability-simd-intrinsics): g++ 12 does not derive this instruction from a masked product.
  return WordVector(_mm512_maskz_mul_epu32(0xff, __m512i(left), __m512i(WordVector{} + right)));
}

/// Returns the high words of the products, and leaves the low ones in `values`.
[[gnu::target("avx512f"), gnu::always_inline]] inline WordVector multiply_words(WordVector& values,
                                                                                std::uint64_t factor) {
  const WordVector upper_values = values >> 32U;
  const WordVector low = multiply_halves(values, factor);
  const WordVector first_middle = multiply_halves(upper_values, factor) + (low >> 32U);
  const WordVector second_middle = multiply_halves(values, factor >> 32U) + (first_middle & kLowHalfMask);
  values = second_middle << 32U | (low & kLowHalfMask);
  return multiply_halves(upper_values, factor >> 32U) + (first_middle >> 32U) + (second_middle >> 32U);
}

}  // namespace

bool detail::ParticleStreams::can_generate_batch() { return __builtin_cpu_supports("avx512f") != 0; }

[[gnu::target("avx512f")]] void detail::ParticleStreams::generate_batch() {
  // Several vectors at once hide the latency of a round.
  constexpr std::size_t kVectorCount = kBatchSize / kWordsPerVector;
  WordVector counters[kVectorCount][4];
#pragma GCC unroll 4
  for (std::size_t index = 0; index < kVectorCount; ++index) {
    std::memcpy(&counters[index][0], &words_[0][index * kWordsPerVector], sizeof(WordVector));
    counters[index][1] = WordVector{} + stream_.counter_[1];
    counters[index][2] = WordVector{} + stream_.counter_[2];
    counters[index][3] = WordVector{};
  }
  RandomStream::Key key = stream_.key_;
  for (unsigned round = 0; round < r123::Philox4x64::rounds; ++round) {
#pragma GCC unroll 4
    for (auto& counter : counters) {
      const WordVector first_word = multiply_words(counter[2], PHILOX_M4x64_1) ^ counter[1] ^ key[0];
      const WordVector third_word = multiply_words(counter[0], PHILOX_M4x64_0) ^ counter[3] ^ key[1];
      counter[3] = counter[0];
      counter[1] = counter[2];
      counter[0] = first_word;
      counter[2] = third_word;
    }
    key = {key[0] + PHILOX_W64_0, key[1] + PHILOX_W64_1};
  }
#pragma GCC unroll 16
  for (std::size_t index = 0; index < 4 * kVectorCount; ++index)
    std::memcpy(&words_[index % 4][index / 4 * kWordsPerVector], &counters[index / 4][index % 4], sizeof(WordVector));
}
#else
bool detail::ParticleStreams::can_generate_batch() { return false; }
void detail::ParticleStreams::generate_batch() {}
#endif

void RandomStream::generate_words() {
  const r123::Philox4x64::ctr_type words =
      r123::Philox4x64()({{counter_[0], counter_[1], counter_[2], counter_[3]}}, {{key_[0], key_[1]}});
  words_ = {words[0], words[1], words[2], words[3]};
  ++counter_[3];
  used_count_ = 0;
}

RandomStream create_random_stream(const PatchStage& stage, int operation, const SpeciesData& species,
                                  StreamPurpose purpose, std::uint64_t owner, std::uint64_t sequence) {
  std::uint64_t origin = sequence << 8U | species.index;
  origin = (origin << kOperationBitCount | operation) << 2U | static_cast<std::uint64_t>(purpose);
  // A particle that changes its level in a subcycle meets each substep number again, but each time only once.
  const std::uint64_t execution = std::uint64_t{stage.get_cursor().branch_count} << 32U | stage.get_substep_time();
  return {{species.seed, origin}, {owner, stage.step.value, execution}};
}

}  // namespace nudge::mesh
