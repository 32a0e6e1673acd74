// Measures the delays of a member that has no work, with a synthetic batch.
#pragma once

#include <functional>
#include <map>

#include "health/wait_analysis.h"
#include "transport/messenger.h"

namespace nudge {

class NodeProber {
 public:
  using ResultHandler = std::function<void(NodeId, const ResourceDelays&)>;

  NodeProber(const Platform& platform, Messenger& messenger, ResultHandler on_result);

  /// Discards the unanswered probes.
  void on_view(bool is_degraded);
  /// `node` receives, syncs and returns `size_bytes`. Does nothing while its previous probe is unanswered.
  void send_probe(NodeId node, double size_bytes);

 private:
  struct Request;
  struct Reply;

  void answer_probe(NodeId source, const Request& request);
  void record_timer_lateness();
  [[nodiscard]] double measure_cpu_delay();

  const Platform& platform_;
  Messenger& messenger_;
  ResultHandler on_result_;
  std::map<NodeId, TimePoint> send_times_;
  /// Runs only on a degraded node. It finds the freezes between two probes.
  Timer lateness_timer_;
  TimePoint tick_time_;
  Duration running_time_{};
  Duration frozen_time_{};
};

}  // namespace nudge
