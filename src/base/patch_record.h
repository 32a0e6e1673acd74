// A patch's state after one step, as it is hashed, stored and exported.
#pragma once

#include <algorithm>
#include <cstdint>
#include <vector>

#include "base/buffer.h"
#include "base/codec.h"
#include "base/hash.h"
#include "base/ids.h"

namespace nudge {

/// Blocks are hashed and stored in chunks of this size; the last chunk of a block may be shorter.
inline constexpr std::uint64_t kChunkSizeBytes = 64 * 1024;

[[nodiscard]] constexpr std::uint64_t count_chunks(std::uint64_t size_bytes) {
  return (size_bytes + kChunkSizeBytes - 1) / kChunkSizeBytes;
}

[[nodiscard]] constexpr ConstBytes get_chunk_bytes(ConstBytes block, std::uint64_t chunk_index) {
  const std::uint64_t offset = chunk_index * kChunkSizeBytes;
  return block.subspan(offset, std::min(kChunkSizeBytes, block.size() - offset));
}

/// A chunk's hash and serial. Chunks with equal keys are equal; an equal hash alone proves nothing.
using ChunkKey = std::pair<Hash128, std::uint64_t>;

struct Chunk {
  Hash128 hash;  ///< hash_bytes of the content.
  Buffer data;   ///< Empty if the chunk is unchanged since this node's previous record of the patch or its parent.
  /// Numbers the hashed contents within one process, so it is not encoded. Zero in a decoded chunk.
  std::uint64_t serial = 0;
  /// `data` is a frame of compress_chunk. Only on the way to a segment, so it is not encoded.
  bool is_compressed = false;

  [[nodiscard]] ChunkKey get_key() const { return {hash, serial}; }
  NUDGE_FIELDS(hash, data)
};

struct PatchRecord {
  Step step;
  PatchId patch;
  Token token;
  Buffer descriptor;
  std::vector<std::uint64_t> block_sizes;  ///< By BlockId, without trailing empty blocks.
  std::vector<Chunk> chunks;               ///< Of all blocks, in order.
  Hash128 hash;                            ///< compute_patch_hash of the fields above.
  NUDGE_FIELDS(step, patch, token, descriptor, block_sizes, chunks, hash)
};

/// The tokens of the `count` initial patches sum to kTotalToken. Only that of the last one depends on `count`.
[[nodiscard]] Token compute_initial_token(std::uint64_t index, std::uint64_t count);
/// The token with which a record enters a run that continues its step. Stored tokens may be zero or cancel each other,
/// so this adds a pseudorandom term to the high word. The terms of all records sum to 0, and the low word is unchanged.
[[nodiscard]] Token compute_continued_token(const Token& token, const Hash128& record_hash, const Hash128& step_digest);

/// Hashes the patch id, descriptor, block sizes and chunk hashes. A step's digest is the sum over its patches.
[[nodiscard]] Hash128 compute_patch_hash(const PatchRecord& record);

/// Copies the chunks into one array per block. Every chunk must have its data.
[[nodiscard]] std::vector<std::vector<std::byte>> join_blocks(const PatchRecord& record);

/// The record's part of a raw export: patch id, descriptor size, descriptor, block count, block sizes, block bytes.
/// All numbers are 64-bit little-endian. Every chunk must have its data.
[[nodiscard]] BufferChain encode_raw_export(const PatchRecord& record);

}  // namespace nudge
