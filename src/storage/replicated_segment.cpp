#include "storage/replicated_segment.h"

#include <algorithm>

namespace nudge {
namespace {

using namespace std::chrono_literals;

constexpr std::uint64_t kMessageTargetBytes = 4 << 20;
constexpr std::uint64_t kSegmentTargetBytes = 32 << 20;
/// A small disk gets small segments, because dropped steps are deleted a segment at a time.
constexpr std::uint64_t kMinSegmentsPerFreeSpace = 32;
constexpr std::uint64_t kSegmentTargetStepCount = 64;
/// A segment grows to this multiple of a step's unchanged bytes, so storing them again adds at most a quarter.
constexpr std::uint64_t kUnchangedBytesFactor = 5;
constexpr Duration kMinSlowDelay = 1s;
constexpr int kSlowDelayFactor = 4;

ReplicaDisks find_replica_disks(const StorageContext& context, const ReplicaNodes& replicas) {
  ReplicaDisks disks;
  std::ranges::transform(replicas, disks.begin(), [&](NodeId id) { return context.find_member(id)->disk; });
  return disks;
}

}  // namespace

ReplicatedSegment::ReplicatedSegment(StorageContext& context, const SegmentId& id, const ReplicaNodes& replicas)
    : context_(context), replicas_(replicas), encoder_(id, find_replica_disks(context, replicas)) {}

void ReplicatedSegment::append_records(const std::vector<PatchRecord>& records) {
  for (EncodedBatch& batch : encoder_.encode_records(records)) {
    if (batch.location.step > last_step_) ++step_count_;
    last_step_ = std::max(last_step_, batch.location.step);
    unacknowledged_.push_back({batch.location.get_end_offset(), {std::move(batch.bytes)}});
  }
}

void ReplicatedSegment::send_batches() {
  if (sent_offset_ == encoder_.get_end_offset()) return;
  send_batches_after(std::exchange(sent_offset_, encoder_.get_end_offset()), {replicas_.begin(), replicas_.end()});
}

void ReplicatedSegment::send_batches_after(std::uint64_t offset, const std::vector<NodeId>& destinations) {
  AppendBatches message;
  for (SentBatch& batch : unacknowledged_) {
    if (batch.end_offset <= offset) continue;
    batch.send_time = context_.platform.clock.get_time();
    message.batches.push_back(batch.bytes);
    if (batch.end_offset - offset < kMessageTargetBytes && &batch != &unacknowledged_.back()) continue;
    context_.messenger.send_to_all(destinations, std::exchange(message, {}));
    offset = batch.end_offset;
  }
}

void ReplicatedSegment::acknowledge_batches(NodeId replica, std::uint64_t end_offset) {
  const std::size_t index = std::ranges::find(replicas_, replica) - replicas_.begin();
  if (is_abandoned_ || index == kReplicaCount || end_offset <= acknowledged_offsets_[index]) return;
  for (SentBatch& batch : unacknowledged_) {
    if (batch.end_offset > acknowledged_offsets_[index] && batch.end_offset <= end_offset) {
      batch.acknowledgement_delay = context_.platform.clock.get_time() - batch.send_time;
    }
  }
  acknowledged_offsets_[index] = end_offset;
  synced_offset_ = std::ranges::min(acknowledged_offsets_);
  while (!unacknowledged_.empty() && unacknowledged_.front().end_offset <= synced_offset_) unacknowledged_.pop_front();
}

void ReplicatedSegment::resend_batches() {
  for (std::size_t index = 0; index < kReplicaCount; ++index)
    send_batches_after(acknowledged_offsets_[index], {replicas_[index]});
}

void ReplicatedSegment::abandon() {
  is_abandoned_ = true;
  unacknowledged_.clear();
}

std::vector<NodeId> ReplicatedSegment::find_slow_replicas() const {
  if (unacknowledged_.empty()) return {};
  const SentBatch& batch = unacknowledged_.front();
  std::vector<NodeId> lagging;
  for (std::size_t index = 0; index < kReplicaCount; ++index) {
    if (acknowledged_offsets_[index] < batch.end_offset) lagging.push_back(replicas_[index]);
  }
  // With one answer only, the network may be the cause, and replacing the others would add to its load.
  const Duration timeout =
      std::max(kMinSlowDelay, kSlowDelayFactor * batch.acknowledgement_delay) * (lagging.size() == 1 ? 1 : 8);
  if (lagging.size() == kReplicaCount || context_.platform.clock.get_time() < batch.send_time + timeout) return {};
  return lagging;
}

bool ReplicatedSegment::is_full() const {
  const std::uint64_t size_bytes = encoder_.get_end_offset();
  const std::uint64_t target_bytes =
      std::min(kSegmentTargetBytes, context_.platform.disk.get_free_bytes() / kMinSegmentsPerFreeSpace);
  const RunSettings& settings = context_.control.get_settings();
  const bool drops_steps = settings.keep_last != 0 || settings.keep_every != 0;
  // The first step refers to nothing, so the size of the unchanged data is known only from the second.
  return step_count_ > 1 && (size_bytes >= target_bytes || (drops_steps && step_count_ >= kSegmentTargetStepCount)) &&
         size_bytes >= kUnchangedBytesFactor * (encoder_.get_referenced_bytes() / (step_count_ - 1));
}

}  // namespace nudge
