#include "simulator/simulated_cluster.h"

#include <algorithm>
#include <utility>
#include "node/incident_log.h"

#include "base/step_mark.h"
#include "client/operations.h"
#include "membership/join_list.h"
#include "simulator/discarding_disk.h"

namespace nudge {

class SimulatedCluster::NodeProgram final : private NodeObserver {
 public:
  NodeProgram(SimulatedCluster& cluster, Machine& machine, const Platform& platform, Epoch& first_epoch)
      : cluster_(cluster),
        machine_(machine),
        first_epoch_(first_epoch),
        environment_(create_environment(platform)),
        platform_{*environment_.clock, *environment_.network, *environment_.disk,
                  platform.executor,   platform.process,      platform.archive},
        node_(platform_, *environment_.application, create_options()),
        telemetry_(platform_, node_) {
    node_.add_observer(*this);
    node_.start();
  }

  [[nodiscard]] Node& get_node() { return node_; }
  [[nodiscard]] Telemetry& get_telemetry() { return telemetry_; }

 private:
  NodeEnvironment create_environment(const Platform& platform) {
    NodeEnvironment environment{&platform.clock, &platform.network, &platform.disk, &cluster_.application_};
    if (cluster_.options_.discards_chunk_data)
      environment.add_decorator(environment.disk, std::make_shared<DiscardingDisk>(platform.disk));
    const std::scoped_lock lock(cluster_.observer_mutex_);
    for (ClusterObserver* observer : cluster_.observers_) observer->on_node_start(machine_, environment);
    return environment;
  }

  [[nodiscard]] NodeOptions create_options() const {
    const ClusterOptions& cluster_options = cluster_.options_;
    NodeOptions options = cluster_options.node;
    options.control.name = machine_.get_name();
    options.control.address = machine_.get_address();
    options.control.failure_domain = cluster_options.get_failure_domain(machine_.get_index());
    options.control.expected_node_count = cluster_options.node_count;
    options.first_epoch = first_epoch_;
    options.control.has_been_member = first_epoch_ != Epoch{};
    return options;
  }

  void on_view(const ViewPointer& view) override {
    if (first_epoch_ == Epoch{}) first_epoch_ = find_first_epoch(node_.get_control().get_variables(), *view);
    if (!std::exchange(has_view_, true)) machine_.reset_traffic();
    const std::scoped_lock lock(cluster_.observer_mutex_);
    if (!cluster_.newest_view_ || view->get_epoch() > cluster_.newest_view_->get_epoch()) {
      cluster_.newest_view_ = view;
      platform_.process.log(LogLevel::kDebug, fmt::format("the first view of epoch {}", view->get_epoch()));
    }
    for (ClusterObserver* observer : cluster_.observers_) observer->on_view(machine_, view);
  }

  void on_commit(const CommitRecord& commit) override {
    const std::scoped_lock lock(cluster_.observer_mutex_);
    if (commit.step > cluster_.acknowledged_step_) {
      cluster_.acknowledged_step_ = commit.step;
      if (find_step_mark(commit) == StepMark::kEnd) cluster_.expect_end_run(commit.step);
      platform_.process.log(LogLevel::kDebug, fmt::format("step {} is acknowledged", commit.step));
      for (ClusterObserver* observer : cluster_.observers_) observer->on_acknowledgement(machine_, commit);
    }
    for (ClusterObserver* observer : cluster_.observers_) observer->on_commit(machine_, commit);
  }

  SimulatedCluster& cluster_;
  Machine& machine_;
  Epoch& first_epoch_;  ///< Outlives the incarnation.
  NodeEnvironment environment_;
  Platform platform_;
  Node node_;
  Telemetry telemetry_;
  bool has_view_ = false;
};

SimulatedCluster::SimulatedCluster(const Application& application, ClusterOptions options)
    : application_(application), options_(std::move(options)), simulator_(options_.simulator) {
  for (std::size_t index = 0; index < options_.node_count; ++index) add_machine();
  const std::size_t seed_count = std::min(options_.node_count, JoinList::get_recommended_length(options_.node_count));
  for (MachineIndex index = 0; index < seed_count; ++index)
    options_.node.control.join_addresses.push_back(simulator_.get_machine(index).get_address());
}

void SimulatedCluster::start_nodes(Duration max_delay) {
  for (MachineIndex index = 0; index < options_.node_count; ++index) {
    Machine& machine = simulator_.get_machine(index);
    simulator_.schedule(simulator_.get_random().draw_duration(max_delay), [this, &machine] {
      if (machine.get_incarnation_count() == 0) start_node(machine);
    });
  }
}

Machine& SimulatedCluster::add_node() {
  Machine& machine = add_machine();
  start_node(machine);
  return machine;
}

Machine& SimulatedCluster::add_machine() {
  MachineOptions options = options_.machine;
  if (const std::vector<std::size_t>& counts = options_.worker_counts; !counts.empty())
    options.worker_count = counts[simulator_.get_machine_count() % counts.size()];
  const double ratio = options_.speed_ratio;
  options.speed *= 2 * (1 + (ratio - 1) * simulator_.get_random().draw_fraction()) / (1 + ratio);
  Machine& machine = simulator_.add_machine(options);
  machine.get_link_conditions().delay = options_.link_delay;
  return machine;
}

void SimulatedCluster::start_node(Machine& machine) {
  machine.start([this, &machine, first_epoch = std::make_shared<Epoch>()](const Platform& platform) {
    return std::make_shared<NodeProgram>(*this, machine, platform, *first_epoch);
  });
}

Node* SimulatedCluster::find_node(const Machine& machine) {
  auto* program = machine.get_program<NodeProgram>();
  return program == nullptr ? nullptr : &program->get_node();
}

Telemetry* SimulatedCluster::find_telemetry(const Machine& machine) {
  auto* program = machine.get_program<NodeProgram>();
  return program == nullptr ? nullptr : &program->get_telemetry();
}

std::vector<Machine*> SimulatedCluster::list_running_machines() {
  std::vector<Machine*> machines;
  for (MachineIndex index = 0; index < simulator_.get_machine_count(); ++index) {
    if (find_node(simulator_.get_machine(index)) != nullptr) machines.push_back(&simulator_.get_machine(index));
  }
  return machines;
}

std::optional<MachineIndex> SimulatedCluster::find_coordinator() {
  for (const Machine* machine : list_running_machines()) {
    if (find_node(*machine)->get_control().get_status().coordinator == machine->get_name()) return machine->get_index();
  }
  return std::nullopt;
}

std::vector<MachineTraffic> SimulatedCluster::list_traffic() {
  std::vector<MachineTraffic> traffic;
  for (const Machine* machine : list_running_machines()) traffic.push_back(machine->get_traffic());
  return traffic;
}

std::string SimulatedCluster::find_failure_reason() {
  for (MachineIndex index = 0; index < simulator_.get_machine_count(); ++index) {
    const Machine& machine = simulator_.get_machine(index);
    if (Node* node = find_node(machine)) {
      const RunStatus status = node->get_control().get_status();
      if (status.state == RunState::kFailed)
        return fmt::format("{} reports a failure: {}", machine.get_name(), status.reason);
    } else if (const auto& status = machine.get_exit_status(); status && status->code == ExitCode::kFailed) {
      return fmt::format("{} exited: {}", machine.get_name(), status->reason);
    }
  }
  return {};
}

std::string SimulatedCluster::describe_nodes() {
  constexpr std::size_t kMaxNodeCount = 12;
  std::string description;
  for (MachineIndex index = 0; index < std::min(simulator_.get_machine_count(), kMaxNodeCount); ++index) {
    const Machine& machine = simulator_.get_machine(index);
    Node* node = find_node(machine);
    if (node == nullptr) {
      description += fmt::format("\n{}: down", machine.get_name());
      continue;
    }
    const RunStatus status = node->get_control().get_status();
    description += fmt::format("\n{}: {} at step {}, coordinator '{}', reason '{}'. {}", machine.get_name(),
                               format_state(status.state), status.committed_step, status.coordinator, status.reason,
                               node->describe_waiting_tasks());
  }
  return description;
}

}  // namespace nudge
