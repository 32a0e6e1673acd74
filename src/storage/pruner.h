// Applies the rules of `prune` on a running node.
#pragma once

#include <functional>
#include <map>
#include <vector>

#include "consensus/prune_marks.h"
#include "storage/repair_plan.h"
#include "storage/replica_store.h"

namespace nudge {

/// ReplicaStore deletes the segments without a saved step. This compacts the others, one at a time.
class Pruner {
 public:
  /// Reads the marks that `prune` has left in the data directory while the node was stopped. `on_failure` gets
  /// a segment that may be corrupt. `on_replacement` is called after a pass that has replaced segments.
  Pruner(StorageContext& context, ReplicaStore& store, StepCatalog::CorruptionHandler on_failure,
         std::function<void()> on_replacement);

  /// Submits the rules of the requests, and of the marks that a late join has kept from the log. Deletes those that do
  /// not apply.
  void on_view();
  /// Sets the context's retention from the log, and starts compacting if there is a new rule.
  void update_retention();
  /// Starts a pass unless one is running, and returns true, if the segment `id` can be compacted now and has not failed
  /// to. Repair must not copy it then: holders whose passes alternate would restore it for each other without end.
  /// Returns false for a segment that keeps returning, since some holder needs repair to complete it.
  [[nodiscard]] bool request_compaction(const SegmentId& id);
  /// The id of the segment that would replace `segment`, if only a lack of space prevents its compaction.
  [[nodiscard]] std::optional<SegmentId> find_blocked_output(const SegmentIndex& segment) const;

 private:
  void submit_requests();
  void update_deletion_limit();
  void begin_pass();
  void compact_next_segment();
  void finish_compaction(const SegmentIndex& source, const SegmentId& compacted_id,
                         const std::optional<SegmentIndex>& compacted);
  [[nodiscard]] bool needs_compaction(const SegmentIndex& segment) const;
  [[nodiscard]] bool can_compact(const SegmentIndex& segment) const;
  [[nodiscard]] bool is_replaceable(const SegmentIndex& segment) const;
  [[nodiscard]] bool has_output_space(const SegmentIndex& segment) const;
  void delete_compacted_segment(const DeleteCompactedSegment& order);

  StorageContext& context_;
  ReplicaStore& store_;
  StepCatalog::CorruptionHandler on_failure_;
  std::function<void()> on_replacement_;
  std::vector<PruneMark> marks_;                       ///< Until the log has their rules, or they are deleted.
  std::vector<PruneMark> requests_;                    ///< The same for kPruneRequestPrefix.
  std::optional<RetentionState> scheduled_retention_;  ///< The last one for which the deletion limit will rise.
  std::size_t rule_count_ = 0;
  std::vector<SegmentId> pending_segments_;  ///< Of the current pass over the store.
  std::map<SegmentId, TimePoint> first_failure_times_;
  std::map<SegmentId, int> requested_compaction_counts_;  ///< Those that followed request_compaction.
  bool is_in_pass_ = false;
  bool has_replaced_segment_ = false;  ///< In the current pass.
  Duration pass_interval_{};
  Timer pass_timer_;
  Timer mark_timer_;
};

}  // namespace nudge
