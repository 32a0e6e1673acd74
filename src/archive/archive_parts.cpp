#include "archive/archive_parts.h"

#include <algorithm>

#include "archive/archive_files.h"
#include "storage/join.h"
#include "storage/record_compressor.h"

namespace nudge {
namespace {

constexpr double kPartReadBytesPerSecond = 128 << 20;
/// Zstandard takes about 0.3 ms for this size.
constexpr std::uint64_t kCompressionSliceBytes = 128 << 10;

Duration compute_transfer_delay(const PartTransfer& transfer, std::uint64_t size_bytes, double bytes_per_second) {
  return from_seconds(transfer.is_rate_limited() ? static_cast<double>(size_bytes) / bytes_per_second : 0);
}

/// Lives until its last asynchronous operation ends.
class PartWriter : public std::enable_shared_from_this<PartWriter> {
 public:
  PartWriter(PartTransfer transfer, const SegmentId& segment, CatalogPointer catalog,
             std::function<void(WrittenPart)> callback)
      : transfer_(std::move(transfer)),
        catalog_(std::move(catalog)),
        listing_(catalog_->list_records()),
        callback_(std::move(callback)),
        encoder_(segment, {}),
        part_{format_part_name(transfer_.step, segment), segment} {
    compressor_.set_stored_byte_seconds(1 / kPartWriteBytesPerSecond);
  }

  void copy_next_records() {
    if (transfer_.is_cancelled()) error_ = "the write was cancelled";
    if (!error_.empty() || next_index_ == listing_.size()) return finish_part();
    std::vector<PatchId> patches;
    std::uint64_t size_bytes = 0;
    for (; next_index_ < listing_.size() && size_bytes < kBatchTargetBytes; ++next_index_) {
      patches.push_back(listing_[next_index_].summary.patch);
      size_bytes += listing_[next_index_].size_bytes;
    }
    catalog_->read_records(patches, [self = shared_from_this(), size_bytes](std::vector<PatchRecord> records) {
      self->records_ = std::move(records);
      self->compress_records(0, size_bytes);
    });
  }

 private:
  /// Releases the node lock after each slice of records_.
  void compress_records(std::size_t index, std::uint64_t size_bytes) {
    for (std::uint64_t slice_bytes = 0; index < records_.size() && slice_bytes < kCompressionSliceBytes; ++index) {
      for (const Chunk& chunk : records_[index].chunks) slice_bytes += chunk.is_compressed ? 0 : chunk.data.size();
      compressor_.compress_record(records_[index]);
    }
    if (index == records_.size()) return write_records(std::exchange(records_, {}), size_bytes);
    transfer_.clock.start_timer({}, [=, self = shared_from_this()] { self->compress_records(index, size_bytes); });
  }

  void write_records(const std::vector<PatchRecord>& records, std::uint64_t size_bytes) {
    for (const PatchRecord& record : records) {
      if (tally_.record_count == 0) part_.patches.first = record.patch;
      part_.patches.last = record.patch;
      tally_.add_record(summarize_record(record));
    }
    const Duration delay = compute_transfer_delay(transfer_, size_bytes, kPartWriteBytesPerSecond);
    std::vector<EncodedBatch> batches = encoder_.encode_records(records);
    const auto join = create_join(batches.size(), [self = shared_from_this(), delay] {
      self->transfer_.clock.start_timer(delay, [self] { self->copy_next_records(); });
    });
    for (EncodedBatch& batch : batches) write_batch(std::move(batch), join);
  }

  /// `join` keeps this object alive.
  void write_batch(EncodedBatch batch, const std::function<void()>& join) {
    const BatchLocation location = batch.location;
    if (location.record_count > 0) part_.batches.push_back(location);
    Disk& archive = transfer_.archive;
    archive.write(part_.file_name, location.offset, std::move(batch.bytes), [this, join](std::error_code error) {
      if (error) error_ = fmt::format("cannot write {}: {}", part_.file_name, error.message());
    });
    archive.read(part_.file_name, location.offset, location.get_end_offset() - location.offset,
                 [this, location, join](std::error_code error, const Buffer& bytes) {
                   if (error_.empty() && error) error_ = describe_read_error(part_.file_name, error);
                   if (error_.empty() && !is_batch_intact(part_.segment, location, bytes)) {
                     error_ = fmt::format("{} is corrupt when read back", part_.file_name);
                   }
                   join();
                 });
  }

  void finish_part() {
    if (error_.empty()) return callback_({part_, tally_});
    delete_parts(transfer_.archive, {part_});
    callback_({.error = error_});
  }

  PartTransfer transfer_;
  CatalogPointer catalog_;
  std::vector<ListedRecord> listing_;
  std::function<void(WrittenPart)> callback_;
  RecordCompressor compressor_{transfer_.get_block_layout};
  SegmentEncoder encoder_;
  ArchivePart part_;
  std::size_t next_index_ = 0;
  std::vector<PatchRecord> records_;  ///< From their read until their write.
  RecordTally tally_;
  std::string error_;
};

/// Lives until its last asynchronous operation ends.
class PartVerifier : public std::enable_shared_from_this<PartVerifier> {
 public:
  PartVerifier(PartTransfer transfer, std::vector<PartExtent> parts, DefectCallback callback)
      : transfer_(std::move(transfer)), parts_(std::move(parts)), callback_(std::move(callback)) {}

  void verify_next_batch() {
    if (transfer_.is_cancelled()) return callback_("the verification was cancelled");
    for (; !parts_.empty() && offset_ >= parts_.back().size_bytes; offset_ = 0) parts_.pop_back();
    if (parts_.empty()) return callback_("");
    read_bytes(kBatchHeaderBytes, [this](const Buffer& bytes) {
      const std::optional<BatchHeader> header = decode_batch_header({bytes});
      header && header->location.offset == offset_ ? verify_contents(header->location) : report_corruption();
    });
  }

 private:
  void verify_contents(const BatchLocation& batch) {
    read_bytes(batch.get_end_offset() - batch.offset, [this, batch](const Buffer& bytes) {
      if (!is_batch_intact(parts_.back().segment, batch, bytes)) return report_corruption();
      offset_ = batch.get_end_offset();
      transfer_.clock.start_timer(compute_transfer_delay(transfer_, bytes.size(), kPartReadBytesPerSecond),
                                  [self = shared_from_this()] { self->verify_next_batch(); });
    });
  }

  void read_bytes(std::uint64_t size_bytes, const std::function<void(const Buffer&)>& callback) {
    const auto on_read = [self = shared_from_this(), callback](std::error_code error, const Buffer& bytes) {
      error ? self->callback_(describe_read_error(self->get_file_name(), error)) : callback(bytes);
    };
    transfer_.archive.read(get_file_name(), offset_, size_bytes, on_read);
  }

  [[nodiscard]] std::string get_file_name() const { return format_part_name(transfer_.step, parts_.back().segment); }
  void report_corruption() { callback_(fmt::format("{} is corrupt at offset {}", get_file_name(), offset_)); }

  PartTransfer transfer_;
  std::vector<PartExtent> parts_;  ///< The last one is being read.
  std::uint64_t offset_ = 0;
  DefectCallback callback_;
};

}  // namespace

std::vector<PartExtent> list_part_extents(const std::vector<ArchivePart>& parts) {
  std::vector<PartExtent> extents;
  extents.reserve(parts.size());
  for (const ArchivePart& part : parts) extents.push_back({part.segment, part.get_size_bytes()});
  return extents;
}

void write_part(PartTransfer transfer, const SegmentId& segment, CatalogPointer catalog,
                std::function<void(WrittenPart)> callback) {
  std::make_shared<PartWriter>(std::move(transfer), segment, std::move(catalog), std::move(callback))
      ->copy_next_records();
}

void verify_parts(PartTransfer transfer, std::vector<PartExtent> parts, DefectCallback callback) {
  std::make_shared<PartVerifier>(std::move(transfer), std::move(parts), std::move(callback))->verify_next_batch();
}

void find_missing_parts(Disk& archive, const std::vector<ArchivePart>& parts, InspectionDepth depth,
                        const std::function<void(const NodeErrors&)>& callback) {
  const auto errors = std::make_shared<NodeErrors>();
  const auto join = create_join(parts.size(), [errors, callback] { callback(*errors); });
  for (const ArchivePart& part : parts) {
    const std::uint64_t end_offset = part.get_size_bytes();
    const std::uint64_t size_bytes = depth <= InspectionDepth::kMetadata || end_offset == 0 ? 0 : 1;
    const auto on_read = [=, name = part.file_name, writer = part.segment.writer](std::error_code error,
                                                                                  const Buffer& bytes) {
      const bool is_truncated = error ? error == std::errc::invalid_seek : bytes.size() != size_bytes;
      if (error || is_truncated) {
        (*errors)[writer] = fmt::format("cannot read {}: {}", name, is_truncated ? "it is truncated" : error.message());
      }
      join();
    };
    archive.read(part.file_name, end_offset - size_bytes, size_bytes, on_read);
  }
}

RecordTally tally_records(const StepCatalog& catalog) {
  RecordTally tally;
  for (const ListedRecord& record : catalog.list_records()) tally.add_record(record);
  return tally;
}

void find_missing_records(Disk& archive, const CommitRecord& commit, std::vector<ArchivePart> parts,
                          const std::function<void(const std::string&, const std::string&)>& callback) {
  const auto read_error = std::make_shared<std::string>();
  const auto read_part = [&archive, read_error](const std::string& name, std::uint64_t offset, std::uint64_t size_bytes,
                                                const std::function<void(Buffer)>& on_read) {
    archive.read(name, offset, size_bytes, [=](std::error_code error, Buffer bytes) {
      if (error) *read_error = describe_read_error(name, error);
      on_read(std::move(bytes));
    });
  };
  std::vector<SegmentFile> files = select_parts({.parts = std::move(parts)}, kAllPatches);
  StepCatalog::load_catalog(
      std::make_shared<StepCatalog>(commit.step, std::move(files), read_part, [](const SegmentId&) {}),
      [=](const CatalogPointer& catalog) {
        if (tally_records(*catalog).matches_commit(commit)) return callback("", "");
        callback(describe_loss(commit, list_summaries(catalog->list_records()), {}), *read_error);
      });
}

void delete_parts(Disk& archive, const std::vector<ArchivePart>& parts) {
  for (const ArchivePart& part : parts) archive.remove(part.file_name, [](std::error_code) {});
}

void delete_parts_of_failed_write(Disk& archive, const std::string& name, std::error_code error,
                                  const std::vector<ArchivePart>& parts, const std::function<void()>& callback) {
  if (parts.empty() || error == std::errc::timed_out) return callback();
  // The manifest is in place if only the sync of its directory has failed.
  archive.read(name, 0, 0, [=, &archive](std::error_code read_error, const Buffer&) {
    if (read_error == std::errc::no_such_file_or_directory) delete_parts(archive, parts);
    callback();
  });
}

}  // namespace nudge
