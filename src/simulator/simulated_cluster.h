// Production nodes on simulated machines.
#pragma once

#include <memory>
#include <mutex>
#include <vector>

#include "node/node.h"
#include "simulator/simulator.h"
#include "telemetry/telemetry.h"

#include "storage/retention.h"

namespace nudge {

struct ClusterOptions {
  SimulatorOptions simulator;
  std::size_t node_count = 3;
  MachineOptions machine;
  std::vector<std::size_t> worker_counts;  ///< If there are any, they replace that of `machine`, cyclically.
  double speed_ratio = 1;  ///< Of the fastest machine to the slowest. Speeds are uniform in between, with mean 1.
  Duration link_delay{};   ///< Added one way.
  std::size_t nodes_per_failure_domain = 1;
  std::size_t nodes_per_rack = 0;    ///< With racks, the failure domains above are their hosts.
  bool discards_chunk_data = false;  ///< See DiscardingDisk.
  NodeOptions node;  ///< The cluster fills in the name, addresses, failure domain and expected node count.

  [[nodiscard]] std::string get_failure_domain(MachineIndex index) const {
    const std::string domain = std::to_string(index / nodes_per_failure_domain);
    return "rack" + (nodes_per_rack == 0 ? domain : std::to_string(index / nodes_per_rack) + "/host" + domain);
  }
  /// For the checkers: the settings of the invocation before a resume, and the steps that were pruned in between.
  RunSettings former_settings;
  PruneRule prune_rule;
};

/// What a starting node is built on. An observer may replace any part by a decorator.
struct NodeEnvironment {
  /// Replaces `part`, which is one of the members below.
  template <typename Part, typename Decorator>
  void add_decorator(Part*& part, std::shared_ptr<Decorator> decorator) {
    part = decorator.get();
    decorators.push_back(std::move(decorator));
  }

  Clock* clock;
  Network* network;
  Disk* disk;
  const Application* application;
  std::vector<std::shared_ptr<void>> decorators;  ///< Kept as long as the node.
};

/// Calls are serialized, also with several simulator threads.
class ClusterObserver {
 public:
  virtual ~ClusterObserver() = default;

  virtual void on_node_start(Machine& /*machine*/, NodeEnvironment& /*environment*/) {}
  virtual void on_view(Machine& /*machine*/, const ViewPointer& /*view*/) {}
  /// On every node that learns of the commit.
  virtual void on_commit(Machine& /*machine*/, const CommitRecord& /*commit*/) {}
  /// Once per step, when the first node learns of it, before on_commit.
  virtual void on_acknowledgement(Machine& /*machine*/, const CommitRecord& /*commit*/) {}
};

class SimulatedCluster {
 public:
  SimulatedCluster(const Application& application, ClusterOptions options);

  /// Before start_nodes. Observers are called in the order added.
  void add_observer(ClusterObserver& observer) { observers_.push_back(&observer); }
  /// Starts the initial nodes, each after a random delay of up to `max_delay`.
  void start_nodes(Duration max_delay = {});
  /// Nothing may be running on `machine`.
  void start_node(Machine& machine);
  /// Starts a node that joins the running cluster.
  Machine& add_node();

  [[nodiscard]] Simulator& get_simulator() { return simulator_; }
  /// Changes apply to the nodes that start later.
  [[nodiscard]] ClusterOptions& get_options() { return options_; }
  /// Null unless a node runs on `machine`.
  [[nodiscard]] static Node* find_node(const Machine& machine);
  [[nodiscard]] static Telemetry* find_telemetry(const Machine& machine);
  [[nodiscard]] std::vector<Machine*> list_running_machines();
  /// The first machine whose node names itself as the coordinator.
  [[nodiscard]] std::optional<MachineIndex> find_coordinator();
  /// Of each running node, since its first view.
  [[nodiscard]] std::vector<MachineTraffic> list_traffic();
  [[nodiscard]] Step get_acknowledged_step() const { return acknowledged_step_; }
  /// That of the options, or the earlier step of an end_run once that is acknowledged or expected.
  [[nodiscard]] Step get_final_step() const {
    const Step final_step = options_.node.control.settings.final_step;
    return std::min(final_step, end_run_step_.value_or(final_step));
  }
  void expect_end_run(Step step) { end_run_step_ = step; }
  /// Of the highest epoch that any node has begun, or null.
  [[nodiscard]] const ViewPointer& get_newest_view() const { return newest_view_; }
  /// Empty unless a node has reported the run as failed, or has exited with a failure.
  [[nodiscard]] std::string find_failure_reason();
  /// One line for each of the first 12 machines, with its status and the tasks that wait.
  [[nodiscard]] std::string describe_nodes();

 private:
  class NodeProgram;

  Machine& add_machine();

  const Application& application_;
  ClusterOptions options_;
  std::mutex observer_mutex_;
  std::vector<ClusterObserver*> observers_;
  Step acknowledged_step_;
  std::optional<Step> end_run_step_;
  ViewPointer newest_view_;
  Simulator simulator_;
};

}  // namespace nudge
