// The bytes of a segment file: a sequence of batches, each with records of one step.
// See docs/reference/segment-format.md.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <cereal/types/array.hpp>
#include <optional>
#include <string>
#include <vector>

#include "base/patch_record.h"
#include "base/small_vector.h"

namespace nudge {

inline constexpr std::size_t kReplicaCount = 3;
/// Version 2 is the same without packed frames, and version 1 without any frame.
inline constexpr std::uint32_t kSegmentFormatVersion = 3;
inline constexpr std::uint64_t kBatchHeaderBytes = 104;
/// Batches share no disk block, so a torn write cannot damage an earlier batch.
inline constexpr std::uint64_t kBatchAlignmentBytes = 4096;
/// A batch ends once it has this much chunk data. A larger record continues in the next batch.
inline constexpr std::uint64_t kBatchTargetBytes = 2 << 20;

/// The top two bits of the sequence number of a segment that holds one checkpoint.
inline constexpr std::uint64_t kCheckpointSequenceBit = std::uint64_t{1} << 62U;

struct SegmentId {
  NodeId writer;
  std::uint64_t sequence = 0;

  [[nodiscard]] bool is_checkpoint() const { return sequence / kCheckpointSequenceBit == 1; }
  friend auto operator<=>(const SegmentId&, const SegmentId&) = default;
  NUDGE_FIELDS(writer, sequence)
};

/// The disks that the writer chose. Repair may add others.
using ReplicaDisks = std::array<DiskId, kReplicaCount>;

struct BatchLocation {
  std::uint64_t offset = 0;
  Step step;
  std::uint64_t record_count = 0;
  std::uint64_t data_bytes = 0;
  std::uint64_t metadata_bytes = 0;
  /// The low half of the sum of the record hashes. The header lacks it, so only ReplicaStore's index has it.
  std::uint64_t digest = 0;

  [[nodiscard]] std::uint64_t get_metadata_offset() const { return offset + kBatchHeaderBytes + data_bytes; }
  /// After the padding.
  [[nodiscard]] std::uint64_t get_end_offset() const;
  NUDGE_FIELDS(offset, step, record_count, data_bytes, metadata_bytes)
};

struct BatchHeader {
  SegmentId segment;
  ReplicaDisks replicas;
  BatchLocation location;
  NUDGE_FIELDS(segment, replicas, location)
};

struct ChunkExtent {
  Hash128 hash;
  std::uint64_t offset = 0;      ///< In the segment.
  std::uint32_t size_bytes = 0;  ///< As stored.
  bool is_compressed = false;

  /// True if `stored_bytes` are what was written, which does not take decompressing them.
  [[nodiscard]] bool matches_bytes(ConstBytes stored_bytes) const;
  void save(Encoder& encoder) const;
  void load(Decoder& decoder);
};

/// A PatchRecord whose chunks lie in this batch or in earlier batches of the segment.
struct StoredRecord {
  PatchId patch;
  Token token;
  Hash128 hash;
  Buffer descriptor;
  SmallVector<std::uint64_t, 4> block_sizes;
  SmallVector<ChunkExtent, 2> chunks;

  /// Sets all of `record` but its step, and reuses its allocations. Its chunks have no data.
  void copy_to(PatchRecord& record) const;
  NUDGE_FIELDS(patch, token, hash, descriptor, block_sizes, chunks)
};

struct BatchMetadata {
  std::vector<ChunkExtent> chunks;  ///< Those in this batch.
  std::vector<StoredRecord> records;

  /// See BatchLocation::digest.
  [[nodiscard]] std::uint64_t compute_digest() const;
  NUDGE_FIELDS(chunks, records)
};

struct EncodedBatch {
  BatchLocation location;
  BufferChain bytes;
};

[[nodiscard]] std::string format_segment_name(const SegmentId& segment);
[[nodiscard]] bool is_segment_name(const std::string& file_name);

/// Returns nothing unless `bytes` start with an intact header. Throws Error if that has another format version.
[[nodiscard]] std::optional<BatchHeader> decode_batch_header(const BufferChain& bytes);
/// `bytes` are read from the batch's metadata offset. Returns nothing if they are corrupt.
[[nodiscard]] std::optional<BatchMetadata> decode_batch_metadata(const SegmentId& segment,
                                                                 const BatchLocation& location, const Buffer& bytes);
/// Checks the header, the metadata, every chunk and every record hash of the batch in `bytes`.
/// Returns its BatchLocation::digest, or nothing if it is corrupt.
[[nodiscard]] std::optional<std::uint64_t> compute_verified_digest(const SegmentId& segment,
                                                                   const BatchLocation& location,
                                                                   const BufferChain& bytes);
[[nodiscard]] inline bool is_batch_intact(const SegmentId& segment, const BatchLocation& location,
                                          const Buffer& bytes) {
  return compute_verified_digest(segment, location, {bytes}).has_value();
}

/// Lays out one segment, without hashing chunk data. A record refers to a stored chunk only if that has the same
/// ChunkKey or was compared byte by byte. For such comparisons, the encoder copies a chunk whose hash it sees again.
class SegmentEncoder {
 public:
  SegmentEncoder(const SegmentId& segment, const ReplicaDisks& replicas) : header_{segment, replicas} {}

  /// `records` are of one step, and each of their chunks has its data or is in this segment.
  [[nodiscard]] std::vector<EncodedBatch> encode_records(const std::vector<PatchRecord>& records);
  /// May forget the keys that no record of `step` or a later one has. Later records cannot refer to them if `step` is
  /// durable.
  void drop_keys_before(Step step);
  /// Frees the copies, which only further records need.
  void release_copied_chunks() { copied_chunks_ = {}; }

  [[nodiscard]] std::optional<ChunkExtent> find_chunk(const ChunkKey& key) const;
  [[nodiscard]] const SegmentId& get_id() const { return header_.segment; }
  [[nodiscard]] const ReplicaDisks& get_replicas() const { return header_.replicas; }
  [[nodiscard]] std::uint64_t get_end_offset() const { return header_.location.offset; }
  /// The total size of the chunks that records referred to without storing them again.
  [[nodiscard]] std::uint64_t get_referenced_bytes() const { return referenced_bytes_; }

 private:
  /// The first chunk that had a hash.
  struct FirstChunk {
    std::uint64_t serial;
    std::uint64_t offset;
    std::uint32_t size_bytes;
    bool is_compressed;
  };

  struct LaterChunk {
    ChunkExtent extent;
    Step last_step;  ///< Of the records that have it.
  };

  [[nodiscard]] ChunkExtent add_chunk(const Chunk& chunk);
  [[nodiscard]] std::optional<ChunkExtent> find_equal_chunk(const Chunk& chunk);
  [[nodiscard]] EncodedBatch finish_batch();

  BatchHeader header_;  ///< Of the unfinished batch, as are the next three.
  BatchMetadata metadata_;
  BufferChain pieces_{Buffer()};  ///< The first is for the header.
  bool has_packed_frame_ = false;
  absl::flat_hash_map<Hash128, FirstChunk> first_chunks_;
  absl::flat_hash_map<ChunkKey, LaterChunk> later_chunks_;  ///< Those whose hash was in first_chunks_ already.
  absl::flat_hash_map<Hash128, std::pair<ChunkExtent, Buffer>> copied_chunks_;
  std::vector<Hash128> newly_copied_hashes_;  ///< Their bytes are shared until encode_records returns.
  std::size_t kept_key_count_ = 0;            ///< Of later_chunks_, when keys were last dropped.
  std::uint64_t copied_bytes_ = 0;
  std::uint64_t referenced_bytes_ = 0;
};

}  // namespace nudge
