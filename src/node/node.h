// One incarnation of a node. It wires the components together and routes events between them.
#pragma once

#include <functional>
#include <limits>
#include <memory>
#include <set>
#include <string>

#include "archive/archive_timeouts.h"
#include "balancing/planner.h"
#include "base/counters.h"
#include "engine/trace_recorder.h"
#include "health/health_timeouts.h"
#include "membership/control_plane.h"
#include "nudge/core.h"
#include "platform/platform.h"
#include "recovery/recovery_timeouts.h"
#include "routing/retained_traffic.h"
#include "storage/storage.h"

namespace nudge {

class OriginSource;
struct TileTable;

struct NodeOptions {
  ControlOptions control;
  ArchiveTimeouts archive_timeouts;
  RecoveryTimeouts recovery_timeouts;
  HealthTimeouts health_timeouts;
  Step default_final_step;  ///< The application's, without --steps.
  std::string policy = kDefaultPolicyName;
  /// Tasks up to this time run in visits even on a small patch, since the ready queue costs a few microseconds each.
  Duration base_light_task_time = std::chrono::microseconds(20);
  std::uint64_t resident_traffic_bytes = kDefaultResidentTrafficBytes;    ///< See RetainedTraffic.
  std::uint64_t max_checkpoint_interval = kDefaultMaxCheckpointInterval;  ///< In steps. Equal on all nodes.
  double audit_fraction = 0;  ///< Share of tasks that another node runs again, to find nondeterministic kernels.
  std::uint64_t memory_budget_bytes = std::numeric_limits<std::uint64_t>::max();  ///< See BalancerContext.
  /// Off only to reproduce a starved boundary in the simulator. See journal/simulated-comparison.md.
  bool has_task_priorities = true;
  /// Optional. Gets the run's settings before the first view. If it returns true, the node restarts to apply them.
  std::function<bool(const SettingMap&)> adopt_settings;
  /// From find_first_epoch in an earlier incarnation of the process, or zero.
  Epoch first_epoch;
  OriginSource* origin_source = nullptr;  ///< Optional. Must outlive the node and its workers.
};

/// For the services that run beside a node, and the simulator's checkers.
class NodeObserver : public ControlObserver {
 public:
  void on_view(const ViewPointer& /*view*/) override {}
  void on_commit(const CommitRecord& /*commit*/) override {}
  void on_status_change() override {}

 protected:
  ~NodeObserver() = default;
};

/// The node does not exit when the run ends: its owner decides that.
class Node {
 public:
  /// Throws Error if the data directory or the options are unusable.
  Node(const Platform& platform, const Application& application, const NodeOptions& options);
  ~Node();

  /// Before start. Observers are called after the node's own components.
  void add_observer(NodeObserver& observer);
  void start();
  /// See Engine::fail_step.
  void fail_step(Step step, const std::string& reason);
  /// For fault injection. See Balancer::set_late_nodes.
  void set_late_nodes(std::set<NodeId> late_nodes);

  [[nodiscard]] Messenger& get_messenger();
  [[nodiscard]] ControlPlane& get_control();
  [[nodiscard]] Storage& get_storage();
  [[nodiscard]] const NodeCounters& get_counters();
  [[nodiscard]] TraceRecorder& get_trace_recorder();
  [[nodiscard]] const TileTable& get_tile_table() const;
  /// Names the running tasks, and a few of the oldest waiting tasks and what each waits for.
  [[nodiscard]] std::string describe_waiting_tasks() const;

 private:
  class Components;
  std::unique_ptr<Components> components_;
};

}  // namespace nudge
