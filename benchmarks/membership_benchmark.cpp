// Simulates a series of membership changes, and prints the commit gaps, opened links and sent packets of each.
#include <fmt/ranges.h>
#include <CLI/CLI.hpp>
#include <numeric>

#include "base/check.h"
#include "simulator/simulation_run.h"
#include "stencil/application.h"

namespace nudge {
namespace {

using namespace std::chrono_literals;

struct BenchmarkOptions {
  std::string workload_path;
  std::size_t node_count = 300;
  std::uint64_t seed = 0;
  std::size_t thread_count = 2;
  int patch_cells = 8;
  std::uint64_t phase_step_count = 4;
  std::vector<std::string> phases{"none",    "none", "kill-one",   "restart", "kill-coordinator",
                                  "restart", "none", "kill-tenth", "restart", "churn"};
  bool cuts_power = false;
  bool is_verbose = false;
};

/// The protocols whose columns are printed.
constexpr std::array<std::pair<Protocol, const char*>, 7> kPrintedProtocols{{{Protocol::kMembership, "membership"},
                                                                             {Protocol::kStorage, "storage"},
                                                                             {Protocol::kRouting, "routing"},
                                                                             {Protocol::kReduction, "reduction"},
                                                                             {Protocol::kRecovery, "recovery"},
                                                                             {Protocol::kMigration, "migration"},
                                                                             {Protocol::kStealing, "stealing"}}};
/// From a commit to the change that starts the next phase.
constexpr Duration kChangeDelay = 300ms;
constexpr Duration kChurnInterval = 3s;
constexpr Duration kCommitTimeout = 1h;

class MembershipBenchmark final : public ClusterObserver {
 public:
  MembershipBenchmark(const BenchmarkOptions& options, SimulatedCluster& cluster)
      : options_(options), cluster_(cluster), simulator_(cluster.get_simulator()) {
    cluster.add_observer(*this);
  }

  void on_view(Machine& machine, const ViewPointer& view) override {
    if (view->get_epoch() <= epoch_) return;
    epoch_ = view->get_epoch();
    epoch_time_ = machine.get_time();
  }

  void on_acknowledgement(Machine& machine, const CommitRecord& /*commit*/) override {
    if (epoch_time_ > commit_time_) recovery_seconds_ = to_seconds(machine.get_time() - epoch_time_);
    commit_gaps_.push_back(to_seconds(machine.get_time() - std::exchange(commit_time_, machine.get_time())));
  }

  void run_phase(const std::string& phase) {
    const Epoch first_epoch = epoch_;
    Step last_step = begin_measurement();
    simulator_.run_for(kChangeDelay);
    reexecuted_count_ = -count_reexecuted_tasks();
    apply_change(phase);
    // The coordinator may delay an admission for many steps, which are left out.
    while (phase == "restart" && run_until_step(cluster_.get_acknowledged_step() + 1) &&
           cluster_.get_newest_view()->get_size() < options_.node_count) {
      last_step = begin_measurement();
    }
    while (!run_until_step(last_step, phase == "churn" ? kChurnInterval : kCommitTimeout)) apply_change(phase);
    fmt::print("{}: {} epochs, {:.2f} s, commit gaps {:.2f}, {} tasks re-executed\n", phase,
               epoch_.value - first_epoch.value, std::reduce(commit_gaps_.begin(), commit_gaps_.end()),
               fmt::join(commit_gaps_, " "), reexecuted_count_ + count_reexecuted_tasks());
    if (recovery_seconds_) fmt::print("  from the last epoch to its first commit: {:.2f} s\n", *recovery_seconds_);
    recovery_seconds_.reset();
    print_traffic("links opened", &ProtocolTraffic::opened_link_count);
    print_traffic("packets sent", &ProtocolTraffic::sent_packet_count);
    std::fflush(stdout);
  }

 private:
  /// Returns the last step of the phase.
  Step begin_measurement() {
    commit_gaps_.clear();
    for (Machine* machine : cluster_.list_running_machines()) machine->reset_traffic();
    return cluster_.get_acknowledged_step() + options_.phase_step_count;
  }

  /// Returns false after `timeout`. Throws Error if nothing commits for kCommitTimeout.
  bool run_until_step(Step step, Duration timeout = kCommitTimeout) {
    if (simulator_.run_until([&] { return cluster_.get_acknowledged_step() >= step; }, timeout)) return true;
    if (simulator_.get_time() - commit_time_ < kCommitTimeout) return false;
    throw_error("nothing was committed after step {}", cluster_.get_acknowledged_step());
  }

  [[nodiscard]] std::int64_t count_reexecuted_tasks() const {
    std::int64_t task_count = 0;
    for (const Machine* machine : cluster_.list_running_machines()) {
      task_count += static_cast<std::int64_t>(SimulatedCluster::find_node(*machine)->get_counters().tasks_reexecuted);
    }
    return task_count;
  }

  void kill_node(Machine& machine) {
    reexecuted_count_ +=
        static_cast<std::int64_t>(SimulatedCluster::find_node(machine)->get_counters().tasks_reexecuted);
    options_.cuts_power ? machine.cut_power() : machine.kill();
  }

  void kill_random_node() {
    const std::vector<Machine*> machines = cluster_.list_running_machines();
    kill_node(*machines[simulator_.get_random().draw_bits() % machines.size()]);
  }

  void kill_coordinator() {
    const std::vector<Machine*> machines = cluster_.list_running_machines();
    const std::string name = SimulatedCluster::find_node(*machines.back())->get_control().get_status().coordinator;
    kill_node(**std::ranges::find(machines, name, &Machine::get_name));
  }

  void restart_nodes() {
    for (MachineIndex index = 0; index < options_.node_count; ++index) {
      if (!simulator_.get_machine(index).is_running()) simulator_.get_machine(index).restart();
    }
  }

  void apply_change(const std::string& phase) {
    if (phase == "resume") {
      for (Machine* machine : cluster_.list_running_machines()) kill_node(*machine);
    }
    if (phase == "restart" || phase == "churn" || phase == "resume") restart_nodes();
    if (phase == "kill-coordinator") kill_coordinator();
    if (phase == "kill-one" || phase == "kill-coordinator" || phase == "churn") kill_random_node();
    if (phase != "kill-tenth") return;
    for (MachineIndex index = options_.node_count * 6 / 10; index < options_.node_count * 7 / 10; ++index) {
      if (simulator_.get_machine(index).is_running()) kill_node(simulator_.get_machine(index));
    }
  }

  void print_traffic(const char* title, std::uint64_t ProtocolTraffic::*counter) const {
    std::array<std::uint64_t, kMaxProtocolCount> totals{};
    std::uint64_t max_node_total = 0;
    for (const MachineTraffic& traffic : cluster_.list_traffic()) {
      std::uint64_t node_total = 0;
      for (std::size_t index = 0; index < kMaxProtocolCount; ++index) {
        totals[index] += traffic[index].*counter;
        node_total += traffic[index].*counter;
      }
      max_node_total = std::max(max_node_total, node_total);
    }
    fmt::print("  {}: {}, worst node {}", title, std::reduce(totals.begin(), totals.end()), max_node_total);
    for (const auto& [protocol, name] : kPrintedProtocols) {
      fmt::print(", {} {}", name, totals[static_cast<std::size_t>(protocol)]);
    }
    fmt::print("\n");
  }

  const BenchmarkOptions& options_;
  SimulatedCluster& cluster_;
  Simulator& simulator_;
  Epoch epoch_;
  Duration epoch_time_{};
  Duration commit_time_{};
  std::optional<double> recovery_seconds_;
  std::vector<double> commit_gaps_;
  std::int64_t reexecuted_count_ = 0;  ///< Added to the running nodes' counters, it gives the count of this phase.
};

void run_benchmark(const BenchmarkOptions& options) {
  stencil::Workload workload = stencil::load_workload(options.workload_path);
  workload.mesh.patch_cells = options.patch_cells;
  const auto application = stencil::create_application(workload, options.node_count);
  ClusterOptions cluster_options{.simulator = {.seed = options.seed,
                                               .profile = get_hardware_profile("slow", options.node_count),
                                               .log_level = options.is_verbose ? LogLevel::kDebug : LogLevel::kError,
                                               .thread_count = options.thread_count},
                                 .node_count = options.node_count,
                                 .speed_ratio = 1.3};
  cluster_options.node.control.settings = {.final_step = Step{1000}, .keep_last = 2};
  SimulatedCluster cluster(*application, cluster_options);
  MembershipBenchmark benchmark(options, cluster);
  cluster.start_nodes();
  for (const std::string& phase : options.phases) benchmark.run_phase(phase);
}

}  // namespace
}  // namespace nudge

int main(int argc, char** argv) try {
  nudge::BenchmarkOptions options;
  CLI::App command("Simulates membership changes on the `slow` network, and prints the cost of each");
  command.option_defaults()->always_capture_default();
  command.add_option("workload", options.workload_path)->required();
  command.add_option("--nodes", options.node_count)->check(CLI::Range(10, 65536));
  command.add_option("--seed", options.seed);
  command.add_option("--threads", options.thread_count)->check(CLI::Range(1, 256));
  command.add_option("--patch-cells", options.patch_cells,
                     "Replaces the workload's, because all copies stay in memory");
  command.add_option("--phase-steps", options.phase_step_count, "The commits of each phase");
  command
      .add_option("--phases", options.phases, "Comma-separated. `churn` restarts one node and kills another every 3 s")
      ->delimiter(',')
      ->check(CLI::IsMember({"none", "kill-one", "kill-coordinator", "kill-tenth", "restart", "churn", "resume"}));
  command.add_flag("--power-loss", options.cuts_power, "Nodes fall silent instead of resetting their links");
  command.add_flag("--verbose", options.is_verbose, "Print the nodes' logs, with virtual time");
  CLI11_PARSE(command, argc, argv);
  nudge::run_benchmark(options);
} catch (const std::exception& error) {
  fmt::print(stderr, "{}\n", error.what());
  return 1;
}
