// Executes repair orders at a bounded rate, newest steps first.
#pragma once

#include <map>

#include "storage/repair_plan.h"
#include "storage/replica_store.h"

namespace nudge {

/// Sends only verified batches. An order that fails is dropped: the next audit round issues another.
class SegmentCopier {
 public:
  SegmentCopier(StorageContext& context, ReplicaStore& store);

  void on_view();

 private:
  void add_order(CopySegment order);
  void copy_next_window();
  /// Advances the current order. Returns no batch at its end.
  [[nodiscard]] std::vector<BatchLocation> take_window();
  void finish_batch(bool is_stored);

  StorageContext& context_;
  ReplicaStore& store_;
  std::map<std::tuple<Step, SegmentId, NodeId>, CopySegment> queued_orders_;
  std::optional<CopySegment> current_order_;
  std::uint64_t next_offset_ = 0;
  std::size_t unfinished_batch_count_ = 0;
  TimePoint next_window_time_;
  Timer window_timer_;
};

}  // namespace nudge
