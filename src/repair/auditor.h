// Counts the copies of every saved step, and orders repairs.
#pragma once

#include <map>

#include "collective/tree_request.h"
#include "repair/history_audit.h"
#include "repair/loss_detector.h"
#include "repair/scrubber.h"
#include "storage/messages.h"
#include "storage/pruner.h"
#include "storage/redundancy_warnings.h"
#include "storage/repair_plan.h"

namespace nudge {

/// Set while saved steps may lack copies. Its value changes with each round that makes progress.
inline constexpr Variable<std::string> kRepairProgressVariable{"storage/repair_progress"};

/// True if the last logged audit round found something to repair.
[[nodiscard]] bool is_repair_unfinished(const Variables& variables);

/// A round has two phases. In the first, every member describes its copies of each segment to the segment's home: its
/// writer, or the member with the next id if that has left. In the second, the homes plan repairs. The root starts
/// rounds after each new epoch or corruption, until nothing needs repair. The first phase also collects the commits
/// that each member lacks, which it fetches by itself.
class Auditor {
 public:
  /// `on_round` is called on every member before a round's orders are sent.
  Auditor(StorageContext& context, const ReplicaStore& store, const Scrubber& scrubber, const Pruner& pruner,
          std::function<void()> on_round);

  void on_view();
  /// On any member, after one of its copies has ceased to count. With `is_count_valid`, the last round's
  /// result is still a lower bound.
  void request_audit(bool is_count_valid = false);
  /// On the root. Calls back once a new round of this epoch has found nothing left to repair.
  void request_repair(std::function<void()> callback);
  /// Requests another round once a step with a corrupt or unavailable batch here, which the last round did not cover,
  /// has committed.
  void on_commit();
  /// Requests a round if this node has found a damaged commit file.
  void on_status_change();
  /// On the root: some record of the proposed `step` is in only `domain_count` failure domains.
  void on_proposal(Step step, std::uint32_t domain_count);
  /// See Storage::get_redundancy.
  [[nodiscard]] std::optional<Redundancy> get_redundancy() const;

 private:
  struct Scope {
    Step last_step;
    StepPage counted_steps;
    RetentionState retention;
    Step checkpoint_step;  ///< Of the checkpoint that a drain must hand over, or 0.
    Step verified_step;    ///< Of a recomputation, which needs it also if retention has dropped it, or 0.
    NUDGE_FIELDS(last_step, counted_steps, retention, checkpoint_step, verified_step)
  };
  struct DiskInventory {
    std::vector<NodeId> unwritable_ids;
    std::vector<MemberFileSystem> file_systems;
    std::vector<IncompleteHistory> incomplete_histories;
    std::map<Rank, std::string> disk_problems;  ///< See ReplicaStore::get_disk_problem.
    std::uint64_t suspect_bytes = 0;            ///< See Scrubber::count_suspect_bytes.
    /// A disk with a problem has batches of steps that the round does not cover, and that may still commit.
    bool has_uncovered_step = false;
    void merge_result(const DiskInventory& other);
    NUDGE_FIELDS(unwritable_ids, file_systems, incomplete_histories, disk_problems, suspect_bytes, has_uncovered_step)
  };
  struct Findings {
    std::uint32_t min_copies = kReplicaCount;
    std::uint32_t min_failure_domains = kReplicaCount;
    std::uint64_t incomplete_segment_count = 0;
    std::uint64_t missing_bytes = 0;
    Step last_unavailable_step;  ///< See RepairPlan.
    std::map<Step, StepSums> record_sums;
    void merge_result(const Findings& other);
    NUDGE_FIELDS(min_copies, min_failure_domains, incomplete_segment_count, missing_bytes, last_unavailable_step,
                 record_sums)
  };

  void schedule_round();
  void start_round();
  [[nodiscard]] SegmentCopy describe_copy(const SegmentIndex& segment, const Scope& scope) const;
  void send_inventories(const Scope& scope, std::function<void(DiskInventory)> on_completion);
  [[nodiscard]] DiskInventory survey_disk(const Scope& scope) const;
  [[nodiscard]] Findings order_repairs(const std::vector<NodeId>& unwritable_ids);
  void publish_progress(const std::string& progress);
  void finish_round(const Scope& scope, const DiskInventory& survey, Findings findings);
  void update_redundancy(const DiskInventory& survey, const Findings& findings);
  /// A stalled or failed disk lacks all commits up to `last_step`.
  [[nodiscard]] std::vector<IncompleteHistory> list_incomplete_histories(const DiskInventory& survey,
                                                                         Step last_step) const;
  /// Returns true, and reports the loss, once the same `absent_ranges` have had no copy for kAbsentCommitTimeout.
  /// With `is_import_pending`, only `status` names them, and clients wait.
  bool detect_lost_commits(const std::vector<CommitRange>& absent_ranges, bool is_import_pending);
  [[nodiscard]] bool has_draining_member() const;

  StorageContext& context_;
  const ReplicaStore& store_;
  const Scrubber& scrubber_;
  const Pruner& pruner_;
  std::function<void()> on_round_;
  TreeRequest<Scope, DiskInventory, create_traits(StorageMessage::kInventoryRequest)> inventory_request_;
  TreeRequest<std::vector<NodeId>, Findings, create_traits(StorageMessage::kEvaluationRequest)> evaluation_request_;
  std::function<void()> join_inventory_reply_;
  CopiesBySegment copies_;  ///< Of the segments whose home this node is.
  std::optional<Step> uncovered_corrupt_step_;
  std::uint64_t history_damage_count_ = 0;
  bool has_had_view_ = false;
  bool may_members_have_exited_ = false;  ///< This epoch began after the end of the run and of its repair.

  // On the root.
  LossDetector loss_detector_;
  std::function<void()> on_repaired_;
  Timer round_timer_;
  Duration round_interval_{};
  bool is_publishing_progress_ = false;
  bool is_round_running_ = false;
  bool is_round_requested_ = false;
  std::uint32_t available_domain_count_ = 0;
  Step proposed_step_;  ///< The last of this epoch, or its base step.
  /// By number of failure domains: the last proposed step with that number, until a round has covered it.
  std::map<std::uint32_t, Step> unaudited_steps_;
  std::optional<Redundancy> redundancy_;  ///< Of the steps that the last round covered.
  std::size_t logged_warning_count_ = 0;
  bool has_lost_steps_ = false;
  std::vector<CommitRange> absent_ranges_;
  TimePoint absence_start_time_;
  TimePoint pending_import_time_;  ///< Of the last round that expected an import of absent commits.
  bool has_lost_commits_ = false;
};

}  // namespace nudge
