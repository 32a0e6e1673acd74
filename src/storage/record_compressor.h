// Compresses the chunks of records where that saves more time than it takes. See journal/compression.md.
#pragma once

#include <functional>
#include <map>
#include <mutex>
#include <optional>

#include "nudge/core.h"
#include "platform/platform.h"
#include "storage/chunk_codec.h"

namespace nudge {

using BlockLayoutFunction = std::function<BlockLayout(BlockId)>;

/// The core time that the 3 copies of one byte cost. A link's time always counts. A disk works beside the computation,
/// so its time counts only as far as recent commits have held that up.
class StoredByteCost {
 public:
  /// `was_awaited` if no later step could start without that commit.
  void record_commit(bool was_awaited);
  [[nodiscard]] double estimate_seconds(const LinkEstimate& link, double disk_seconds_per_byte,
                                        std::size_t worker_count) const;
  [[nodiscard]] double estimate_seconds(const Platform& platform) const {
    return estimate_seconds(platform.network.get_link_estimate(), platform.disk.get_write_seconds_per_byte(),
                            platform.executor.get_worker_count());
  }

 private:
  double disk_weight_ = 0;
};

/// Tries every difference order and codec on a sample of each block's chunks. The other chunks get the order that gains
/// most, with the best codec for each byte plane, or stay as they are. Thread-safe.
class RecordCompressor {
 public:
  explicit RecordCompressor(BlockLayoutFunction get_block_layout) : get_block_layout_(std::move(get_block_layout)) {}
  explicit RecordCompressor(const Application& application)
      : RecordCompressor(std::bind_front(&Application::get_block_layout, &application)) {}

  void set_stored_byte_seconds(double seconds);
  /// A compressed chunk no longer shares its patch's block.
  void compress_record(PatchRecord& record);

 private:
  /// Sums over the samples, in which older ones weigh less.
  struct CodecTotals {
    std::array<double, kBytePlaneCount> saved_bytes{};
    double cpu_seconds = 0;
  };
  static constexpr std::array kCodecs{PlaneCodec::kNone, PlaneCodec::kLz4, PlaneCodec::kZstd};
  struct BlockStatistics {
    std::uint64_t chunk_count = 0;
    std::uint64_t next_sample_index = 0;
    std::array<std::array<CodecTotals, kCodecs.size()>, kMaxDifferenceOrder + 1> totals;  ///< By order and codec.
    std::optional<ChunkEncoding> encoding;
  };

  /// Returns no bytes if the chunk is to be stored as it is.
  [[nodiscard]] Buffer create_frame(const Chunk& chunk, BlockId block, std::uint64_t chunk_index);
  void sample_encodings(const Chunk& chunk, const ChunkLayout& layout, BlockStatistics& statistics);
  void choose_encoding(BlockStatistics& statistics) const;

  BlockLayoutFunction get_block_layout_;
  std::mutex mutex_;
  double stored_byte_seconds_ = 0;
  std::map<BlockId, BlockStatistics> statistics_;
};

}  // namespace nudge
