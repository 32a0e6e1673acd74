#include "simulator/testing/fault_scenario.h"

#include <array>
#include <cmath>

#include "simulator/checkers/paused_stop_checker.h"
#include "simulator/intercepted_application.h"
#include "simulator/testing/damaged_archive.h"
#include "simulator/testing/disk_faults.h"
#include "simulator/testing/lost_records.h"
#include "simulator/testing/machine_turnover.h"
#include "simulator/testing/paused_stop.h"
#include "simulator/testing/unattended_job.h"
#include "stencil/application.h"
#include "stencil/random_workload.h"

namespace nudge {
namespace {

using namespace std::chrono_literals;

/// Within a factor of a few.
double estimate_task_count(const stencil::Workload& workload) {
  const stencil::StepSettings& steps = workload.steps;
  const int max_level = stencil::compute_max_level(workload);
  const double refinement_factor = max_level == 0 ? 1 : max_level * std::pow(2, workload.mesh.dimensions);
  return workload.mesh.patches_per_node * refinement_factor * static_cast<double>(steps.count) *
         (steps.stages + steps.solver_iterations[1]) * (1 + 3 * steps.retry_probability) * (3 + steps.interior_tasks);
}

/// Mostly small ones: a fault finds as much in a short run as in a long one.
stencil::Workload draw_workload(SeededRandom& random) {
  const double max_task_count = random.draw_boolean(0.02) ? 100'000 : 5'000;
  while (true) {
    stencil::Workload workload = stencil::generate_workload(random.draw_bits() >> 1U);
    if (estimate_task_count(workload) <= max_task_count) return workload;
  }
}

std::size_t draw_node_count(SeededRandom& random) {
  const double choice = random.draw_fraction();
  return choice < 0.8    ? random.draw_integer(3, 7)
         : choice < 0.98 ? random.draw_integer(8, 20)
                         : random.draw_integer(21, 64);
}

HardwareProfile draw_profile(SeededRandom& random) {
  HardwareProfile profile = get_hardware_profile(random.draw_boolean(0.7) ? "fast" : "slow");
  profile.job_batch_time = random.draw_element(std::array{0us, 1000us});
  profile.is_clock_strictly_increasing = random.draw_boolean(0.7);
  profile.job_cpu_time = random.draw_element(std::array{2us, 2us, 100us});
  profile.max_packet_bytes = random.draw_element(std::array{4096, 256 * 1024});
  profile.sync_latency = random.draw_element(std::array<Duration, 4>{20us, 1ms, 1ms, 30ms});
  profile.link_timeout = random.draw_element(std::array{2s, 5s, 20s});
  profile.handshake_timeout = random.draw_element(std::array{2s, 20s});
  if (random.draw_boolean(0.15)) profile.tunnels = {.tail_exponent = random.draw_element(std::array{1.0, 2.5})};
  profile.has_lock_contention = profile.is_clock_strictly_increasing;
  return profile;
}

NodeOptions draw_node_options(SeededRandom& random, std::uint64_t step_count) {
  const double choice = random.draw_fraction();
  NodeOptions node{.policy = choice < 0.35  ? kDefaultPolicyName
                             : choice < 0.7 ? "shuffle"
                                            : random.draw_element(list_policy_names())};
  node.audit_fraction = random.draw_boolean(0.05) ? 0.2 : 0;
  // Few light patches, some, and all.
  node.base_light_task_time = std::array<Duration, 3>{node.base_light_task_time, std::chrono::milliseconds(2),
                                                      std::chrono::hours(1)}[step_count % 3];
  RunSettings& settings = node.control.settings;
  settings.commit_interval = random.draw_element(std::array{1, 1, 1, 1, 2, 3});
  settings.final_step = {step_count};
  settings.keep_last = random.draw_element(std::array{0, 0, 1, 2});
  settings.keep_every = random.draw_element(std::array{0, 0, 0, 2, 3}) * settings.commit_interval;
  return node;
}

/// A third of the seeds have checkpoints between distant commits, and a third spill nearly all retained messages.
void draw_memory_limits(std::uint64_t seed, NodeOptions& node) {
  SeededRandom random(mix_bits(~seed));
  if (random.draw_boolean(0.33)) node.resident_traffic_bytes = random.draw_element(std::array{1, 1 << 14});
  if (!random.draw_boolean(0.33)) return;
  const std::uint64_t factor = random.draw_integer(2, 4);
  node.control.settings.commit_interval *= factor;
  node.control.settings.keep_every *= factor;
  node.max_checkpoint_interval = random.draw_integer(1, factor - 1);
}

/// The defaults for half of the seeds. The ranges keep a pause within the limit of PauseChecker.
Timeouts draw_timeouts(std::uint64_t seed) {
  SeededRandom random(mix_bits(seed));
  Timeouts timeouts;
  if (random.draw_boolean(0.5)) return timeouts;
  timeouts.tick = random.draw_log_uniform(150ms, 750ms);
  timeouts.batch = random.draw_log_uniform(1ms, 50ms);
  timeouts.election = random.draw_log_uniform(400ms, 2s);
  timeouts.sync = random.draw_log_uniform(500ms, 10s);
  timeouts.stall = random.draw_log_uniform(2s, 20s);
  timeouts.first_contact = random.draw_log_uniform(3s, 8s);
  timeouts.startup = random.draw_log_uniform(1s, 30s);
  timeouts.penalty = random.draw_log_uniform(1s, 60s);
  return timeouts;
}

}  // namespace

FaultScenario generate_fault_scenario(std::uint64_t seed) {
  SeededRandom random(~seed);
  FaultScenario scenario{.workload = draw_workload(random)};
  // Virtual time is nearly free, and long steps let faults begin and end within a run.
  scenario.cost_scale = std::pow(10, 3.5 * random.draw_fraction() - 1);
  ClusterOptions& cluster = scenario.simulation.cluster;
  cluster.simulator = {.seed = seed, .profile = draw_profile(random)};
  cluster.node_count = draw_node_count(random);
  cluster.machine.worker_count = random.draw_element(std::array{1, 1, 2, 4});
  cluster.machine.has_archive = random.draw_boolean(0.15);
  cluster.speed_ratio = random.draw_element(std::array{1, 2, 10});
  cluster.link_delay = random.draw_element(std::array{0ms, 0ms, 0ms, 10ms});
  cluster.nodes_per_failure_domain = random.draw_element(std::array{1, 1, 2, 1000});
  cluster.node = draw_node_options(random, scenario.workload.steps.count);
  cluster.node.control.timeouts = draw_timeouts(seed);
  draw_memory_limits(seed, cluster.node);
  scenario.simulation.max_start_delay = random.draw_element(std::array{0ms, 10ms, 2000ms});
  scenario.simulation.faults.fault_count = random.draw_integer(1, random.draw_boolean(0.3) ? 30 : 8);
  if (random.draw_boolean(0.5)) {
    // Repeating a few kinds reaches states that an even mix of all kinds rarely does.
    for (std::uint64_t count = random.draw_integer(1, 4); count > 0; --count) {
      scenario.simulation.faults.kinds.push_back(parse_fault_name(random.draw_element(list_fault_names())));
    }
  }
  const RunSettings& settings = cluster.node.control.settings;
  if (settings.final_step.value % settings.commit_interval == 0 && random.draw_boolean(0.3))
    scenario.resumed_step_count = 2;
  if (SeededRandom settings_random(mix_bits(seed));
      scenario.resumed_step_count > 0 && settings_random.draw_boolean(0.7)) {
    scenario.settings_change = draw_settings_change(settings_random, settings);
    scenario.resumed_step_count = settings_random.draw_integer(2, 8);
  }
  return scenario;
}

FaultScenario generate_turnover_scenario(std::uint64_t seed) {
  SeededRandom random(~seed);
  FaultScenario scenario{
      .workload = stencil::parse_workload("mesh = {patches_per_node = 4, patch_cells = 4, fields = 1}\n"
                                          "steps = {count = 120}\n"
                                          "cost = {min_ms = 1.0, max_ms = 2.0}"),
      .cost_scale = 300,
      .turnover_event_count = 20};
  ClusterOptions& cluster = scenario.simulation.cluster;
  cluster.simulator = {.seed = seed, .profile = draw_profile(random)};
  cluster.node_count = random.draw_element(std::array{3, 3, 3, 4, 5, 5, 6, 7, 9, 12});
  cluster.node = draw_node_options(random, scenario.workload.steps.count);
  cluster.node.control.timeouts = draw_timeouts(seed);
  // No disk is restored from a backup, so the restart rule must hold without this wait.
  if (random.draw_boolean(0.5)) cluster.node.control.timeouts.absent_voter = {};
  return scenario;
}

FaultScenario generate_unattended_scenario(std::uint64_t seed) {
  FaultScenario scenario = generate_turnover_scenario(seed);
  scenario.turnover_event_count = 0;
  scenario.is_unattended = true;
  return scenario;
}

FaultScenario generate_disk_fault_scenario(std::uint64_t seed) {
  FaultScenario scenario = generate_fault_scenario(seed);
  scenario.has_disk_faults = true;
  scenario.simulation.faults = {};
  scenario.resumed_step_count = 0;
  scenario.settings_change = {};
  scenario.simulation.cluster.node_count = std::max<std::size_t>(scenario.simulation.cluster.node_count, 5);
  return scenario;
}

FaultScenario generate_lost_records_scenario(std::uint64_t seed) {
  FaultScenario scenario = generate_fault_scenario(seed);
  SeededRandom random(mix_bits(seed + 5));
  scenario.has_lost_records = true;
  scenario.simulation.faults = {};
  // Steps that last long enough for the loss to precede the next commit.
  scenario.cost_scale = std::max(scenario.cost_scale, 10.0);
  ClusterOptions& cluster = scenario.simulation.cluster;
  cluster.node_count = std::max<std::size_t>(cluster.node_count, random.draw_integer(8, 12));
  cluster.machine.has_archive = random.draw_boolean(0.4);
  if (random.draw_boolean(0.5)) cluster.node.recovery_timeouts.recomputation_delay = random.draw_log_uniform(1ms, 60s);
  return scenario;
}

FaultScenario generate_paused_stop_scenario(std::uint64_t seed) {
  SeededRandom random(~seed);
  FaultScenario scenario{
      .workload = stencil::parse_workload("mesh = {patches_per_node = 16, patch_cells = 4, fields = 1}\n"
                                          "steps = {count = 48}\n"
                                          "cost = {min_ms = 1.0, max_ms = 2.0}"),
      .cost_scale = random.draw_element(std::array{10.0, 30.0, 100.0}),
      .has_paused_stop = true};
  ClusterOptions& cluster = scenario.simulation.cluster;
  cluster.simulator = {.seed = seed, .profile = draw_profile(random)};
  cluster.node_count = random.draw_element(std::array{3, 4, 4, 4, 5, 6, 7, 7, 9, 12});
  cluster.machine.has_archive = true;
  cluster.node = draw_node_options(random, scenario.workload.steps.count);
  draw_memory_limits(seed, cluster.node);
  if (random.draw_boolean(0.5)) return scenario;
  ArchiveTimeouts& timeouts = cluster.node.archive_timeouts;
  timeouts.operation = random.draw_log_uniform(2s, 60s);
  timeouts.retry_interval = random.draw_log_uniform(100ms, 5s);
  timeouts.min_probe_interval = random.draw_log_uniform(200ms, 10s);
  timeouts.listing_lifetime_per_entry = random.draw_log_uniform(1us, 1s);
  timeouts.position_interval = random.draw_log_uniform(10ms, 60s);
  return scenario;
}

FaultScenario generate_marked_steps_scenario(std::uint64_t seed) {
  SeededRandom random(mix_bits(seed + 6));
  const std::array generators{generate_fault_scenario,        generate_fault_scenario,
                              generate_fault_scenario,        generate_disk_fault_scenario,
                              generate_lost_records_scenario, generate_paused_stop_scenario};
  FaultScenario scenario = random.draw_element(generators)(seed);
  RunSettings& settings = scenario.simulation.cluster.node.control.settings;
  if (scenario.resumed_step_count == 0) {
    const std::uint64_t factor = random.draw_element(std::array{1, 3, 10});
    settings.commit_interval *= factor;
    settings.keep_every *= factor;
  }
  const Step last_step = settings.final_step + scenario.resumed_step_count;
  const double keep_probability = random.draw_element(std::array{0.1, 0.3, 0.8});
  for (Step step{1}; step <= last_step; step = step + 1) {
    if (random.draw_boolean(keep_probability)) scenario.step_marks[step] = StepMark::kKeep;
  }
  if (scenario.resumed_step_count == 0 && random.draw_boolean(0.7)) {
    scenario.step_marks[last_step] = StepMark::kEnd;
    settings.final_step = last_step + random.draw_element(std::array{0, 1, 1000});
  }
  return scenario;
}

FaultScenario generate_kept_steps_scenario(std::uint64_t seed) {
  SeededRandom random(mix_bits(seed + 7));
  const bool has_damaged_archive = random.draw_boolean(0.3);
  FaultScenario scenario =
      has_damaged_archive ? generate_paused_stop_scenario(seed) : generate_marked_steps_scenario(seed);
  ClusterOptions& cluster = scenario.simulation.cluster;
  RunSettings& settings = cluster.node.control.settings;
  cluster.machine.has_archive = true;
  cluster.node.control.settings_request.assumed[kArchiveIntervalSetting] =
      fmt::to_string(to_seconds(random.draw_log_uniform(100ms, 10s)));
  if (scenario.resumed_step_count > 0)
    scenario.settings_change.prune_rule = {
        {random.draw_index(settings.final_step.value)}, random.draw_integer(0, 3), {}, random.draw_boolean(0.7)};
  if (!has_damaged_archive) return scenario;
  scenario.has_paused_stop = false;
  scenario.has_damaged_archive = true;
  settings.keep_last = random.draw_integer(1, 2);
  cluster.node.recovery_timeouts.recomputation_delay = random.draw_log_uniform(1ms, 10s);
  for (Step step{1}; step <= settings.final_step; step = step + 1) {
    if (random.draw_boolean(0.1)) scenario.step_marks[step] = StepMark::kKeep;
  }
  return scenario;
}

HostStallProfile draw_host_stall_profile(std::uint64_t seed) {
  SeededRandom random(mix_bits(seed + 8));
  // In a cluster of a few machines, the measured median would rarely give a late one.
  return {.median_ratio = random.draw_element(std::array{0.01, 0.05, 0.2}),
          .ratio_sigma = random.draw_element(std::array{1.5, 3.0}),
          .correlation_times = {random.draw_log_uniform(2s, 50s), random.draw_log_uniform(10s, 600s)},
          .median_duration = random.draw_log_uniform(10ms, 200ms)};
}

std::string describe_scenario(const FaultScenario& scenario) {
  const ClusterOptions& cluster = scenario.simulation.cluster;
  const RunSettings& settings = cluster.node.control.settings;
  return fmt::format(
      "{}\n{} nodes of {} workers, policy {}, {} + {} steps, commit interval {}, keep last {}, keep every {}, archive "
      "{}, "
      "audit fraction {}, cost scale {:.3}, {} faults, {}",
      stencil::format_workload(scenario.workload), cluster.node_count, cluster.machine.worker_count,
      cluster.node.policy, settings.final_step, scenario.resumed_step_count, settings.commit_interval,
      settings.keep_last, settings.keep_every, cluster.machine.has_archive, cluster.node.audit_fraction,
      scenario.cost_scale, scenario.simulation.faults.fault_count, describe_settings_change(scenario.settings_change));
}

std::uint64_t run_fault_scenario(const FaultScenario& scenario, ClusterObserver* observer) {
  const auto stencil_application = stencil::create_application(scenario.workload, 1, scenario.cost_scale);
  const InterceptedApplication application(
      *stencil_application, &Application::run_task, [&](const Application& inner, StageOutcome& outcome) {
        if (const auto mark = scenario.step_marks.find(outcome.get_stage().step); mark != scenario.step_marks.end())
          mark->second == StepMark::kEnd ? outcome.end_run() : outcome.keep_step();
        inner.finish_stage(outcome);
      });
  const RunSettings& settings = scenario.simulation.cluster.node.control.settings;
  const Step final_step = settings.final_step + scenario.resumed_step_count;
  const ExpectedRun expected =
      compute_expected_resumed_run(application, settings, scenario.settings_change, final_step);

  SimulationRun run(application, scenario.simulation);
  run.add_checkers(expected);
  if (observer != nullptr) run.get_cluster().add_observer(*observer);
  run.start();
  if (scenario.turnover_event_count > 0)
    run_machine_turnover(run, scenario.turnover_event_count, scenario.simulation.cluster.simulator.seed);
  if (scenario.has_disk_faults) inject_disk_faults(run, scenario.simulation.cluster.simulator.seed);
  const std::uint64_t seed = scenario.simulation.cluster.simulator.seed;
  if (scenario.has_lost_records && scenario.resumed_step_count == 0) run_record_loss(run, expected, seed);
  if (scenario.has_damaged_archive) damage_released_steps(run, seed);
  if (scenario.is_unattended) run_unattended_job(run, seed);
  std::vector<Step> stop_steps;
  if (scenario.has_paused_stop) stop_steps = run_paused_stop(run, expected, scenario.simulation.cluster.simulator.seed);
  run.run_until_finished();
  for (const Step step : stop_steps) check_stop_step_is_archived(run.get_cluster(), expected, step);
  if (scenario.resumed_step_count > 0) {
    apply_settings_change(scenario.settings_change, final_step, run.get_cluster());
    run.get_fault_injector().restart_cluster();
    if (scenario.has_lost_records) run_record_loss(run, expected, seed);
    run.run_until_finished();
  }
  return run.get_cluster().get_simulator().get_event_count();
}

}  // namespace nudge
