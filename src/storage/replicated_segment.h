// The writer's side of one segment: what it has sent to the 3 replicas, and what they have acknowledged.
#pragma once

#include <deque>
#include <map>
#include <set>

#include "storage/messages.h"
#include "storage/replica_selector.h"

namespace nudge {

class ReplicatedSegment {
 public:
  /// `replicas` are members.
  ReplicatedSegment(StorageContext& context, const SegmentId& id, const ReplicaNodes& replicas);

  /// See SegmentEncoder::encode_records.
  void append_records(const std::vector<PatchRecord>& records);
  /// Sends appended batches as far as the window allows, in few messages, so that the replicas need few syncs.
  /// The window has at least `min_window_bytes`, of which other segments use `used_window_bytes`. Returns the bytes in
  /// flight for this one.
  [[nodiscard]] std::uint64_t send_batches(std::uint64_t min_window_bytes, std::uint64_t used_window_bytes);
  void acknowledge_batches(NodeId replica, std::uint64_t end_offset, std::uint64_t free_bytes);
  /// Until `replica` acknowledges a batch.
  void mark_stalled(NodeId replica) { stalled_replicas_.insert(replica); }
  [[nodiscard]] bool awaits_stalled_replica() const { return !unacknowledged_.empty() && !stalled_replicas_.empty(); }
  /// For a new epoch, which has dropped the messages of the previous one.
  void resend_batches();
  /// Stops waiting for the unacknowledged batches. The replicas are told to delete the segment if no commit can depend
  /// on it: none of its steps is durable, and its first records are not synced or `rewrites_synced_records`.
  void abandon_batches(bool rewrites_synced_records);
  /// After the last append_records.
  void finish_appending() { encoder_.release_copied_chunks(); }
  [[nodiscard]] bool is_discarded() const { return is_discarded_; }

  /// The replicas that have made no progress for longer than replacing them would take, while another replica has.
  /// `backoff_factor` multiplies that time.
  [[nodiscard]] std::vector<NodeId> find_slow_replicas(std::uint32_t backoff_factor) const;
  /// True once a new segment would be worth storing the unchanged chunks again.
  [[nodiscard]] bool is_amortized() const;
  /// True once it is amortized and has its target size, or a disk has little more space than its successor needs.
  [[nodiscard]] bool is_full() const;
  [[nodiscard]] bool is_abandoned() const { return is_abandoned_; }
  /// Everything before it is synced on all replicas.
  [[nodiscard]] std::uint64_t get_synced_offset() const { return synced_offset_; }
  [[nodiscard]] Step get_last_step() const { return last_step_; }
  [[nodiscard]] const SegmentEncoder& get_encoder() const { return encoder_; }
  [[nodiscard]] const ReplicaNodes& get_replicas() const { return replicas_; }
  [[nodiscard]] std::uint32_t get_domain_count() const { return domain_count_; }

 private:
  struct SentBatch {
    Step step;
    std::uint64_t end_offset;
    BufferChain bytes;
    TimePoint send_time;
    Duration acknowledgement_delay{};  ///< Of the replica that answered last so far.
  };

  [[nodiscard]] std::uint64_t estimate_unchanged_bytes() const;
  [[nodiscard]] bool is_short_of_space() const;
  /// Up to sent_offset_.
  void send_batches_after(std::uint64_t offset, const std::vector<NodeId>& destinations);

  StorageContext& context_;
  ReplicaNodes replicas_;
  std::uint32_t domain_count_;  ///< The failure domains of replicas_.
  SegmentEncoder encoder_;
  std::deque<SentBatch> unacknowledged_;
  std::array<std::uint64_t, kReplicaCount> acknowledged_offsets_{};
  std::array<TimePoint, kReplicaCount> acknowledgement_times_{};
  std::array<std::uint64_t, kReplicaCount> free_bytes_{};          ///< As of each replica's last acknowledgement.
  std::array<std::uint64_t, kReplicaCount> host_member_counts_{};  ///< See count_members_on_host.
  std::set<NodeId> stalled_replicas_;
  std::uint64_t first_records_end_offset_ = 0;
  std::uint64_t sent_offset_ = 0;
  std::uint64_t synced_offset_ = 0;
  Step last_step_;
  std::map<Step, std::uint64_t> bytes_by_step_;
  std::uint64_t max_step_bytes_ = 0;
  bool is_abandoned_ = false;
  bool is_discarded_ = false;
};

}  // namespace nudge
