#include "base/hash.h"

#include <fmt/format.h>
#include <xxhash.h>
// x86 builds of the library have this header. It redirects the calls to AVX2 or AVX-512 code, with the same results.
#if defined(__x86_64__) && __has_include(<xxh_x86dispatch.h>)
#include <xxh_x86dispatch.h>
#endif

#include <memory>

namespace nudge {
namespace {

Hash128 finish_hash(XXH128_hash_t hash) {
#ifdef __x86_64__
  // xxHash 0.8.1 leaves the upper halves of the vector registers in use, which slows later SSE code fourfold.
  if (__builtin_cpu_supports("avx")) asm volatile("vzeroupper");
#endif
  return {hash.high64, hash.low64};
}

}  // namespace

// Not inlined, so that no caller has a live vector register at the vzeroupper.
[[gnu::noinline]] Hash128 hash_bytes(ConstBytes bytes, std::uint64_t seed) {
  return finish_hash(XXH3_128bits_withSeed(bytes.data(), bytes.size(), seed));
}

[[gnu::noinline]] Hash128 hash_chain(const BufferChain& chain) {
  if (chain.size() == 1) return hash_bytes(chain.front().get_bytes());
  const std::unique_ptr<XXH3_state_t, decltype(&XXH3_freeState)> state(XXH3_createState(), XXH3_freeState);
  if (!state) throw std::bad_alloc();
  XXH3_128bits_reset(state.get());
  for (const Buffer& piece : chain) XXH3_128bits_update(state.get(), piece.data(), piece.size());
  return finish_hash(XXH3_128bits_digest(state.get()));
}

std::string format_hex(const Hash128& hash) { return fmt::format("{:016x}{:016x}", hash.high, hash.low); }

}  // namespace nudge
