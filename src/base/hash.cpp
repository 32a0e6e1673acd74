#include "base/hash.h"

#include <fmt/format.h>
#include <xxhash.h>
// x86 builds of the library have this header. It redirects the calls to AVX2 or AVX-512 code, with the same results.
#if defined(__x86_64__) && __has_include(<xxh_x86dispatch.h>)
#include <xxh_x86dispatch.h>
#endif

namespace nudge {

// Not inlined, so that no caller has a live vector register at the vzeroupper.
[[gnu::noinline]] Hash128 hash_bytes(ConstBytes bytes, std::uint64_t seed) {
  const XXH128_hash_t hash = XXH3_128bits_withSeed(bytes.data(), bytes.size(), seed);
#ifdef __x86_64__
  // xxHash 0.8.1 leaves the upper halves of the vector registers in use, which slows later SSE code fourfold.
  if (__builtin_cpu_supports("avx")) asm volatile("vzeroupper");
#endif
  return {hash.high64, hash.low64};
}

std::string format_hex(const Hash128& hash) { return fmt::format("{:016x}{:016x}", hash.high, hash.low); }

}  // namespace nudge
