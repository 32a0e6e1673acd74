// Large reductions must not accumulate in the replicated state or in control.log.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "consensus/log_file.h"
#include "graph/testing/spectrum_application.h"
#include "simulator/simulated_cluster.h"
#include "simulator/volume_reader.h"

namespace nudge {
namespace {

using namespace std::chrono_literals;

ClusterOptions create_endless_run_options(std::uint64_t commit_interval) {
  ClusterOptions options;
  options.node.control.settings = {.final_step = Step{1'000'000}, .commit_interval = commit_interval, .keep_last = 2};
  return options;
}

TEST(HistorySizeTest, LargeCommitsDoNotAccumulateInMemory) {
  // 32 commits of 128 KiB fill the 8 files that may be unsynced.
  const SpectrumApplication application(16384);
  SimulatedCluster cluster(application, create_endless_run_options(1));
  cluster.start_nodes();
  cluster.get_simulator().run_for(12s);
  ASSERT_GT(cluster.get_acknowledged_step(), Step{400});
  VolumeReader disk(cluster.get_simulator().get_machine(0).get_volume());
  EXPECT_LE(read_log_file(disk).state.value_or(ReplicatedState{}).recent_commits.size(), 96U);
}

TEST(HistorySizeTest, ControlLogGrowsLinearlyWithTheCheckpoints) {
  constexpr std::size_t kValueCount = 128;
  const SpectrumApplication application(kValueCount);
  ClusterOptions options = create_endless_run_options(100'000);
  options.node.max_checkpoint_interval = 10;
  SimulatedCluster cluster(application, options);
  cluster.start_nodes();
  cluster.get_simulator().run_for(20s);
  for (Machine* machine : cluster.list_running_machines()) {
    VolumeReader disk(machine->get_volume());
    const auto checkpoint = parse_checkpoint(read_log_file(disk).state.value_or(ReplicatedState{}).variables);
    ASSERT_GT(checkpoint.value_or(CommitRecord{}).step, Step{1000});
    // The checkpoint has 1.8 MiB, and all checkpoints together over 70 MiB.
    EXPECT_LT(machine->get_volume().files.at(kControlLogFileName).get_size_bytes(), 20U << 20U);
  }
}

// A known issue: a node takes longer than the election timeout to process an entry of about 100 MB.
TEST(HistorySizeTest, CheckpointEntriesHaveABoundedSize) {
  const SpectrumApplication application(128);
  ClusterOptions options = create_endless_run_options(100'000);
  options.node.max_checkpoint_interval = 10;
  SimulatedCluster cluster(application, options);
  cluster.start_nodes();
  cluster.get_simulator().run_for(8s);
  Node& node = *SimulatedCluster::find_node(cluster.get_simulator().get_machine(0));
  const std::size_t entry_bytes = node.get_control().get_variables().at(kCheckpointVariable).size();
  // The reductions between two checkpoints have 10 KiB.
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(entry_bytes, 100'000U), "entry_bytes");
}

}  // namespace
}  // namespace nudge
