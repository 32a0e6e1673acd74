#include "simulator/testing/disk_faults.h"

#include <algorithm>
#include <array>

#include "storage/segment_format.h"

namespace nudge {
namespace {

using namespace std::chrono_literals;

constexpr Duration kDiskFaultTriggerTimeout = 60s;

/// A node that can't read its control files at start-up exits with an error, which would end the scenario.
bool is_start_up_read(const Machine& machine, const std::string& name) {
  return SimulatedCluster::find_node(machine) == nullptr && !is_segment_name(name);
}

void log_disk_fault(Simulator& simulator, const Machine& machine, const std::string& description) {
  simulator.log(LogLevel::kWarning, simulator.get_time(), "fault", machine.get_name() + ": " + description);
}

/// Each read fails with one probability, until a random time.
void fail_reads_temporarily(Simulator& simulator, Machine& machine, SeededRandom& random) {
  const std::error_code error =
      std::make_error_code(random.draw_element(std::array{std::errc::too_many_files_open, std::errc::io_error}));
  const double probability = random.draw_element(std::array{0.1, 0.7, 1.0});
  const Duration duration = random.draw_log_uniform(10ms, 60s);
  log_disk_fault(simulator, machine,
                 fmt::format("{} in {} of the reads for {:.3f} s", error.message(), probability, to_seconds(duration)));
  machine.get_volume().intercept_read = [=, &simulator, &machine, end_time = simulator.get_time() + duration,
                                         read_random = SeededRandom(random.draw_bits())](const std::string& name,
                                                                                         std::uint64_t) mutable {
    if (is_start_up_read(machine, name)) return std::error_code();
    return simulator.get_time() < end_time && read_random.draw_boolean(probability) ? error : std::error_code();
  };
}

void break_disk(Simulator& simulator, Machine& machine, SeededRandom& random) {
  Volume& volume = machine.get_volume();
  volume.is_hung = random.draw_boolean(0.6);
  log_disk_fault(simulator, machine, volume.is_hung ? "the disk hangs for good" : "the disk fails for good");
  if (volume.is_hung) return;
  volume.is_failing = true;
  volume.intercept_read = [&machine](const std::string& name, std::uint64_t) {
    return is_start_up_read(machine, name) ? std::error_code() : std::make_error_code(std::errc::io_error);
  };
}

}  // namespace

void inject_disk_faults(SimulationRun& run, std::uint64_t seed) {
  SeededRandom random(mix_bits(seed + 4));
  SimulatedCluster& cluster = run.get_cluster();
  Simulator& simulator = cluster.get_simulator();
  const auto advance_to_random_step = [&] {
    const Step step = cluster.get_acknowledged_step();
    const std::uint64_t remaining_count = cluster.get_final_step().value - step.value;
    const Step trigger_step = step + random.draw_index(1 + remaining_count / 2);
    simulator.run_until([&] { return cluster.get_acknowledged_step() >= trigger_step; }, kDiskFaultTriggerTimeout);
    simulator.run_for(random.draw_log_uniform(10us, 100ms));
  };
  const auto has_all_members = [&] {
    return cluster.get_newest_view() && cluster.get_newest_view()->get_size() == cluster.get_options().node_count;
  };
  NUDGE_CHECK(simulator.run_until(has_all_members, kDiskFaultTriggerTimeout));
  std::vector<Machine*> intact_machines = cluster.list_running_machines();
  const auto take_machine = [&]() -> Machine& {
    Machine* machine = random.draw_element(intact_machines);
    std::erase(intact_machines, machine);
    return *machine;
  };

  advance_to_random_step();
  break_disk(simulator, take_machine(), random);
  advance_to_random_step();
  const double read_error_probability = random.draw_element(std::array{0.0, 0.3, 1.0});
  for (Machine* machine : intact_machines) {
    if (random.draw_boolean(read_error_probability)) fail_reads_temporarily(simulator, *machine, random);
  }
  if (random.draw_boolean(0.2)) return;
  Machine& machine = take_machine();
  if (random.draw_boolean(0.3)) return break_disk(simulator, machine, random);
  log_disk_fault(simulator, machine, "the machine is lost for good");
  machine.kill();
}

}  // namespace nudge
