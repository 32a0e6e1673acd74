#include "storage/segment_format.h"

#include <algorithm>

#include "base/buffer_packer.h"
#include "base/lz4_block.h"
#include "platform/disk.h"
#include "storage/chunk_codec.h"

namespace nudge {
namespace {

constexpr std::uint32_t kBatchMagic = 0x4745534e;  // "NSEG"
constexpr std::uint64_t kChecksumBytes = sizeof(Hash128);
constexpr std::uint64_t kMaxSectionBytes = std::uint64_t{1} << 32U;
constexpr std::uint64_t kMaxOffset = std::uint64_t{1} << 60U;
constexpr std::uint32_t kCompressedSizeBit = 1U << 31U;
constexpr std::uint64_t kCompressedMetadataBit = std::uint64_t{1} << 63U;
constexpr std::uint64_t kMaxLz4Ratio = 255;
/// Beyond this, a segment stores further repeated chunks every time.
constexpr std::uint64_t kMaxCopiedBytes = 256 << 20;

/// Binds the metadata to its position, so that a misdirected write is detected.
std::uint64_t compute_metadata_seed(const SegmentId& segment, const BatchLocation& location) {
  return segment.writer.value ^ mix_bits(segment.sequence ^ mix_bits(location.offset));
}

bool has_valid_checksum(const Buffer& bytes, std::uint64_t seed) {
  if (bytes.size() < kChecksumBytes) return false;
  const std::size_t body_bytes = bytes.size() - kChecksumBytes;
  return decode<Hash128>({bytes.slice(body_bytes, kChecksumBytes)}) ==
         hash_bytes(bytes.get_bytes().first(body_bytes), seed);
}

/// Concatenates `body`, its checksum and `padding_bytes` zeros.
Buffer append_checksum(const BufferChain& body, std::uint64_t seed, std::uint64_t padding_bytes) {
  const std::size_t body_bytes = get_size_bytes(body);
  Buffer result = Buffer::allocate(body_bytes + kChecksumBytes + padding_bytes);
  std::byte* output = result.get_mutable_bytes().data();
  for (const Buffer& piece : body) output = std::copy_n(piece.data(), piece.size(), output);
  const Hash128 checksum = hash_bytes(result.get_bytes().first(body_bytes), seed);
  std::memcpy(output, &checksum, kChecksumBytes);
  std::memset(output + kChecksumBytes, 0, padding_bytes);
  return result;
}

/// With small patches the metadata is up to a tenth of a batch, and their descriptors are nearly equal.
BufferChain compress_metadata(const Buffer& body) {
  if (body.size() < kBatchAlignmentBytes) return {body};
  const std::optional<Buffer> block = compress_lz4_block(body.get_bytes());
  if (!block) return {body};
  return {flatten_chain(encode(body.size() | kCompressedMetadataBit)), *block};
}

/// Throws Error.
Buffer decompress_metadata(const Buffer& stored) {
  std::uint64_t first_word = 0;
  const BufferChain chain{stored};
  Decoder{chain}(first_word);
  if (first_word < kCompressedMetadataBit) return stored;
  const ConstBytes input = stored.get_bytes().subspan(sizeof first_word);
  return decompress_lz4_block(
      input, std::min<std::uint64_t>(first_word - kCompressedMetadataBit, kMaxLz4Ratio * input.size()));
}

bool lies_within(const ChunkExtent& chunk, std::uint64_t begin_offset, std::uint64_t end_offset) {
  return chunk.size_bytes > 0 && chunk.size_bytes <= kChunkSizeBytes && chunk.offset >= begin_offset &&
         chunk.offset < end_offset && chunk.size_bytes <= end_offset - chunk.offset;
}

bool has_valid_extents(const BatchMetadata& metadata, const BatchLocation& location) {
  const std::uint64_t end_offset = location.get_metadata_offset();
  return std::ranges::all_of(
             metadata.chunks,
             [&](const ChunkExtent& chunk) { return lies_within(chunk, location.offset, end_offset); }) &&
         std::ranges::all_of(metadata.records, [&](const StoredRecord& record) {
           return std::ranges::all_of(record.chunks,
                                      [&](const ChunkExtent& chunk) { return lies_within(chunk, 0, end_offset); });
         });
}

bool has_valid_record_hashes(const BatchMetadata& metadata) {
  PatchRecord record;  // Reused, with its allocations.
  return std::ranges::all_of(metadata.records, [&](const StoredRecord& stored) {
    stored.copy_to(record);
    return compute_patch_hash(record) == stored.hash;
  });
}

}  // namespace

std::uint64_t BatchLocation::get_end_offset() const {
  return (get_metadata_offset() + metadata_bytes + kBatchAlignmentBytes - 1) / kBatchAlignmentBytes *
         kBatchAlignmentBytes;
}

bool ChunkExtent::matches_bytes(ConstBytes stored_bytes) const {
  return is_compressed ? is_frame_intact(stored_bytes, hash) : hash_bytes(stored_bytes) == hash;
}

void ChunkExtent::save(Encoder& encoder) const {
  encoder(hash, offset, size_bytes | (is_compressed ? kCompressedSizeBit : 0));
}

void ChunkExtent::load(Decoder& decoder) {
  decoder(hash, offset, size_bytes);
  is_compressed = (size_bytes & kCompressedSizeBit) != 0;
  size_bytes &= ~kCompressedSizeBit;
}

void StoredRecord::copy_to(PatchRecord& record) const {
  record.patch = patch;
  record.token = token;
  record.hash = hash;
  record.descriptor = descriptor;
  record.block_sizes.assign(block_sizes.begin(), block_sizes.end());
  record.chunks.clear();
  record.chunks.reserve(chunks.size());
  for (const ChunkExtent& chunk : chunks) record.chunks.push_back({chunk.hash});
}

std::string format_segment_name(const SegmentId& segment) {
  return fmt::format("{:016x}-{:08}{}", segment.writer, segment.sequence, kSegmentExtension);
}

bool is_segment_name(const std::string& file_name) { return file_name.ends_with(kSegmentExtension); }

std::optional<BatchHeader> decode_batch_header(const BufferChain& bytes) {
  if (get_size_bytes(bytes) < kBatchHeaderBytes) return std::nullopt;
  const BufferChain header_bytes{Decoder(bytes).read_buffer(kBatchHeaderBytes)};
  std::uint32_t magic = 0;
  std::uint32_t version = 0;
  BatchHeader header;
  Decoder{header_bytes}(magic, version, header);
  if (magic != kBatchMagic || !has_valid_checksum(header_bytes.front(), 0)) return std::nullopt;
  if (version == 0 || version > kSegmentFormatVersion) {
    throw_error("a segment has format version {}, and this build reads versions 1 to {}", version,
                kSegmentFormatVersion);
  }
  const BatchLocation& location = header.location;
  if (location.offset % kBatchAlignmentBytes != 0 || location.offset > kMaxOffset ||
      location.data_bytes > kMaxSectionBytes || location.metadata_bytes > kMaxSectionBytes) {
    return std::nullopt;
  }
  return header;
}

std::optional<BatchMetadata> decode_batch_metadata(const SegmentId& segment, const BatchLocation& location,
                                                   const Buffer& bytes) {
  if (!has_valid_checksum(bytes, compute_metadata_seed(segment, location))) return std::nullopt;
  try {
    auto metadata = decode<BatchMetadata>({decompress_metadata(bytes.slice(0, bytes.size() - kChecksumBytes))});
    if (!has_valid_extents(metadata, location)) return std::nullopt;
    return metadata;
  } catch (const Error&) {
    return std::nullopt;
  }
}

std::uint64_t BatchMetadata::compute_digest() const {
  std::uint64_t digest = 0;
  for (const StoredRecord& record : records) digest += record.hash.low;
  return digest;
}

std::optional<std::uint64_t> compute_verified_digest(const SegmentId& segment, const BatchLocation& location,
                                                     const BufferChain& bytes) {
  if (get_size_bytes(bytes) != location.get_end_offset() - location.offset) return std::nullopt;
  const std::optional<BatchHeader> header = decode_batch_header(bytes);
  if (!header || header->segment != segment || header->location.offset != location.offset) return std::nullopt;
  Decoder sections(bytes);
  std::ignore = sections.read_chain(kBatchHeaderBytes);
  const BufferChain data = sections.read_chain(location.data_bytes);
  const std::optional<BatchMetadata> metadata =
      decode_batch_metadata(segment, location, sections.read_buffer(location.metadata_bytes));
  if (!metadata || !has_valid_record_hashes(*metadata)) return std::nullopt;
  Decoder chunks(data);
  const bool has_intact_chunks = std::ranges::all_of(metadata->chunks, [&](const ChunkExtent& chunk) {
    return chunk.offset == location.get_metadata_offset() - chunks.get_remaining_bytes() &&
           chunk.matches_bytes(chunks.read_buffer(chunk.size_bytes).get_bytes());
  });
  return has_intact_chunks ? std::optional(metadata->compute_digest()) : std::nullopt;
}

std::vector<EncodedBatch> SegmentEncoder::encode_records(const std::vector<PatchRecord>& records) {
  std::vector<EncodedBatch> batches;
  for (const PatchRecord& record : records) {
    header_.location.step = record.step;
    StoredRecord stored{record.patch,
                        record.token,
                        record.hash,
                        record.descriptor,
                        {record.block_sizes.begin(), record.block_sizes.end()}};
    stored.chunks.reserve(record.chunks.size());
    for (const Chunk& chunk : record.chunks) {
      if (header_.location.data_bytes >= kBatchTargetBytes + kChunkSizeBytes) batches.push_back(finish_batch());
      stored.chunks.push_back(add_chunk(chunk));
    }
    metadata_.records.push_back(std::move(stored));
  }
  if (!records.empty()) batches.push_back(finish_batch());
  // Sharing the bytes would keep their whole block alive.
  BufferPacker packer;
  for (const Hash128& hash : std::exchange(newly_copied_hashes_, {})) packer.add_buffer(copied_chunks_.at(hash).second);
  packer.finish_packing();
  return batches;
}

std::optional<ChunkExtent> SegmentEncoder::find_chunk(const ChunkKey& key) const {
  const auto& [hash, serial] = key;
  const auto first = first_chunks_.find(hash);
  if (first == first_chunks_.end()) return std::nullopt;
  const FirstChunk& chunk = first->second;
  if (chunk.serial == serial) return ChunkExtent{hash, chunk.offset, chunk.size_bytes, chunk.is_compressed};
  const auto later = later_chunks_.find(key);
  return later == later_chunks_.end() ? std::nullopt : std::optional(later->second.extent);
}

void SegmentEncoder::drop_keys_before(Step step) {
  // Each pass follows as many insertions as it visits entries, at least.
  if (later_chunks_.size() <= 2 * kept_key_count_) return;
  absl::erase_if(later_chunks_, [step](const auto& entry) { return entry.second.last_step < step; });
  kept_key_count_ = later_chunks_.size();
}

std::optional<ChunkExtent> SegmentEncoder::find_equal_chunk(const Chunk& chunk) {
  if (chunk.serial != 0 || chunk.data.empty()) {
    if (const std::optional<ChunkExtent> extent = find_chunk(chunk.get_key())) {
      if (const auto later = later_chunks_.find(chunk.get_key()); later != later_chunks_.end())
        later->second.last_step = std::max(later->second.last_step, header_.location.step);
      return extent;
    }
  }
  const auto copy = copied_chunks_.find(chunk.hash);
  if (copy == copied_chunks_.end() || copy->second.first.is_compressed != chunk.is_compressed ||
      copy->second.second != chunk.data) {
    return std::nullopt;
  }
  later_chunks_[chunk.get_key()] = {copy->second.first, header_.location.step};
  return copy->second.first;
}

ChunkExtent SegmentEncoder::add_chunk(const Chunk& chunk) {
  if (const std::optional<ChunkExtent> stored = find_equal_chunk(chunk)) {
    referenced_bytes_ += stored->size_bytes;
    return *stored;
  }
  NUDGE_CHECK(!chunk.data.empty());
  const ChunkExtent extent{chunk.hash, header_.location.get_metadata_offset(),
                           static_cast<std::uint32_t>(chunk.data.size()), chunk.is_compressed};
  const FirstChunk first{chunk.serial, extent.offset, extent.size_bytes, extent.is_compressed};
  if (!first_chunks_.try_emplace(chunk.hash, first).second) {
    later_chunks_[chunk.get_key()] = {extent, header_.location.step};
    // Another size means that the content is now compressed differently.
    const auto copy = copied_chunks_.find(chunk.hash);
    if (copied_bytes_ < kMaxCopiedBytes &&
        (copy == copied_chunks_.end() || copy->second.first.size_bytes != extent.size_bytes)) {
      copied_chunks_[chunk.hash] = {extent, chunk.data};
      newly_copied_hashes_.push_back(chunk.hash);
      copied_bytes_ += extent.size_bytes;
    }
  }
  metadata_.chunks.push_back(extent);
  pieces_.push_back(chunk.data);
  has_packed_frame_ = has_packed_frame_ || (chunk.is_compressed && is_frame_packed(chunk.data.get_bytes()));
  header_.location.data_bytes += chunk.data.size();
  return extent;
}

EncodedBatch SegmentEncoder::finish_batch() {
  BatchLocation& location = header_.location;
  const BufferChain metadata = compress_metadata(flatten_chain(encode(metadata_)));
  location.record_count = metadata_.records.size();
  location.metadata_bytes = get_size_bytes(metadata) + kChecksumBytes;
  const std::uint64_t padding_bytes =
      location.get_end_offset() - location.get_metadata_offset() - location.metadata_bytes;
  // So the compaction of a version 2 segment has the same bytes in every build, and the run's own build can read it.
  const std::uint32_t version = std::exchange(has_packed_frame_, false) ? kSegmentFormatVersion : 2;
  pieces_.front() = append_checksum(encode(kBatchMagic, version, header_), 0, 0);
  pieces_.push_back(append_checksum(metadata, compute_metadata_seed(header_.segment, location), padding_bytes));

  EncodedBatch batch{location, std::exchange(pieces_, {Buffer()})};
  location = {.offset = location.get_end_offset(), .step = location.step};
  metadata_.chunks.clear();
  metadata_.records.clear();
  return batch;
}

}  // namespace nudge
