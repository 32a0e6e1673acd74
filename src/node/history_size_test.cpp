// Large reductions must not accumulate in the replicated state or in control.log.
#include <gmock/gmock.h>

#include "consensus/log_file.h"
#include "graph/testing/spectrum_application.h"
#include "simulator/simulation_run.h"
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
    const auto checkpoint = read_log_file(disk).state.value_or(ReplicatedState{}).recovery_point.checkpoint;
    ASSERT_GT(checkpoint.step, Step{1000});
    // The checkpoint has 1.8 MiB, and all checkpoints together over 70 MiB.
    EXPECT_LT(machine->get_volume().files.at(kControlLogFileName).get_size_bytes(), 20U << 20U);
  }
}

TEST(HistorySizeTest, CheckpointEntriesHaveABoundedSize) {
  const SpectrumApplication application(128);
  ClusterOptions options = create_endless_run_options(100'000);
  options.node.max_checkpoint_interval = 10;
  SimulatedCluster cluster(application, options);
  cluster.start_nodes();
  cluster.get_simulator().run_for(8s);
  Node& node = *SimulatedCluster::find_node(cluster.get_simulator().get_machine(0));
  const CommitRecord& checkpoint = node.get_control().get_recovery_point().checkpoint;
  ASSERT_GT(checkpoint.step, Step{});
  const std::size_t entry_bytes = encode_command(SetCheckpoint{{}, checkpoint}).size();
  // The reductions between two checkpoints have 10 KiB.
  EXPECT_LT(entry_bytes, 75'000U);
}

/// Commits of 10 MiB, which the checkers compare with the reference. The parameter is the checkpoint interval.
class LargeCommitTest : public testing::TestWithParam<std::uint64_t> {
 protected:
  static constexpr Step kFinalStep{60};

  static SimulationOptions create_options() {
    SimulationOptions options;
    options.cluster.node_count = 4;
    options.cluster.node.control.settings = {.final_step = kFinalStep, .commit_interval = 20};
    options.cluster.node.max_checkpoint_interval = GetParam();
    return options;
  }

  void SetUp() override {
    run_.add_checkers(expected_);
    run_.start();
  }

  void wait_for_pending_reductions() {
    const auto has_pending_reductions = [this] {
      Node* node = SimulatedCluster::find_node(simulator_.get_machine(1));
      return node != nullptr && !node->get_control().get_pending_reductions().empty();
    };
    ASSERT_TRUE(simulator_.run_until(has_pending_reductions, 60s));
  }

  void finish_run() {
    EXPECT_NO_THROW(run_.run_until_finished());
    EXPECT_EQ(run_.get_cluster().get_acknowledged_step(), kFinalStep);
  }

  SpectrumApplication application_{65536};
  ExpectedRun expected_ = compute_expected_run(application_, kFinalStep, 20);
  SimulationRun run_{application_, create_options()};
  Simulator& simulator_ = run_.get_cluster().get_simulator();
};

TEST_P(LargeCommitTest, NoAppendToTheLogHasAWholeCommit) {
  std::size_t max_append_bytes = 0;
  Volume& volume = simulator_.get_machine(0).get_volume();
  volume.intercept_write = [&](const std::string& name, std::uint64_t offset, const BufferChain& data) {
    if (name == kControlLogFileName && offset > 0) max_append_bytes = std::max(max_append_bytes, get_size_bytes(data));
    return std::error_code();
  };
  finish_run();
  volume.intercept_write = nullptr;
  EXPECT_THAT(max_append_bytes, testing::AllOf(testing::Gt(1U << 20U), testing::Lt(5U << 20U)));
}

TEST_P(LargeCommitTest, NewRootCompletesThePendingReductions) {
  ASSERT_NO_FATAL_FAILURE(wait_for_pending_reductions());
  simulator_.get_machine(0).kill();
  finish_run();
}

TEST_P(LargeCommitTest, ResumeRepeatsNoPendingReduction) {
  ASSERT_NO_FATAL_FAILURE(wait_for_pending_reductions());
  for (Machine* machine : run_.get_cluster().list_running_machines()) {
    machine->cut_power();
    run_.get_cluster().start_node(*machine);
  }
  finish_run();
}

INSTANTIATE_TEST_SUITE_P(CheckpointIntervals, LargeCommitTest, testing::Values(3, 10, 20));

}  // namespace
}  // namespace nudge
