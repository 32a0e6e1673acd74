// Log entries whose transfer takes longer than every timeout of the control plane.
#include <gtest/gtest.h>

#include "membership/testing/control_cluster.h"

namespace nudge {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t kEntryBytes = 8'000'000;
constexpr Step kFinalStep{3};

/// One copy of an entry takes 2 s.
ControlClusterOptions create_options(std::size_t node_count, std::uint64_t seed) {
  return {.node_count = node_count,
          .seed = seed,
          .step_interval = 15s,
          .final_step = kFinalStep,
          .profile = {.link_bytes_per_second = kEntryBytes / 2.0, .max_packet_bytes = 32'768},
          .reduction_bytes = kEntryBytes};
}

std::uint64_t count_sent_bytes(ControlCluster& cluster, std::size_t node_count) {
  std::uint64_t sent_bytes = 0;
  for (MachineIndex index = 0; index < node_count; ++index) {
    for (const ProtocolTraffic& traffic : cluster.get_machine(index).get_traffic()) sent_bytes += traffic.sent_bytes;
  }
  return sent_bytes;
}

void run_until_step(ControlCluster& cluster, Step step) {
  for (int second = 0; second < 200 && cluster.get_acknowledged_step() < step; ++second)
    cluster.get_simulator().run_for(1s);
  ASSERT_EQ(cluster.get_acknowledged_step(), step);
}

TEST(LargeEntryTest, CommitsCauseNoElectionPauseOrEviction) {
  for (const std::size_t node_count : {3, 5, 7}) {
    SCOPED_TRACE(node_count);
    ControlCluster cluster(create_options(node_count, node_count));
    cluster.start_all_nodes();
    ASSERT_TRUE(cluster.wait_until_epoch(node_count, 100s));
    const std::string coordinator = cluster.get_status(0).coordinator;
    for (int poll_count = 0; cluster.get_acknowledged_step() < kFinalStep; ++poll_count) {
      ASSERT_LT(poll_count, 2000);
      for (MachineIndex index = 0; index < node_count; ++index) {
        const RunStatus status = cluster.get_status(index);
        ASSERT_EQ(status.state, RunState::kRunning) << status.reason;
        ASSERT_EQ(status.coordinator, coordinator);
      }
      cluster.get_simulator().run_for(100ms);
    }
    ASSERT_TRUE(cluster.wait_until_state(RunState::kFinished));
    EXPECT_EQ(cluster.get_latest_epoch(), Epoch{1});
  }
}

TEST(LargeEntryTest, VariableIsSentOnceOnEachPath) {
  constexpr std::size_t kNodeCount = 5;
  constexpr std::size_t kValueBytes = 40'000'000;
  ControlCluster cluster({.node_count = kNodeCount, .profile = {.link_bytes_per_second = 125e6}});
  cluster.start_all_nodes();
  ASSERT_TRUE(cluster.wait_until_running(kNodeCount));
  const MachineIndex origin = (cluster.find_coordinator() + 1) % kNodeCount;
  cluster.get_node(origin)->get_control().set_variable("key", std::string(kValueBytes, 'x'), Epoch{1});
  cluster.get_simulator().run_for(15s);
  for (MachineIndex index = 0; index < kNodeCount; ++index)
    EXPECT_TRUE(cluster.get_node(index)->get_control().get_variables().contains("key"));
  // The request takes at most 2 hops. Each other node gets a copy from Raft and one from the control tree.
  EXPECT_LE(count_sent_bytes(cluster, kNodeCount) / kValueBytes, 2 + 2 * (kNodeCount - 1));
  EXPECT_TRUE(cluster.wait_until_running(kNodeCount));
  EXPECT_EQ(cluster.get_latest_epoch(), Epoch{1});
}

TEST(LargeEntryTest, RunFinishesAfterAnyNodeRestartsDuringATransfer) {
  for (MachineIndex index = 0; index < 5; ++index) {
    SCOPED_TRACE(index);
    ControlCluster cluster(create_options(5, 0));
    cluster.start_all_nodes();
    ASSERT_NO_FATAL_FAILURE(run_until_step(cluster, Step{1}));
    cluster.get_simulator().run_for(10s);
    cluster.get_machine(index).cut_power();
    cluster.start_node(index);
    EXPECT_TRUE(cluster.wait_until_state(RunState::kFinished, 300s));
  }
}

TEST(LargeEntryTest, RunResumesFromALargeState) {
  ControlCluster cluster(create_options(5, 0));
  cluster.start_all_nodes();
  ASSERT_NO_FATAL_FAILURE(run_until_step(cluster, Step{2}));
  cluster.cut_all_power();
  cluster.start_all_nodes();
  EXPECT_TRUE(cluster.wait_until_state(RunState::kFinished, 400s));
}

/// Returns the last epoch of a run that has resumed once. It is 2 unless a node was evicted or has restarted.
Epoch run_with_resume(std::size_t node_count) {
  ControlCluster cluster(create_options(node_count, 0));
  cluster.start_all_nodes();
  run_until_step(cluster, Step{2});
  cluster.cut_all_power();
  cluster.start_all_nodes();
  EXPECT_TRUE(cluster.wait_until_state(RunState::kFinished, 400s));
  return cluster.get_latest_epoch();
}

TEST(LargeEntryTest, RootAwaitsTheTransferOfItsSnapshot) {
  EXPECT_EQ(run_with_resume(3), Epoch{2});
  EXPECT_EQ(run_with_resume(5), Epoch{2});
}

TEST(LargeEntryTest, ResumeOfSevenNodesEvictsNone) { EXPECT_EQ(run_with_resume(7), Epoch{2}); }

}  // namespace
}  // namespace nudge
