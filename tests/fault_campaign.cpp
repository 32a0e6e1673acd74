// Runs the simulator's fault scenarios for a range of seeds, each in its own process, and lists those that fail.
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <cstring>
#include <map>
#include <thread>

#include "base/check.h"
#include "simulator/testing/fault_scenario.h"
#include "simulator/testing/late_node_injector.h"

namespace nudge {
namespace {

struct CampaignOptions {
  std::uint64_t first_seed = 0;
  std::uint64_t seed_count = 1000;
  std::size_t process_count = std::thread::hardware_concurrency();
  unsigned timeout_s = 120;
  std::optional<std::uint64_t> replay_seed;
  std::optional<std::size_t> fault_count;
  std::vector<std::string> fault_names;
  bool has_turnover = false;
  bool has_disk_faults = false;
  bool has_paused_stop = false;
  bool has_lost_records = false;
  bool has_marked_steps = false;
  bool has_kept_steps = false;
  bool is_unattended = false;
  bool has_archive = false;
  bool has_late_nodes = false;
  bool has_stalls = false;
  bool is_diskless = false;
  std::size_t nodes_per_rack = 0;
};

struct RunningSeed {
  std::uint64_t seed;
  int output_descriptor;
};

int run_seed(const CampaignOptions& options, std::uint64_t seed) {
  FaultScenario scenario = options.has_turnover       ? generate_turnover_scenario(seed)
                           : options.has_disk_faults  ? generate_disk_fault_scenario(seed)
                           : options.has_paused_stop  ? generate_paused_stop_scenario(seed)
                           : options.has_lost_records ? generate_lost_records_scenario(seed)
                           : options.has_marked_steps ? generate_marked_steps_scenario(seed)
                           : options.has_kept_steps   ? generate_kept_steps_scenario(seed)
                           : options.is_unattended    ? generate_unattended_scenario(seed)
                           : options.has_late_nodes   ? generate_late_nodes_scenario(seed)
                                                      : generate_fault_scenario(seed);
  scenario.simulation.cluster.machine.has_archive |= options.has_archive;
  scenario.simulation.cluster.nodes_per_rack = options.nodes_per_rack;
  if (options.has_late_nodes) scenario.simulation.cluster.node.policy = kDefaultPolicyName;
  if (options.has_stalls) scenario.simulation.cluster.simulator.profile.host_stalls = draw_host_stall_profile(seed);
  if (options.is_diskless) {
    ClusterOptions& cluster = scenario.simulation.cluster;
    cluster.machine.is_diskless = true;
    cluster.node.resident_traffic_bytes = 1;
    cluster.node.max_checkpoint_interval = kDefaultMaxCheckpointInterval;
  }
  FaultOptions& faults = scenario.simulation.faults;
  faults.fault_count = options.fault_count.value_or(faults.fault_count);
  if (!options.fault_names.empty()) faults.kinds.clear();
  for (const std::string& name : options.fault_names) faults.kinds.push_back(parse_fault_name(name));
  if (options.replay_seed) {
    scenario.simulation.cluster.simulator.log_level = LogLevel::kDebug;
    fmt::print(stderr, "{}\n", describe_scenario(scenario));
  }
  try {
    LateNodeInjector injector(seed);
    run_fault_scenario(scenario, options.has_late_nodes ? &injector : nullptr);
    return 0;
  } catch (const std::exception& error) {
    fmt::print(stderr, "{}\n", error.what());
    return 1;
  }
}

std::pair<pid_t, RunningSeed> start_seed(const CampaignOptions& options, std::uint64_t seed) {
  const int output_descriptor = memfd_create("stderr", 0);
  const pid_t pid = fork();
  NUDGE_CHECK(output_descriptor >= 0 && pid >= 0);
  if (pid == 0) {
    dup2(output_descriptor, STDERR_FILENO);
    alarm(options.timeout_s);
    _exit(run_seed(options, seed));
  }
  return {pid, {seed, output_descriptor}};
}

void print_failure(const RunningSeed& running, int status) {
  std::string output(400, '\0');
  output.resize(std::max<ssize_t>(pread(running.output_descriptor, output.data(), output.size(), 0), 0));
  fmt::print("seed {}: {}{}\n", running.seed, output.substr(0, output.find('\n')),
             WIFSIGNALED(status) ? fmt::format(" (SIG{})", sigabbrev_np(WTERMSIG(status))) : "");
  std::fflush(stdout);
}

int run_campaign(const CampaignOptions& options) {
  std::map<pid_t, RunningSeed> running;
  std::uint64_t started_count = 0;
  std::uint64_t failed_count = 0;
  while (started_count < options.seed_count || !running.empty()) {
    while (started_count < options.seed_count && running.size() < options.process_count) {
      running.insert(start_seed(options, options.first_seed + started_count++));
    }
    int status = 0;
    const RunningSeed finished = running.extract(wait(&status)).mapped();
    if (status != 0) {
      ++failed_count;
      print_failure(finished, status);
    }
    close(finished.output_descriptor);
  }
  fmt::print("{} of {} seeds failed\n", failed_count, options.seed_count);
  return failed_count == 0 ? 0 : 1;
}

}  // namespace
}  // namespace nudge

int main(int argc, char** argv) {
  nudge::CampaignOptions options;
  CLI::App parser("Runs simulated fault scenarios and checks every promise.");
  parser.add_option("--first-seed", options.first_seed);
  parser.add_option("--seeds", options.seed_count, "Number of seeds");
  parser.add_option("--processes", options.process_count)->check(CLI::PositiveNumber);
  parser.add_option("--timeout", options.timeout_s, "Seconds of real time per seed");
  parser.add_option("--replay", options.replay_seed, "Run one seed in this process, with its scenario and logs");
  parser.add_option("--fault-count", options.fault_count, "Replaces the scenarios' number of faults");
  parser.add_option("--fault-kinds", options.fault_names, "Replaces the scenarios' kinds of faults")
      ->delimiter(',')
      ->check(CLI::IsMember(nudge::list_fault_names()));
  parser.add_flag("--archive", options.has_archive, "Gives every scenario an archive");
  parser.add_flag("--late-nodes", options.has_late_nodes, "Changes the late and degraded nodes after most commits");
  parser.add_flag("--stalls", options.has_stalls,
                  "Gives the machines of every scenario persistent, uneven host stalls");
  parser.add_flag("--diskless", options.is_diskless, "No node can spill, so retained messages cause checkpoints");
  parser.add_option("--nodes-per-rack", options.nodes_per_rack, "Puts the hosts of every scenario into racks");
  parser.add_flag("--turnover", options.has_turnover, "Long histories in which replaced machines return")
      ->excludes("--fault-count", "--fault-kinds");
  parser
      .add_flag("--disk-faults", options.has_disk_faults, "Read errors, and disks and machines that are lost for good")
      ->excludes("--fault-count", "--fault-kinds", "--turnover");
  parser
      .add_flag("--paused-stop", options.has_paused_stop, "A paused run is stopped, archived under faults and resumed")
      ->excludes("--fault-count", "--fault-kinds", "--turnover", "--disk-faults");
  parser
      .add_flag("--lost-records", options.has_lost_records, "All copies of a record are lost, and are computed again")
      ->excludes("--fault-count", "--fault-kinds", "--turnover", "--disk-faults", "--paused-stop");
  parser.add_flag("--marked-steps", options.has_marked_steps, "The application calls keep_step and end_run")
      ->excludes("--fault-count", "--fault-kinds", "--turnover", "--disk-faults", "--paused-stop", "--lost-records");
  parser.add_flag("--kept-steps", options.has_kept_steps, "Adds --archive-interval, prune rules and damaged archives")
      ->excludes("--fault-count", "--fault-kinds", "--turnover", "--disk-faults", "--paused-stop", "--lost-records");
  parser.add_flag("--unattended", options.is_unattended, "Only --restart, --max-pause and requeues start nodes again")
      ->excludes("--fault-count", "--fault-kinds", "--turnover", "--disk-faults", "--paused-stop", "--lost-records");
  CLI11_PARSE(parser, argc, argv);
  return options.replay_seed ? nudge::run_seed(options, *options.replay_seed) : nudge::run_campaign(options);
}
