// Collects patch messages and patch states per peer, and sends them by how soon they are needed.
#pragma once

#include <functional>
#include <map>
#include <optional>

#include "routing/route_batch.h"

namespace nudge {

struct StagePosition {
  Step step;
  std::uint32_t stage_index = 0;
  friend auto operator<=>(const StagePosition&, const StagePosition&) = default;
};

/// The flush rule: a batch waits until the node moves on to a new stage or runs out of work, which is when its peers
/// need it, or until sending it costs a negligible share of the time that it has waited. A node that was
/// just idle is limited by latency, so it spends that idle time on sending at once. The answer to a gather flushes the
/// batches too, at most once per stage.
class RouteBatcher {
 public:
  using SendFunction = std::function<void(NodeId peer, RouteBatch)>;

  /// Returns the step whose tasks await a reduction to which this node cannot contribute in full before it has finished
  /// an earlier step. Until then no flush sends a small batch that has only messages from that step on.
  using HeldStepFunction = std::function<std::optional<Step>()>;

  RouteBatcher(const Platform& platform, SendFunction send_batch, HeldStepFunction find_held_step);

  void add_group(MessageGroup group);
  void add_state(NodeId peer, RoutedState state);
  void clear();

  /// A compute task of `stage` starts on this node.
  void begin_stage(StagePosition stage);
  [[nodiscard]] StagePosition get_newest_stage() const { return newest_stage_; }

  /// Whether a worker has no job.
  void set_idle(bool is_idle);

  /// While a reduction to which this node has contributed is open, its peers probably wait for that too.
  void set_open_reduction(bool has_open_reduction) { has_open_reduction_ = has_open_reduction; }

  /// Sends everything that is not held.
  void flush_all();
  /// For a node that has work.
  void flush_due();

 private:
  struct PendingBatch {
    RouteBatch batch;
    std::uint64_t size_bytes = 0;
    Step oldest_step;
    bool is_deferrable = true;
  };

  RouteBatch& get_batch(NodeId peer, Step step, bool is_deferrable, std::uint64_t added_bytes);
  void flush_batches(bool includes_deferrable);

  const Platform& platform_;
  SendFunction send_batch_;
  HeldStepFunction find_held_step_;
  std::map<NodeId, PendingBatch> batches_;
  StagePosition newest_stage_;
  std::optional<StagePosition> reply_stage_;  ///< The newest stage at the last reply to a gather.
  bool is_everything_due_ = false;
  bool has_open_reduction_ = false;
  std::optional<TimePoint> urgent_since_;  ///< Of the oldest message that is not deferrable.
  std::optional<TimePoint> idle_since_;
  Duration idle_credit_{};  ///< The recent idle time that no early flush has used.
  Timer flush_timer_;
};

}  // namespace nudge
