#include "base/patch_record.h"

#include <absl/container/inlined_vector.h>

namespace nudge {

Token compute_initial_token(std::uint64_t index, std::uint64_t count) {
  const auto get_prefix_sum = [count](std::uint64_t end) {
    if (end == 0) return Token{};
    return end == count ? kTotalToken : hash_bytes({}, end);
  };
  Token token = get_prefix_sum(index + 1);
  return token -= get_prefix_sum(index);
}

Token compute_continued_token(const Token& token, const Hash128& record_hash, const Hash128& step_digest) {
  constexpr std::uint64_t kInverseTotal = 0xf1de83e19937733dULL;
  static_assert(kInverseTotal * kTotalToken.low == 1);
  // Over a step, record_hash.low sums to step_digest.low, and token.low * kInverseTotal to 1.
  return {token.high + record_hash.low - token.low * kInverseTotal * step_digest.low, token.low};
}

Hash128 compute_patch_hash(const PatchRecord& record) {
  const Hash128 descriptor_hash = hash_bytes(record.descriptor.get_bytes());
  absl::InlinedVector<std::uint64_t, 32> words{record.patch.value, descriptor_hash.high, descriptor_hash.low,
                                               record.block_sizes.size()};
  words.insert(words.end(), record.block_sizes.begin(), record.block_sizes.end());
  for (const Chunk& chunk : record.chunks) words.insert(words.end(), {chunk.hash.high, chunk.hash.low});
  return hash_bytes(std::as_bytes(std::span(words.data(), words.size())));
}

std::vector<std::vector<std::byte>> join_blocks(const PatchRecord& record) {
  std::vector<std::vector<std::byte>> blocks;
  auto chunk = record.chunks.begin();
  for (const std::uint64_t size_bytes : record.block_sizes) {
    std::vector<std::byte>& block = blocks.emplace_back();
    block.reserve(size_bytes);
    for (std::uint64_t index = 0; index < count_chunks(size_bytes); ++index, ++chunk) {
      block.insert(block.end(), chunk->data.get_bytes().begin(), chunk->data.get_bytes().end());
    }
  }
  return blocks;
}

BufferChain encode_raw_export(const PatchRecord& record) {
  BufferChain chain = encode(record.patch, record.descriptor, record.block_sizes);
  for (const Chunk& chunk : record.chunks) {
    NUDGE_CHECK(!chunk.data.empty());
    chain.push_back(chunk.data);
  }
  return chain;
}

}  // namespace nudge
