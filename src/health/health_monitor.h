// Samples this node's waits, and carries the samples to the tree root. docs/internals/degraded-nodes.md explains it.
#pragma once

#include <set>

#include "health/exclusion_policy.h"
#include "health/node_prober.h"
#include "storage/storage.h"

namespace nudge {

class HealthMonitor final : public WaitObserver {
 public:
  HealthMonitor(const Platform& platform, Messenger& messenger, ControlPlane& control, const HealthTimeouts& timeouts,
                HealthCallbacks callbacks);

  void on_view(const ViewPointer& view);
  /// For a commit or a checkpoint.
  void on_durable_step() { policy_.on_durable_step(); }
  void on_write(TimePoint start_time, std::uint64_t size_bytes) override {
    meter_.add_disk_write(start_time, size_bytes);
  }
  [[nodiscard]] WaitMeter& get_meter() { return meter_; }

 private:
  struct Report;

  void take_sample();
  void set_stall_ratio(double stall_ratio);
  void add_samples(NodeId source, const std::vector<WaitSample>& samples);
  void forward_samples();

  const Platform& platform_;
  Messenger& messenger_;
  HealthTimeouts timeouts_;
  HealthCallbacks callbacks_;
  WaitMeter meter_;
  NodeProber prober_;
  ExclusionPolicy policy_;
  std::array<double, 3> recent_stall_ratios_{};
  double stall_ratio_ = 0;  ///< A moving average.
  TimePoint epoch_start_time_;
  Timer sample_timer_;

  ViewPointer view_;
  std::optional<NodeId> parent_;
  std::set<NodeId> sources_;              ///< This node and its active children.
  std::set<NodeId> awaited_sources_;      ///< In the current round.
  std::map<NodeId, WaitSample> samples_;  ///< Likewise.
};

/// One warning for each degraded member of `view`.
[[nodiscard]] std::vector<std::string> list_health_warnings(const View& view);

}  // namespace nudge
