// How storage reports the time that it waits for replicas, and carries the nodes' samples to the tree root.
#pragma once

#include <optional>
#include <vector>

#include "base/codec.h"
#include "base/ids.h"

namespace nudge {

/// One acknowledgement of a replica, or its timeout.
struct ReplicaWait {
  NodeId replica;
  Duration delay{};       ///< Since the batch was sent.
  Duration disk_delay{};  ///< The part of `delay` that the replica's write took.
  Duration wait_time{};   ///< The part of `delay` since the replica's previous acknowledgement.
  std::uint64_t batch_bytes = 0;
};

/// The means of one writer's ReplicaWaits for one replica.
struct ReplicaSample {
  NodeId replica;
  float link_seconds = 0;
  float disk_seconds = 0;
  float batch_bytes = 0;
  float wait_fraction = 0;  ///< Of the sample's duration.
  NUDGE_FIELDS(replica, link_seconds, disk_seconds, batch_bytes, wait_fraction)
};

/// What one node has waited for since its previous sample. The fractions are of its workers' elapsed time.
struct WaitSample {
  NodeId node;
  float idle_fraction = 0;
  float stalled_fraction = 0;  ///< A worker had a job, but no core.
  float task_fraction = 0;
  std::vector<ReplicaSample> replicas;
  NUDGE_FIELDS(node, idle_fraction, stalled_fraction, task_fraction, replicas)
};

class WaitObserver {
 public:
  virtual void on_replica_wait(const ReplicaWait& wait) = 0;
  /// Returns the sample for this node's next step report, if one is due.
  [[nodiscard]] virtual std::optional<WaitSample> take_sample() = 0;
  /// On the tree root: the samples of a complete step.
  virtual void on_samples(const std::vector<WaitSample>& samples) = 0;

 protected:
  ~WaitObserver() = default;
};

}  // namespace nudge
