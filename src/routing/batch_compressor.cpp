#include "routing/batch_compressor.h"

#include <algorithm>
#include <bit>
#include <cmath>

#include "nudge/core.h"
#include "storage/chunk_codec.h"

namespace nudge {
namespace {

constexpr std::size_t kMinCompressedPieceBytes = 4096;
/// Compressing and decompressing. They hold the node lock, so they take this long with any number of workers.
constexpr double kCompressionSecondsPerByte = 1.5e-9;
constexpr double kDecompressionSecondsPerByte = 0.5e-9;
/// Of a size class that is not worth compressing. A prime, so that the samples fall on all kinds of pieces.
constexpr std::uint64_t kPiecesPerSample = 127;
constexpr double kAveragedPieceCount = 8;

/// The word at `index` after subtracting the neighbors at each of `strides`. Zero strides are skipped.
std::uint64_t compute_difference(ConstBytes piece, std::size_t index, std::span<const std::uint16_t> strides) {
  if (strides.empty()) {
    std::uint64_t word = 0;
    std::memcpy(&word, &piece[index * sizeof word], sizeof word);
    return word;
  }
  return compute_difference(piece, index, strides.subspan(1)) -
         (strides[0] == 0 ? 0 : compute_difference(piece, index - strides[0], strides.subspan(1)));
}

/// Over a sample of the last third of `piece`. The `strides` sum to at most the rest.
std::uint64_t count_difference_bits(ConstBytes piece, std::initializer_list<std::uint16_t> strides) {
  constexpr std::size_t kSampledWordCount = 16;
  const std::size_t word_count = piece.size() / sizeof(std::uint64_t);
  std::uint64_t bit_count = 0;
  for (std::size_t sample = 0; sample < kSampledWordCount; ++sample) {
    const std::uint64_t difference =
        compute_difference(piece, word_count - 1 - mix_bits(sample) % (word_count / 3), strides);
    bit_count += std::bit_width(std::min(difference, -difference));
  }
  return bit_count;
}

/// A piece is an array of unknown shape, whose row length divides its plane size, which divides its own. Takes the
/// divisors that give the shortest differences.
ChunkLayout infer_layout(ConstBytes piece) {
  const std::size_t word_count = piece.size() / sizeof(std::uint64_t);
  const std::size_t max_stride = std::min<std::size_t>(word_count / 5, kChunkSizeBytes / sizeof(std::uint64_t) / 4);
  std::vector<std::uint16_t> strides{0};
  for (std::size_t divisor = 2; divisor * divisor <= word_count; ++divisor) {
    if (word_count % divisor != 0) continue;
    for (const std::size_t stride : {divisor, word_count / divisor}) {
      if (stride <= max_stride) strides.push_back(static_cast<std::uint16_t>(stride));
    }
  }
  const auto choose_stride = [&](std::uint16_t other_stride) {
    std::pair<std::uint64_t, std::uint16_t> best{~std::uint64_t{0}, 0};
    for (const std::uint16_t stride : strides)
      best = std::min(best, {count_difference_bits(piece, {1, other_stride, stride}), stride});
    return best.second;
  };
  const std::uint16_t first = choose_stride(0);
  if (first == 0) return {};
  std::erase_if(strides,
                [&](std::uint16_t stride) { return stride == first || (stride % first != 0 && first % stride != 0); });
  const std::uint16_t second = choose_stride(first);
  return second == 0 ? ChunkLayout{first} : ChunkLayout{std::min(first, second), std::max(first, second)};
}

/// Returns the share of the bytes that it has saved.
double append_compressed_piece(const Buffer& piece, CompressedBatch& batch) {
  charge_simulated_time(from_seconds(kCompressionSecondsPerByte * static_cast<double>(piece.size())));
  const ConstBytes bytes = piece.get_bytes();
  ChunkLayout layout = infer_layout(bytes);
  const std::uint16_t row = layout.row_stride;
  const std::uint16_t plane = layout.plane_stride;
  const bool is_smooth =
      count_difference_bits(bytes, {1, 1, row, row, plane, plane}) < count_difference_bits(bytes, {1, row, plane});
  const ChunkEncoding encoding = create_uniform_encoding(is_smooth ? 2 : 1, PlaneCodec::kLz4);
  std::size_t saved_bytes = 0;
  for (std::size_t offset = 0; offset < piece.size(); offset += kChunkSizeBytes) {
    const Buffer chunk = piece.slice(offset, std::min<std::size_t>(kChunkSizeBytes, piece.size() - offset));
    const Hash128 hash = hash_bytes(chunk.get_bytes());
    layout.first_index = offset / sizeof(std::uint64_t) % std::max<std::size_t>({row, plane, 1});
    Buffer frame = compress_chunk(chunk.get_bytes(), hash, encoding, layout);
    if (frame.empty() || frame.size() >= chunk.size()) {
      batch.pieces.push_back({std::nullopt, piece.slice(offset, piece.size() - offset)});
      break;
    }
    saved_bytes += chunk.size() - frame.size();
    batch.pieces.push_back({hash, std::move(frame)});
  }
  return static_cast<double>(saved_bytes) / static_cast<double>(piece.size());
}

}  // namespace

std::optional<CompressedBatch> BatchCompressor::compress_batch(const RouteBatch& route_batch, double seconds_per_byte) {
  const double min_saved_share = (kCompressionSecondsPerByte + kDecompressionSecondsPerByte) / (2 * seconds_per_byte);
  const auto is_large = [](const PatchMessage& message) { return message.payload.size() >= kMinCompressedPieceBytes; };
  if (min_saved_share >= 1 || (route_batch.states.empty() && std::ranges::none_of(route_batch.messages, is_large)))
    return std::nullopt;
  CompressedBatch batch;
  bool has_frame = false;
  for (const Buffer& piece : encode(route_batch)) {
    auto& [saved_share, piece_count] = size_classes_.at(std::bit_width(piece.size()));
    if (piece.size() < kMinCompressedPieceBytes ||
        (piece_count++ % kPiecesPerSample != 0 && saved_share < min_saved_share)) {
      batch.pieces.push_back({std::nullopt, piece});
      continue;
    }
    const double share = append_compressed_piece(piece, batch);
    saved_share = std::lerp(saved_share, share, saved_share < min_saved_share ? 1 : 1 / kAveragedPieceCount);
    has_frame |= share > 0;
  }
  return has_frame ? std::optional(std::move(batch)) : std::nullopt;
}

void DecompressedBatch::serialize(Decoder& decoder) {
  CompressedBatch compressed;
  decoder(compressed);
  BufferChain chain;
  for (const auto& [content_hash, data] : compressed.pieces) {
    chain.push_back(content_hash ? decompress_chunk(data.get_bytes(), *content_hash) : data);
    if (chain.back().empty())
      throw_error("piece {} of a compressed batch of patch messages is corrupt", chain.size() - 1);
    if (content_hash)
      charge_simulated_time(from_seconds(kDecompressionSecondsPerByte * static_cast<double>(chain.back().size())));
  }
  batch = decode<RouteBatch>(chain);
}

}  // namespace nudge
