#include "archive/archive_parts.h"

#include <algorithm>
#include <set>

#include "storage/join.h"
#include "storage/record_compressor.h"

namespace nudge {
namespace {

constexpr double kPartReadBytesPerSecond = 128 << 20;

/// Zero once the run has ended, as no computation competes then.
Duration compute_transfer_delay(const StorageContext& context, std::uint64_t size_bytes, double bytes_per_second) {
  return from_seconds(context.has_run_ended() ? 0 : static_cast<double>(size_bytes) / bytes_per_second);
}

/// Lives until its last asynchronous operation ends.
class PartWriter : public std::enable_shared_from_this<PartWriter> {
 public:
  PartWriter(StorageContext& context, Step step, CatalogPointer catalog, ArchiveResultCallback callback)
      : context_(context),
        epoch_(context.view->get_epoch()),
        catalog_(std::move(catalog)),
        listing_(catalog_->list_records()),
        callback_(std::move(callback)),
        encoder_({context.messenger.get_self(), context.platform.process.generate_random()}, {}),
        part_{format_part_name(step, encoder_.get_id()), encoder_.get_id()} {
    compressor_.set_stored_byte_seconds(1 / kPartWriteBytesPerSecond);
  }

  void copy_next_records() {
    if (context_.view->get_epoch() != epoch_) error_ = "the epoch ended";
    if (!error_.empty() || next_index_ == listing_.size()) return finish_part();
    std::vector<PatchId> patches;
    std::uint64_t size_bytes = 0;
    for (; next_index_ < listing_.size() && size_bytes < kBatchTargetBytes; ++next_index_) {
      patches.push_back(listing_[next_index_].summary.patch);
      size_bytes += listing_[next_index_].size_bytes;
    }
    catalog_->read_records(patches, [self = shared_from_this(), size_bytes](std::vector<PatchRecord> records) {
      self->write_records(std::move(records), size_bytes);
    });
  }

 private:
  void write_records(std::vector<PatchRecord> records, std::uint64_t size_bytes) {
    for (PatchRecord& record : records) {
      compressor_.compress_record(record);
      if (tally_.record_count == 0) part_.patches.first = record.patch;
      part_.patches.last = record.patch;
      tally_.add_record(summarize_record(record));
    }
    const Duration delay = compute_transfer_delay(context_, size_bytes, kPartWriteBytesPerSecond);
    std::vector<EncodedBatch> batches = encoder_.encode_records(records);
    const auto join = create_join(batches.size(), [self = shared_from_this(), delay] {
      self->context_.platform.clock.start_timer(delay, [self] { self->copy_next_records(); });
    });
    for (EncodedBatch& batch : batches) write_batch(std::move(batch), join);
  }

  /// `join` keeps this object alive.
  void write_batch(EncodedBatch batch, const std::function<void()>& join) {
    const BatchLocation location = batch.location;
    if (location.record_count > 0) part_.batches.push_back(location);
    Disk& archive = *context_.archive;
    archive.write(part_.file_name, location.offset, std::move(batch.bytes), [this, join](std::error_code error) {
      if (error) error_ = fmt::format("cannot write {}: {}", part_.file_name, error.message());
    });
    archive.read(part_.file_name, location.offset, location.get_end_offset() - location.offset,
                 [this, location, join](std::error_code, const Buffer& bytes) {
                   if (error_.empty() && !is_batch_intact(part_.segment, location, bytes)) {
                     error_ = fmt::format("{} is corrupt when read back", part_.file_name);
                   }
                   join();
                 });
  }

  void finish_part() {
    if (error_.empty()) return callback_(tally_.record_count == 0 ? ArchiveResult{} : ArchiveResult{{part_}, tally_});
    context_.archive->remove(part_.file_name, [](std::error_code) {});
    callback_({.errors = {{context_.messenger.get_self(), error_}}});
  }

  StorageContext& context_;
  Epoch epoch_;
  CatalogPointer catalog_;
  std::vector<ListedRecord> listing_;
  ArchiveResultCallback callback_;
  RecordCompressor compressor_{context_.get_block_layout};
  SegmentEncoder encoder_;
  ArchivePart part_;
  std::size_t next_index_ = 0;
  RecordTally tally_;
  std::string error_;
};

/// Lives until its last asynchronous operation ends.
class PartVerifier : public std::enable_shared_from_this<PartVerifier> {
 public:
  PartVerifier(StorageContext& context, Step step, std::vector<PartExtent> parts, ArchiveResultCallback callback)
      : context_(context), step_(step), parts_(std::move(parts)), callback_(std::move(callback)) {}

  void verify_next_batch() {
    for (; !parts_.empty() && offset_ >= parts_.back().size_bytes; offset_ = 0) parts_.pop_back();
    if (parts_.empty()) return callback_({});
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
      context_.platform.clock.start_timer(
          compute_transfer_delay(context_, bytes.size(), kPartReadBytesPerSecond),
          context_.bind_to_epoch([self = shared_from_this()] { self->verify_next_batch(); }));
    });
  }

  void read_bytes(std::uint64_t size_bytes, const std::function<void(const Buffer&)>& callback) {
    const auto on_read = [self = shared_from_this(), callback](std::error_code error, const Buffer& bytes) {
      if (!error) return callback(bytes);
      self->report_error(fmt::format("cannot read {}: {}", self->get_file_name(), error.message()));
    };
    context_.archive->read(get_file_name(), offset_, size_bytes, context_.bind_to_epoch(on_read));
  }

  [[nodiscard]] std::string get_file_name() const { return format_part_name(step_, parts_.back().segment); }
  void report_corruption() { report_error(fmt::format("{} is corrupt at offset {}", get_file_name(), offset_)); }
  void report_error(const std::string& error) { callback_({.errors = {{context_.messenger.get_self(), error}}}); }

  StorageContext& context_;
  Step step_;
  std::vector<PartExtent> parts_;  ///< The last one is being read.
  std::uint64_t offset_ = 0;
  ArchiveResultCallback callback_;
};

std::vector<SegmentFile> select_own_share(const StorageContext& context, const ReplicaStore& store,
                                          const ArchiveRequest& request) {
  std::set<DiskId> member_disks;
  for (const Member& member : context.view->get_members()) {
    if (!request.excludes(member.id)) member_disks.insert(member.disk);
  }
  const DiskId own_disk = context.control.get_disk_id();
  std::vector<SegmentFile> files;
  for (const auto& [id, segment] : store.get_segments()) {
    const ReplicaDisks& replicas = segment.get_replicas();
    const auto first = std::ranges::find_if(replicas, [&](DiskId disk) { return member_disks.contains(disk); });
    if (!request.includes_all_copies && first != replicas.end() && *first != own_disk) continue;
    if (auto file = select_step_batches(segment, request.step, own_disk)) files.push_back(std::move(*file));
  }
  return files;
}

}  // namespace

void ArchiveResult::merge_result(ArchiveResult other) {
  std::ranges::move(other.parts, std::back_inserter(parts));
  tally += other.tally;
  errors.merge(other.errors);
  std::ranges::copy(other.readers, std::back_inserter(readers));
  has_lost_identity |= other.has_lost_identity;
}

void write_archive_part(StorageContext& context, const ReplicaStore& store, const ArchiveRequest& request,
                        ArchiveResultCallback callback) {
  StepCatalog::load_catalog(
      std::make_shared<StepCatalog>(
          request.step, select_own_share(context, store, request),
          store.create_read_function(/*fails_if_stalled=*/true), [](const SegmentId&) {}, /*keeps_frames=*/true),
      context.bind_to_epoch([&context, step = request.step, callback = std::move(callback)](CatalogPointer catalog) {
        std::make_shared<PartWriter>(context, step, std::move(catalog), callback)->copy_next_records();
      }));
}

void verify_archive_parts(StorageContext& context, const ArchiveRequest& request, ArchiveResultCallback callback) {
  std::vector<NodeId> verifiers;
  for (const Member& member : context.view->get_members()) {
    if (!request.excludes(member.id)) verifiers.push_back(member.id);
  }
  std::vector<PartExtent> share;
  for (std::size_t index = 0; index < request.parts.size(); ++index) {
    if (verifiers[index % verifiers.size()] == context.messenger.get_self()) share.push_back(request.parts[index]);
  }
  std::make_shared<PartVerifier>(context, request.step, std::move(share), std::move(callback))->verify_next_batch();
}

}  // namespace nudge
