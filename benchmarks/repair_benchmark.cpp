// Simulates the loss of two disks under load, and prints how long repair takes and what it costs in throughput.
#include <fmt/format.h>

#include <CLI/CLI.hpp>

#include "base/check.h"
#include "simulator/simulated_cluster.h"
#include "stencil/application.h"
#include "storage/segment_format.h"

namespace nudge {
namespace {

using namespace std::chrono_literals;

/// The throughput without repair is measured over this many steps, on the remaining nodes.
constexpr double kBaselineStepCount = 40;

struct RepairOptions {
  std::filesystem::path workload_path;
  std::string network = "fast";
  std::size_t node_count = 24;
  std::uint64_t disk_mebibytes = 512;
  std::uint64_t seed = 1;
};

/// The two machines with the most segment bytes in common, whose loss leaves the most data with one copy.
std::array<Machine*, 2> find_closest_pair(const std::vector<Machine*>& machines) {
  std::array<Machine*, 2> closest_pair{};
  std::uint64_t max_common_bytes = 0;
  for (Machine* first : machines) {
    for (Machine* second : std::span(machines).first(first->get_index())) {
      std::uint64_t common_bytes = 0;
      for (const auto& [name, file] : first->get_volume().files) {
        if (is_segment_name(name) && second->get_volume().files.contains(name)) common_bytes += file.get_size_bytes();
      }
      if (common_bytes < max_common_bytes) continue;
      max_common_bytes = common_bytes;
      closest_pair = {first, second};
    }
  }
  return closest_pair;
}

/// As the root reports it, or 0.
std::uint32_t get_min_copies(SimulatedCluster& cluster) {
  const Storage& storage = SimulatedCluster::find_node(*cluster.list_running_machines().front())->get_storage();
  return storage.get_redundancy().value_or(Redundancy{}).min_copies;
}

void measure_repair(const RepairOptions& options) {
  const auto application =
      stencil::create_application(stencil::load_workload(options.workload_path), options.node_count);
  ClusterOptions cluster_options;
  cluster_options.simulator = {.seed = options.seed,
                               .profile = get_hardware_profile(options.network, options.node_count)};
  cluster_options.node_count = options.node_count;
  cluster_options.node.control.settings.final_step = {1'000'000};
  SimulatedCluster cluster(*application, cluster_options);
  Simulator& simulator = cluster.get_simulator();
  const auto wait_until = [&](const auto& condition) {
    while (!condition()) {
      if (simulator.get_time() > 1h) throw_error("no result after 1 h of virtual time{}", cluster.describe_nodes());
      simulator.run_for(10ms);
    }
    return to_seconds(simulator.get_time());
  };
  const auto get_step = [&] { return static_cast<double>(cluster.get_acknowledged_step().value); };

  const auto wait_for_step = [&](double step) { return wait_until([&] { return get_step() >= step; }); };

  cluster.start_nodes();
  wait_until([&] { return simulator.get_machine(0).get_volume().get_used_bytes() >= options.disk_mebibytes << 20U; });
  const double loss_time = wait_for_step(get_step() + 1);
  const double loss_step = get_step();
  for (Machine* machine : find_closest_pair(cluster.list_running_machines())) machine->kill();
  wait_until(
      [&] { return cluster.get_newest_view()->get_size() == options.node_count - 2 && get_min_copies(cluster) == 0; });
  std::optional<double> two_copies_time;
  const auto has_two_copies = [&] {
    if (!two_copies_time && get_min_copies(cluster) >= 2) two_copies_time = to_seconds(simulator.get_time());
    return two_copies_time.has_value();
  };
  const double recovered_time = wait_until([&] {
    has_two_copies();
    return cluster.get_acknowledged_step() > cluster.get_newest_view()->get_base_step();
  });
  const double recovered_step = get_step();
  wait_until(has_two_copies);
  const double three_copies_seconds = wait_until([&] { return get_min_copies(cluster) == 3; }) - loss_time;
  const double repaired_time = wait_for_step(get_step() + 1);
  const double repaired_step = get_step();
  const double baseline_seconds = wait_for_step(repaired_step + kBaselineStepCount) - repaired_time;
  const double step_seconds = baseline_seconds / (get_step() - repaired_step);
  const auto compute_cost_percent = [&](double first_step, double first_time) {
    return 100 * (1 - (repaired_step - first_step) * step_seconds / (repaired_time - first_time));
  };
  fmt::print(
      "simulated: 2 copies after {:.2f} s, 3 after {:.2f} s; {:.0f} steps; repair costs {:.1f}% of the throughput, "
      "and {:.1f}% with the recovery\n",
      two_copies_time.value_or(0) - loss_time, three_copies_seconds, repaired_step - loss_step,
      compute_cost_percent(recovered_step, recovered_time), compute_cost_percent(loss_step, loss_time));
}

}  // namespace
}  // namespace nudge

int main(int argc, char** argv) try {
  nudge::RepairOptions options;
  CLI::App command("Simulates the loss of the two disks with the most data in common, and times the repair");
  command.add_option("workload", options.workload_path, "For example benchmarks/repair.toml")->required();
  command.add_option("--network", options.network);
  command.add_option("--nodes", options.node_count)->check(CLI::Range(5, 1024));
  command.add_option("--disk-mib", options.disk_mebibytes, "The saved data per node at the loss");
  command.add_option("--seed", options.seed);
  CLI11_PARSE(command, argc, argv);
  nudge::measure_repair(options);
  return 0;
} catch (const std::exception& error) {
  fmt::print(stderr, "error: {}\n", error.what());
  return 1;
}
