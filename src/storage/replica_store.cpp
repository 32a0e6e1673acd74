#include "storage/replica_store.h"

#include <algorithm>

namespace nudge {
namespace {

using namespace std::chrono_literals;

/// Left free for the control log.
constexpr std::uint64_t kReservedBytes = 8 << 20;
constexpr std::size_t kCachedCatalogCount = 3;
constexpr Duration kRepairIdleTimeout = 30s;
constexpr Duration kFailureMemory = 5s;
constexpr const char* kProbeFileName = "write-probe";
constexpr const char* kCorruptBatchError = "a received batch does not match its hashes";

}  // namespace

ReplicaStore::ReplicaStore(StorageContext& context, StepCatalog::CorruptionHandler on_corruption)
    : context_(context), disk_(context.platform.disk), on_corruption_(std::move(on_corruption)) {
  for (const FileInfo& file : disk_.list_files()) {
    if (is_segment_name(file.name)) index_file(file);
  }
  context.messenger.subscribe<AppendBatches>([this](NodeId source, const AppendBatches& message) {
    append_batches({source, message.is_repair}, message.batches.pieces);
  });
  context.messenger.subscribe<ProbeDisk>(
      [this](NodeId source, ProbeDisk probe) { probe_disk(source, probe.size_bytes); });
}

void ReplicaStore::index_file(const FileInfo& file) {
  std::optional<SegmentIndex> index = scan_segment(disk_, file);
  if (!index) return context_.log(LogLevel::kWarning, "segment file {} has no intact batch", file.name);
  index->read_digests(disk_);
  const std::uint64_t last_offset = index->get_batches().back().offset;
  for (const BatchLocation& batch : index->get_batches()) {
    if (batch.offset + kRepairWindowBytes < last_offset) continue;
    if (!verify_batch(disk_, *index, batch)) index->mark_corrupt(batch.offset);
  }
  const SegmentId id = index->get_id();
  segments_.emplace(id, std::move(*index));
}

const SegmentIndex* ReplicaStore::find_segment(const SegmentId& id) const {
  const auto found = segments_.find(id);
  return found == segments_.end() ? nullptr : &found->second;
}

bool ReplicaStore::is_writable() const {
  return explain_missing_space(kBatchTargetBytes).empty() &&
         (!last_failure_time_ || context_.platform.clock.get_time() > *last_failure_time_ + kFailureMemory);
}

void ReplicaStore::append_batches(const Requester& requester, const BufferChain& batches) {
  Decoder decoder(batches);
  for (std::uint64_t remaining_bytes = get_size_bytes(batches); remaining_bytes > 0;) {
    BufferChain bytes = decoder.read_chain(std::min(kBatchAlignmentBytes, remaining_bytes));
    const std::optional<BatchHeader> header = decode_batch_header(bytes);
    const std::uint64_t size_bytes = header ? header->location.get_end_offset() - header->location.offset : 0;
    if (!header || size_bytes > remaining_bytes) {
      return context_.log(LogLevel::kWarning, "dropped {} bytes of malformed batches from {:x}", remaining_bytes,
                          requester.id);
    }
    std::ranges::move(decoder.read_chain(size_bytes - kBatchAlignmentBytes), std::back_inserter(bytes));
    append_batch(requester, *header, std::move(bytes));
    remaining_bytes -= size_bytes;
  }
}

void ReplicaStore::append_batch(const Requester& requester, const BatchHeader& header, BufferChain bytes) {
  const std::uint64_t offset = header.location.offset;
  const std::uint64_t size_bytes = header.location.get_end_offset() - offset;
  if (requester.is_repair) repair_deadlines_[header.segment] = context_.platform.clock.get_time() + kRepairIdleTimeout;

  // A batch is never written twice: a power loss during the second write could tear the acknowledged first.
  const SegmentIndex* segment = find_segment(header.segment);
  if (segment != nullptr && covers_extent(segment->get_intact_extents(), {offset, offset + size_bytes})) {
    return send_append_reply(requester, header, "");
  }
  if (const auto found = unfinished_appends_.find({header.segment, offset}); found != unfinished_appends_.end()) {
    if (std::ranges::count(found->second, requester) == 0) found->second.push_back(requester);
    return;
  }
  if (const std::string error = explain_missing_space(size_bytes); !error.empty()) {
    return send_append_reply(requester, header, error);
  }
  // This node's own batches share their bytes with running patches.
  const bool is_own = requester.id == context_.messenger.get_self();
  const auto verified_header = std::make_shared<BatchHeader>(header);
  const auto verify_bytes = [verified_header](const BufferChain& chain) {
    const auto digest = compute_verified_digest(verified_header->segment, verified_header->location, chain);
    verified_header->location.digest = digest.value_or(0);
    return digest.has_value();
  };
  unfinished_appends_[{header.segment, offset}] = {requester};
  unfinished_bytes_ += size_bytes;
  const TimePoint start_time = context_.platform.clock.get_time();
  disk_.write_verified(format_segment_name(header.segment), offset, std::move(bytes), {verify_bytes, is_own},
                       [=, this](std::error_code error) {
                         if (context_.wait_observer != nullptr)
                           context_.wait_observer->on_write(start_time, size_bytes);
                         finish_append(*verified_header, error, is_own);
                       });
}

void ReplicaStore::finish_append(const BatchHeader& header, std::error_code error, bool is_own) {
  const bool is_corrupt = error == std::errc::illegal_byte_sequence;
  const BatchLocation& batch = header.location;
  const auto requesters = unfinished_appends_.extract({header.segment, batch.offset});
  unfinished_bytes_ -= batch.get_end_offset() - batch.offset;
  if (is_own || !is_corrupt) index_written_batch(header, error);
  const std::string disk_error = is_corrupt ? kCorruptBatchError : error.message();
  for (const Requester& requester : requesters.mapped())
    send_append_reply(requester, header, error ? disk_error : "", is_corrupt);
}

void ReplicaStore::index_written_batch(const BatchHeader& header, std::error_code error) {
  const BatchLocation& batch = header.location;
  // Also after an error, so that the partly written file is deleted with the step.
  SegmentIndex& segment =
      segments_.try_emplace(header.segment, format_segment_name(header.segment), header).first->second;
  segment.add_batch(batch);
  std::erase_if(catalogs_, [&](const auto& cached) { return cached->step == batch.step; });
  if (!error) {
    context_.counters.stored_bytes += batch.get_end_offset() - batch.offset;
    return;
  }
  segment.mark_corrupt(batch.offset);
  if (error != std::errc::illegal_byte_sequence) last_failure_time_ = context_.platform.clock.get_time();
  if (error == std::errc::no_such_file_or_directory) check_all_segments();
}

void ReplicaStore::check_all_segments() {
  for (const auto& [id, segment] : segments_) on_corruption_(id);
}

void ReplicaStore::send_append_reply(const Requester& requester, const BatchHeader& header,
                                     const std::string& disk_error, bool is_corrupt) {
  if (context_.find_member(requester.id) == nullptr) return;
  if (requester.is_repair) return context_.messenger.send(requester.id, RepairReply{disk_error.empty()});
  const std::uint64_t end_offset = header.location.get_end_offset();
  const SegmentIndex* segment = find_segment(header.segment);
  const bool is_stored = segment != nullptr && covers_extent(segment->get_intact_extents(), {0, end_offset});
  context_.messenger.send(requester.id, AppendReply{header.segment, end_offset, is_stored, disk_error, is_corrupt});
}

void ReplicaStore::probe_disk(NodeId source, std::uint64_t size_bytes) {
  disk_.replace(kProbeFileName, encode(size_bytes), [this, source, size_bytes](std::error_code error) {
    context_.messenger.send(source, DiskProbeReply{error ? error.message() : explain_missing_space(size_bytes)});
  });
}

std::string ReplicaStore::explain_missing_space(std::uint64_t size_bytes) const {
  if (disk_.get_free_bytes() >= kReservedBytes + unfinished_bytes_ + size_bytes) return "";
  return "the disk is full";
}

void ReplicaStore::open_catalog(Step step, std::function<void(CatalogPointer)> callback) {
  for (const std::shared_ptr<CachedCatalog>& cached : catalogs_) {
    if (cached->step != step) continue;
    return cached->catalog ? callback(cached->catalog) : cached->waiters.push_back(std::move(callback));
  }
  if (catalogs_.size() == kCachedCatalogCount) catalogs_.erase(catalogs_.begin());
  const auto cached = catalogs_.emplace_back(std::make_shared<CachedCatalog>(CachedCatalog{step, nullptr, {callback}}));
  std::vector<SegmentFile> files;
  for (const auto& [id, segment] : segments_) {
    if (auto file = select_step_batches(segment, step, context_.control.get_disk_id()))
      files.push_back(std::move(*file));
  }
  StepCatalog::load_catalog(
      std::make_shared<StepCatalog>(step, std::move(files), create_async_read_function(disk_), on_corruption_),
      [cached](const CatalogPointer& catalog) {
        cached->catalog = catalog;
        for (const auto& waiter : std::exchange(cached->waiters, {})) waiter(catalog);
      });
}

void ReplicaStore::read_verified_batch(const SegmentId& id, const BatchLocation& batch,
                                       std::function<void(Buffer)> callback) {
  disk_.read(format_segment_name(id), batch.offset, batch.get_end_offset() - batch.offset,
             [this, id, batch, callback = std::move(callback)](std::error_code error, Buffer bytes) {
               if (!error && is_batch_intact(id, batch, bytes)) return callback(std::move(bytes));
               if (const auto found = segments_.find(id); found != segments_.end()) {
                 found->second.mark_corrupt(batch.offset);
                 context_.log(LogLevel::kWarning, "the batch of step {} at offset {} of {} is corrupt", batch.step,
                              batch.offset, found->second.get_file_name());
               }
               callback({});
             });
}

void ReplicaStore::delete_dropped_segments() {
  const TimePoint now = context_.platform.clock.get_time();
  std::erase_if(repair_deadlines_, [&](const auto& entry) { return entry.second < now; });
  std::erase_if(segments_, [&](const auto& entry) {
    if (!is_deletable(entry.second)) return false;
    remove_file(entry.second.get_file_name());
    return true;
  });
  std::erase_if(catalogs_, [&](const auto& cached) { return context_.retention.is_deletable(cached->step); });
}

bool ReplicaStore::replace_segment(const SegmentIndex& source, const SegmentIndex& compacted) {
  const SegmentIndex* current = find_segment(source.get_id());
  if (current == nullptr || current->get_batches().size() != source.get_batches().size() ||
      has_unfinished_append(source.get_id())) {
    return false;
  }
  for (const BatchLocation& batch : compacted.get_batches()) {
    // Repair or an interrupted compaction may have indexed a part of it.
    segments_
        .try_emplace(compacted.get_id(), compacted.get_file_name(),
                     BatchHeader{compacted.get_id(), compacted.get_replicas()})
        .first->second.add_batch(batch);
  }
  segments_.erase(source.get_id());
  catalogs_.clear();
  remove_file(source.get_file_name());
  return true;
}

void ReplicaStore::remove_unindexed_file(const SegmentId& id) {
  if (find_segment(id) == nullptr && !has_unfinished_append(id)) remove_file(format_segment_name(id));
}

void ReplicaStore::remove_file(const std::string& name) {
  disk_.recycle(name, [this, name](std::error_code error) {
    if (error) context_.log(LogLevel::kWarning, "cannot delete {}: {}", name, error.message());
  });
}

bool ReplicaStore::has_unfinished_append(const SegmentId& id) const {
  const auto append = unfinished_appends_.lower_bound({id, 0});
  return append != unfinished_appends_.end() && append->first.first == id;
}

bool ReplicaStore::is_deletable(const SegmentIndex& segment) const {
  if (segment.get_id().is_checkpoint()) {
    const Step step = segment.get_batches().front().step;
    return !has_unfinished_append(segment.get_id()) &&
           (step < context_.durable_step || step == context_.committed_step);
  }
  return !has_unfinished_append(segment.get_id()) && segment.get_id() != compaction_output_ &&
         !repair_deadlines_.contains(segment.get_id()) &&
         std::ranges::all_of(segment.get_batches(),
                             [&](const BatchLocation& batch) { return context_.retention.is_deletable(batch.step); });
}

}  // namespace nudge
