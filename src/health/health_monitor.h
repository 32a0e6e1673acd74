// Excludes the members for which the others wait, and readmits them. docs/degraded-nodes.md explains it.
#pragma once

#include <functional>
#include <set>

#include "health/node_prober.h"
#include "health/wait_meter.h"
#include "membership/control_plane.h"

namespace nudge {

struct HealthCallbacks {
  std::function<const NodeCounters&()> get_counters;
  /// See Balancer::set_slowness.
  std::function<void(double)> set_slowness;
};

/// Every member samples, and the tree root decides.
class HealthMonitor final : public WaitObserver {
 public:
  HealthMonitor(const Platform& platform, Messenger& messenger, ControlPlane& control, HealthCallbacks callbacks);

  void on_view(const ViewPointer& view);

  void on_replica_wait(const ReplicaWait& wait) override { meter_.add_replica_wait(wait); }
  [[nodiscard]] std::optional<WaitSample> take_sample() override;
  void on_samples(const std::vector<WaitSample>& samples) override;

 private:
  struct Exclusion {
    int required_probe_count = 0;
    int probe_count = 0;
    ResourceDelays mean_delays;
    std::optional<TimePoint> readmission_time;
  };

  [[nodiscard]] bool should_discard_backlog(const View& next_view) const;
  void set_cpu_delay(double cpu_delay);
  void finish_round();
  [[nodiscard]] std::string describe_suspect(const Suspect& suspect) const;
  void exclude_suspects(const std::vector<Suspect>& suspects);
  void send_probes();
  void add_probe_result(NodeId node, const ResourceDelays& delays);
  void request_change(NodeId node, Resource slow_resource);
  /// Whether enough members and failure domains would be active without `excluded_nodes`.
  [[nodiscard]] bool can_exclude(const std::set<NodeId>& excluded_nodes) const;
  [[nodiscard]] const Member& get_member(NodeId node) const;

  const Platform& platform_;
  ControlPlane& control_;
  HealthCallbacks callbacks_;
  ViewPointer view_;
  WaitMeter meter_;
  NodeProber prober_;
  bool is_sampling_ = false;    ///< From the epoch's first step report on, so that no sample includes a recovery.
  double cpu_delay_ = 0;        ///< A moving average.
  double backlog_seconds_ = 0;  ///< The longest link delay of this node's last sample.

  std::set<NodeId> active_nodes_;
  std::set<NodeId> degraded_nodes_;
  WaitAnalyzer analyzer_;
  std::map<NodeId, WaitSample> samples_;  ///< Of the current round.
  std::size_t round_sample_count_ = 0;
  TimePoint round_start_time_;
  std::map<NodeId, Resource> requested_changes_;  ///< In this epoch.
  std::map<NodeId, Exclusion> exclusions_;
  std::set<NodeId> indispensable_nodes_;  ///< Slow members that this epoch has logged as such.
  NodeId last_probed_node_;
  Timer request_timer_;  ///< The changes of one round share an epoch.
};

/// One warning for each degraded member of `view`.
[[nodiscard]] std::vector<std::string> list_health_warnings(const View& view);

}  // namespace nudge
