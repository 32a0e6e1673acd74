// Compresses the chunks of new records where that saves more time than it takes. See journal/compression.md.
#pragma once

#include <map>
#include <mutex>
#include <optional>

#include "nudge/core.h"
#include "platform/platform.h"
#include "storage/chunk_codec.h"

namespace nudge {

/// The core time that the 3 copies of one byte cost, on the links and on the disks.
[[nodiscard]] double estimate_stored_byte_seconds(const Platform& platform);

/// Tries every codec on a sample of each block's chunks, and uses the best one, or none, for the others. Thread-safe.
class RecordCompressor {
 public:
  explicit RecordCompressor(const Application& application) : application_(application) {}

  void set_stored_byte_seconds(double seconds);
  /// Call without the node lock. A compressed chunk no longer shares its patch's block.
  void compress_record(PatchRecord& record);

 private:
  /// Sums over the samples, in which older ones weigh less.
  struct CodecTotals {
    double saved_bytes = 0;
    double cpu_seconds = 0;
  };
  struct BlockStatistics {
    std::uint64_t chunk_count = 0;
    std::array<CodecTotals, kChunkCodecs.size()> totals;
  };

  /// Returns no bytes if the chunk is to be stored as it is.
  [[nodiscard]] Buffer create_frame(const Chunk& chunk, BlockId block);
  /// Returns the smallest frame.
  [[nodiscard]] Buffer sample_codecs(const Chunk& chunk, BlockId block);
  [[nodiscard]] std::optional<ChunkCodec> choose_codec(const BlockStatistics& statistics) const;
  [[nodiscard]] DifferenceStrides choose_strides(BlockId block) const;

  const Application& application_;
  std::mutex mutex_;
  double stored_byte_seconds_ = 0;
  std::map<BlockId, BlockStatistics> statistics_;
};

}  // namespace nudge
