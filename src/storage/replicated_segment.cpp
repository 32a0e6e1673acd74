#include "storage/replicated_segment.h"

#include <algorithm>
#include <limits>

#include "base/hash.h"
#include "platform/aligned_buffer.h"
#include "storage/disk_forecast.h"

namespace nudge {
namespace {

using namespace std::chrono_literals;

/// Bounds what a replica buffers per writer, and what a new segment sends a second time. Up to this, the window is
/// an eighth of a step, so that a node's 2 outgoing and 2 incoming windows hold half of its state. WriteLimits has its
/// minimum, and raises it further for many workers.
constexpr std::uint64_t kMaxWindowBytes = 12 << 20;
/// Messages of nearly the size of the window fragment the shared memory of a local link to twice that size. The
/// memory bound has room for that only if the steps are large enough to raise the window above kMinWindowBytes.
constexpr std::uint64_t kMessageTargetBytes = 1 << 20;
constexpr std::uint64_t kLargeStepMessageTargetBytes = 4 << 20;
constexpr std::uint64_t kWindowsPerStep = 8;
constexpr std::uint64_t kSegmentTargetBytes = 32 << 20;
/// A small disk gets small segments, because dropped steps are deleted a segment at a time.
constexpr std::uint64_t kMinSegmentsPerFreeSpace = 32;
constexpr std::uint64_t kSegmentTargetStepCount = 64;
/// A segment grows to this multiple of a step's unchanged bytes, so storing them again adds at most a quarter.
constexpr std::uint64_t kUnchangedBytesFactor = 5;
/// A directory in RAM has room for keep_last + 4 times the state: a segment, its last step's excess and its successor.
constexpr std::uint64_t kExtraStepsInMemory = 2;
/// A step that stored unusually much, such as the first, may have stored data that never changes.
constexpr std::uint64_t kLargestStepFactor = 2;
/// With little space, a segment is closed at this multiple of its largest step, while the second factor's is still
/// free.
constexpr double kMinSegmentStepFactor = 1.25;
constexpr std::uint64_t kSuccessorSpaceFactor = 2;
constexpr Duration kMinSlowDelay = 1s;
constexpr double kRewriteBytesPerSecond = 32 << 20;
constexpr int kSlowDelayFactor = 4;

ReplicaDisks find_replica_disks(const StorageContext& context, const ReplicaNodes& replicas) {
  ReplicaDisks disks;
  std::ranges::transform(replicas, disks.begin(), [&](NodeId id) { return context.find_member(id)->disk; });
  return disks;
}

/// A writer's first segment is shorter by a random share, so that nodes delete their segments at different steps. On a
/// shared disk, simultaneous deletions delay a commit. See journal/storage-write-path.md.
std::uint64_t choose_target_bytes(const SegmentId& id) {
  return kSegmentTargetBytes - (id.sequence == 1 ? mix_bits(id.writer.value) % kSegmentTargetBytes : 0);
}

}  // namespace

ReplicatedSegment::ReplicatedSegment(StorageContext& context, const SegmentId& id, const ReplicaNodes& replicas)
    : context_(context),
      replicas_(replicas),
      domain_count_(count_failure_domains(*context.view, list_member_ranks(*context.view, replicas))),
      encoder_(id, find_replica_disks(context, replicas)) {
  free_bytes_.fill(std::numeric_limits<std::uint64_t>::max());
  std::ranges::transform(replicas, host_member_counts_.begin(),
                         [&](NodeId id) { return count_members_on_host(*context.view, *context.find_member(id)); });
}

void ReplicatedSegment::append_records(const std::vector<PatchRecord>& records) {
  for (EncodedBatch& batch : encoder_.encode_records(records)) {
    const std::uint64_t size_bytes = batch.location.get_end_offset() - batch.location.offset;
    max_step_bytes_ = std::max(max_step_bytes_, bytes_by_step_[batch.location.step] += size_bytes);
    last_step_ = std::max(last_step_, batch.location.step);
    unacknowledged_.push_back({batch.location.step, batch.location.get_end_offset(), std::move(batch.bytes)});
  }
  if (first_records_end_offset_ == 0) first_records_end_offset_ = encoder_.get_end_offset();
  // Not before the encoding: the writer has just supplied the chunks whose keys were missing.
  if (const auto next = bytes_by_step_.upper_bound(context_.durable_step); next != bytes_by_step_.begin())
    encoder_.drop_keys_before(std::prev(next)->first);
}

std::uint64_t ReplicatedSegment::send_batches(std::uint64_t min_window_bytes, std::uint64_t used_window_bytes) {
  const std::uint64_t previous_offset = sent_offset_;
  const std::uint64_t window_bytes =
      std::max(std::min(max_step_bytes_ / kWindowsPerStep, kMaxWindowBytes), min_window_bytes);
  for (SentBatch& batch : unacknowledged_) {
    if (batch.end_offset <= sent_offset_) continue;
    const bool has_bytes_in_flight = used_window_bytes > 0 || sent_offset_ > synced_offset_;
    if (has_bytes_in_flight && used_window_bytes + batch.end_offset > synced_offset_ + window_bytes) break;
    if (batch.end_offset - sent_offset_ < context_.get_write_limits().min_mean_piece_bytes * batch.bytes.size())
      batch.bytes = {copy_to_aligned_buffer(batch.bytes)};
    sent_offset_ = batch.end_offset;
  }
  if (sent_offset_ != previous_offset) send_batches_after(previous_offset, {replicas_.begin(), replicas_.end()});
  return unacknowledged_.empty() ? 0 : sent_offset_ - synced_offset_;
}

void ReplicatedSegment::send_batches_after(std::uint64_t offset, const std::vector<NodeId>& destinations) {
  const std::uint64_t target_bytes =
      max_step_bytes_ > kWindowsPerStep * kMinWindowBytes ? kLargeStepMessageTargetBytes : kMessageTargetBytes;
  AppendBatches message;
  for (SentBatch& batch : unacknowledged_) {
    if (batch.end_offset <= offset) continue;
    if (batch.end_offset > sent_offset_) return;
    batch.send_time = context_.platform.clock.get_time();
    std::ranges::copy(batch.bytes, std::back_inserter(message.batches.pieces));
    if (batch.end_offset - offset < target_bytes && batch.end_offset < sent_offset_) continue;
    context_.messenger.send_to_all(destinations, std::exchange(message, {}));
    offset = batch.end_offset;
  }
}

void ReplicatedSegment::acknowledge_batches(NodeId replica, std::uint64_t end_offset, std::uint64_t free_bytes) {
  const std::size_t index = std::ranges::find(replicas_, replica) - replicas_.begin();
  if (is_abandoned_ || index == kReplicaCount || end_offset <= acknowledged_offsets_[index]) return;
  for (SentBatch& batch : unacknowledged_) {
    if (batch.end_offset > acknowledged_offsets_[index] && batch.end_offset <= end_offset) {
      batch.acknowledgement_delay = context_.platform.clock.get_time() - batch.send_time;
    }
  }
  acknowledged_offsets_[index] = end_offset;
  free_bytes_[index] = free_bytes;
  stalled_replicas_.erase(replica);
  acknowledgement_times_[index] = context_.platform.clock.get_time();
  synced_offset_ = std::ranges::min(acknowledged_offsets_);
  for (; !unacknowledged_.empty() && unacknowledged_.front().end_offset <= synced_offset_; unacknowledged_.pop_front())
    context_.sync_callbacks.on_batch(unacknowledged_.front().step, unacknowledged_.front().send_time);
}

void ReplicatedSegment::resend_batches() {
  for (std::size_t index = 0; index < kReplicaCount; ++index)
    send_batches_after(acknowledged_offsets_[index], {replicas_[index]});
}

void ReplicatedSegment::abandon_batches(bool rewrites_synced_records) {
  unacknowledged_.clear();
  is_abandoned_ = true;
  if (is_discarded_ || bytes_by_step_.empty()) return;
  if (synced_offset_ >= first_records_end_offset_ && !rewrites_synced_records) return;
  // The writer has released the records of a durable step, and later ones may refer to their chunks.
  if (bytes_by_step_.begin()->first <= context_.durable_step) return;
  is_discarded_ = true;
  for (const NodeId id : replicas_) {
    if (context_.find_member(id) != nullptr) context_.messenger.send(id, DiscardSegment{encoder_.get_id().sequence});
  }
}

std::vector<NodeId> ReplicatedSegment::find_slow_replicas(std::uint32_t backoff_factor) const {
  if (unacknowledged_.empty() || sent_offset_ == synced_offset_) return {};
  const SentBatch& batch = unacknowledged_.front();
  std::vector<NodeId> lagging;
  TimePoint progress_time = batch.send_time;
  for (std::size_t index = 0; index < kReplicaCount; ++index) {
    if (acknowledged_offsets_[index] >= batch.end_offset) continue;
    lagging.push_back(replicas_[index]);
    progress_time = std::max(progress_time, acknowledgement_times_[index]);
  }
  const std::uint64_t rewrite_bytes = encoder_.get_end_offset() - synced_offset_ + estimate_unchanged_bytes();
  // With one answer only, the network may be the cause, and replacing the others would add to its load.
  const Duration timeout =
      std::max(kMinSlowDelay, kSlowDelayFactor * batch.acknowledgement_delay) * (lagging.size() == 1 ? 1 : 8) +
      from_seconds(static_cast<double>(rewrite_bytes) / kRewriteBytesPerSecond);
  const bool has_timed_out = context_.platform.clock.get_time() >= progress_time + timeout * backoff_factor;
  return has_timed_out && lagging.size() < kReplicaCount ? lagging : std::vector<NodeId>();
}

std::uint64_t ReplicatedSegment::estimate_unchanged_bytes() const {
  // The first step refers to nothing.
  return encoder_.get_referenced_bytes() / (std::max<std::size_t>(bytes_by_step_.size(), 2) - 1);
}

bool ReplicatedSegment::is_amortized() const {
  const std::uint64_t size_bytes = encoder_.get_end_offset();
  const std::uint64_t keep_last = context_.control.get_settings().keep_last;
  const bool is_bounded = keep_last != 0 && context_.platform.disk.get_file_system_info().is_in_memory;
  const std::uint64_t factor =
      is_bounded ? std::min(kUnchangedBytesFactor, keep_last + kExtraStepsInMemory) : kUnchangedBytesFactor;
  return size_bytes > kLargestStepFactor * max_step_bytes_ && size_bytes >= factor * estimate_unchanged_bytes();
}

bool ReplicatedSegment::is_short_of_space() const {
  const std::uint64_t size_bytes = encoder_.get_end_offset();
  // A successor saves space only if retention deletes this segment soon.
  if (bytes_by_step_.size() < 2 || !context_.retention.get_target_state().is_dropped(bytes_by_step_.begin()->first) ||
      static_cast<double>(size_bytes) < kMinSegmentStepFactor * static_cast<double>(max_step_bytes_)) {
    return false;
  }
  const std::uint64_t changed_bytes_per_step = (size_bytes - max_step_bytes_) / (bytes_by_step_.size() - 1);
  const std::uint64_t successor_bytes =
      kSuccessorSpaceFactor * max_step_bytes_ + changed_bytes_per_step * context_.control.get_settings().keep_last;
  for (std::size_t index = 0; index < kReplicaCount; ++index) {
    // Each member's disk serves kReplicaCount writers.
    if (free_bytes_[index] < kReservedDiskBytes + kReplicaCount * host_member_counts_[index] * successor_bytes)
      return true;
  }
  return false;
}

bool ReplicatedSegment::is_full() const {
  if (is_short_of_space()) return true;
  const std::uint64_t size_bytes = encoder_.get_end_offset();
  const std::uint64_t target_bytes = std::min(choose_target_bytes(encoder_.get_id()),
                                              context_.platform.disk.get_free_bytes() / kMinSegmentsPerFreeSpace);
  const RunSettings& settings = context_.control.get_settings();
  const bool drops_steps = settings.keep_last != 0 || settings.keep_every != 0;
  return (size_bytes >= target_bytes || (drops_steps && bytes_by_step_.size() >= kSegmentTargetStepCount)) &&
         is_amortized();
}

}  // namespace nudge
