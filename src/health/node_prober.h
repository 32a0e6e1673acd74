// Gives a node without work a light synthetic load, so that its waits can still be measured.
#pragma once

#include <set>
#include <vector>

#include "health/wait_meter.h"

namespace nudge {

class NodeProber {
 public:
  NodeProber(const Platform& platform, Messenger& messenger, WaitMeter& meter, const HealthTimeouts& timeouts);

  /// Probes while this node is degraded.
  void on_view(const ViewPointer& view);
  /// The stalls of a late node would delay the echoes, so the probes go to other members.
  void select_peers(const std::set<NodeId>& late_nodes);
  /// Does nothing while the previous write is unfinished.
  void probe_disk();
  /// Returns the preempted time per running time of the recent probes, or nothing unless this node is degraded.
  [[nodiscard]] std::optional<double> get_preemption_ratio() const;

 private:
  struct Echo;

  void send_probe();

  const Platform& platform_;
  Messenger& messenger_;
  WaitMeter& meter_;
  HealthTimeouts timeouts_;
  ViewPointer view_;
  bool is_degraded_ = false;
  std::vector<NodeId> peers_;
  std::size_t probe_count_ = 0;
  double large_probe_bytes_;
  TimePoint large_probe_time_;
  Timer probe_timer_;
  Timer disk_timer_;
  bool is_writing_ = false;
  double preemption_ratio_ = 0;  ///< A moving average.
};

}  // namespace nudge
