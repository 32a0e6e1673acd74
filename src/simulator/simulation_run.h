// One run of an application on a simulated cluster, with optional faults and checkers.
#pragma once

#include <memory>
#include <vector>

#include "simulator/archive_fault_injector.h"
#include "simulator/checkers/checker.h"
#include "simulator/checkers/disk_inspector.h"
#include "simulator/checkers/expected_run.h"
#include "simulator/degradation.h"
#include "simulator/disruption_recorder.h"
#include "simulator/fault_injector.h"
#include "simulator/simulated_cluster.h"

namespace nudge {

struct SimulationOptions {
  ClusterOptions cluster;
  FaultOptions faults;
  std::vector<Outage> outages;  ///< Their delays count from the start. All end when the final step is acknowledged.
  std::vector<OutageRate> outage_rates;
  std::vector<ScheduledDegradation> degradations;
  std::optional<StallRotation> stall_rotation;
  Duration max_start_delay{};  ///< Of the initial nodes.
  std::size_t added_node_count = 0;
  Step added_node_step;  ///< The added nodes start when this step is acknowledged.
};

class SimulationRun {
 public:
  SimulationRun(const Application& application, const SimulationOptions& options);

  /// Checks every promise against `expected`, which must outlive this. Before start, and needs one simulator thread.
  void add_checkers(const ExpectedRun& expected);
  void start();
  /// Runs for at least `duration`. Throws Error if a checker reports a violation or the run fails.
  void run_for(Duration duration);
  /// Runs until the final step is acknowledged and all faults have ended. Throws Error if a checker reports a
  /// violation, the run fails, or it makes no progress although no fault is active.
  void run_until_finished();
  /// Waits for the nodes' last telemetry, and returns the most complete totals that any node has.
  [[nodiscard]] RunTotals collect_totals();

  [[nodiscard]] SimulatedCluster& get_cluster() { return cluster_; }
  /// Call before a fault removes stored records from the disk of `machine`.
  void record_data_loss(Machine& machine) { inspector_->record_data_loss(machine); }
  [[nodiscard]] FaultInjector& get_fault_injector() { return injector_; }
  [[nodiscard]] Disruptions get_disruptions() const { return recorder_.get_disruptions(); }

 private:
  /// Finished nodes whose voters are lost do not ask for `recover`, but those of the next invocation must.
  void recover_after_finish();
  /// An archive that is full, failing or unmounted at the end may stay incomplete. Then the same command must complete
  /// it afterwards.
  void complete_archive();
  [[nodiscard]] bool is_archive_complete();
  [[nodiscard]] bool is_excused_failure(const std::string& reason) const;
  void throw_on_violation();
  [[nodiscard]] std::uint64_t count_executed_tasks();

  SimulationOptions options_;
  bool has_restarted_for_archive_ = false;
  std::unique_ptr<DiskInspector> inspector_;
  std::vector<std::unique_ptr<Checker>> checkers_;
  SimulatedCluster cluster_;
  FaultInjector injector_;
  ArchiveFaultInjector archive_injector_;
  OutageScheduler outages_;
  DisruptionRecorder recorder_;
};

}  // namespace nudge
