// Sends a step's copies while the nodes wait for its reductions. See journal/replication-timing.md.
#pragma once

#include <functional>
#include <map>
#include <set>

#include "storage/replica_selector.h"

namespace nudge {

/// Copies take CPU time from the writer and from both replicas. Once all three have finished a step, that time would be
/// idle. So each replica tells its writers when it has finished. The state is soft: without a notice, the copies are
/// sent after the reductions.
class IdleFlusher {
 public:
  /// `flush` sends the records up to a step.
  IdleFlusher(const StorageContext& context, std::function<void(Step)> flush);

  void on_view();
  /// This node has finished `step`, and its records would go to `replicas`. May repeat.
  void begin_wait(Step step, const ReplicaNodes& replicas);
  /// The reductions of `step` are known.
  void end_wait(Step step) { flushed_step_ = std::max(flushed_step_, step); }

 private:
  void flush_if_all_wait();

  const StorageContext& context_;
  std::function<void(Step)> flush_;
  Step waiting_step_;
  Step flushed_step_;
  ReplicaNodes replicas_{};
  std::map<NodeId, Step> replica_steps_;  ///< The last notice of each node that this one has subscribed to.
  std::set<NodeId> subscribers_;
};

}  // namespace nudge
