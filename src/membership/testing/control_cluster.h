// Control planes on simulated machines, under a minimal workload, with their promises checked on every event.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "membership/control_plane.h"
#include "simulator/simulator.h"

namespace nudge {

class ControlCluster;

/// Replaces the engine and storage: rank 0 reports each epoch as recovered and proposes a step periodically.
class ControlNode final : private ControlObserver {
 public:
  ControlNode(ControlCluster& cluster, const Platform& platform, const ControlOptions& options);

  [[nodiscard]] ControlPlane& get_control() { return *control_; }
  [[nodiscard]] Messenger& get_messenger() { return messenger_; }
  [[nodiscard]] const ViewPointer& get_view() const { return view_; }
  [[nodiscard]] NodeId get_id() const { return messenger_.get_self(); }

 private:
  void on_view(const ViewPointer& view) override;
  void on_commit(const CommitRecord& commit) override;
  void on_status_change() override {}
  void propose_next_step();

  ControlCluster& cluster_;
  Messenger messenger_;
  std::unique_ptr<ControlPlane> control_;
  ViewPointer view_;
  std::optional<Step> committed_step_;
  Step proposed_step_;
  Timer step_timer_;
};

struct ControlClusterOptions {
  std::size_t node_count = 5;
  std::uint64_t seed = 0;
  Duration step_interval = std::chrono::milliseconds(10);
  Step final_step{1'000'000'000};
  HardwareProfile profile;
  std::size_t seed_count = 1;       ///< The length of the join list, which names the first machines.
  bool has_single_history = true;   ///< False for a test that starts a second one on purpose.
  std::size_t reduction_bytes = 0;  ///< Of each commit.
};

/// Set NUDGE_TEST_LOG to see the nodes' logs.
class ControlCluster {
 public:
  explicit ControlCluster(const ControlClusterOptions& options);

  /// Applies to the nodes that start afterwards. Name, address and failure domain are set per machine.
  [[nodiscard]] ControlOptions& get_node_options() { return node_options_; }
  /// Overrides the default, which is the machine's name.
  void set_failure_domain(MachineIndex index, const std::string& domain) { failure_domains_[index] = domain; }
  /// Starts or restarts a node, on a new machine if `index` is the machine count.
  void start_node(MachineIndex index);
  void start_nodes(const std::vector<MachineIndex>& indexes);
  void start_all_nodes();
  void cut_all_power();
  void break_link(MachineIndex first_index, MachineIndex second_index);
  /// If the running nodes have intact logs of at most half of the voters, expects them to pause and ask for `recover`,
  /// runs it, and returns true.
  bool recover_if_voters_are_lost();

  [[nodiscard]] Simulator& get_simulator() { return simulator_; }
  [[nodiscard]] Machine& get_machine(MachineIndex index) { return simulator_.get_machine(index); }
  [[nodiscard]] ControlNode* get_node(MachineIndex index) { return get_machine(index).get_program<ControlNode>(); }
  [[nodiscard]] RunStatus get_status(MachineIndex index) { return get_node(index)->get_control().get_status(); }
  /// As the node at `observer` names it.
  [[nodiscard]] MachineIndex find_coordinator(MachineIndex observer = 0);

  /// The machines that are voters, or that are not, as the coordinator's disk has it.
  [[nodiscard]] std::vector<MachineIndex> list_machines(bool is_voter);

  /// Waits until exactly `member_count` nodes are running in one epoch of that size.
  [[nodiscard]] bool wait_until_epoch(std::size_t member_count, Duration timeout);
  /// The same, and then for another commit.
  [[nodiscard]] bool wait_until_running(std::size_t member_count, Duration timeout = std::chrono::seconds(60));
  /// Waits until every running process shows `state`.
  [[nodiscard]] bool wait_until_state(RunState state, Duration timeout = std::chrono::seconds(60));

  /// The last step that any node has acknowledged.
  [[nodiscard]] Step get_acknowledged_step() const { return commits_.empty() ? Step{} : commits_.rbegin()->first; }
  [[nodiscard]] Epoch get_latest_epoch() const { return views_.empty() ? Epoch{} : views_.rbegin()->first; }

 private:
  friend class ControlNode;
  struct ViewSummary {
    Step base_step;
    Rank size = 0;
    NodeId first_id;
  };

  void check_view(const View& view);
  void check_commit(const CommitRecord& commit);
  /// Tests `condition` only every few milliseconds, because it visits every node.
  bool poll_until(const std::function<bool()>& condition, Duration timeout);

  ControlClusterOptions options_;
  ControlOptions node_options_;
  std::map<MachineIndex, std::string> failure_domains_;
  std::map<Step, Hash128> commits_;
  std::map<Epoch, ViewSummary> views_;

  Simulator simulator_;
};

}  // namespace nudge
