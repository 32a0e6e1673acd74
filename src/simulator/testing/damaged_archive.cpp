#include "simulator/testing/damaged_archive.h"

#include "archive/archive_format.h"
#include "simulator/volume_reader.h"

namespace nudge {
namespace {

using namespace std::chrono_literals;

Step find_released_step(SimulatedCluster& cluster) {
  Step step;
  for (const Machine* machine : cluster.list_running_machines()) {
    const Variables& variables = SimulatedCluster::find_node(*machine)->get_control().get_variables();
    step = std::max(step, parse_retention_state(variables).archived);
  }
  return step;
}

/// Only the release of a step reads all of its bytes, so a later step loses a whole part.
void damage_archived_steps(Volume& archive, Step first_step, Step released_step, SeededRandom& random) {
  VolumeReader reader(archive);
  for (const Step step : list_archived_steps(reader)) {
    if (step < first_step) continue;
    const ArchivePart part = random.draw_element(read_manifest(reader, step).parts);
    if (step <= released_step && random.draw_boolean(0.7)) {
      archive.files.at(part.file_name).corrupt_byte(part.batches.front().offset + kBatchHeaderBytes);
    } else {
      archive.files.erase(part.file_name);
    }
  }
}

}  // namespace

void damage_released_steps(SimulationRun& run, std::uint64_t seed) {
  SimulatedCluster& cluster = run.get_cluster();
  Simulator& simulator = cluster.get_simulator();
  SeededRandom random(mix_bits(seed + 8));
  const Step step{random.draw_integer(1, cluster.get_final_step().value / 2)};
  while (find_released_step(cluster) < step) {
    // The nodes may have logged the final step before it is acknowledged.
    if (cluster.get_acknowledged_step() + 16 >= cluster.get_final_step()) return;
    run.run_for(100ms);
  }
  // The checkers demand every kept step at each acknowledgement, so none may precede the recomputation.
  const auto has_unacknowledged_commit = [&](const Machine* machine) {
    const std::optional<LogHead> head = SimulatedCluster::find_node(*machine)->get_control().build_log_head();
    return head && head->committed_step > cluster.get_acknowledged_step();
  };
  simulator.run_until([&] { return std::ranges::none_of(cluster.list_running_machines(), has_unacknowledged_commit); },
                      1h);
  if (cluster.get_acknowledged_step() + 16 >= cluster.get_final_step()) return;
  const Step released_step = find_released_step(cluster);
  const std::vector<Machine*> machines = cluster.list_running_machines();
  for (Machine* machine : machines) {
    machine->cut_power();
    run.record_data_loss(*machine);
    std::erase_if(machine->get_volume().files, [](const auto& file) { return is_segment_name(file.first); });
  }
  damage_archived_steps(simulator.get_archive(), {random.draw_integer(1, released_step.value)}, released_step, random);
  for (Machine* machine : machines) cluster.start_node(*machine);
  for (std::uint64_t count = random.draw_integer(0, 3); count > 0; --count) {
    run.run_for(random.draw_log_uniform(100ms, 10s));
    random.draw_element(machines)->restart();
  }
}

}  // namespace nudge
