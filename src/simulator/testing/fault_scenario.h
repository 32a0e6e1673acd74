// A whole fault test from one seed: a workload, a cluster, its settings and its faults.
#pragma once

#include <string>

#include "base/step_mark.h"
#include "simulator/simulation_run.h"
#include "simulator/testing/changed_settings.h"
#include "stencil/workload.h"

namespace nudge {

struct FaultScenario {
  stencil::Workload workload;
  double cost_scale = 1;
  SimulationOptions simulation;
  /// If nonzero, the finished cluster loses power, and maybe two disks, and then resumes for this many more steps.
  std::uint64_t resumed_step_count = 0;
  SettingsChange settings_change;        ///< Of that resume.
  std::size_t turnover_event_count = 0;  ///< See run_machine_turnover.
  std::map<Step, StepMark> step_marks;   ///< Every patch calls keep_step or end_run in these steps.
  bool has_disk_faults = false;          ///< See inject_disk_faults.
  bool has_paused_stop = false;          ///< See run_paused_stop.
  bool has_lost_records = false;         ///< See run_record_loss. With a resume, it follows that.
  bool has_damaged_archive = false;      ///< See damage_released_steps.
  bool is_unattended = false;            ///< See run_unattended_job.
};

[[nodiscard]] FaultScenario generate_fault_scenario(std::uint64_t seed);
/// Many slow steps of a tiny workload, during which the cluster's machines are replaced and return.
[[nodiscard]] FaultScenario generate_turnover_scenario(std::uint64_t seed);
/// A scenario of generate_fault_scenario on at least 5 nodes, with the faults of inject_disk_faults instead of its own.
[[nodiscard]] FaultScenario generate_disk_fault_scenario(std::uint64_t seed);
/// A tiny workload with an archive, whose run pauses, is stopped and is resumed.
[[nodiscard]] FaultScenario generate_paused_stop_scenario(std::uint64_t seed);
/// A scenario of generate_fault_scenario on at least 8 nodes, with the faults of run_record_loss instead of its own.
[[nodiscard]] FaultScenario generate_lost_records_scenario(std::uint64_t seed);
/// A scenario of another kind, whose commits are further apart, and whose application keeps some steps and ends early.
[[nodiscard]] FaultScenario generate_marked_steps_scenario(std::uint64_t seed);
/// A scenario of generate_marked_steps_scenario with an --archive-interval, whose resume prunes the nodes but not their
/// marked steps. Or a tiny workload with the faults of damage_released_steps.
[[nodiscard]] FaultScenario generate_kept_steps_scenario(std::uint64_t seed);
/// The steps of generate_turnover_scenario, with the faults of run_unattended_job.
[[nodiscard]] FaultScenario generate_unattended_scenario(std::uint64_t seed);
/// Host stalls that any scenario can take: rare or frequent, short or long, on few or most machines.
[[nodiscard]] HostStallProfile draw_host_stall_profile(std::uint64_t seed);

[[nodiscard]] std::string describe_scenario(const FaultScenario& scenario);

/// Runs with all checkers, and `observer` if it is given. Throws Error on a violation, a failure or a stall.
/// Returns the number of simulated events, which identifies the run's history.
std::uint64_t run_fault_scenario(const FaultScenario& scenario, ClusterObserver* observer = nullptr);

}  // namespace nudge
