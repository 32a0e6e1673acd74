// Compresses halos and moved patches where bytes cost more than that. See journal/route-compression.md.
#pragma once

#include <array>
#include <optional>

#include "routing/route_batch.h"
#include "routing/word_codec.h"

namespace nudge {

/// An encoded RouteBatch.
struct CompressedBatch {
  static constexpr MessageTraits kTraits{Protocol::kRouting, 2, Lane::kHalo};
  struct Piece {
    std::optional<PackedWords> packed_words;
    Buffer rest;
    NUDGE_FIELDS(packed_words, rest)
  };
  std::vector<Piece> pieces;
  NUDGE_FIELDS(pieces)
};

class BatchCompressor {
 public:
  /// Returns nothing if no piece of `route_batch` is worth compressing. `seconds_per_byte` is the elapsed time that a
  /// transferred byte costs each end.
  [[nodiscard]] std::optional<CompressedBatch> compress_batch(const RouteBatch& route_batch, double seconds_per_byte);

 private:
  struct SizeClass {
    double saved_share = 0;  ///< A moving average.
    std::uint64_t piece_count = 0;
  };

  std::array<SizeClass, 64> size_classes_;  ///< By the bit width of a piece's size, which separates halos from blocks.
};

/// What the receiver of a CompressedBatch subscribes to.
struct DecompressedBatch {
  static constexpr MessageTraits kTraits = CompressedBatch::kTraits;
  RouteBatch batch;

  /// Throws Error if a piece is inconsistent.
  void serialize(Decoder& decoder);
};

}  // namespace nudge
