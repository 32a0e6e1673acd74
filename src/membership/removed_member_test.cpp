// The link to a removed member is closed, which may lose messages.
#include <gmock/gmock.h>

#include "membership/testing/control_cluster.h"

namespace nudge {
namespace {

struct NumberedMessage {
  static constexpr MessageTraits kTraits{Protocol::kRouting, 1};
  int number = 0;
  NUDGE_FIELDS(number)
};

TEST(RemovedMemberTest, GetsNoFurtherMessageOfItsLastEpoch) {
  ControlCluster cluster({.node_count = 3});
  cluster.start_all_nodes();
  ASSERT_TRUE(cluster.wait_until_running(3));
  const MachineIndex sender_index = cluster.find_coordinator();
  const MachineIndex receiver_index = (sender_index + 1) % 3;
  Messenger& sender = cluster.get_node(sender_index)->get_messenger();
  Messenger& receiver = cluster.get_node(receiver_index)->get_messenger();
  std::vector<int> numbers;
  receiver.subscribe<NumberedMessage>([&](NodeId, NumberedMessage message) { numbers.push_back(message.number); });
  const Epoch epoch = sender.get_epoch();
  sender.send(receiver.get_self(), NumberedMessage{1});
  cluster.get_simulator().run_for(std::chrono::seconds(1));

  // Two members get no view, so the sender stays in the epoch.
  cluster.get_machine(receiver_index).pause();
  cluster.get_simulator().run_for(std::chrono::seconds(5));
  ASSERT_EQ(cluster.get_status(sender_index).state, RunState::kPaused);
  cluster.get_machine(receiver_index).resume();
  // The removal takes effect when the receiver, as one of 3 voters, has synced it.
  cluster.get_simulator().run_for(std::chrono::milliseconds(100));
  ASSERT_EQ(sender.get_epoch(), epoch);
  sender.send(receiver.get_self(), NumberedMessage{2});
  cluster.get_simulator().run_for(std::chrono::seconds(1));
  EXPECT_THAT(numbers, testing::ElementsAre(1));
}

}  // namespace
}  // namespace nudge
