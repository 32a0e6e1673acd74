// Retention keeps the step from which `recover` would continue without the logs of the voters.
#include <gtest/gtest.h>

#include "consensus/stored_run.h"
#include "graph/testing/ring_application.h"
#include "simulator/simulated_cluster.h"
#include "simulator/volume_reader.h"
#include "simulator/voter_disks.h"
#include "storage/segment_index.h"

namespace nudge {
namespace {

using namespace std::chrono_literals;

Step read_step_of_non_voters(const std::vector<Machine*>& machines) {
  const std::vector<Machine*> voters = list_voter_machines(machines);
  Step step;
  for (Machine* machine : machines) {
    if (std::ranges::count(voters, machine) > 0) continue;
    VolumeReader disk(machine->get_volume());
    step = std::max(step, read_stored_run(disk).value_or(StoredRun{}).committed_step);
  }
  return step;
}

std::size_t count_stored_batches(const std::vector<Machine*>& machines, Step step) {
  std::size_t batch_count = 0;
  for (Machine* machine : machines) {
    VolumeReader disk(machine->get_volume());
    for (const FileInfo& file : disk.list_files()) {
      const std::optional<SegmentIndex> index = is_segment_name(file.name) ? scan_segment(disk, file) : std::nullopt;
      if (index) batch_count += std::ranges::count(index->get_batches(), step, &BatchLocation::step);
    }
  }
  return batch_count;
}

TEST(RecoverableStepTest, RetentionKeepsTheStepThatNonVotersHaveSaved) {
  RingApplication application({.pair_count = 8});
  ClusterOptions options{.node_count = 8, .link_delay = 1ms};
  options.node.control.settings = {.final_step = Step{1'000'000}, .keep_last = 1};
  SimulatedCluster cluster(application, options);
  cluster.start_nodes();
  cluster.get_simulator().run_for(3s);
  const std::vector<Machine*> machines = cluster.list_running_machines();
  const Step first_step = read_step_of_non_voters(machines);
  ASSERT_GT(first_step, Step{});

  std::map<Step, std::size_t> batch_counts;
  for (int sample = 0; sample < 50; ++sample) {
    const Step step = read_step_of_non_voters(machines);
    const std::size_t batch_count = count_stored_batches(machines, step);
    ASSERT_GT(batch_count, 0U) << "step " << step.value;
    ASSERT_EQ(batch_counts.try_emplace(step, batch_count).first->second, batch_count) << "step " << step.value;
    cluster.get_simulator().run_for(100ms);
  }
  EXPECT_EQ(count_stored_batches(machines, first_step), 0U);
}

}  // namespace
}  // namespace nudge
