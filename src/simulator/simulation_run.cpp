#include "simulator/simulation_run.h"

#include <algorithm>
#include <utility>

#include "archive/archive_format.h"
#include "base/check.h"
#include "base/step_mark.h"
#include "simulator/checkers/archive_checker.h"
#include "simulator/checkers/bit_identity_checker.h"
#include "simulator/checkers/commit_order_checker.h"
#include "simulator/checkers/durability_checker.h"
#include "simulator/checkers/exactly_once_checker.h"
#include "simulator/checkers/pause_checker.h"
#include "simulator/checkers/status_checker.h"

namespace nudge {
namespace {

using namespace std::chrono_literals;

constexpr Duration kCheckInterval = 100ms;
/// Without a fault, this long may pass without a task or a commit, and kCommitTimeout without a commit.
constexpr Duration kTaskTimeout = 120s;
constexpr Duration kCommitTimeout = 1h;
constexpr Duration kVoterLossTime = 20s;
constexpr Duration kTelemetryTimeout = 10s;

/// They are not among the selectable kinds.
std::size_t count_archive_faults(const SimulationOptions& options) {
  return options.cluster.machine.has_archive && options.faults.kinds.empty() ? options.faults.fault_count : 0;
}

}  // namespace

SimulationRun::SimulationRun(const Application& application, const SimulationOptions& options)
    : options_(options),
      cluster_(application, options.cluster),
      injector_(cluster_, options.faults, mix_bits(options.cluster.simulator.seed + 1)),
      archive_injector_(cluster_, count_archive_faults(options), mix_bits(options.cluster.simulator.seed + 3)),
      outages_(
          cluster_.get_simulator(), mix_bits(options.cluster.simulator.seed + 2),
          [this] { return cluster_.find_coordinator(); }, options.cluster.nodes_per_rack),
      recorder_(cluster_.get_simulator(), outages_, injector_) {
  cluster_.add_observer(recorder_);
  if (options.faults.fault_count == 0) return;
  NUDGE_CHECK(options.cluster.simulator.thread_count == 1);
  cluster_.add_observer(injector_);
  if (count_archive_faults(options) > 0) cluster_.add_observer(archive_injector_);
}

void SimulationRun::add_checkers(const ExpectedRun& expected) {
  if (!expected.steps.empty()) {
    const CommitRecord& last_commit = expected.steps.rbegin()->second.commit;
    if (find_step_mark(last_commit) == StepMark::kEnd) cluster_.expect_end_run(last_commit.step);
  }
  NUDGE_CHECK(options_.cluster.simulator.thread_count == 1);
  checkers_.push_back(std::make_unique<BitIdentityChecker>(expected));
  inspector_ = std::make_unique<DiskInspector>(cluster_, expected);
  cluster_.add_observer(*inspector_);
  injector_.set_data_loss_handler([this](Machine& machine) { inspector_->record_data_loss(machine); });
  checkers_.push_back(std::make_unique<DurabilityChecker>(cluster_, expected, *inspector_));
  checkers_.push_back(std::make_unique<ExactlyOnceChecker>(cluster_, expected));
  checkers_.push_back(std::make_unique<CommitOrderChecker>(cluster_));
  checkers_.push_back(std::make_unique<PauseChecker>(cluster_));
  checkers_.push_back(std::make_unique<StatusChecker>(cluster_, *inspector_));
  if (options_.cluster.machine.has_archive) {
    checkers_.push_back(std::make_unique<ArchiveChecker>(cluster_, expected, archive_injector_));
  }
  for (const auto& checker : checkers_) cluster_.add_observer(*checker);
}

void SimulationRun::start() {
  cluster_.start_nodes(options_.max_start_delay);
  injector_.start();
  for (const Outage& outage : options_.outages) outages_.schedule_outage(outage);
  for (const OutageRate& rate : options_.outage_rates) outages_.schedule_random_outages(rate);
  for (const auto& degradation : options_.degradations) schedule_degradation(cluster_.get_simulator(), degradation);
  if (options_.stall_rotation) start_stall_rotation(cluster_.get_simulator(), *options_.stall_rotation);
}

void SimulationRun::run_for(Duration duration) {
  for (Duration elapsed{}; elapsed < duration; elapsed += kCheckInterval) {
    cluster_.get_simulator().run_for(kCheckInterval);
    for (const auto& checker : checkers_) checker->check_state();
    throw_on_violation();
  }
}

void SimulationRun::run_until_finished() {
  Simulator& simulator = cluster_.get_simulator();
  has_restarted_for_archive_ = false;
  archive_injector_.inject_fault();
  Step step;
  std::uint64_t task_count = 0;
  Duration commit_time = simulator.get_time();
  Duration task_time = commit_time;
  while (step < cluster_.get_final_step() || !injector_.is_healed() || !archive_injector_.is_healed()) {
    run_for(kCheckInterval);
    const Duration now = simulator.get_time();
    const Step previous_step = std::exchange(step, cluster_.get_acknowledged_step());
    const std::uint64_t previous_task_count = std::exchange(task_count, count_executed_tasks());
    if (step != previous_step || !injector_.is_healed()) commit_time = task_time = now;
    if (task_count != previous_task_count) task_time = now;
    if (now - task_time > kTaskTimeout && injector_.recover_if_voters_are_lost()) task_time = simulator.get_time();
    if (now - task_time > kTaskTimeout || now - commit_time > kCommitTimeout) {
      const bool has_outages = !options_.outages.empty() || !options_.outage_rates.empty();
      throw_error("progress: nothing was committed after step {} for {:.0f} s of virtual time {}{}", step,
                  to_seconds(now - commit_time), has_outages ? "with outages" : "without a fault",
                  cluster_.describe_nodes());
    }
    for (; step >= options_.added_node_step && options_.added_node_count > 0; --options_.added_node_count)
      cluster_.add_node();
  }
  outages_.end_outages();
  if (options_.faults.fault_count > 0) recover_after_finish();
  if (options_.cluster.machine.has_archive) complete_archive();
  for (const auto& checker : checkers_) checker->check_final_state();
  throw_on_violation();
}

void SimulationRun::recover_after_finish() {
  if (!injector_.are_voters_lost()) return;
  cluster_.get_simulator().run_for(kVoterLossTime);
  const auto has_coordinator = [](const Machine* machine) {
    return !SimulatedCluster::find_node(*machine)->get_control().get_status().coordinator.empty();
  };
  if (!injector_.are_voters_lost() || std::ranges::any_of(cluster_.list_running_machines(), has_coordinator)) return;
  for (Machine* machine : cluster_.list_running_machines()) machine->restart();
  cluster_.get_simulator().run_for(kVoterLossTime);
  if (!injector_.recover_if_voters_are_lost())
    throw_error("pause: not all nodes ask for `recover`{}", cluster_.describe_nodes());
  if (cluster_.list_running_machines().size() >= cluster_.get_options().node_count) return;
  // After a drain, the recovered nodes ask for a lower `--nodes`.
  cluster_.get_simulator().run_for(kVoterLossTime);
  injector_.lower_node_count_if_requested();
}

void SimulationRun::complete_archive() {
  Simulator& simulator = cluster_.get_simulator();
  const Duration deadline = simulator.get_time() + kTaskTimeout;
  for (Duration delay = kCheckInterval;; delay *= 2) {
    throw_on_violation();
    // A resume may have filled the mount point, with a warning.
    const bool has_used_mount_point = archive_injector_.has_fault_at_end() &&
                                      simulator.get_archive_mount_point().files.contains(kUnconfirmedArchiveName);
    if (!cluster_.find_failure_reason().empty() || (has_used_mount_point && !has_restarted_for_archive_)) {
      has_restarted_for_archive_ = true;
      for (Machine* machine : cluster_.list_running_machines()) machine->restart();
      recover_after_finish();
    } else if (is_archive_complete()) {
      return;
    }
    if (simulator.get_time() > deadline) {
      throw_error("progress: the last step is not archived{}", cluster_.describe_nodes());
    }
    simulator.run_for(delay);
  }
}

bool SimulationRun::is_archive_complete() {
  return std::ranges::any_of(cluster_.list_running_machines(), [this](const Machine* machine) {
    const Variables& variables = SimulatedCluster::find_node(*machine)->get_control().get_variables();
    return parse_archive_state(variables).completed_epoch == cluster_.get_newest_view()->get_epoch() &&
           SimulatedCluster::find_node(*machine)->get_messenger().get_epoch() != Epoch{};
  });
}

bool SimulationRun::is_excused_failure(const std::string& reason) const {
  return (injector_.has_failed_archive_at_end() || archive_injector_.has_fault_at_end()) &&
         !has_restarted_for_archive_ && reason.find("cannot archive step") != std::string::npos;
}

RunTotals SimulationRun::collect_totals() {
  Simulator& simulator = cluster_.get_simulator();
  const Duration deadline = simulator.get_time() + kTelemetryTimeout;
  const auto is_final = [](const Machine* machine) { return SimulatedCluster::find_telemetry(*machine)->is_final(); };
  while (simulator.get_time() < deadline && !std::ranges::all_of(cluster_.list_running_machines(), is_final)) {
    simulator.run_for(kCheckInterval);
  }
  RunTotals best_totals;
  for (const Machine* machine : cluster_.list_running_machines()) {
    RunTotals totals = SimulatedCluster::find_telemetry(*machine)->get_totals();
    if (totals.step_count > best_totals.step_count) best_totals = std::move(totals);
  }
  return best_totals;
}

void SimulationRun::throw_on_violation() {
  for (const auto& checker : checkers_) {
    if (!checker->get_violation().empty()) throw Error(checker->get_violation());
  }
  if (const std::string reason = cluster_.find_failure_reason(); !reason.empty() && !is_excused_failure(reason))
    throw Error(reason);
}

std::uint64_t SimulationRun::count_executed_tasks() {
  std::uint64_t task_count = 0;
  for (const Machine* machine : cluster_.list_running_machines()) {
    task_count += SimulatedCluster::find_node(*machine)->get_counters().tasks_executed;
  }
  return task_count;
}

}  // namespace nudge
