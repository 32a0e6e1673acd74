// Compresses the chunks of records where that saves more time than it takes. See journal/compression.md.
#pragma once

#include <atomic>
#include <functional>
#include <map>
#include <optional>
#include <shared_mutex>

#include "nudge/core.h"
#include "platform/platform.h"
#include "storage/chunk_codec.h"

namespace nudge {

class BufferPacker;

using BlockLayoutFunction = std::function<BlockLayout(BlockId)>;

/// The core time that the 3 copies of one byte cost. A link's CPU time always counts. A disk and link threads work
/// beside the computation, so their elapsed time counts only as far as recent commits have held that up.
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
  double wait_weight_ = 0;
};

/// Tries every difference order and codec on a sample of each block's chunks. The other chunks get the order that gains
/// most, with bit packing or the best codec for each byte plane, or stay as they are. Thread-safe.
class RecordCompressor {
 public:
  explicit RecordCompressor(BlockLayoutFunction get_block_layout) : get_block_layout_(std::move(get_block_layout)) {}
  explicit RecordCompressor(const Application& application)
      : RecordCompressor(std::bind_front(&Application::get_block_layout, &application)) {}

  void set_stored_byte_seconds(double seconds);
  /// If a chunk of a block is compressed, `record` no longer shares that block with its patch.
  void compress_record(PatchRecord& record);

 private:
  /// Sums over the samples, in which older ones weigh less.
  struct CodecTotals {
    std::array<double, kBytePlaneCount> saved_bytes{};
    double cpu_seconds = 0;
  };
  static constexpr std::array kCodecs{PlaneCodec::kNone, PlaneCodec::kLz4, PlaneCodec::kZstd};
  struct OrderTotals {
    std::array<CodecTotals, kCodecs.size()> planes;  ///< By codec.
    double packing_saved_bytes = 0;
    double packing_cpu_seconds = 0;
  };
  struct BlockStatistics {
    std::atomic<std::uint64_t> chunk_count = 0;
    std::atomic<std::uint64_t> next_sample_index = 0;
    std::array<OrderTotals, kMaxDifferenceOrder + 1> totals;
    std::optional<ChunkEncoding> encoding;
  };

  void compress_block(std::span<Chunk> chunks, BlockId block, BufferPacker& packer);
  /// Returns no bytes if the chunk is to be stored as it is.
  [[nodiscard]] Buffer create_frame(const Chunk& chunk, BlockId block, std::uint64_t chunk_index);
  /// Holds `guard` on return.
  [[nodiscard]] BlockStatistics& get_statistics(BlockId block, std::shared_lock<std::shared_mutex>& guard);
  void sample_encodings(const Chunk& chunk, const ChunkLayout& layout, BlockStatistics& statistics);
  void choose_encoding(BlockStatistics& statistics) const;

  BlockLayoutFunction get_block_layout_;
  std::shared_mutex mutex_;  ///< Only samples and commits exclude the workers.
  double stored_byte_seconds_ = 0;
  std::map<BlockId, BlockStatistics> statistics_;
};

}  // namespace nudge
