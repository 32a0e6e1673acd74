#include "transport/messenger.h"

#include <gmock/gmock.h>

#include "simulator/simulator.h"

namespace nudge {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

struct EpochMessage {
  static constexpr MessageTraits kTraits{Protocol::kRouting, 1};
  int value = 0;
  NUDGE_FIELDS(value)
};

struct UnscopedMessage {
  static constexpr MessageTraits kTraits{Protocol::kRouting, 2, Lane::kControl, MessageScope::kAlways};
  int value = 0;
  NUDGE_FIELDS(value)
};

struct LargeMessage {
  static constexpr MessageTraits kTraits{Protocol::kRouting, 3};
  Buffer bytes;
  NUDGE_FIELDS(bytes)
};

struct Receiver {
  explicit Receiver(const Platform& platform) : messenger(platform.clock, platform.network, platform.process) {
    messenger.subscribe<EpochMessage>([this](NodeId, EpochMessage message) { values.push_back(message.value); });
    messenger.subscribe<UnscopedMessage>([this](NodeId, UnscopedMessage message) { values.push_back(message.value); });
  }

  Messenger messenger;
  std::vector<int> values;
};

class MessengerTest : public testing::Test {
 protected:
  MessengerTest() {
    sender.messenger.set_address_resolver([this](NodeId) { return simulator.get_machine(1).get_address(); });
  }
  Receiver& start_receiver() {
    Machine& machine = simulator.add_machine();
    machine.start([](const Platform& platform) { return std::make_shared<Receiver>(platform); });
    return *machine.get_program<Receiver>();
  }
  void deliver_messages() { simulator.run_for(std::chrono::seconds(1)); }

  Simulator simulator;
  Receiver& sender = start_receiver();
  Receiver& receiver = start_receiver();
  NodeId receiver_id = receiver.messenger.get_self();
};

TEST_F(MessengerTest, HeldMessagePrecedesTheNextOneOrLeavesAtTheEarliestDeadline) {
  sender.messenger.send_within(receiver_id, UnscopedMessage{1}, std::chrono::hours(1));
  deliver_messages();
  EXPECT_THAT(receiver.values, IsEmpty());
  sender.messenger.send(receiver_id, UnscopedMessage{2});
  sender.messenger.send_within(receiver_id, UnscopedMessage{3}, std::chrono::hours(1));
  deliver_messages();
  EXPECT_THAT(receiver.values, ElementsAre(1, 2));
  sender.messenger.send_within(receiver_id, UnscopedMessage{4}, std::chrono::milliseconds(500));
  sender.messenger.send_within(receiver_id, UnscopedMessage{5}, std::chrono::hours(1));
  deliver_messages();
  EXPECT_THAT(receiver.values, ElementsAre(1, 2, 3, 4, 5));
}

TEST_F(MessengerTest, DefersMessagesUntilTheComponentsKnowTheirEpoch) {
  for (const int epoch : {1, 2, 3}) {
    sender.messenger.begin_epoch(Epoch{} + epoch, [] {});
    sender.messenger.send(receiver_id, EpochMessage{epoch});
  }
  deliver_messages();
  receiver.messenger.begin_epoch(Epoch{2}, [&] { receiver.values.push_back(-2); });
  EXPECT_THAT(receiver.values, ElementsAre(-2, 2));
  receiver.messenger.begin_epoch(Epoch{3}, [] {});
  EXPECT_THAT(receiver.values, ElementsAre(-2, 2, 3));
}

TEST_F(MessengerTest, ReportsAnOverflowOfDeferredMessagesAsALinkFailureInTheirEpoch) {
  constexpr std::size_t kMessageBytes = Messenger::kMaxDeferredBytes / 64;
  std::size_t delivered_count = 0;
  std::vector<NodeId> failed_peers;
  receiver.messenger.subscribe<LargeMessage>([&](NodeId, const LargeMessage&) { ++delivered_count; });
  receiver.messenger.add_link_failure_handler(
      [&](NodeId peer, const Address&, LinkFailure, const std::string&) { failed_peers.push_back(peer); });
  sender.messenger.begin_epoch(Epoch{1}, [] {});
  const LargeMessage message{flatten_chain(encode(std::string(kMessageBytes, 'x')))};
  for (int index = 0; index < 100; ++index) sender.messenger.send(receiver_id, message);
  deliver_messages();
  EXPECT_THAT(failed_peers, IsEmpty());
  receiver.messenger.begin_epoch(Epoch{1}, [] {});
  deliver_messages();
  EXPECT_EQ(delivered_count, 64U);
  EXPECT_THAT(failed_peers, ElementsAre(sender.messenger.get_self()));

  sender.messenger.send(receiver_id, EpochMessage{1});
  sender.messenger.send(receiver_id, UnscopedMessage{2});
  sender.messenger.begin_epoch(Epoch{2}, [] {});
  sender.messenger.send(receiver_id, EpochMessage{3});
  deliver_messages();
  receiver.messenger.begin_epoch(Epoch{2}, [] {});
  EXPECT_THAT(receiver.values, ElementsAre(2, 3));
}

TEST_F(MessengerTest, NoMessageOfTheEpochFollowsALinkFailure) {
  bool has_link_failed = false;
  sender.messenger.set_member_filter([](NodeId) { return true; });
  sender.messenger.add_link_failure_handler(
      [&](NodeId, const Address&, LinkFailure, const std::string&) { has_link_failed = true; });
  sender.messenger.send(receiver_id, EpochMessage{1});
  sender.messenger.send_within(receiver_id, EpochMessage{2}, std::chrono::hours(1));
  // The first reset is repaired, and only a repetition is reported.
  for (int reset_count = 0; reset_count < 2; ++reset_count) {
    deliver_messages();
    simulator.get_machine(0).reset_links(simulator.get_machine(1));
  }
  deliver_messages();
  ASSERT_TRUE(has_link_failed);
  sender.messenger.send(receiver_id, EpochMessage{3});
  sender.messenger.send_within(receiver_id, EpochMessage{4}, std::chrono::hours(1));
  sender.messenger.send(receiver_id, UnscopedMessage{5});
  deliver_messages();
  EXPECT_THAT(receiver.values, ElementsAre(1, 5));
  EXPECT_EQ(sender.messenger.get_send_surplus(Protocol::kRouting), 5);

  for (Receiver* node : {&sender, &receiver}) node->messenger.begin_epoch(Epoch{1}, [] {});
  sender.messenger.send(receiver_id, EpochMessage{6});
  deliver_messages();
  EXPECT_THAT(receiver.values, ElementsAre(1, 5, 6));
}

TEST_F(MessengerTest, DropsMessagesOfAnEarlierEpochUnlessTheyAreUnscoped) {
  receiver.messenger.begin_epoch(Epoch{1}, [] {});
  sender.messenger.send(receiver_id, EpochMessage{1});
  sender.messenger.send(receiver_id, UnscopedMessage{2});
  deliver_messages();
  EXPECT_THAT(receiver.values, ElementsAre(2));
}

TEST_F(MessengerTest, CountsAnUnscopedMessageOnlyInTheEpochOfItsSender) {
  receiver.messenger.begin_epoch(Epoch{2}, [] {});
  for (const int epoch : {1, 2, 3, 4, 5}) {
    sender.messenger.begin_epoch(Epoch{} + epoch, [] {});
    for (int index = 0; index < epoch; ++index) sender.messenger.send(receiver_id, UnscopedMessage{epoch});
  }
  deliver_messages();
  EXPECT_EQ(receiver.values.size(), 15U);
  EXPECT_EQ(receiver.messenger.get_send_surplus(Protocol::kRouting), -2);
  for (const int epoch : {3, 5}) {
    receiver.messenger.begin_epoch(Epoch{} + epoch, [] {});
    EXPECT_EQ(receiver.messenger.get_send_surplus(Protocol::kRouting), -epoch);
  }
  EXPECT_EQ(sender.messenger.get_send_surplus(Protocol::kRouting), 5);
}

TEST_F(MessengerTest, DeliversToItselfLaterAndInOrder) {
  sender.messenger.send_to_all({sender.messenger.get_self(), receiver_id}, EpochMessage{1});
  sender.messenger.send(sender.messenger.get_self(), EpochMessage{2});
  EXPECT_THAT(sender.values, IsEmpty());
  deliver_messages();
  EXPECT_THAT(sender.values, ElementsAre(1, 2));
  EXPECT_THAT(receiver.values, ElementsAre(1));
}

TEST_F(MessengerTest, DropsMalformedMessages) {
  Network& network = simulator.get_machine(0).get_platform().network;
  constexpr MessageType kType = EpochMessage::kTraits.get_type();
  network.send(receiver_id, Lane::kControl, 0xffff, encode(MessageTimes{}, Epoch{}, 1));
  network.send(receiver_id, Lane::kControl, kType, {});
  network.send(receiver_id, Lane::kControl, kType, encode(MessageTimes{}, Epoch{}));
  network.send(receiver_id, Lane::kControl, kType, encode(MessageTimes{}, Epoch{}, 2, 3));
  network.send(receiver_id, Lane::kControl, kType, encode(MessageTimes{}, Epoch{}, 4));
  deliver_messages();
  EXPECT_THAT(receiver.values, ElementsAre(4));
}

}  // namespace
}  // namespace nudge
