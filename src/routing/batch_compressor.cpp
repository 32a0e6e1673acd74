#include "routing/batch_compressor.h"

#include <algorithm>
#include <bit>
#include <cmath>

#include "nudge/core.h"

namespace nudge {
namespace {

constexpr std::size_t kMinCompressedPieceBytes = 4096;
/// Compressing and decompressing. They hold the node lock, so they take this long with any number of workers.
constexpr double kCompressionSecondsPerByte = 0.8e-9;
constexpr double kDecompressionSecondsPerByte = 1.2e-9;
/// Of a size class that is not worth compressing. A prime, so that the samples fall on all kinds of pieces.
constexpr std::uint64_t kPiecesPerSample = 127;
constexpr double kAveragedPieceCount = 8;

bool has_large_piece(const RouteBatch& batch) {
  const auto is_large = [](std::uint64_t size_bytes) { return size_bytes >= kMinCompressedPieceBytes; };
  const auto get_payload_bytes = [](const PatchMessage& message) { return message.payload.size(); };
  // A large payload is a piece of its own.
  const auto has_large_payload = [&](const MessageGroup& group) {
    return group.pieces.size() > 1 && std::ranges::any_of(group.pieces, is_large, &Buffer::size);
  };
  return !batch.states.empty() || std::ranges::any_of(batch.messages, is_large, get_payload_bytes) ||
         std::ranges::any_of(batch.groups, has_large_payload);
}

/// Returns the share of the bytes that it has saved.
double append_compressed_piece(const Buffer& piece, CompressedBatch& batch) {
  charge_simulated_time(from_seconds(kCompressionSecondsPerByte * static_cast<double>(piece.size())));
  const std::size_t word_bytes = piece.size() - piece.size() % sizeof(std::uint64_t);
  PackedWords packed = pack_words(piece.get_bytes().first(word_bytes));
  const double saved_share =
      std::max(1 - static_cast<double>(packed.data.size()) / static_cast<double>(word_bytes), 0.0);
  batch.pieces.push_back(
      saved_share > 0 ? CompressedBatch::Piece{std::move(packed), piece.slice(word_bytes, piece.size() - word_bytes)}
                      : CompressedBatch::Piece{.rest = piece});
  return saved_share;
}

}  // namespace

std::optional<CompressedBatch> BatchCompressor::compress_batch(const RouteBatch& route_batch, double seconds_per_byte) {
  const double min_saved_share = (kCompressionSecondsPerByte + kDecompressionSecondsPerByte) / (2 * seconds_per_byte);
  if (min_saved_share >= 1 || !has_large_piece(route_batch)) return std::nullopt;
  CompressedBatch batch;
  bool has_packed_piece = false;
  for (const Buffer& piece : encode(route_batch)) {
    auto& [saved_share, piece_count] = size_classes_.at(std::bit_width(piece.size()));
    if (piece.size() < kMinCompressedPieceBytes ||
        (piece_count++ % kPiecesPerSample != 0 && saved_share < min_saved_share)) {
      batch.pieces.push_back({std::nullopt, piece});
      continue;
    }
    const double share = append_compressed_piece(piece, batch);
    saved_share = std::lerp(saved_share, share, saved_share < min_saved_share ? 1 : 1 / kAveragedPieceCount);
    has_packed_piece |= share > 0;
  }
  return has_packed_piece ? std::optional(std::move(batch)) : std::nullopt;
}

void DecompressedBatch::serialize(Decoder& decoder) {
  CompressedBatch compressed;
  decoder(compressed);
  BufferChain chain;
  for (const auto& [packed_words, rest] : compressed.pieces) {
    if (packed_words) {
      chain.push_back(unpack_words(*packed_words));
      charge_simulated_time(from_seconds(kDecompressionSecondsPerByte * static_cast<double>(chain.back().size())));
    }
    if (!rest.empty()) chain.push_back(rest);
  }
  batch = decode<RouteBatch>(chain);
}

}  // namespace nudge
