#include "storage/record_compressor.h"

#include <mutex>

#include "base/buffer_packer.h"
#include "platform/cpu_clock.h"
#include "storage/segment_format.h"

namespace nudge {
namespace {

/// A frame's header and the fixed time of a codec outweigh the gain on a smaller chunk.
constexpr std::uint64_t kMinCompressedChunkBytes = 1024;
/// The interval between samples grows to this prime, so that they fall on all chunks of a block. A sample takes as long
/// as compressing 15 chunks.
constexpr std::uint64_t kMaxChunksPerSample = 2039;
/// About this many samples of a block decide.
constexpr std::uint64_t kDecidingSampleCount = 8;
/// What the simulator charges for a byte of a plane, by codec.
constexpr std::array kSimulatedSecondsPerByte{0.4e-9, 1e-9, 2e-9};
constexpr double kSimulatedPackingSecondsPerByte = 0.4e-9;

struct TimedFrame {
  Buffer frame;
  Duration cpu_time;
};

TimedFrame compress_and_measure(const Chunk& chunk, const ChunkEncoding& encoding, const ChunkLayout& layout,
                                bool is_measured) {
  const Duration start_time = is_measured ? read_cpu_clock(CLOCK_THREAD_CPUTIME_ID) : Duration();
  Buffer frame = compress_chunk(chunk.data.get_bytes(), chunk.hash, encoding, layout);
  double word_seconds = 0;
  for (const PlaneCodec codec : encoding.codecs)
    word_seconds += kSimulatedSecondsPerByte.at(static_cast<std::size_t>(codec));
  const double byte_seconds = encoding.is_packed ? kSimulatedPackingSecondsPerByte : word_seconds / kBytePlaneCount;
  const Duration simulated_time = from_seconds(byte_seconds * static_cast<double>(chunk.data.size()));
  if (charge_simulated_time(simulated_time) || !is_measured) return {std::move(frame), simulated_time};
  return {std::move(frame), read_cpu_clock(CLOCK_THREAD_CPUTIME_ID) - start_time};
}

ChunkLayout compute_chunk_layout(const BlockLayout& layout, std::uint64_t chunk_index) {
  constexpr std::uint64_t kWordCount = kChunkSizeBytes / sizeof(double);
  const auto limit_stride = [](std::uint64_t stride) {
    return static_cast<std::uint16_t>(stride < kWordCount ? stride : 0);
  };
  ChunkLayout result{limit_stride(layout.row_stride), limit_stride(layout.plane_stride)};
  result.first_index = chunk_index * kWordCount % std::max<std::uint16_t>({result.row_stride, result.plane_stride, 1});
  return result;
}

}  // namespace

void StoredByteCost::record_commit(bool was_awaited) {
  // Compression may be what ended the waits, so the weight falls slowly.
  constexpr double kWeightPerWait = 0.25;
  constexpr double kWeightDecay = 0.97;
  wait_weight_ = was_awaited ? std::min(1.0, wait_weight_ + kWeightPerWait) : kWeightDecay * wait_weight_;
}

double StoredByteCost::estimate_seconds(const LinkEstimate& link, double disk_seconds_per_byte,
                                        std::size_t worker_count) const {
  const auto core_count = static_cast<double>(worker_count);
  const double link_weight = count_link_threads(worker_count) > 0 ? wait_weight_ : 1;
  // A link sends and receives at the same time.
  const double copy_seconds =
      std::max(2 * link.cpu_seconds_per_byte,
               link.bulk_bytes_per_second > 0 ? link_weight * core_count / link.bulk_bytes_per_second : 0);
  return (kReplicaCount - 1) * copy_seconds + kReplicaCount * wait_weight_ * core_count * disk_seconds_per_byte;
}

void RecordCompressor::set_stored_byte_seconds(double seconds) {
  const std::lock_guard guard(mutex_);
  stored_byte_seconds_ = seconds;
  for (auto& [block, statistics] : statistics_) choose_encoding(statistics);
}

void RecordCompressor::compress_record(PatchRecord& record) {
  BufferPacker packer;
  std::size_t first_index = 0;
  for (BlockId block = 0; block < record.block_sizes.size(); ++block) {
    const std::size_t chunk_count = count_chunks(record.block_sizes[block]);
    compress_block(std::span(record.chunks).subspan(first_index, chunk_count), block, packer);
    first_index += chunk_count;
  }
  packer.finish_packing();
}

void RecordCompressor::compress_block(std::span<Chunk> chunks, BlockId block, BufferPacker& packer) {
  bool has_new_frame = false;
  for (std::size_t index = 0; index < chunks.size(); ++index) {
    Chunk& chunk = chunks[index];
    if (chunk.is_compressed || chunk.data.size() < kMinCompressedChunkBytes) continue;
    Buffer frame = create_frame(chunk, block, index);
    if (frame.empty() || frame.size() >= chunk.data.size()) continue;
    has_new_frame = chunk.is_compressed = true;
    chunk.data = std::move(frame);
    packer.add_buffer(chunk.data);
  }
  if (!has_new_frame) return;
  // One uncompressed chunk would keep the whole block in memory beside the frames, and make the next step copy it.
  for (Chunk& chunk : chunks) {
    if (!chunk.is_compressed) packer.add_buffer(chunk.data);
  }
}

RecordCompressor::BlockStatistics& RecordCompressor::get_statistics(BlockId block,
                                                                    std::shared_lock<std::shared_mutex>& guard) {
  if (const auto found = statistics_.find(block); found != statistics_.end()) return found->second;
  guard.unlock();
  std::unique_lock exclusive_guard(mutex_);
  BlockStatistics& statistics = statistics_[block];
  exclusive_guard.unlock();
  guard.lock();
  return statistics;
}

Buffer RecordCompressor::create_frame(const Chunk& chunk, BlockId block, std::uint64_t chunk_index) {
  const auto compute_layout = [&] { return compute_chunk_layout(get_block_layout_(block), chunk_index); };
  std::shared_lock guard(mutex_);
  BlockStatistics& statistics = get_statistics(block, guard);
  const std::uint64_t index = statistics.chunk_count++;
  std::uint64_t sample_index = statistics.next_sample_index;
  if (index >= sample_index && statistics.next_sample_index.compare_exchange_strong(
                                   sample_index, index + std::min(1 + (index + 1) / 2, kMaxChunksPerSample))) {
    guard.unlock();
    sample_encodings(chunk, compute_layout(), statistics);
    guard.lock();
  }
  const std::optional<ChunkEncoding> encoding = statistics.encoding;
  guard.unlock();
  return encoding ? compress_and_measure(chunk, *encoding, compute_layout(), false).frame : Buffer();
}

void RecordCompressor::sample_encodings(const Chunk& chunk, const ChunkLayout& layout, BlockStatistics& statistics) {
  constexpr double kDecay = 1 - 1.0 / kDecidingSampleCount;
  for (std::uint8_t order = 0; order <= kMaxDifferenceOrder; ++order) {
    const TimedFrame packed = compress_and_measure(chunk, {.difference_order = order, .is_packed = true}, layout, true);
    if (packed.frame.empty()) return;
    {
      const std::lock_guard guard(mutex_);
      OrderTotals& totals = statistics.totals[order];
      totals.packing_cpu_seconds = kDecay * totals.packing_cpu_seconds + to_seconds(packed.cpu_time);
      totals.packing_saved_bytes = kDecay * totals.packing_saved_bytes + static_cast<double>(chunk.data.size()) -
                                   static_cast<double>(packed.frame.size());
    }
    for (std::size_t index = 0; index < kCodecs.size(); ++index) {
      const auto [frame, cpu_time] =
          compress_and_measure(chunk, create_uniform_encoding(order, kCodecs[index]), layout, true);
      if (frame.empty()) return;
      const auto plane_sizes = get_plane_sizes(frame.get_bytes());
      const std::lock_guard guard(mutex_);
      CodecTotals& totals = statistics.totals[order].planes[index];
      totals.cpu_seconds = kDecay * totals.cpu_seconds + to_seconds(cpu_time);
      for (std::size_t plane = 0; plane < kBytePlaneCount; ++plane) {
        totals.saved_bytes[plane] = kDecay * totals.saved_bytes[plane] +
                                    static_cast<double>(chunk.data.size()) / kBytePlaneCount - plane_sizes[plane];
      }
    }
  }
  const std::lock_guard guard(mutex_);
  choose_encoding(statistics);
}

void RecordCompressor::choose_encoding(BlockStatistics& statistics) const {
  statistics.encoding.reset();
  double best_gain_seconds = 0;
  for (std::uint8_t order = 0; order <= kMaxDifferenceOrder; ++order) {
    const OrderTotals& order_totals = statistics.totals[order];
    ChunkEncoding encoding{order};
    double gain_seconds = 0;
    for (std::size_t plane = 0; plane < kBytePlaneCount; ++plane) {
      const auto compute_gain = [&](const CodecTotals& totals) {
        return totals.saved_bytes[plane] * stored_byte_seconds_ - totals.cpu_seconds / kBytePlaneCount;
      };
      const auto* const best = std::ranges::max_element(order_totals.planes, {}, compute_gain);
      encoding.codecs[plane] = kCodecs[best - order_totals.planes.data()];
      gain_seconds += compute_gain(*best);
    }
    const double packing_gain_seconds =
        order_totals.packing_saved_bytes * stored_byte_seconds_ - order_totals.packing_cpu_seconds;
    encoding.is_packed = packing_gain_seconds > gain_seconds;
    gain_seconds = std::max(gain_seconds, packing_gain_seconds);
    if (gain_seconds <= best_gain_seconds) continue;
    best_gain_seconds = gain_seconds;
    statistics.encoding = encoding;
  }
}

}  // namespace nudge
