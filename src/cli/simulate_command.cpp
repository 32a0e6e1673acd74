// `simulate`: runs the production node code on simulated machines, in virtual time.
#include <algorithm>
#include <fstream>
#include <optional>
#include <ranges>
#include <thread>
#include <tuple>

#include "cli/commands.h"
#include "cli/simulation_outputs.h"
#include "invocation/output.h"
#include "platform/linux_process.h"
#include "platform/process_tuning.h"
#include "simulator/commit_series.h"
#include "simulator/discarding_disk.h"
#include "simulator/kernel_costs.h"
#include "simulator/lower_bound.h"
#include "simulator/simulation_run.h"
#include "supervisor/crash_report.h"
#include "telemetry/report.h"

namespace nudge {
namespace {

constexpr std::size_t kDefaultFaultCount = 8;
/// Fewer nodes per thread leave too little work in a window of the parallel simulation.
constexpr std::size_t kNodesPerThread = 128;
constexpr std::size_t kMaxDefaultThreadCount = 8;
/// Clusters with fewer workers in all keep their stored bytes in memory, and so can scrub them.
constexpr std::size_t kMinDiscardingWorkerCount = 100;
constexpr double kMaxOutageSeconds = 1e6;
constexpr double kMaxStallMs = 2000;
constexpr double kMinOutageRate = 0.001;
constexpr double kMaxOutageRate = 10000;

struct SimulateOptions {
  RunOptions run;
  SimulationOutputOptions outputs;
  std::string network = "fast";
  std::filesystem::path kernel_costs_path;
  std::filesystem::path fitted_costs_path;
  std::uint64_t seed = 0;
  std::size_t thread_count = 0;
  bool has_faults = false;
  std::size_t fault_count = kDefaultFaultCount;
  std::vector<std::string> fault_names;
  std::vector<std::tuple<std::string, std::size_t, double, double>> outages;
  std::vector<std::tuple<std::string, std::size_t, double>> outage_rates;
  std::vector<std::tuple<std::string, double, std::size_t, double, double>> degradations;
  std::optional<std::tuple<std::size_t, double, double, double, double>> stalling_nodes;
  std::size_t nodes_per_host = 1;
  std::size_t nodes_per_rack = 0;
  double start_skew_s = 0;
  bool checks_promises = false;
  std::optional<double> speed_ratio;
  double link_delay_ms = 0;
  std::optional<double> link_megabytes_per_second;
  std::size_t added_node_count = 0;
  std::uint64_t added_node_step = 1;
  bool disables_task_priorities = false;
  bool is_verbose = false;
};

class StepPrinter final : public ClusterObserver {
 public:
  void on_commit(Machine& /*machine*/, const CommitRecord& commit) override {
    if (commit.previous_step != last_step_) return;
    last_step_ = commit.step;
    print_step_line(commit.step, format_hex(commit.digest));
  }

 private:
  Step last_step_;
};

void bind_outage_options(CLI::App& command, SimulateOptions& options) {
  command.add_option("--outage", options.outages, "An outage of random machines, in virtual seconds; may be repeated")
      ->type_name("KIND,MACHINES,START,DURATION")
      ->delimiter(',')
      ->allow_extra_args(false);
  command.add_option("--outage-rate", options.outage_rates, "Random outages of 2 to 60 s; may be repeated")
      ->type_name("KIND,MACHINES,PER_MINUTE")
      ->delimiter(',')
      ->allow_extra_args(false);
  command.add_option("--degrade", options.degradations, "Slows one node, in virtual seconds; may be repeated")
      ->type_name("KIND,SEVERITY,NODE,START,DURATION")
      ->delimiter(',')
      ->allow_extra_args(false);
  command
      .add_option("--stalling-nodes", options.stalling_nodes, "Random freezes of nodes that change after each period")
      ->type_name("NODES,PERCENT,MIN_MS,MAX_MS,PERIOD")
      ->delimiter(',');
  command.add_option("--nodes-per-host", options.nodes_per_host, "Consecutive nodes that share a failure domain")
      ->check(require_integer(1));
  command.add_option("--nodes-per-rack", options.nodes_per_rack, "Consecutive nodes that share a rack; see rack-loss")
      ->check(require_integer(1));
  command.add_option("--start-skew", options.start_skew_s, "The nodes start within this many seconds")
      ->check(require_number(0, 100));
}

void bind_options(CLI::App& command, SimulateOptions& options) {
  add_run_options(command, options.run);
  command.get_option("--nodes")->required();
  command.get_option("--archive")->description("Simulate an archive; nothing is written to this directory");
  command.add_option("--network", options.network,
                     "fast (one host), diskless (50 Gbit/s, data in RAM), medium, slow (1-core virtual machines), "
                     "stalling (the same on overcommitted hosts), stalling-mild or stalling-multicore");
  CLI::Option* costs = command.add_option("--kernel-costs", options.kernel_costs_path,
                                          "Task times: the --report of a real run, or a table from --fit-costs");
  command
      .add_option("--fit-costs", options.fitted_costs_path, "Simulating that real run, write a table with its overhead")
      ->needs(costs);
  command.add_flag("--pin")->description("Accepted as by `run`; simulated nodes always have their own cores");
  command.add_option("--seed", options.seed, "The same seed replays a run exactly");
  command.add_option("--threads", options.thread_count, "Simulator threads; does not affect the result")
      ->check(require_integer(1, 256));
  CLI::Option* faults = command.add_flag("--faults", options.has_faults, "Inject random faults; implies --check");
  command.add_option("--fault-count", options.fault_count, "The most faults to inject")
      ->check(require_integer(1))
      ->needs(faults);
  command.add_option("--fault-kinds", options.fault_names, "Comma-separated; by default all")
      ->delimiter(',')
      ->allow_extra_args(false)
      ->check(CLI::IsMember(list_fault_names()))
      ->needs(faults);
  bind_outage_options(command, options);
  command.add_flag("--check", options.checks_promises, "Check the run against the reference and the promises");
  command.add_option("--speed-ratio", options.speed_ratio, "Speed of the fastest node over the slowest")
      ->check(require_number(1, 100));
  command.add_option("--link-delay-ms", options.link_delay_ms, "Added one-way delay")->check(require_number(0, 1000));
  command.add_option("--link-mb-s", options.link_megabytes_per_second, "Replaces each node's link bandwidth, in MB/s")
      ->check(require_number(1, 1e6));
  CLI::Option* added =
      command.add_option("--add-nodes", options.added_node_count, "Nodes that join the running cluster")
          ->check(require_integer(1, 65536));
  command.add_option("--add-at-step", options.added_node_step, "They join after this step")
      ->check(require_integer(1))
      ->needs(added);
  command.add_flag("--no-task-priorities", options.disables_task_priorities,
                   "Run a stage's tasks in arrival order, which starves the boundary tasks");
  add_simulation_output_options(command, options.outputs);
  command.add_flag("--verbose", options.is_verbose, "Print the nodes' logs, with virtual time");
}

/// True if neither checkers nor an archive share state between the machines or read their disks.
bool are_machines_isolated(const SimulateOptions& options) {
  return !options.has_faults && !options.checks_promises && options.run.archive_directory.empty();
}

std::size_t choose_thread_count(const SimulateOptions& options) {
  if (!are_machines_isolated(options)) return 1;
  if (options.thread_count > 0) return options.thread_count;
  const std::size_t limit = std::clamp<std::size_t>(std::thread::hardware_concurrency() / 2, 1, kMaxDefaultThreadCount);
  return std::clamp<std::size_t>(options.run.node_count / kNodesPerThread, 1, limit);
}

std::optional<StallRotation> build_stall_rotation(const SimulateOptions& options) {
  if (!options.stalling_nodes) return std::nullopt;
  const auto [node_count, percent, min_ms, max_ms, period_s] = *options.stalling_nodes;
  const auto check_range = [](const char* name, double value, double minimum, double maximum) {
    const bool is_valid = value >= minimum && value <= maximum;
    if (!is_valid) throw_error("--stalling-nodes has {} {}, but it must be {} to {}", name, value, minimum, maximum);
  };
  check_range("NODES", static_cast<double>(node_count), 1, static_cast<double>(options.run.node_count));
  check_range("PERCENT", percent, 1, 99);
  check_range("MIN_MS", min_ms, 0.1, kMaxStallMs);
  check_range("MAX_MS", max_ms, min_ms, kMaxStallMs);
  check_range("PERIOD", period_s, 1, kMaxOutageSeconds);
  return StallRotation{node_count,
                       build_random_freezes(percent / 100, from_seconds(min_ms / 1000), from_seconds(max_ms / 1000)),
                       from_seconds(period_s)};
}

void add_outages(const SimulateOptions& options, SimulationOptions& simulation) {
  const auto check_machine_count = [&](const char* option, const std::string& name, std::size_t machine_count) {
    const std::size_t unit_size = parse_outage_name(name) == OutageKind::kRackLoss ? options.nodes_per_rack : 1;
    if (unit_size == 0) throw_error("{} {} needs --nodes-per-rack", option, name);
    const std::size_t max_count = 1 + (options.run.node_count - 1) / unit_size;
    if (machine_count < 1 || machine_count > max_count)
      throw_error("{} has MACHINES {}, but it must be 1 to {}", option, machine_count, max_count);
  };
  const auto is_valid_time = [](double time_s) { return time_s >= 0 && time_s <= kMaxOutageSeconds; };
  const auto check_times = [&](const char* option, double start_s, double duration_s) {
    if (!is_valid_time(start_s) || !is_valid_time(duration_s))
      throw_error("{} has START {} and DURATION {}, but both must be 0 to {}", option, start_s, duration_s,
                  kMaxOutageSeconds);
  };
  for (const auto& [name, machine_count, start_s, duration_s] : options.outages) {
    check_machine_count("--outage", name, machine_count);
    check_times("--outage", start_s, duration_s);
    simulation.outages.push_back(
        {parse_outage_name(name), machine_count, from_seconds(start_s), from_seconds(duration_s)});
  }
  for (const auto& [name, machine_count, count_per_minute] : options.outage_rates) {
    check_machine_count("--outage-rate", name, machine_count);
    const bool is_valid = count_per_minute >= kMinOutageRate && count_per_minute <= kMaxOutageRate;
    if (!is_valid)
      throw_error("--outage-rate has PER_MINUTE {}, but it must be {} to {}", count_per_minute, kMinOutageRate,
                  kMaxOutageRate);
    simulation.outage_rates.push_back({parse_outage_name(name), machine_count, count_per_minute});
  }
  for (const auto& [kind, severity, node, start_s, duration_s] : options.degradations) {
    if (node >= options.run.node_count)
      throw_error("--degrade has NODE {}, but it must be 0 to {}", node, options.run.node_count - 1);
    check_times("--degrade", start_s, duration_s);
    simulation.degradations.push_back(
        {parse_degradation(kind, severity), node, from_seconds(start_s), from_seconds(duration_s)});
  }
  simulation.stall_rotation = build_stall_rotation(options);
  simulation.max_start_delay = from_seconds(options.start_skew_s);
  // A recovery reads stored chunks, and only rerouted outages need none.
  const auto needs_recovery = [](const auto& outage) {
    return outage.kind != OutageKind::kDeadLink && outage.kind != OutageKind::kDeadPaths;
  };
  if (std::ranges::any_of(simulation.outages, needs_recovery) ||
      std::ranges::any_of(simulation.outage_rates, needs_recovery))
    simulation.cluster.discards_chunk_data = false;
}

SimulationOptions build_simulation_options(const SimulateOptions& options, const Workload& workload) {
  if (options.nodes_per_rack % options.nodes_per_host != 0) {
    throw_error("--nodes-per-rack {} is no multiple of --nodes-per-host {}", options.nodes_per_rack,
                options.nodes_per_host);
  }
  SimulationOptions simulation{.added_node_count = options.added_node_count,
                               .added_node_step = {options.added_node_step}};
  const HardwareProfile profile = get_hardware_profile(options.network, options.run.node_count);
  simulation.cluster = {
      .simulator = {.seed = options.seed,
                    .profile = profile,
                    .log_level = options.is_verbose ? LogLevel::kDebug : LogLevel::kWarning,
                    .thread_count = choose_thread_count(options)},
      .node_count = options.run.node_count,
      .machine = {.worker_count = options.run.worker_count, .has_archive = !options.run.archive_directory.empty()},
      .speed_ratio = options.speed_ratio.value_or(profile.speed_ratio),
      .link_delay = from_seconds(options.link_delay_ms / 1000),
      .nodes_per_failure_domain = options.nodes_per_host,
      .nodes_per_rack = options.nodes_per_rack,
      .discards_chunk_data = are_machines_isolated(options) &&
                             options.run.node_count * options.run.worker_count >= kMinDiscardingWorkerCount,
      .node = build_node_options(options.run, workload, build_node_identity(*workload.application, workload.scale))};
  if (options.link_megabytes_per_second) {
    simulation.cluster.simulator.profile.link_bytes_per_second = *options.link_megabytes_per_second * 1e6;
  }
  simulation.cluster.node.control.is_only_cluster = !options.has_faults;
  simulation.cluster.node.has_task_priorities = !options.disables_task_priorities;
  if (options.has_faults) simulation.faults.fault_count = options.fault_count;
  for (const std::string& name : options.fault_names) simulation.faults.kinds.push_back(parse_fault_name(name));
  add_outages(options, simulation);
  return simulation;
}

/// Returns the report.
Json run_simulation(const SimulateOptions& options, const Workload& workload, const Application& application,
                    const SimulationOptions& simulation, StepPrinter& printer) {
  ExpectedRun expected;
  CommitSeries series;
  SimulationRun run(application, simulation);
  if (options.has_faults || options.checks_promises) {
    expected = compute_expected_run(*workload.application, workload.final_step, options.run.workload.commit_interval);
    run.add_checkers(expected);
  }
  run.get_cluster().add_observer(printer);
  run.get_cluster().add_observer(series);
  SimulationOutputs outputs(options.outputs, run.get_cluster());
  run.start();
  run.run_until_finished();
  print_to_stderr("simulated: {}\n", format_disruptions(run.get_disruptions()));

  const RunTotals totals = run.collect_totals();
  const double bound = compute_lost_fraction_bound(totals, simulation.cluster.simulator.profile);
  const double roofline_s = compute_roofline_step_seconds(totals, simulation.cluster.simulator.profile);
  print_to_stderr("simulated: {:.1f} ms per step (roofline {:.1f} ms)\n",
                  1000 * to_seconds(totals.wall_time) / static_cast<double>(totals.step_count), 1000 * roofline_s);
  print_to_stderr("simulated: {} steps in {:.3f} s of virtual time, {:.2f}% lost (lower bound {:.2f}%)\n",
                  totals.step_count, to_seconds(totals.wall_time), 100 * compute_lost_fraction(totals), 100 * bound);
  outputs.write_files(totals);
  Json report = build_report(totals);
  report["peak_rss_bytes_max"] = nullptr;  // The nodes share one heap.
  report["is_simulated"] = true;
  report["lost_fraction_lower_bound"] = bound;
  report["roofline_step_s"] = roofline_s;
  report["simulated_events"] = run.get_cluster().get_simulator().get_event_count();
  report["traffic"] = build_traffic_report(run.get_cluster().list_traffic(), totals.step_count, totals.wall_time);
  report["commits"] = series.build_report();
  return report;
}

void write_json_file(const std::filesystem::path& path, const Json& json) {
  if (!path.empty()) write_text_file(path, json.dump(2, ' ', false, Json::error_handler_t::replace) + "\n");
}

/// Returns the file's content, and its costs.
std::pair<Json, KernelCosts> read_kernel_costs(const std::filesystem::path& path) {
  if (path.empty()) return {};
  try {
    std::ifstream file(path);
    if (!file) throw_error("{}", std::generic_category().message(errno));
    const Json table = Json::parse(file);
    return {table, parse_kernel_costs(table)};
  } catch (const std::exception& error) {
    throw_error("cannot use --kernel-costs {}: {}", path.string(), error.what());
  }
}

void warn_of_missing_kernels(const Json& report, const KernelCosts& costs) {
  for (const auto& [name, kernel] : report.at("kernels").items()) {
    if (!costs.task_times.contains(name))
      print_to_stderr("{}--kernel-costs lacks the kernel '{}', so its time is not measured\n", kWarningPrefix, name);
  }
}

void check_options(const SimulateOptions& options, Step final_step) {
  if (options.added_node_count > 0 && options.added_node_step >= final_step.value) {
    throw_error("--add-at-step is {}, but the run ends at step {}", options.added_node_step, final_step);
  }
  const auto indexes = std::views::iota(std::size_t{0}, options.run.node_count + options.added_node_count);
  for (const std::string& name : options.outputs.trace_node_names) {
    if (std::ranges::count(indexes, name, format_node_name) > 0) continue;
    throw_error("--trace-nodes has {}, but the nodes are n00 to {}", name, format_node_name(indexes.back()));
  }
}

ExitCode execute_simulate(const SimulateOptions& options, const ApplicationFactory& create_application) {
  redirect_application_output();
  const Workload workload = load_workload(options.run.workload, options.run.node_count, create_application);
  std::ignore = workload.application->check_initial_data({});
  print_application_warnings(workload);
  check_options(options, workload.final_step);
  SimulationOptions simulation = build_simulation_options(options, workload);
  check_output_path(options.run.workload.report_path);
  check_output_path(options.fitted_costs_path);
  auto [cost_table, costs] = read_kernel_costs(options.kernel_costs_path);
  if (options.fitted_costs_path.empty()) {
    simulation.cluster.simulator.profile.task_overhead = costs.task_overhead;
    simulation.cluster.simulator.profile.task_slowdown *= costs.task_slowdown;
  }
  const auto charged_application = cost_table.is_null() ? nullptr : add_kernel_costs(*workload.application, costs);
  const Application& application = charged_application ? *charged_application : *workload.application;
  tune_node_process();
  const CrashReporter crash_reporter = create_local_crash_reporter(workload, &options.run.workload);
  StepPrinter printer;
  Json report;
  try {
    report = run_simulation(options, workload, application, simulation, printer);
  } catch (const DiscardedDataError& error) {
    print_to_stderr("{}, so the simulation starts again and keeps them in memory\n", error.what());
    simulation.cluster.discards_chunk_data = false;
    report = run_simulation(options, workload, application, simulation, printer);
  }
  write_json_file(options.run.workload.report_path, report);
  if (charged_application) warn_of_missing_kernels(report, costs);
  try {
    if (!options.fitted_costs_path.empty())
      write_json_file(options.fitted_costs_path, fit_kernel_costs(cost_table, report));
  } catch (const Error& error) {
    throw_error("--fit-costs needs the --report of this run as --kernel-costs: {}", error.what());
  }
  return ExitCode::kFinished;
}

}  // namespace

void add_simulate_command(CommandLine& command_line) {
  command_line.add_command("simulate", "Run the nodes in one process, in virtual time", bind_options, execute_simulate);
}

}  // namespace nudge
