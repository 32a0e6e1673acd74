// Aggregates the counters of all nodes, so that every node knows the totals of the invocation.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <set>
#include <vector>

#include "collective/tree.h"
#include "node/node.h"
#include "telemetry/run_totals.h"
#include "telemetry/timeline.h"

namespace nudge {

/// What Telemetry reads from its node.
struct TelemetrySources {
  const Platform& platform;
  Messenger& messenger;
  std::function<const NodeCounters&()> get_counters;
  std::function<RunStatus()> get_status;
  std::function<bool()> is_log_available = [] { return true; };
  std::function<Epoch(const View&)> find_first_epoch = [](const View&) { return Epoch{}; };  ///< Of the invocation.
};

/// What one incarnation leaves to the next of its process, for the case that all nodes restart, as in a recomputation.
struct TelemetryHandover {
  RunTotals totals;
  ViewPointer view;
  Step committed_step;       ///< The last one in `totals`.
  TimePoint accounted_time;  ///< Where totals.wall_time ends.
  TimePoint members_time;    ///< Where totals.members ends.
};

/// Every node totals the commits itself. Every 1 to 3 s it sends its new resource use up the tree, and the root sends
/// the sum down. A node that joins gets the earlier totals from its tree neighbors. So a failure, even of the root,
/// loses only a few seconds of resource use, and no applied work.
class Telemetry final : public NodeObserver {
 public:
  explicit Telemetry(TelemetrySources sources);
  /// Adds itself to the observers of `node`, which has not started.
  Telemetry(const Platform& platform, Node& node);

  /// Exact as to commits. The resource use lags by a few seconds until is_final.
  /// While nothing commits, the wall time goes on growing, so the rate of a stalled run falls.
  [[nodiscard]] RunTotals get_totals() const;
  /// This node's counters, once a second. The times are relative to now. Empty before the first view.
  [[nodiscard]] NodeTimeline get_timeline() const;
  /// Before the first view. Continues the timeline of this process's earlier incarnations.
  void set_timeline(std::shared_ptr<TimelineRecorder> timeline) { timeline_ = std::move(timeline); }
  /// Before the first view. The totals continue those of `handover`, unless this node has missed a commit or a resume.
  void set_handover(std::optional<TelemetryHandover> handover) { handover_ = std::move(handover); }
  /// Before the first view, returns the argument of set_handover. Nothing once the run has ended.
  [[nodiscard]] std::optional<TelemetryHandover> create_handover() const;
  /// True once the run has ended, and all nodes have reported or the wait for them has timed out.
  [[nodiscard]] bool is_final() const { return is_final_; }
  /// `callback` runs once, when is_final becomes true.
  void add_final_callback(std::function<void()> callback) { final_callbacks_.push_back(std::move(callback)); }

  void on_view(const ViewPointer& view) override;
  void on_commit(const CommitRecord& commit) override;
  void on_status_change() override;

 private:
  struct UsageDelta;
  struct EpochUsage;
  struct EarlierTotals;

  /// Returns the last view of the former incarnation if its totals apply, or else null.
  [[nodiscard]] ViewPointer adopt_handover(const View& view);
  void advance_members();
  void sample_and_flush_usage();
  void sample_usage();
  void record_reading();
  void flush_usage(bool is_last);
  void flush_last_usage_if_complete();
  void receive_delta(NodeId source, const UsageDelta& message);
  void receive_epoch_usage(const EpochUsage& message);
  void receive_earlier_totals(NodeId source, EarlierTotals message);
  void finalize_totals();
  [[nodiscard]] std::vector<NodeId> list_tree_neighbors() const;

  TelemetrySources sources_;
  TimePoint start_time_;
  ViewPointer view_;
  TreePosition position_;
  RunTotals earlier_totals_;  ///< Of the epochs before this one.
  RunTotals epoch_totals_;
  std::optional<TelemetryHandover> handover_;
  /// earlier_totals_ are from handover_. A neighbor's that start in the same epoch may cover the time since then.
  bool has_handed_over_totals_ = false;

  TimePoint accounted_time_;  ///< Where the totals' wall_time ends.
  Timer batch_timer_;         ///< Pending while commits belong to one acknowledgement.

  MemberHistory members_;
  TimePoint members_time_;  ///< Where members_ ends.
  bool is_paused_ = false;
  /// The members_.elapsed_time at which the run paused for lack of nodes. No view reports their loss until it
  /// continues.
  std::optional<Duration> outage_time_;

  NodeCounters sampled_counters_;
  Duration sampled_cpu_time_{};
  ResourceUsage unsent_usage_;
  int unsent_sample_count_ = 0;
  Timer flush_timer_;
  TimePoint sample_time_;
  std::shared_ptr<TimelineRecorder> timeline_ = std::make_shared<TimelineRecorder>();
  Step committed_step_;

  bool has_run_ended_ = false;
  bool has_ignored_view_ = false;  ///< One that came after the end of the run, and after another.
  bool has_sent_last_usage_ = false;
  bool is_final_ = false;
  std::set<NodeId> unfinished_children_;
  Timer final_timer_;
  std::vector<std::function<void()>> final_callbacks_;
};

}  // namespace nudge
