// Collects patch messages and patch states per peer, and sends them by how soon they are needed.
#pragma once

#include <limits>
#include <map>
#include <optional>

#include "routing/batch_relay.h"

namespace nudge {

class RouteBatcher {
 public:
  RouteBatcher(const Platform& platform, BatchRelay& relay);

  void add_message(NodeId peer, PatchMessage message, bool is_deferrable);
  void add_state(NodeId peer, RoutedState state);
  void clear();

  /// These two give the duration of a stage, which limits how long flush_due waits.
  void begin_step();
  void set_stage_count(std::uint32_t stage_count) { stage_count_ = stage_count; }

  /// Sends everything.
  void flush_all();
  /// Sends the batches that are not deferrable, unless that was done so recently that its CPU cost would matter.
  void flush_due();

 private:
  struct PendingBatch {
    RouteBatch batch;
    bool is_deferrable = true;
  };

  RouteBatch& get_batch(NodeId peer, bool is_deferrable);
  void flush_batches(bool includes_deferrable);

  const Platform& platform_;
  BatchRelay& relay_;
  std::map<NodeId, PendingBatch> batches_;
  bool has_urgent_batch_ = false;
  TimePoint next_flush_time_;
  std::optional<TimePoint> step_start_time_;
  double step_seconds_ = std::numeric_limits<double>::infinity();  ///< Of the previous step.
  std::uint32_t stage_count_ = 1;
  Timer urgent_timer_;
  Timer deferrable_timer_;
};

}  // namespace nudge
