// Executes repair orders at a bounded rate: by priority, and then newest steps first.
#pragma once

#include <functional>
#include <map>

#include "storage/repair_plan.h"
#include "storage/replica_store.h"

namespace nudge {

/// Sends only verified batches. An order that fails is dropped: the next audit round issues another.
class SegmentCopier {
 public:
  /// An order is dropped if `request_compaction` returns true for its segment. The next audit round covers the result.
  SegmentCopier(StorageContext& context, ReplicaStore& store, std::function<bool(const SegmentId&)> request_compaction);

  void on_view();
  /// Before an audit round, which may give them to other members.
  void discard_queued_orders() { queued_orders_.clear(); }

 private:
  void add_order(CopySegment order);
  void copy_next_window();
  /// Advances the current order. Returns no batch at its end.
  [[nodiscard]] std::vector<BatchLocation> take_window();
  void finish_batch(bool is_stored);

  StorageContext& context_;
  ReplicaStore& store_;
  std::function<bool(const SegmentId&)> request_compaction_;
  std::map<std::tuple<RepairPriority, Step, SegmentId, NodeId>, CopySegment> queued_orders_;
  std::optional<CopySegment> current_order_;
  std::uint64_t next_offset_ = 0;
  std::size_t unfinished_batch_count_ = 0;
  TimePoint window_start_time_;
  std::uint64_t window_bytes_ = 0;
  RepairPriority window_priority_{};
  Timer window_timer_;
};

}  // namespace nudge
