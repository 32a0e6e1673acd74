#include "base/patch_record.h"

#include <absl/container/inlined_vector.h>

namespace nudge {

Hash128 compute_patch_hash(const PatchRecord& record) {
  const Hash128 descriptor_hash = hash_bytes(record.descriptor.get_bytes());
  absl::InlinedVector<std::uint64_t, 32> words{record.patch.value, descriptor_hash.high, descriptor_hash.low,
                                               record.block_sizes.size()};
  words.insert(words.end(), record.block_sizes.begin(), record.block_sizes.end());
  for (const Chunk& chunk : record.chunks) words.insert(words.end(), {chunk.hash.high, chunk.hash.low});
  return hash_bytes(std::as_bytes(std::span(words.data(), words.size())));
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
