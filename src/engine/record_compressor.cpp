#include "engine/record_compressor.h"

#include "platform/cpu_clock.h"
#include "scheduler/cost_function.h"
#include "storage/segment_format.h"

namespace nudge {
namespace {

/// A frame's header and the fixed time of a codec outweigh the gain on a smaller chunk.
constexpr std::uint64_t kMinCompressedChunkBytes = 1024;
/// A prime, so that the samples fall on all chunks of a block.
constexpr std::uint64_t kChunksPerSample = 127;
/// About this many samples of a block decide. Its first chunks are all sampled.
constexpr std::uint64_t kDecidingSampleCount = 16;
/// What the simulator charges, by codec.
constexpr std::array<std::uint64_t, kChunkCodecs.size()> kSimulatedNanosecondsPerByte{1, 2};

struct TimedFrame {
  Buffer frame;
  Duration cpu_time;
};

TimedFrame compress_and_measure(const Chunk& chunk, ChunkCodec codec, const DifferenceStrides& strides) {
  const Duration start_time = read_cpu_clock(CLOCK_THREAD_CPUTIME_ID);
  Buffer frame = compress_chunk(chunk.data.get_bytes(), chunk.hash, codec, strides);
  const Duration simulated_time(chunk.data.size() * kSimulatedNanosecondsPerByte.at(static_cast<std::size_t>(codec)));
  if (charge_simulated_time(simulated_time)) return {std::move(frame), simulated_time};
  return {std::move(frame), read_cpu_clock(CLOCK_THREAD_CPUTIME_ID) - start_time};
}

}  // namespace

double estimate_stored_byte_seconds(const Platform& platform) {
  const std::size_t worker_count = platform.executor.get_worker_count();
  const CostFunction cost_function(platform.network.get_link_estimate(), worker_count);
  return static_cast<double>(worker_count) * (cost_function.estimate_seconds({.stored_bytes = 1}) +
                                              kReplicaCount * platform.disk.get_write_seconds_per_byte());
}

void RecordCompressor::set_stored_byte_seconds(double seconds) {
  const std::lock_guard guard(mutex_);
  stored_byte_seconds_ = seconds;
}

void RecordCompressor::compress_record(PatchRecord& record) {
  auto chunk = record.chunks.begin();
  for (BlockId block = 0; block < record.block_sizes.size(); ++block) {
    for (std::uint64_t index = 0; index < count_chunks(record.block_sizes[block]); ++index, ++chunk) {
      NUDGE_CHECK(!chunk->is_compressed);
      if (chunk->data.size() < kMinCompressedChunkBytes) continue;
      Buffer frame = create_frame(*chunk, block);
      chunk->is_compressed = !frame.empty();
      if (chunk->is_compressed) chunk->data = std::move(frame);
    }
  }
}

Buffer RecordCompressor::create_frame(const Chunk& chunk, BlockId block) {
  std::unique_lock guard(mutex_);
  BlockStatistics& statistics = statistics_[block];
  const std::uint64_t chunk_index = statistics.chunk_count++;
  const std::optional<ChunkCodec> codec = choose_codec(statistics);
  guard.unlock();
  if (chunk_index < kDecidingSampleCount || chunk_index % kChunksPerSample == 0) return sample_codecs(chunk, block);
  return codec ? compress_and_measure(chunk, *codec, choose_strides(block)).frame : Buffer();
}

Buffer RecordCompressor::sample_codecs(const Chunk& chunk, BlockId block) {
  Buffer smallest_frame;
  for (std::size_t index = 0; index < kChunkCodecs.size(); ++index) {
    const auto [frame, cpu_time] = compress_and_measure(chunk, kChunkCodecs[index], choose_strides(block));
    const std::uint64_t saved_bytes = frame.empty() ? 0 : chunk.data.size() - frame.size();
    if (smallest_frame.empty() || (saved_bytes > 0 && frame.size() < smallest_frame.size())) smallest_frame = frame;

    constexpr double kDecay = 1 - 1.0 / kDecidingSampleCount;
    const std::lock_guard guard(mutex_);
    CodecTotals& totals = statistics_[block].totals[index];
    totals = {kDecay * totals.saved_bytes + static_cast<double>(saved_bytes),
              kDecay * totals.cpu_seconds + to_seconds(cpu_time)};
  }
  return smallest_frame;
}

std::optional<ChunkCodec> RecordCompressor::choose_codec(const BlockStatistics& statistics) const {
  std::optional<ChunkCodec> best_codec;
  double best_gain_seconds = 0;
  for (std::size_t index = 0; index < kChunkCodecs.size(); ++index) {
    const CodecTotals& totals = statistics.totals[index];
    const double gain_seconds = totals.saved_bytes * stored_byte_seconds_ - totals.cpu_seconds;
    if (gain_seconds <= best_gain_seconds) continue;
    best_gain_seconds = gain_seconds;
    best_codec = kChunkCodecs[index];
  }
  return best_codec;
}

DifferenceStrides RecordCompressor::choose_strides(BlockId block) const {
  const auto limit_stride = [](std::uint64_t stride) {
    return static_cast<std::uint16_t>(stride < kChunkSizeBytes / sizeof(double) ? stride : 0);
  };
  const BlockLayout layout = application_.get_block_layout(block);
  const std::uint16_t row_stride = limit_stride(layout.row_stride);
  const std::uint16_t plane_stride = limit_stride(layout.plane_stride);
  // Second differences along each axis gave smaller frames than first or third ones.
  return {1, 1, row_stride, row_stride, plane_stride, plane_stride};
}

}  // namespace nudge
