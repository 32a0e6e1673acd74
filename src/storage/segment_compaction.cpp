#include "storage/segment_compaction.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <cstdlib>
#include <deque>

#include "storage/join.h"
#include "storage/step_catalog.h"

namespace nudge {
namespace {

/// No writer's own sequence numbers reach it.
constexpr std::uint64_t kCompactedSequenceBit = std::uint64_t{1} << 63U;

std::vector<BatchLocation> list_unpruned_batches(const SegmentIndex& segment, const RetentionState& retention) {
  std::vector<BatchLocation> batches = segment.get_batches();
  std::erase_if(batches,
                [&](const BatchLocation& batch) { return batch.record_count == 0 || retention.is_pruned(batch.step); });
  return batches;
}

/// Holds about one batch, or one larger record, in memory at a time.
class SegmentCompaction : public std::enable_shared_from_this<SegmentCompaction> {
 public:
  SegmentCompaction(Disk& disk, const SegmentIndex& source, const RetentionState& retention,
                    std::uint64_t salvage_nonce, std::function<void(std::optional<SegmentIndex>)> callback)
      : disk_(disk),
        skips_corrupt_records_(salvage_nonce != 0),
        source_id_(source.get_id()),
        source_batches_(list_unpruned_batches(source, retention)),
        encoder_(compute_compacted_id(source, retention, salvage_nonce), source.get_replicas()),
        result_(format_segment_name(encoder_.get_id()), {encoder_.get_id(), source.get_replicas()}),
        callback_(std::move(callback)) {}

  void continue_copy() {
    if (has_failed_) return callback_(std::nullopt);
    if (!pending_records_.empty()) return read_records();
    if (batch_index_ == source_batches_.size()) return callback_(std::move(result_));
    const BatchLocation batch = source_batches_[batch_index_++];
    step_ = batch.step;
    disk_.read(format_segment_name(source_id_), batch.get_metadata_offset(), batch.metadata_bytes,
               [this, self = shared_from_this(), batch](std::error_code error, const Buffer& bytes) {
                 const std::optional<BatchMetadata> metadata = decode_batch_metadata(source_id_, batch, bytes);
                 has_failed_ = error || (!metadata && !skips_corrupt_records_);
                 if (metadata) pending_records_.assign(metadata->records.begin(), metadata->records.end());
                 continue_copy();
               });
  }

 private:
  void read_records() {
    std::vector<ChunkExtent> new_chunks;
    for (std::uint64_t size_bytes = 0; size_bytes < kBatchTargetBytes && !pending_records_.empty();
         pending_records_.pop_front()) {
      for (const ChunkExtent& chunk : current_records_.emplace_back(std::move(pending_records_.front())).chunks) {
        if (copied_offsets_.contains(chunk.offset) || !data_by_offset_.try_emplace(chunk.offset).second) continue;
        size_bytes += new_chunks.emplace_back(chunk).size_bytes;
      }
    }
    const auto runs = split_into_runs(new_chunks);
    const auto join = create_join(runs.size(), [self = shared_from_this()] { self->write_records(); });
    for (const std::span<const ChunkExtent> run : runs) {
      const Extent extent = get_run_extent(run);
      disk_.read(
          format_segment_name(source_id_), extent.begin, extent.end - extent.begin,
          [this, join, chunks = std::vector(run.begin(), run.end())](std::error_code error, const Buffer& bytes) {
            has_failed_ |= static_cast<bool>(error);
            for (const ChunkExtent& chunk : chunks) {
              data_by_offset_[chunk.offset] = extract_stored_chunk(bytes, chunks.front().offset, chunk);
            }
            join();
          });
    }
  }

  void write_records() {
    std::vector<PatchRecord> records;
    for (const StoredRecord& stored : std::exchange(current_records_, {})) {
      const bool is_intact = std::ranges::all_of(stored.chunks, [this](const ChunkExtent& chunk) {
        return copied_offsets_.contains(chunk.offset) || !data_by_offset_[chunk.offset].empty();
      });
      has_failed_ |= !is_intact && !skips_corrupt_records_;
      if (!is_intact) continue;
      for (const ChunkExtent& chunk : stored.chunks) copied_offsets_.insert(chunk.offset);
      PatchRecord& record = records.emplace_back(PatchRecord{step_});
      stored.copy_to(record);
      // With the offset as the serial, the chunks that the source shares stay shared.
      std::ranges::transform(stored.chunks, record.chunks.begin(), [this](const ChunkExtent& chunk) {
        return Chunk{chunk.hash, data_by_offset_[chunk.offset], chunk.offset, chunk.is_compressed};
      });
    }
    data_by_offset_.clear();
    if (has_failed_) return continue_copy();
    const std::vector<EncodedBatch> batches = encoder_.encode_records(records);
    const auto join = create_join(batches.size(), [self = shared_from_this()] { self->continue_copy(); });
    for (const EncodedBatch& batch : batches) {
      result_.add_batch(batch.location);
      disk_.write(result_.get_file_name(), batch.location.offset, batch.bytes,
                  [this, join, location = batch.location](std::error_code error) {
                    has_failed_ |= static_cast<bool>(error);
                    verify_written_batch(location, join);
                  });
    }
  }

  void verify_written_batch(const BatchLocation& batch, const std::function<void()>& callback) {
    disk_.read(result_.get_file_name(), batch.offset, batch.get_end_offset() - batch.offset,
               [this, batch, callback](std::error_code, const Buffer& bytes) {
                 has_failed_ |= !is_batch_intact(result_.get_id(), batch, bytes);
                 callback();
               });
  }

  Disk& disk_;
  bool skips_corrupt_records_;
  SegmentId source_id_;
  std::vector<BatchLocation> source_batches_;
  std::size_t batch_index_ = 0;  ///< Of the next one.
  Step step_;                    ///< Of the records below.
  std::deque<StoredRecord> pending_records_;
  std::vector<StoredRecord> current_records_;
  absl::flat_hash_map<std::uint64_t, Buffer>
      data_by_offset_;  ///< The chunks of current_records_ that are not copied yet.
  absl::flat_hash_set<std::uint64_t> copied_offsets_;
  SegmentEncoder encoder_;
  SegmentIndex result_;
  bool has_failed_ = false;
  std::function<void(std::optional<SegmentIndex>)> callback_;
};

}  // namespace

std::uint64_t count_pruned_bytes(const SegmentIndex& segment, const RetentionState& retention) {
  std::uint64_t size_bytes = 0;
  for (const BatchLocation& batch : segment.get_batches()) {
    if (retention.is_pruned(batch.step)) size_bytes += batch.get_end_offset() - batch.offset;
  }
  return size_bytes;
}

bool has_saved_step(const SegmentIndex& segment, const RetentionState& retention) {
  return std::ranges::any_of(segment.get_batches(),
                             [&](const BatchLocation& batch) { return !retention.is_dropped(batch.step); });
}

SegmentId compute_compacted_id(const SegmentIndex& source, const RetentionState& retention,
                               std::uint64_t salvage_nonce) {
  const Buffer key = flatten_chain(encode(source.get_id(), salvage_nonce, list_unpruned_batches(source, retention)));
  return {source.get_id().writer, hash_bytes(key.get_bytes()).low | kCompactedSequenceBit};
}

bool is_compacted_segment_name(const std::string& file_name) {
  const std::string sequence = file_name.substr(file_name.rfind('-') + 1);
  return is_segment_name(file_name) && std::strtoull(sequence.c_str(), nullptr, 10) >= kCompactedSequenceBit;
}

void compact_segment(Disk& disk, const SegmentIndex& source, const RetentionState& retention,
                     std::uint64_t salvage_nonce, std::function<void(std::optional<SegmentIndex>)> callback) {
  std::make_shared<SegmentCompaction>(disk, source, retention, salvage_nonce, std::move(callback))->continue_copy();
}

}  // namespace nudge
