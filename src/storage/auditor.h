// Counts the copies of every saved step, and orders repairs.
#pragma once

#include <map>

#include "collective/tree_wave.h"
#include "storage/messages.h"
#include "storage/repair_plan.h"
#include "storage/replica_store.h"

namespace nudge {

/// Set while saved steps may lack copies. Its value changes with each round that makes progress.
inline constexpr const char* kRepairProgressVariable = "storage/repair_progress";

/// A round has two waves. In the first, every member describes its copies of each segment to the segment's home: its
/// writer, or the member with the next id if that has left. In the second, the homes plan repairs. The root starts
/// rounds after each new epoch or corruption, until nothing needs repair.
class Auditor {
 public:
  Auditor(StorageContext& context, const ReplicaStore& store);

  void on_view();
  /// On any member.
  void request_audit();
  /// Requests another round once a step with a corrupt batch here, which the last round did not cover, has committed.
  void on_commit();
  /// See Storage::get_min_copies.
  [[nodiscard]] std::optional<std::uint32_t> get_min_copies() const { return min_copies_; }

 private:
  struct Scope {
    Step last_step;
    Step first_counted_step;
    RetentionState retention;
    NUDGE_FIELDS(last_step, first_counted_step, retention)
  };
  struct UnwritableMembers {
    std::vector<NodeId> ids;
    void merge_result(const UnwritableMembers& other) { ids.insert(ids.end(), other.ids.begin(), other.ids.end()); }
    NUDGE_FIELDS(ids)
  };
  struct Findings {
    std::uint32_t min_copies = kReplicaCount;
    std::uint64_t incomplete_segment_count = 0;
    std::map<Step, std::uint64_t> record_counts;
    void merge_result(const Findings& other);
    NUDGE_FIELDS(min_copies, incomplete_segment_count, record_counts)
  };

  void start_round();
  [[nodiscard]] static SegmentCopy describe_copy(const SegmentIndex& segment, const Scope& scope);
  void send_inventories(const Scope& scope, std::function<void(UnwritableMembers)> on_completion);
  [[nodiscard]] Findings order_repairs(const UnwritableMembers& unwritable);
  void publish_progress(const std::string& progress);
  void finish_round(const Findings& findings, const std::vector<CommitRecord>& counted_commits);

  StorageContext& context_;
  const ReplicaStore& store_;
  TreeWave<Scope, UnwritableMembers, create_traits(StorageMessage::kInventoryWave)> inventory_wave_;
  TreeWave<UnwritableMembers, Findings, create_traits(StorageMessage::kEvaluationWave)> evaluation_wave_;
  std::function<void()> join_inventory_reply_;
  std::map<SegmentId, std::map<Rank, SegmentCopy>> copies_;  ///< Of the segments whose home this node is.

  bool has_had_view_ = false;

  // On the root.
  std::optional<Step> uncovered_corrupt_step_;
  Timer round_timer_;
  Duration round_interval_{};
  bool is_publishing_progress_ = false;
  bool is_round_running_ = false;
  bool is_round_requested_ = false;
  std::optional<std::uint32_t> min_copies_;
};

}  // namespace nudge
