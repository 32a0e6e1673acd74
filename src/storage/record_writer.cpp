#include "storage/record_writer.h"

#include <algorithm>

#include "storage/replica_store.h"

namespace nudge {
namespace {

using namespace std::chrono_literals;

/// Freeing all records of a large step would hold the node lock for milliseconds.
constexpr std::size_t kFreedRecordsPerTurn = 128;
constexpr Duration kProgressCheckInterval = 500ms;
/// The last usable disk of a failure domain counts as unwritable after this multiple of a slow replica's timeout.
constexpr std::uint32_t kUnresponsiveTimeoutFactor = 15;
/// A group is encoded in one callback, which takes about 2 us per record however small they are.
constexpr std::size_t kMaxGroupRecordCount = 8192;

/// Returns a block whose bytes no longer have the hashes of `record`.
std::optional<BlockId> find_modified_block(const PatchRecord& record) {
  auto chunk = record.chunks.begin();
  for (BlockId block = 0; block < record.block_sizes.size(); ++block) {
    for (std::uint64_t index = 0; index < count_chunks(record.block_sizes[block]); ++index, ++chunk) {
      if (chunk->data.empty() || chunk->is_compressed) continue;
      if (hash_bytes(chunk->data.get_bytes()) != chunk->hash) return block;
    }
  }
  return std::nullopt;
}

}  // namespace

RecordWriter::RecordWriter(StorageContext& context, std::function<void()> on_progress,
                           ModifiedRecordHandler on_modified_record)
    : context_(context),
      on_progress_(std::move(on_progress)),
      on_modified_record_(std::move(on_modified_record)),
      selector_(context, [this] { handle_writable_disk(); }),
      fetcher_(context),
      progress_timer_(context.platform.clock, [this] { check_progress(); }),
      free_timer_(context.platform.clock, [this] { free_durable_records(); }) {
  context.messenger.subscribe<AppendReply>(
      [this](NodeId source, const AppendReply& reply) { handle_reply(source, reply); });
}

void RecordWriter::on_view() {
  pause_reason_.clear();
  is_short_of_disks_ = false;
  fetcher_.cancel_fetch();
  selector_.on_view();
  on_commit();
  // A degraded writer has only a few steps left. They are worth sending again only to avoid its own disk.
  const Member& self = *context_.find_member(context_.messenger.get_self());
  const bool keeps_replicas = self.is_degraded() && self.slow_resource != Resource::kDisk;
  for (const auto& [sequence, segment] : segments_) {
    const bool has_lost_replica = std::ranges::any_of(segment->get_replicas(), [&](NodeId id) {
      const Member* member = context_.find_member(id);
      return member == nullptr || member->is_draining || (member->is_degraded() && !keeps_replicas);
    });
    const bool needs_new_replicas = has_lost_replica || selector_.can_add_failure_domain(segment->get_replicas());
    needs_new_replicas ? abandon_segment(segment, true) : segment->resend_batches();
  }
  send_flushed_groups();
}

void RecordWriter::handle_writable_disk() {
  for (const SegmentPointer& segment : {periodic_segment_, rolling_segment_}) {
    if (segment && selector_.can_add_failure_domain(segment->get_replicas())) close_segment(segment);
  }
  send_flushed_groups();
}

void RecordWriter::on_commit() {
  selector_.on_commit();
  stall_backoff_ = {};
  while (!groups_.empty() && groups_.begin()->first <= context_.durable_step) {
    durable_step_block_bytes_ = sum_oldest_step(&RecordGroup::block_bytes);
    const auto end = groups_.upper_bound(groups_.begin()->first);
    for (auto entry = groups_.begin(); entry != end; entry = groups_.erase(entry))
      durable_records_.push_back(std::move(entry->second.records));
  }
  free_durable_records();
  checkpoint_segments_.erase(checkpoint_segments_.begin(), checkpoint_segments_.upper_bound(context_.durable_step));
  held_bytes_ = 0;
  for (const auto& [step, group] : groups_) held_bytes_ += group.data_bytes;
  for (const SegmentPointer& segment : {periodic_segment_, rolling_segment_}) {
    if (!segment) continue;
    if (segment == rolling_segment_ && precedes_last_kept_commit(context_, segment->get_last_step())) continue;
    // The replicas delete a segment when the archive releases its last step, which this node may learn after them.
    const Step releasable_step =
        segment == periodic_segment_ ? context_.committed_step : context_.retention.get_target_state().horizon;
    const bool is_releasable = context_.archive != nullptr && segment->get_last_step() <= releasable_step;
    if (is_releasable || !context_.retention.is_saved(segment->get_last_step())) close_segment(segment);
  }
  std::erase_if(segments_, [&](const auto& entry) {
    return entry.second->get_last_step() < context_.durable_step && !is_open(entry.second);
  });
}

void RecordWriter::free_durable_records() {
  for (std::size_t record_count = 0; !durable_records_.empty(); durable_records_.pop_back()) {
    if (record_count >= kFreedRecordsPerTurn) return free_timer_.start_unless_pending(Duration::zero());
    record_count += durable_records_.back().size();
  }
}

bool RecordWriter::is_open(const SegmentPointer& segment) const {
  return segment == periodic_segment_ || segment == rolling_segment_ ||
         std::ranges::any_of(checkpoint_segments_, [&](const auto& entry) { return entry.second == segment; });
}

void RecordWriter::add_record(PatchRecord record) {
  const Step step = record.step;
  const auto [first, end] = groups_.equal_range(step);
  const bool needs_group = first == end || std::prev(end)->second.is_flushed;
  RecordGroup& group = (needs_group ? groups_.emplace_hint(end, step, RecordGroup{}) : std::prev(end))->second;
  for (const Chunk& chunk : record.chunks) {
    group.data_bytes += chunk.data.size();
    held_bytes_ += chunk.data.size();
  }
  for (const std::uint64_t size_bytes : record.block_sizes) group.block_bytes += size_bytes;
  group.records.push_back(std::move(record));
  if (group.data_bytes >= context_.get_write_limits().group_bytes || group.records.size() >= kMaxGroupRecordCount) {
    group.is_flushed = true;
    send_flushed_groups();
  }
}

void RecordWriter::flush_records(Step step) {
  // Between steps few records are being built, so a new chunk generation reaches nearly all of the next ones.
  const bool ends_segment = is_closing_due(rolling_segment_);
  for (auto& [group_step, group] : groups_) {
    if (group_step <= step || ends_segment) group.is_flushed = true;
  }
  send_flushed_groups();
  if (ends_segment && rolling_segment_) close_segment(rolling_segment_);
  if (is_closing_due(periodic_segment_)) close_segment(periodic_segment_);
}

bool RecordWriter::is_closing_due(const SegmentPointer& segment) const {
  return segment &&
         (segment->is_full() || (!selector_.is_selected(segment->get_replicas()) && segment->is_amortized()));
}

std::optional<std::uint32_t> RecordWriter::count_synced_domains(Step step) const {
  std::uint32_t domain_count = kReplicaCount;
  for (auto [entry, end] = groups_.equal_range(step); entry != end; ++entry) {
    if (!entry->second.is_synced()) return std::nullopt;
    domain_count = std::min(domain_count, entry->second.segment->get_domain_count());
  }
  return domain_count;
}

std::uint64_t RecordWriter::sum_oldest_step(std::uint64_t RecordGroup::*size_member) const {
  std::uint64_t size_bytes = 0;
  for (auto entry = groups_.begin(); entry != groups_.end() && entry->first == groups_.begin()->first; ++entry)
    size_bytes += entry->second.*size_member;
  return size_bytes;
}

bool RecordWriter::is_congested() const {
  const WriteLimits limits = context_.get_write_limits();
  const std::uint64_t oldest_step_bytes =
      sum_oldest_step(limits.holds_uncompressed_size ? &RecordGroup::block_bytes : &RecordGroup::data_bytes);
  return held_bytes_ > std::min(oldest_step_bytes + limits.extra_held_bytes, limits.max_held_bytes);
}

bool RecordWriter::is_flush_urgent(Step step) const {
  const auto [first, end] = groups_.equal_range(step);
  return context_.get_write_limits().flushes_large_steps && first != end && first->second.is_flushed;
}

std::uint64_t RecordWriter::count_unsynced_bytes() const {
  std::uint64_t size_bytes = 0;
  for (const auto& [step, group] : groups_) {
    if (group.is_flushed && !group.is_synced()) size_bytes += group.data_bytes;
  }
  return size_bytes;
}

void RecordWriter::send_flushed_groups() {
  schedule_progress_check();
  std::erase_if(segments_, [](const auto& entry) { return entry.second->is_discarded(); });
  if (!fetcher_.is_fetching()) append_flushed_groups();
  send_appended_batches();
}

void RecordWriter::send_appended_batches() {
  const std::uint64_t step_bytes = std::max(durable_step_block_bytes_, sum_oldest_step(&RecordGroup::block_bytes));
  const WriteLimits limits = context_.get_write_limits();
  const std::uint64_t window_bytes =
      std::max(limits.min_window_bytes, std::min(step_bytes / 2, limits.pipelined_window_bytes));
  std::uint64_t in_flight_bytes = 0;
  for (const auto& [sequence, segment] : segments_)
    in_flight_bytes += segment->send_batches(window_bytes, in_flight_bytes);
}

void RecordWriter::append_flushed_groups() {
  // After a prune command, the replicas compact the segments that have been written so far.
  const std::size_t rule_count = context_.retention.get_logged_state().prune_rules.size();
  if (std::exchange(prune_rule_count_, rule_count) != rule_count) {
    for (const SegmentPointer& segment : {periodic_segment_, rolling_segment_}) {
      if (segment) close_segment(segment);
    }
  }
  for (auto& [step, group] : groups_) {
    if (!group.is_flushed || group.segment || group.is_modified) continue;
    const SegmentPointer segment = open_segment(step);
    is_short_of_disks_ |= !segment;
    if (!segment) return set_pause_reason(selector_.explain_shortage());
    if (!supply_missing_chunks(group, *segment)) return;
    segment->append_records(group.records);
    group.segment = segment;
    group.end_offset = segment->get_encoder().get_end_offset();
  }
  fetched_chunks_ = {};
  update_shortage_pause();
}

void RecordWriter::update_shortage_pause() {
  const auto is_blocked = [](const auto& entry) { return entry.second->awaits_stalled_replica(); };
  if (!selector_.has_enough_disks() && std::ranges::any_of(segments_, is_blocked)) {
    is_short_of_disks_ = true;
    return set_pause_reason(selector_.explain_shortage());
  }
  const auto is_unsynced = [](const auto& entry) { return entry.second.segment && !entry.second.is_synced(); };
  is_short_of_disks_ = is_short_of_disks_ && std::ranges::any_of(groups_, is_unsynced);
  if (!is_short_of_disks_) set_pause_reason("");
}

RecordWriter::SegmentPointer RecordWriter::open_segment(Step step) {
  const RunSettings& settings = context_.control.get_settings();
  const bool drops_steps = settings.keep_every > 1 || (settings.keep_every == 0 && settings.keep_last > 0);
  const bool is_periodic = (context_.retention.is_periodic(step) && settings.keep_every > 1) ||
                           (context_.stored_steps.is_marked(step) && drops_steps);
  const bool is_checkpoint = context_.stored_steps.is_checkpoint(step);
  SegmentPointer& commit_segment = is_periodic ? periodic_segment_ : rolling_segment_;
  SegmentPointer& segment = is_checkpoint ? checkpoint_segments_[step] : commit_segment;
  if (segment && !segment->is_abandoned()) return segment;
  const std::optional<ReplicaNodes> replicas = selector_.select_replicas();
  if (!replicas) return nullptr;
  const SegmentId id{context_.messenger.get_self(), ++last_sequence_ | (is_checkpoint ? kCheckpointSequenceBit : 0)};
  segment = std::make_shared<ReplicatedSegment>(context_, id, *replicas);
  segments_.emplace(last_sequence_, segment);
  return segment;
}

void RecordWriter::close_segment(const SegmentPointer& segment) {
  segment->finish_appending();
  if (segment == periodic_segment_) {
    periodic_segment_ = nullptr;
  } else if (segment == rolling_segment_) {
    rolling_segment_ = nullptr;
    ++chunk_generation_;
  }
}

void RecordWriter::handle_reply(NodeId source, const AppendReply& reply) {
  const auto found = segments_.find(reply.segment.sequence & ~kCheckpointSequenceBit);
  if (reply.segment.writer != context_.messenger.get_self()) return;
  const bool has_disk_error = !reply.disk_error.empty() && !reply.is_corrupt;
  if (has_disk_error) selector_.exclude_unwritable(source, reply.disk_error, count_unsynced_bytes());
  if (found == segments_.end() || found->second->is_abandoned()) return;
  const SegmentPointer segment = found->second;
  if (reply.is_stalled) {
    segment->mark_stalled(source);
    return schedule_progress_check();
  }
  if (reply.is_stored) {
    const std::uint64_t previous_offset = segment->get_synced_offset();
    segment->acknowledge_batches(source, reply.end_offset, reply.free_bytes);
    send_appended_batches();
    if (segment->get_synced_offset() == previous_offset) return;
    const auto is_newly_synced = [&](const auto& entry) {
      return entry.second.segment == segment && entry.second.end_offset > previous_offset && entry.second.is_synced();
    };
    if (is_short_of_disks_ && std::ranges::any_of(groups_, is_newly_synced)) {
      is_short_of_disks_ = false;
      send_flushed_groups();
    }
    return on_progress_();
  }
  if (reply.is_corrupt && !withdraw_modified_groups(*segment))
    selector_.exclude_unwritable(source, reply.disk_error, count_unsynced_bytes());
  abandon_segment(segment, false);
  send_flushed_groups();
}

bool RecordWriter::withdraw_modified_groups(const ReplicatedSegment& segment) {
  bool has_found_group = false;
  for (auto& [step, group] : groups_) {
    if (group.segment.get() != &segment || group.is_synced()) continue;
    for (const PatchRecord& record : group.records) {
      const std::optional<BlockId> block = find_modified_block(record);
      if (!block && compute_patch_hash(record) == record.hash) continue;
      has_found_group = group.is_modified = true;
      on_modified_record_({record.patch, step}, block);
      break;
    }
  }
  return has_found_group;
}

void RecordWriter::abandon_segment(const SegmentPointer& segment, bool rewrites_synced_groups) {
  segment->abandon_batches(rewrites_synced_groups);
  close_segment(segment);
  for (auto& [step, group] : groups_) {
    if (group.segment == segment && (rewrites_synced_groups || !group.is_synced())) group.segment = nullptr;
  }
}

void RecordWriter::schedule_progress_check() { progress_timer_.start_unless_pending(kProgressCheckInterval); }

void RecordWriter::check_progress() {
  if (groups_.empty()) return set_pause_reason("");
  bool has_avoided_stall = false;
  for (const auto& [sequence, segment] : segments_) {
    const bool avoids_stall = can_avoid_stalled_replica(*segment);
    has_avoided_stall |= avoids_stall;
    if (avoids_stall || demote_slow_replicas(*segment)) abandon_segment(segment, false);
  }
  if (has_avoided_stall) {
    stall_replacement_time_ = context_.platform.clock.get_time();
    stall_backoff_ = std::max<Duration>(2 * stall_backoff_, kDiskStallTimeout);
  }
  send_flushed_groups();
}

bool RecordWriter::can_avoid_stalled_replica(const ReplicatedSegment& segment) const {
  return segment.awaits_stalled_replica() && selector_.has_enough_disks() &&
         context_.platform.clock.get_time() >= stall_replacement_time_ + stall_backoff_;
}

bool RecordWriter::demote_slow_replicas(const ReplicatedSegment& segment) {
  const std::vector<NodeId> slow_replicas = segment.find_slow_replicas(selector_.get_backoff_factor());
  if (slow_replicas.empty()) return false;
  if (selector_.has_replacement(segment.get_replicas(), slow_replicas, Suitability::kSlow)) {
    for (const NodeId id : slow_replicas) selector_.avoid_slow(id);
    return true;
  }
  if (segment.find_slow_replicas(kUnresponsiveTimeoutFactor).empty() ||
      !selector_.has_replacement(segment.get_replicas(), slow_replicas, Suitability::kUnwritable)) {
    return false;
  }
  for (const NodeId id : slow_replicas) selector_.exclude_unwritable(id, "a write timed out", count_unsynced_bytes());
  return true;
}

void RecordWriter::set_pause_reason(const std::string& reason) {
  if (reason == pause_reason_) return;
  pause_reason_ = reason;
  context_.control.report_pause(context_.view->get_epoch(), fmt::format("storage/{:x}", context_.messenger.get_self()),
                                reason);
}

}  // namespace nudge
