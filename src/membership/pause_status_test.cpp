// The survivors of a cluster without a quorum show the pause at all times.
#include <gtest/gtest.h>

#include "consensus/stored_run.h"
#include "membership/messages.h"
#include "membership/testing/control_cluster.h"
#include "simulator/volume_reader.h"

namespace nudge {
namespace {

using namespace std::chrono_literals;

TEST(PauseStatusTest, DelayedRouteToAFormerCoordinatorEndsNoPause) {
  constexpr MachineIndex kNodeCount = 5;
  ControlCluster cluster({.node_count = kNodeCount});
  cluster.start_all_nodes();
  ASSERT_TRUE(cluster.wait_until_running(kNodeCount));
  // A node ignores the advertisements of its parent, so the receiver is the one that stays the root.
  const MachineIndex receiver_index = cluster.find_coordinator();
  const MachineIndex sender_index = (receiver_index + 1) % kNodeCount;
  ControlNode& sender = *cluster.get_node(sender_index);
  VolumeReader disk(cluster.get_machine(sender_index).get_volume());
  const ReplicatedState state = read_stored_log(disk).state.value();
  const Advertisement delayed{.route = {.root = {.generation = state.position.generation,
                                                 .term = state.position.term,
                                                 .run_id = state.run_id,
                                                 .state = RootState::kReady,
                                                 .lineage = state.lineage},
                                        .path = {sender.get_id()}},
                              .address = cluster.get_machine(sender_index).get_address(),
                              .identity = state.identity,
                              .authority = Authority::kMember,
                              .acknowledged_step = cluster.get_acknowledged_step()};
  for (MachineIndex index = 0; index < kNodeCount; ++index) {
    if (index != receiver_index && index != sender_index) cluster.get_machine(index).kill();
  }
  Simulator& simulator = cluster.get_simulator();
  simulator.run_for(20s);
  cluster.get_machine(sender_index).get_platform().clock.start_timer({}, [&] {
    sender.get_messenger().send(cluster.get_node(receiver_index)->get_id(), delayed);
  });
  EXPECT_FALSE(simulator.run_until([&] { return cluster.get_status(receiver_index).state != RunState::kPaused; }, 30s));
}

}  // namespace
}  // namespace nudge
