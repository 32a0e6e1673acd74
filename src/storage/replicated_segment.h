// The writer's side of one segment: what it has sent to the 3 replicas, and what they have acknowledged.
#pragma once

#include <deque>

#include "storage/messages.h"
#include "storage/replica_selector.h"

namespace nudge {

class ReplicatedSegment {
 public:
  /// `replicas` are members.
  ReplicatedSegment(StorageContext& context, const SegmentId& id, const ReplicaNodes& replicas);

  /// See SegmentEncoder::encode_records.
  void append_records(const std::vector<PatchRecord>& records);
  /// Sends what was appended, in few messages, so that the replicas write it with one sync.
  void send_batches();
  void acknowledge_batches(NodeId replica, std::uint64_t end_offset);
  /// For a new epoch, which has dropped the messages of the previous one.
  void resend_batches();
  /// Stops waiting for the unacknowledged batches. What was acknowledged stays valid.
  void abandon();

  /// The replicas that lag far behind the others.
  [[nodiscard]] std::vector<NodeId> find_slow_replicas() const;
  /// True once a new segment would be worth storing the unchanged chunks again.
  [[nodiscard]] bool is_full() const;
  [[nodiscard]] bool is_abandoned() const { return is_abandoned_; }
  /// Everything before it is synced on all replicas.
  [[nodiscard]] std::uint64_t get_synced_offset() const { return synced_offset_; }
  [[nodiscard]] Step get_last_step() const { return last_step_; }
  [[nodiscard]] const SegmentEncoder& get_encoder() const { return encoder_; }
  [[nodiscard]] const ReplicaNodes& get_replicas() const { return replicas_; }

 private:
  struct SentBatch {
    std::uint64_t end_offset;
    ByteString bytes;
    TimePoint send_time;
    Duration acknowledgement_delay{};  ///< Of the replica that answered last so far.
  };

  void send_batches_after(std::uint64_t offset, const std::vector<NodeId>& destinations);

  StorageContext& context_;
  ReplicaNodes replicas_;
  SegmentEncoder encoder_;
  std::deque<SentBatch> unacknowledged_;
  std::array<std::uint64_t, kReplicaCount> acknowledged_offsets_{};
  std::uint64_t sent_offset_ = 0;
  std::uint64_t synced_offset_ = 0;
  Step last_step_;
  std::uint64_t step_count_ = 0;
  bool is_abandoned_ = false;
};

}  // namespace nudge
