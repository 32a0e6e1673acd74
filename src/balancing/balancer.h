// Extends the TileTable: surveys go up the tree, and the root's decisions come down.
#pragma once

#include <functional>
#include <limits>
#include <set>

#include "balancing/planner.h"
#include "base/counters.h"
#include "collective/tree_aggregator.h"
#include "consensus/run_settings.h"
#include "routing/tile_table.h"
#include "transport/messenger.h"

namespace nudge {

struct BalancerContext {
  const Platform& platform;
  Messenger& messenger;
  const Application& application;
  NodeCounters& counters;
  LoadSampler& sampler;
  /// This node's table, which `set_table` replaces.
  const TileTable& table;
  std::function<void(TileTable)> set_table;
  std::string policy_name;
  /// The node gets no tile that would take the size of its patches above this.
  std::uint64_t memory_budget_bytes = std::numeric_limits<std::uint64_t>::max();
  std::function<void(const std::set<NodeId>&)> on_late_nodes;  ///< Balancer::get_late_nodes has changed.
};

/// Each decision names the next step to survey, and lets the nodes run to a little beyond it. So the next decision can
/// change the owners of the following steps, and normally arrives before any node waits for it.
class Balancer {
 public:
  /// Throws Error if the policy is unknown.
  explicit Balancer(BalancerContext context);

  void on_view(const ViewPointer& view, const RunSettings& settings);
  /// The first table of the epoch. No node has finished an activation of its last step.
  void on_first_table(TileTable table);
  /// Every member has the first table. On the root, the keys of `substitutes` give their tiles to its values at once.
  void on_recovery_complete(const std::map<NodeId, NodeId>& substitutes);

  /// The measured ratio of this node's elapsed time to that of a healthy node with the same work, beyond what the CPU
  /// times of its tasks show. Later surveys give it work in inverse proportion.
  void set_slowness(double slowness) { slowness_ = slowness; }
  /// On the root: the members that should own no tiles and borrow no tasks. The next decision applies this, without
  /// an epoch.
  void set_late_nodes(std::set<NodeId> late_nodes) { requested_late_nodes_ = std::move(late_nodes); }
  /// As of the last decision, which may be of an earlier epoch.
  [[nodiscard]] const std::set<NodeId>& get_late_nodes() const { return late_nodes_; }

 private:
  struct Decision;

  void send_decision(Plan plan, Step survey_step);
  void apply_decision(const Decision& decision);
  /// To the halo peers under `map`, so that its first step does not wait for them.
  void open_links(const std::optional<TileMap>& map);
  void apply_late_nodes(std::set<NodeId> late_nodes);
  /// On the root: passes the requested set to the planner and the following decisions.
  void adopt_late_nodes();
  void survey_own_patches();
  [[nodiscard]] double measure_overhead_seconds();
  [[nodiscard]] bool is_excluded_leaf(NodeId node) const;
  [[nodiscard]] bool accept_survey(std::uint64_t round, NodeId child, const Survey& survey);
  /// On the root.
  void evaluate_survey();
  void skip_survey();
  void count_messages(std::size_t message_count);

  BalancerContext context_;
  ViewPointer view_;
  RunSettings settings_;
  TreePosition tree_;
  std::unique_ptr<Planner> planner_;  ///< On the root.
  double slowness_ = 1;
  std::set<NodeId> late_nodes_;
  std::optional<std::set<NodeId>> requested_late_nodes_;  ///< On the root, until it is adopted.
  std::set<NodeId> adopted_late_nodes_;                   ///< On the root.
  bool is_survey_repeated_ = false;                       ///< Likewise.
  Step measured_step_;
  Duration measured_overhead_{};  ///< Per worker, from an arbitrary origin until `measured_step_`.
  bool has_logged_memory_warning_ = false;

  std::uint64_t round_ = 0;
  std::optional<std::uint64_t> skipped_round_;  ///< The last one that has begun without the survey of its predecessor.
  std::optional<SurveyRequest> request_;        ///< While the round is open.
  std::optional<Layouts> layouts_;
  std::optional<std::size_t> surveyed_sample_count_;  ///< Once this node has reported in this round.
  Survey survey_;                                     ///< Of this node.
  TreeAggregator<std::uint64_t, Survey, MessageTraits{Protocol::kMigration, 3}> surveys_;  ///< By round.
  Timer skip_timer_;
};

}  // namespace nudge
