#include "storage/replica_store.h"

#include <algorithm>

#include "consensus/lineage.h"
#include "storage/disk_forecast.h"

namespace nudge {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t kCachedCatalogCount = 3;
constexpr Duration kRepairIdleTimeout = 30s;
constexpr Duration kFailureMemory = 5s;
constexpr Duration kDeletionRetryInterval = 5s;
/// The survivors of a loss store the whole state again, and the lost nodes' share of it too.
constexpr std::uint64_t kNextStepSpaceFactor = 2;
constexpr const char* kCorruptBatchError = "a received batch does not match its hashes";

/// True if the segment's largest step is over twice as large as its mean one.
bool has_mostly_unchanged_data(const SegmentIndex& segment) {
  std::set<Step> steps;
  for (const BatchLocation& batch : segment.get_batches()) steps.insert(batch.step);
  return steps.size() * segment.count_largest_step_bytes() > 2 * segment.get_batches().back().get_end_offset();
}

}  // namespace

bool precedes_last_kept_commit(const StorageContext& context, Step step) {
  const RunSettings& settings = context.control.get_settings();
  const Step last_step = context.committed_step;
  return settings.keep_every != 1 && step < last_step && last_step <= step + settings.commit_interval &&
         last_step < settings.final_step && context.retention.get_target_state().is_kept(last_step);
}

ReplicaStore::ReplicaStore(StorageContext& context, Callbacks callbacks)
    : context_(context),
      disk_(context.platform.disk),
      callbacks_(std::move(callbacks)),
      monitor_(context.platform, [this] { handle_disk_change(); }),
      rescanner_(context.platform.clock, monitor_,
                 {std::bind_front(&ReplicaStore::needs_rescanned_batch, this),
                  std::bind_front(&ReplicaStore::index_rescanned_batch, this)}),
      deletion_timer_(context.platform.clock, [this] { retry_deletions(); }),
      repair_timer_(context.platform.clock, [this] { delete_dropped_segments(); }) {
  for (const FileInfo& file : disk_.list_files()) {
    if (is_segment_name(file.name)) index_file(file);
  }
  context.messenger.subscribe<AppendBatches>([this](NodeId source, const AppendBatches& message) {
    append_batches({source, message.repaired_step}, message.batches.pieces);
  });
  context.messenger.subscribe<DiscardSegment>([this](NodeId source, DiscardSegment message) {
    discard_segment({source, message.sequence});
  });
  context.messenger.subscribe<ProbeDisk>(
      [this](NodeId source, ProbeDisk probe) { probe_disk(source, probe.size_bytes); });
}

void ReplicaStore::index_file(const FileInfo& file) {
  std::optional<SegmentIndex> index = scan_segment(disk_, file, [&] {
    if (!partly_indexed_names_.insert(file.name).second) return;
    context_.log(LogLevel::kWarning, "cannot read a part of {}: trying again later", file.name);
    rescanner_.add_file(file.name);
  });
  if (!index) {
    const std::optional<SegmentId> id = find_unwritten_segment(disk_, file);
    if (id && !partly_indexed_names_.contains(file.name)) return batchless_files_.push_back(*id);
    return context_.log(LogLevel::kWarning, "segment file {} has no intact batch", file.name);
  }
  index->read_digests(disk_);
  const std::uint64_t last_offset = index->get_batches().back().offset;
  for (const BatchLocation& batch : index->get_batches()) {
    if (batch.offset + kRepairWindowBytes < last_offset) continue;
    const Buffer bytes = read_or_return_empty(disk_, file.name, batch.offset, batch.get_end_offset() - batch.offset);
    if (!is_batch_intact(index->get_id(), batch, bytes)) index->mark_failed_read(batch.offset, bytes);
  }
  if (index->has_unreadable_batch()) rescanner_.add_file(file.name);
  const SegmentId id = index->get_id();
  segments_.emplace(id, std::move(*index));
  inherited_segments_.insert(id);
}

const SegmentIndex* ReplicaStore::find_segment(const SegmentId& id) const {
  const auto found = segments_.find(id);
  return found == segments_.end() ? nullptr : &found->second;
}

bool ReplicaStore::is_writable() const {
  return explain_missing_space(max_batch_bytes_).empty() && get_disk_problem().empty() &&
         (!last_failure_time_ || context_.platform.clock.get_time() > *last_failure_time_ + kFailureMemory);
}

bool ReplicaStore::is_fully_indexed(const SegmentIndex& segment) const {
  return !partly_indexed_names_.contains(segment.get_file_name()) || !rescanner_.has_file(segment.get_file_name());
}

ReadFunction ReplicaStore::create_read_function(bool fails_if_stalled) const {
  return [=, this](const std::string& name, std::uint64_t offset, std::uint64_t size_bytes, auto callback) {
    const auto on_read = [callback](std::error_code error, Buffer bytes) {
      callback(error ? Buffer() : std::move(bytes));
    };
    fails_if_stalled ? monitor_.read_unless_stalled(name, offset, size_bytes, on_read)
                     : monitor_.read_with_retries(name, offset, size_bytes, on_read);
  };
}

void ReplicaStore::handle_disk_change() {
  if (monitor_.is_stalled()) {
    for (auto& [batch, requesters] : unfinished_appends_) {
      std::erase_if(requesters,
                    [&, id = batch.first](const Requester& requester) { return !report_stall(requester, id); });
    }
  }
  const auto has_copy = [](const auto& entry) { return !entry.second.get_intact_extents().empty(); };
  callbacks_.on_copy_count_change(!get_disk_problem().empty() && std::ranges::any_of(segments_, has_copy));
}

bool ReplicaStore::report_stall(const Requester& requester, const SegmentId& id) {
  if (context_.find_member(requester.id) == nullptr) return false;
  if (requester.is_repair()) {
    context_.messenger.send(requester.id, RepairReply{false});
  } else {
    context_.messenger.send(requester.id,
                            AppendReply{.segment = id, .disk_error = get_disk_problem(), .is_stalled = true});
  }
  return !requester.is_repair();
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
  if (monitor_.is_stalled()) {
    if (!report_stall(requester, header.segment)) return;
  } else if (const std::string problem = get_disk_problem(); !problem.empty()) {
    return send_append_reply(requester, header, problem);
  }
  if (offset == 0) replacement_deadlines_.erase(header.segment);
  if (requester.is_repair() && replacement_deadlines_.contains(header.segment))
    return send_append_reply(requester, header, "the segment has been compacted");
  if (requester.repaired_step) {
    running_repairs_[header.segment] = {*requester.repaired_step,
                                        context_.platform.clock.get_time() + kRepairIdleTimeout};
    repair_timer_.start_unless_pending(kDeletionRetryInterval);
  }
  max_batch_bytes_ = std::max(max_batch_bytes_, size_bytes);

  // A batch is never written twice: a power loss during the second write could tear the acknowledged first.
  const SegmentIndex* segment = find_segment(header.segment);
  if (segment != nullptr && covers_extent(segment->get_intact_extents(), {offset, offset + size_bytes})) {
    return send_append_reply(requester, header, "");
  }
  if (const auto found = unfinished_appends_.find({header.segment, offset}); found != unfinished_appends_.end()) {
    if (std::ranges::count(found->second, requester) == 0) found->second.push_back(requester);
    return;
  }
  if (const std::string error = explain_missing_space(size_bytes + count_reserved_bytes(requester, header.segment));
      !error.empty()) {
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
  const bool is_useless =
      std::ranges::none_of(requesters.mapped(), &Requester::is_repair) && is_useless_append(header, error);
  if (is_own || !is_corrupt) is_useless ? erase_useless_batch(header) : index_written_batch(header, error);
  if (error && !is_corrupt) report_write_error(error);
  const std::string disk_error = is_corrupt ? kCorruptBatchError : error.message();
  for (const Requester& requester : requesters.mapped())
    send_append_reply(requester, header, error ? disk_error : "", is_corrupt);
  if (discarded_segments_.erase(header.segment) != 0) discard_segment(header.segment);
}

SegmentIndex& ReplicaStore::index_batch(const BatchHeader& header) {
  SegmentIndex& segment =
      segments_.try_emplace(header.segment, format_segment_name(header.segment), header).first->second;
  segment.add_batch(header.location);
  std::erase_if(catalogs_, [&](const auto& cached) { return cached->step == header.location.step; });
  return segment;
}

void ReplicaStore::index_written_batch(const BatchHeader& header, std::error_code error) {
  const BatchLocation& batch = header.location;
  // Also after an error, so that the partly written file is deleted with the step.
  SegmentIndex& segment = index_batch(header);
  if (error) return segment.mark_corrupt(batch.offset);
  context_.counters.stored_bytes += batch.get_end_offset() - batch.offset;
}

bool ReplicaStore::is_useless_append(const BatchHeader& header, std::error_code error) const {
  const SegmentIndex* segment = find_segment(header.segment);
  const std::uint64_t end_offset = segment == nullptr ? 0 : segment->get_batches().back().get_end_offset();
  return header.location.offset > end_offset || (header.location.offset == end_offset && error);
}

void ReplicaStore::erase_useless_batch(const BatchHeader& header) {
  if (find_segment(header.segment) == nullptr) return remove_unindexed_file(header.segment);
  Buffer zeros = Buffer::allocate(kBatchAlignmentBytes);
  std::ranges::fill(zeros.get_mutable_bytes(), std::byte{0});
  disk_.write(format_segment_name(header.segment), header.location.offset, {zeros}, [](std::error_code) {});
}

void ReplicaStore::report_write_error(std::error_code error) {
  last_failure_time_ = context_.platform.clock.get_time();
  monitor_.report_error(error);
  const DiskErrorKind kind = classify_disk_error(error);
  if (kind == DiskErrorKind::kMissingFile || kind == DiskErrorKind::kDevice) callbacks_.on_suspect_disk();
}

void ReplicaStore::send_append_reply(const Requester& requester, const BatchHeader& header,
                                     const std::string& disk_error, bool is_corrupt) {
  if (context_.find_member(requester.id) == nullptr) return;
  if (requester.is_repair()) return context_.messenger.send(requester.id, RepairReply{disk_error.empty()});
  const std::uint64_t end_offset = header.location.get_end_offset();
  const SegmentIndex* segment = find_segment(header.segment);
  const bool is_stored =
      disk_error.empty() && segment != nullptr && covers_extent(segment->get_intact_extents(), {0, end_offset});
  context_.messenger.send(requester.id, AppendReply{header.segment, end_offset, is_stored, disk_error, is_corrupt,
                                                    false, disk_.get_free_bytes()});
}

void ReplicaStore::probe_disk(NodeId source, std::uint64_t size_bytes) {
  monitor_.probe_disk([this, source, size_bytes](const std::string& error) {
    context_.messenger.send(source, DiskProbeReply{error.empty() ? explain_missing_space(size_bytes) : error});
  });
}

std::string ReplicaStore::explain_missing_space(std::uint64_t size_bytes) const {
  if (disk_.get_free_bytes() >= kReservedDiskBytes + unfinished_bytes_ + size_bytes) return "";
  return "the disk is full";
}

std::uint64_t ReplicaStore::count_reserved_bytes(const Requester& requester, const SegmentId& id) const {
  const RunSettings& settings = context_.control.get_settings();
  const bool awaits_commit = context_.committed_step < settings.final_step && !context_.has_run_ended() &&
                             context_.view->get_size() >= kReplicaCount;
  if (!requester.repaired_step || id.is_checkpoint() || !awaits_commit ||
      (settings.keep_last == 0 && settings.keep_every == 0) ||
      context_.retention.get_target_state().is_kept(*requester.repaired_step)) {
    return 0;
  }
  // A segment's largest step has all unchanged chunks, as the first step of its successor will.
  std::uint64_t next_step_bytes = 0;
  for (const auto& [segment_id, segment] : segments_) {
    const bool is_current = segment.get_batches().front().step <= context_.committed_step &&
                            segment.get_batches().back().step >= context_.committed_step;
    if (!is_current && segment_id != id) continue;
    const bool is_from_repair = segment.get_copy_index(context_.control.get_disk_id()) == kReplicaCount;
    next_step_bytes += segment.count_largest_step_bytes() * (is_from_repair ? 1 : kNextStepSpaceFactor);
  }
  return next_step_bytes;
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
      std::make_shared<StepCatalog>(step, std::move(files), create_read_function(), callbacks_.on_suspect_segment),
      [this, cached](const CatalogPointer& catalog) {
        if (catalog->has_read_error()) std::erase(catalogs_, cached);
        cached->catalog = catalog;
        for (const auto& waiter : std::exchange(cached->waiters, {})) waiter(catalog);
      });
}

void ReplicaStore::read_verified_batch(const SegmentId& id, const BatchLocation& batch,
                                       std::function<void(Buffer)> callback) {
  monitor_.read_with_retries(format_segment_name(id), batch.offset, batch.get_end_offset() - batch.offset,
                             [this, id, batch, callback = std::move(callback)](std::error_code error, Buffer bytes) {
                               if (!error && is_batch_intact(id, batch, bytes)) return callback(std::move(bytes));
                               mark_failed_batch(id, batch, error);
                               callback({});
                             });
}

void ReplicaStore::mark_failed_batch(const SegmentId& id, const BatchLocation& batch, std::error_code error) {
  const auto found = segments_.find(id);
  const bool is_unreadable = classify_disk_error(error) == DiskErrorKind::kDevice;
  if (found == segments_.end() || (is_unreadable && !get_disk_problem().empty())) return;
  SegmentIndex& segment = found->second;
  context_.log(LogLevel::kWarning, "the batch of step {} at offset {} of {} is {}", batch.step, batch.offset,
               segment.get_file_name(), is_unreadable ? "unreadable: " + error.message() : "corrupt");
  if (is_unreadable) {
    segment.mark_unreadable(batch.offset);
    rescanner_.add_file(segment.get_file_name());
  } else {
    segment.mark_corrupt(batch.offset);
  }
  if (error) callbacks_.on_suspect_disk();
  callbacks_.on_copy_count_change(true);
}

bool ReplicaStore::needs_rescanned_batch(const BatchHeader& header) const {
  const SegmentIndex* segment = find_segment(header.segment);
  return (segment == nullptr || segment->is_unread(header.location.offset)) &&
         !unfinished_appends_.contains({header.segment, header.location.offset});
}

void ReplicaStore::index_rescanned_batch(const BatchHeader& header, bool is_intact) {
  SegmentIndex& segment = index_batch(header);
  if (!is_intact) return segment.mark_corrupt(header.location.offset);
  callbacks_.on_copy_count_change(false);
  callbacks_.on_restored_step(header.location.step);
}

void ReplicaStore::delete_dropped_segments() {
  const TimePoint now = context_.platform.clock.get_time();
  std::erase_if(running_repairs_, [&](const auto& entry) {
    return entry.second.deadline < now ||
           (context_.retention.is_deletable(entry.second.step) && !has_unfinished_append(entry.first));
  });
  if (!running_repairs_.empty()) repair_timer_.start_unless_pending(kDeletionRetryInterval);
  for (const SegmentId& id : std::exchange(batchless_files_, {})) remove_unindexed_file(id);
  std::erase_if(replacement_deadlines_, [&](const auto& entry) { return entry.second < now; });
  update_unlogged_segments();
  std::erase_if(segments_, [&](const auto& entry) {
    if (!is_deletable(entry.second)) return false;
    // Such a segment has several times the size of the state, which its file's next segment would take at once.
    remove_file(entry.first, !disk_.get_file_system_info().is_in_memory || !has_mostly_unchanged_data(entry.second));
    return true;
  });
  inherited_segments_.clear();
  std::erase_if(catalogs_, [&](const auto& cached) {
    return context_.retention.is_deletable(cached->step) ||
           cached->step > std::max(context_.durable_step, context_.committed_step);
  });
}

bool ReplicaStore::replace_segment(const SegmentIndex& source, const SegmentIndex& compacted) {
  if (!remove_compacted_source(source)) return false;
  for (const BatchLocation& batch : compacted.get_batches()) {
    // Repair or an interrupted compaction may have indexed a part of it.
    segments_
        .try_emplace(compacted.get_id(), compacted.get_file_name(),
                     BatchHeader{compacted.get_id(), compacted.get_replicas()})
        .first->second.add_batch(batch);
  }
  return true;
}

bool ReplicaStore::remove_compacted_source(const SegmentIndex& source) {
  const SegmentId id = source.get_id();
  const SegmentIndex* current = find_segment(id);
  if (current == nullptr || current->get_batches().size() != source.get_batches().size() || has_unfinished_append(id) ||
      !is_fully_indexed(*current) || has_recomputation_base(*current)) {
    return false;
  }
  segments_.erase(id);
  catalogs_.clear();
  replacement_deadlines_[id] = context_.platform.clock.get_time() + kRepairIdleTimeout;
  remove_file(id);
  return true;
}

void ReplicaStore::remove_unindexed_file(const SegmentId& id) {
  if (find_segment(id) == nullptr && !has_unfinished_append(id) && id != compaction_output_) remove_file(id);
}

void ReplicaStore::discard_segment(const SegmentId& id) {
  // Also while an append hangs, because the audit must not wait for a copy of it.
  segments_.erase(id);
  catalogs_.clear();
  has_unfinished_append(id) ? void(discarded_segments_.insert(id)) : remove_file(id);
}

void ReplicaStore::remove_file(const SegmentId& id, bool allows_reuse) {
  const std::string name = format_segment_name(id);
  rescanner_.remove_file(name);
  partly_indexed_names_.erase(name);
  const auto finish_removal = [this, id, name](std::error_code error) {
    if (!error) return void(failed_deletions_.erase(id));
    if (failed_deletions_.insert(id).second)
      context_.log(LogLevel::kWarning, "cannot delete {}: {}", name, error.message());
    deletion_timer_.start_unless_pending(kDeletionRetryInterval);
  };
  allows_reuse ? disk_.recycle(name, finish_removal) : disk_.remove(name, finish_removal);
}

void ReplicaStore::retry_deletions() {
  // Repair or a compaction may have created the segment again.
  std::erase_if(failed_deletions_, [this](const SegmentId& id) { return find_segment(id) != nullptr; });
  for (const SegmentId& id : failed_deletions_) remove_unindexed_file(id);
}

bool ReplicaStore::has_unfinished_append(const SegmentId& id) const {
  const auto append = unfinished_appends_.lower_bound({id, 0});
  return append != unfinished_appends_.end() && append->first.first == id;
}

bool ReplicaStore::has_recomputation_base(const SegmentIndex& segment) const {
  return context_.is_recomputing() && std::ranges::any_of(segment.get_batches(), [&](const BatchLocation& batch) {
           return batch.step >= context_.verified_step;
         });
}

bool ReplicaStore::is_deletable(const SegmentIndex& segment) const {
  if (!is_fully_indexed(segment)) return false;
  if (segment.get_id().is_checkpoint()) {
    const Step step = segment.get_batches().front().step;
    return !has_unfinished_append(segment.get_id()) && context_.is_checkpoint_obsolete(step, segment.get_id().writer);
  }
  if (has_recomputation_base(segment) || may_be_continued(segment)) return false;
  return !has_unfinished_append(segment.get_id()) && segment.get_id() != compaction_output_ &&
         !running_repairs_.contains(segment.get_id()) &&
         (is_orphaned(segment) || std::ranges::all_of(segment.get_batches(), [&](const BatchLocation& batch) {
            return batch.step < deletion_limit_ && context_.retention.is_deletable(batch.step);
          }));
}

bool ReplicaStore::may_be_continued(const SegmentIndex& segment) const {
  const Step last_step = std::ranges::max(segment.get_batches(), {}, &BatchLocation::step).step;
  return precedes_last_kept_commit(context_, last_step) && context_.find_member(segment.get_id().writer) != nullptr &&
         context_.control.get_status().state == RunState::kRunning &&
         disk_.get_free_bytes() >= kReservedDiskBytes + kReplicaCount * segment.get_batches().back().get_end_offset();
}

void ReplicaStore::update_unlogged_segments() {
  const std::uint64_t restart_count = count_forced_restarts(context_.control.get_generation());
  if (std::exchange(forced_restart_count_, restart_count) == restart_count) return;
  for (const auto& [id, segment] : segments_) {
    // Only this disk's log can show that the writer was a member after the last forced restart.
    const std::optional<Generation> generation = context_.control.find_stored_generation(id.writer);
    if (!generation || count_forced_restarts(*generation) != restart_count) unlogged_segments_.insert(id);
  }
}

bool ReplicaStore::is_orphaned(const SegmentIndex& segment) const {
  if (unlogged_segments_.contains(segment.get_id())) return false;
  // A commit counts only the records that members of its epoch have written to members of that epoch.
  const Step last_needed_step = std::max(context_.committed_step, context_.durable_step);
  return std::ranges::all_of(segment.get_batches(),
                             [&](const BatchLocation& batch) { return batch.step > last_needed_step; }) &&
         (context_.find_member(segment.get_id().writer) == nullptr || inherited_segments_.contains(segment.get_id()));
}

}  // namespace nudge
