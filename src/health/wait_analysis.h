// From one sample of each active member to the time that the cluster loses to each of them. It does no I/O.
#pragma once

#include <array>
#include <map>
#include <vector>

#include "collective/view.h"
#include "storage/wait_observer.h"

namespace nudge {

/// A slow resource also lengthens the measured delays of those after it.
inline constexpr std::array kResources{Resource::kCpu, Resource::kDisk, Resource::kLink};

/// For the CPU, stalled seconds per running second. For the disk and the link, seconds per batch of records.
using ResourceDelays = std::map<Resource, double>;

/// The medians over the active members.
struct TypicalNode {
  ResourceDelays delays;
  double batch_bytes = 0;
  double batch_interval_seconds = 0;
  double idle_fraction = 0;

  /// True if a node with `probed_delays` would be clearly below the limits of a Suspect under this node's load.
  [[nodiscard]] bool is_comparable(const ResourceDelays& probed_delays) const;
};

/// A member without which the cluster would be faster.
struct Suspect {
  NodeId node;
  Resource resource = Resource::kNone;
  double delay = 0;
  /// The share of the cluster's time that waits for the node, less the node's share of the work.
  double net_loss_fraction = 0;
};

[[nodiscard]] double compute_cpu_delay(const WaitSample& sample);

class WaitAnalyzer {
 public:
  /// `samples` is not empty, and covers `duration`. Returns the members that have by now cost more than their
  /// exclusion would, the most costly first.
  [[nodiscard]] std::vector<Suspect> add_round(const std::map<NodeId, WaitSample>& samples, Duration duration);
  /// As of the last round.
  [[nodiscard]] const TypicalNode& get_typical_node() const { return typical_; }
  /// Of the last round alone.
  [[nodiscard]] const std::vector<Suspect>& get_suspects() const { return suspects_; }

 private:
  struct Wait {
    double delay = 0;
    double time_fraction = 0;
    friend auto operator<=>(const Wait&, const Wait&) = default;
  };
  struct NodeRecord {
    /// A round without a measurement keeps the last one, since writers avoid a replica that has timed out.
    std::map<Resource, Wait> waits;
    double lost_seconds = 0;
    int suspect_round_count = 0;  ///< Since `lost_seconds` was zero.
  };

  void update_typical_load(const std::map<NodeId, WaitSample>& samples);
  void update_waits(const std::map<NodeId, WaitSample>& samples);
  [[nodiscard]] std::optional<Suspect> evaluate_node(NodeId node, double work_share);

  std::map<NodeId, NodeRecord> records_;
  TypicalNode typical_;
  std::vector<Suspect> suspects_;
};

}  // namespace nudge
