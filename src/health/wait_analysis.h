// From one sample of each member to the time that the cluster loses to each of them. It does no I/O.
#pragma once

#include <map>
#include <set>
#include <vector>

#include "health/wait_meter.h"

namespace nudge {

/// A member without which the cluster would be faster.
struct Suspect {
  NodeId node;
  Resource resource = Resource::kNone;
  double delay_ratio = 0;  ///< To the median.
  double lost_seconds = 0;
};

class WaitAnalyzer {
 public:
  explicit WaitAnalyzer(const HealthTimeouts& timeouts = {});

  /// See is_representative.
  void set_member_count(std::size_t member_count) { member_count_ = member_count; }
  /// Their samples measure their probes.
  void set_degraded_nodes(std::set<NodeId> nodes);
  /// They have no work. Their stalls also delay their messages and writes, so only a useless resource counts.
  void set_late_nodes(std::set<NodeId> nodes) { late_nodes_ = std::move(nodes); }
  /// It may have been evicted for being slow, so one costly round right after its return suffices.
  void add_rejoined_node(NodeId node);

  /// Returns the active members that have by now cost more than `price_seconds`, the most costly first.
  /// If there is one, the result also has those that would soon follow it, so that they share its epoch.
  [[nodiscard]] std::vector<Suspect> add_round(const std::map<NodeId, WaitSample>& samples, double price_seconds);
  /// Whether the delays of a degraded member in the last round would be clearly harmless under the typical load.
  [[nodiscard]] bool has_passed_probes(NodeId node) const { return !excesses_.contains(node); }
  /// The medians of the last round.
  [[nodiscard]] double get_idle_fraction() const { return typical_.idle_fraction; }
  [[nodiscard]] double get_task_fraction() const { return typical_.task_fraction; }

 private:
  /// Medians over the active, representative members.
  struct TypicalNode {
    std::map<Resource, double> delays;
    std::map<Resource, double> units_per_second;
    double idle_fraction = 0;
    double task_fraction = 0;
    double received_units_per_second = 0;
    double received_bytes_per_second = 0;
    double peak_link_bytes_per_second = 0;
  };
  /// The part of a Wait that a typical node would not have caused.
  struct Excess {
    double time_fraction = 0;
    double delay_ratio = 0;
    friend auto operator<=>(const Excess&, const Excess&) = default;
  };
  using Excesses = std::map<Resource, Excess>;
  /// Since `lost_seconds` was zero.
  struct NodeRecord {
    double lost_seconds = 0;
    int suspect_round_count = 0;
    Excesses excess_sums;  ///< With the largest `delay_ratio`.
  };

  void update_typical_node(const std::map<NodeId, WaitSample>& samples);
  /// The mean number under way to the typical node.
  [[nodiscard]] double count_concurrent_transfers() const;
  [[nodiscard]] std::optional<Excess> find_excess(Resource resource, Wait wait, bool is_probe) const;
  /// A node with more traffic than the others, such as a tree parent, has longer delays without being slow.
  [[nodiscard]] double compute_load_factor(const WaitSample& sample) const;
  /// The share of the time that each node's bytes beyond the typical ones would take on a typical link.
  [[nodiscard]] std::map<NodeId, double> estimate_traffic_fractions(const std::map<NodeId, WaitSample>& samples) const;
  /// True for a link with large probes, if the typical node's bytes would take a harmless time at its rate. The delay
  /// of such a probe says nothing about that of the workload's small messages.
  [[nodiscard]] bool has_enough_bandwidth(const Wait& wait, double bytes_per_second) const;
  void charge_links(const std::map<NodeId, WaitSample>& samples);
  /// The members whose recent slow links are no worse than those between the others, as with packet loss everywhere.
  [[nodiscard]] std::set<NodeId> list_ordinary_link_ends() const;
  [[nodiscard]] std::map<NodeId, double> estimate_loss_fractions(const std::map<NodeId, WaitSample>& samples) const;
  [[nodiscard]] static Suspect create_suspect(NodeId node, const NodeRecord& record);

  double round_seconds_;
  double min_probes_per_second_;
  std::size_t member_count_ = 0;
  std::set<NodeId> degraded_nodes_;
  std::set<NodeId> late_nodes_;
  TypicalNode typical_;
  std::map<NodeId, Excesses> excesses_;  ///< Of the last round.
  std::map<NodeId, NodeRecord> records_;
  /// By the ends of a link between active members: its excess time fractions, of which older rounds count less.
  std::map<std::pair<NodeId, NodeId>, double> recent_link_excesses_;
};

}  // namespace nudge
