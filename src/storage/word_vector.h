// The vectors on which the codec's loops work.
#pragma once

#include <cstddef>
#include <cstdint>

// Compiles a function a second time, for processors with AVX2. ThreadSanitizer is not yet initialized when the loader
// selects a clone.
#if defined(__x86_64__) && !defined(__clang__) && !defined(__SANITIZE_THREAD__)
#define NUDGE_AVX2_CLONE [[gnu::target_clones("arch=x86-64-v3", "default"), gnu::optimize("vect-cost-model=dynamic")]]
#else
#define NUDGE_AVX2_CLONE
#endif

namespace nudge {

inline constexpr std::size_t kVectorWordCount = 4;

/// Never pass it by value, because its calling convention differs between the clones.
using WordVector [[gnu::vector_size(kVectorWordCount * sizeof(std::uint64_t))]] = std::uint64_t;

/// A view of bytes of any type, at any address.
struct [[gnu::packed, gnu::may_alias]] StoredVector {
  WordVector words;
};

}  // namespace nudge
