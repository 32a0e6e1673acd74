#include "transport/rerouting_network.h"

#include <gmock/gmock.h>

#include "base/testing/mutation.h"
#include "simulator/simulated_network.h"
#include "simulator/simulator.h"
#include "transport/link_limits.h"
#include "transport/messenger.h"

namespace nudge {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::IsEmpty;

constexpr MessageType kTestRelayType = MessageTraits{Protocol::kTransport, 1}.get_type();

struct NumberedMessage {
  static constexpr MessageTraits kTraits{Protocol::kRouting, 1};
  std::size_t lane_index = 0;
  std::size_t number = 0;
  Buffer padding;
  NUDGE_FIELDS(lane_index, number, padding)
};

using AddressBook = std::map<NodeId, Address>;

/// Checks that each peer's messages of a lane arrive once and in order.
struct CountingMember {
  CountingMember(const Platform& platform, const AddressBook& addresses)
      : network(platform.network), messenger(platform.clock, platform.network, platform.process) {
    messenger.set_address_resolver([&addresses](NodeId id) { return addresses.at(id); });
    messenger.set_member_filter([&addresses](NodeId id) { return addresses.contains(id); });
    messenger.subscribe<NumberedMessage>([this](NodeId source, const NumberedMessage& message) {
      EXPECT_EQ(message.number, received_counts[source][message.lane_index]++);
    });
    messenger.add_link_failure_handler(
        [this](NodeId, const Address&, LinkFailure failure, const std::string&) { failures.push_back(failure); });
  }
  void send_message(const CountingMember& destination, Lane lane = Lane::kControl, std::size_t padding_bytes = 0) {
    const auto lane_index = static_cast<std::size_t>(lane);
    const NumberedMessage message{lane_index, sent_counts[destination.get_id()][lane_index]++,
                                  Buffer::copy_from(std::vector<std::byte>(padding_bytes))};
    messenger.send(destination.get_id(), message, lane);
  }
  [[nodiscard]] NodeId get_id() const { return messenger.get_self(); }

  Network& network;
  Messenger messenger;
  std::map<NodeId, std::array<std::size_t, kLaneCount>> sent_counts;
  std::map<NodeId, std::array<std::size_t, kLaneCount>> received_counts;
  std::vector<LinkFailure> failures;
};

/// Members in the order of their ids, each with a link to the next two.
class ReroutingTest : public testing::Test {
 protected:
  static constexpr std::size_t kMemberCount = 24;

  explicit ReroutingTest(const HardwareProfile& profile = {}, const MachineOptions& options = {})
      : simulator({.profile = profile}) {
    for (std::size_t index = 0; index < kMemberCount; ++index) {
      Machine& machine = simulator.add_machine(options);
      machine.start([this](const Platform& platform) { return std::make_shared<CountingMember>(platform, addresses); });
      addresses[machine.get_program<CountingMember>()->get_id()] = machine.get_address();
      machines.push_back(&machine);
    }
    std::ranges::sort(machines, {}, [](Machine* machine) { return machine->get_program<CountingMember>()->get_id(); });
    for (std::size_t index = 0; index < kMemberCount; ++index) {
      for (const std::size_t offset : {1U, 2U})
        get_member(index).send_message(get_member((index + offset) % kMemberCount));
    }
    simulator.run_for(1s);
  }
  CountingMember& get_member(std::size_t index) { return *machines[index]->get_program<CountingMember>(); }
  SimulatedNetwork& get_links(std::size_t index) {
    return *simulator.get_fabric().get_port(machines[index]->get_index()).network;
  }
  void block_link(std::size_t first_index, std::size_t second_index) {
    simulator.get_fabric().block_direction(machines[first_index]->get_index(), machines[second_index]->get_index());
  }
  bool has_delivered(std::size_t source_index, std::size_t destination_index) {
    CountingMember& source = get_member(source_index);
    CountingMember& destination = get_member(destination_index);
    return source.sent_counts[destination.get_id()] == destination.received_counts[source.get_id()];
  }
  void expect_no_failure() {
    for (std::size_t index = 0; index < kMemberCount; ++index) EXPECT_THAT(get_member(index).failures, IsEmpty());
  }

  AddressBook addresses;
  Simulator simulator;
  std::vector<Machine*> machines;
};

TEST_F(ReroutingTest, DeliversWhileTheLinkCannotOpen) {
  block_link(0, 12);
  get_member(0).send_message(get_member(12), Lane::kBulk, 1 << 20);
  EXPECT_TRUE(simulator.run_until([&] { return has_delivered(0, 12); }, 300ms));
  EXPECT_FALSE(get_member(0).network.is_connected(get_member(12).get_id()));
}

TEST_F(ReroutingTest, HidesABrokenLinkAndUsesItAgainOnceItWorks) {
  block_link(0, 1);
  for (int round = 0; round < 100; ++round) {
    get_member(0).send_message(get_member(1));
    get_member(1).send_message(get_member(0));
    simulator.run_for(round == 0 ? 600ms : 300ms);
    ASSERT_TRUE(has_delivered(0, 1) && has_delivered(1, 0)) << round;
    ASSERT_THAT(get_member(0).network.check_link_health().stalls, IsEmpty());
  }
  simulator.get_fabric().heal_partition();
  get_member(0).send_message(get_member(1));
  const auto is_connected = [&] { return get_member(0).network.is_connected(get_member(1).get_id()); };
  EXPECT_TRUE(simulator.run_until(is_connected, LinkLimits{}.handshake_timeout));
  expect_no_failure();
}

TEST_F(ReroutingTest, ReachesAMemberThatHasOneWorkingLink) {
  for (std::size_t index = 2; index < kMemberCount; ++index) block_link(0, index);
  for (std::size_t index = 1; index < kMemberCount; ++index) {
    get_member(index).send_message(get_member(0));
    get_member(0).send_message(get_member(index));
  }
  simulator.run_for(2s);
  for (std::size_t index = 1; index < kMemberCount; ++index)
    EXPECT_TRUE(has_delivered(index, 0) && has_delivered(0, index)) << index;
  expect_no_failure();
}

TEST_F(ReroutingTest, FindsAnotherPathAroundAStoppedRelay) {
  block_link(0, 12);
  get_member(0).send_message(get_member(12));
  simulator.run_for(1s);
  for (const std::size_t index : {2U, 22U}) machines[index]->pause();
  get_member(0).send_message(get_member(12));
  EXPECT_TRUE(simulator.run_until([&] { return has_delivered(0, 12); }, 20s));
}

TEST_F(ReroutingTest, ResendsAfterOneResetAndReportsAKilledMember) {
  get_member(0).send_message(get_member(1), Lane::kBulk, 1 << 20);
  machines[0]->reset_links(*machines[1]);
  simulator.run_for(3s);
  EXPECT_TRUE(has_delivered(0, 1));
  expect_no_failure();
  machines[1]->kill();
  simulator.run_for(10ms);
  EXPECT_THAT(get_member(0).failures, ElementsAre(LinkFailure::kReset));
}

TEST_F(ReroutingTest, HidesALinkThatAFirewallRejects) {
  simulator.get_fabric().reject_link(machines[0]->get_index(), machines[1]->get_index());
  for (int round = 0; round < 40; ++round) {
    get_member(0).send_message(get_member(1), Lane::kBulk, 1 << 16);
    get_member(1).send_message(get_member(0));
    simulator.run_for(round % 10 == 0 ? 8s : 300ms);
    ASSERT_TRUE(has_delivered(0, 1) && has_delivered(1, 0)) << round;
  }
  expect_no_failure();
}

TEST_F(ReroutingTest, ReplacesALinkThatStallsBehindAProxy) {
  // The first link stalls in one direction, and the second in both.
  const std::vector<std::pair<std::size_t, std::size_t>> directions{{0, 1}, {8, 9}, {9, 8}, {1, 0}};
  for (const auto& [source, destination] : std::span(directions).first(3))
    get_links(destination).stall_links(machines[source]->get_index());
  const auto is_delivered = [&](const auto& direction) { return has_delivered(direction.first, direction.second); };
  for (const Duration timeout : {Duration(15s), Duration(50ms)}) {
    for (const auto& [source, destination] : directions)
      get_member(source).send_message(get_member(destination), Lane::kHalo, 1 << 16);
    EXPECT_TRUE(simulator.run_until([&] { return std::ranges::all_of(directions, is_delivered); }, timeout));
    simulator.run_for(10s);
  }
  expect_no_failure();
}

TEST_F(ReroutingTest, ReleasesTheMessagesForAFrozenMember) {
  machines[1]->pause();
  const Buffer padding = Buffer::copy_from(std::vector<std::byte>(16 << 20));
  get_member(0).messenger.send(get_member(1).get_id(), NumberedMessage{.padding = padding});
  simulator.run_for(15s);
  EXPECT_THAT(get_member(0).failures, ElementsAre(LinkFailure::kTimeout));
  EXPECT_FALSE(padding.is_shared());
}

TEST_F(ReroutingTest, RelayDropsMessagesAtItsQueueLimit) {
  machines[2]->pause();
  SimulatedNetwork& origin = get_links(0);
  const SimulatedNetwork& relay = get_links(1);
  const NodeId destination = get_member(2).get_id();
  const Buffer payload = Buffer::copy_from(std::vector<std::byte>(kMaxRelayQueueBytes / 8));
  for (int index = 0; index < 24; ++index) {
    BufferChain chain = encode(RelayHeader{destination, {get_member(0).get_id()}, 3, 9});
    chain.push_back(payload);
    origin.send(get_member(1).get_id(), Lane::kBulk, kTestRelayType, std::move(chain));
  }
  ASSERT_TRUE(simulator.run_until([&] { return origin.get_queued_bytes(get_member(1).get_id()) == 0; }, 60s));
  EXPECT_GE(relay.get_queued_bytes(destination), kMaxRelayQueueBytes);
  EXPECT_LE(relay.get_queued_bytes(destination), kMaxRelayQueueBytes + payload.size());
}

TEST_F(ReroutingTest, MessagesBehindOneThatFillsTheRelayAreNotLost) {
  block_link(0, 1);
  const auto measure_delivery = [&](std::size_t following_count) {
    const Duration start_time = simulator.get_time();
    get_member(0).send_message(get_member(1), Lane::kHalo, kMaxRelayQueueBytes + (1 << 20));
    for (; following_count > 0; --following_count) get_member(0).send_message(get_member(1), Lane::kHalo);
    EXPECT_TRUE(simulator.run_until([&] { return has_delivered(0, 1); }, 300s));
    const Duration elapsed_time = simulator.get_time() - start_time;
    simulator.run_for(1s);
    return elapsed_time;
  };
  const Duration single_time = measure_delivery(0);
  EXPECT_LT(measure_delivery(3), single_time + 1s);
  expect_no_failure();
}

TEST_F(ReroutingTest, ReportsAMemberThatNoPathReaches) {
  simulator.get_fabric().partition({machines[1]->get_index()});
  get_member(0).send_message(get_member(1));
  simulator.run_for(2s);
  const std::vector<LinkStall> stalls = get_member(0).network.check_link_health().stalls;
  ASSERT_EQ(stalls.size(), 1U);
  EXPECT_EQ(stalls[0].peer, get_member(1).get_id());
  EXPECT_GT(stalls[0].duration, 1s);
  simulator.run_for(8s);
  EXPECT_THAT(get_member(0).failures, ElementsAre(LinkFailure::kTimeout));
}

TEST_F(ReroutingTest, KeepsTheOrderWhileLinksBreakAndHealAtRandom) {
  SeededRandom& random = simulator.get_random();
  const auto draw_index = [&] { return random.draw_bits() % kMemberCount; };
  for (int round = 0; round < 3000; ++round) {
    const std::size_t source_index = draw_index() % 6;
    const std::size_t destination_index = 6 + draw_index() % 12;
    if (round % 300 == 0) simulator.get_fabric().heal_partition();
    if (round % 10 == 0) block_link(source_index, destination_index);
    const auto lane = static_cast<Lane>(random.draw_bits() % kLaneCount);
    get_member(source_index).send_message(get_member(destination_index), lane, random.draw_bits() % 100'000);
    get_member(destination_index).send_message(get_member(source_index), lane);
    simulator.run_for(10ms);
  }
  simulator.run_for(3s);
  for (std::size_t index = 0; index < kMemberCount * kMemberCount; ++index)
    EXPECT_TRUE(has_delivered(index / kMemberCount, index % kMemberCount)) << index;
  expect_no_failure();
}

TEST_F(ReroutingTest, ReleasesMessagesThatNoReplyAcknowledges) {
  const Buffer padding = Buffer::copy_from(std::vector<std::byte>(4096));
  get_member(0).messenger.send(get_member(7).get_id(), NumberedMessage{.padding = padding});
  simulator.run_for(1s);
  EXPECT_TRUE(padding.is_shared());
  simulator.run_for(5s);
  EXPECT_FALSE(padding.is_shared());
}

class SlowReroutingTest : public ReroutingTest {
 protected:
  SlowReroutingTest() : ReroutingTest({.link_bytes_per_second = 2e6}) {}
};

TEST_F(SlowReroutingTest, ResentCopiesDoNotCongestASlowPath) {
  block_link(0, 1);
  for (int round = 0; round < 8; ++round) {
    get_member(0).send_message(get_member(1), Lane::kBulk, 4'000'000);
    ASSERT_TRUE(simulator.run_until([&] { return has_delivered(0, 1); }, 20s)) << round;
  }
  expect_no_failure();
}

TEST_F(SlowReroutingTest, TransferThatOutlastsTheLinkProbeTimeoutIsNotInterrupted) {
  get_member(0).send_message(get_member(1), Lane::kBulk, 80'000'000);
  EXPECT_TRUE(simulator.run_until([&] { return has_delivered(0, 1); }, 42s));
  expect_no_failure();
}

TEST_F(SlowReroutingTest, ReportsALinkWhoseResetsInterruptEveryTransfer) {
  get_member(0).send_message(get_member(1), Lane::kBulk, 10'000'000);
  simulator.run_for(1s);
  for (int round = 0; round < 2; ++round) {
    machines[0]->reset_links(*machines[1]);
    simulator.run_for(3s);
  }
  EXPECT_FALSE(has_delivered(0, 1));
  EXPECT_THAT(get_member(0).failures, ElementsAre(LinkFailure::kReset));
}

/// Is both the links below a ReroutingNetwork and the handler above it.
struct ScriptedLinks final : Network, NetworkHandler {
  void set_handler(NetworkHandler& new_handler) override { handler = &new_handler; }
  void send(NodeId, Lane, MessageType, BufferChain) override {}
  void send_to_address(const Address&, Lane, MessageType, BufferChain) override {}
  void disconnect(NodeId) override {}
  [[nodiscard]] bool is_connected(NodeId) const override { return true; }
  [[nodiscard]] std::size_t get_peer_count() const override { return 0; }
  [[nodiscard]] LinkEstimate get_link_estimate() const override { return {}; }
  [[nodiscard]] LinkHealth check_link_health() override { return {}; }

  void on_message(NodeId, MessageType, BufferChain) override { ++delivered_count; }
  void on_link_failure(NodeId, const Address&, LinkFailure, const std::string&) override {}
  [[nodiscard]] std::optional<Address> find_address(NodeId) const override { return Address{}; }
  [[nodiscard]] bool is_member(NodeId) const override { return true; }

  NetworkHandler* handler = nullptr;
  std::size_t delivered_count = 0;
};

TEST_F(ReroutingTest, SurvivesMalformedHeaders) {
  const Platform& platform = machines[0]->get_platform();
  ScriptedLinks links;
  ReroutingNetwork network(platform.clock, platform.process, links);
  network.set_handler(links);
  BufferChain chain = encode(RelayHeader{platform.process.get_node_id(), {NodeId{5}, NodeId{6}}, 0, 9});
  chain.push_back(prepend_header({.sequence = 1, .first_retained_sequence = 1}, {}).front());
  const Buffer relayed = flatten_chain(chain);
  for (std::size_t size_bytes = 0; size_bytes < relayed.size(); ++size_bytes)
    links.handler->on_message(NodeId{6}, kTestRelayType, {relayed.slice(0, size_bytes)});
  EXPECT_EQ(links.delivered_count, 0U);
  links.handler->on_message(NodeId{6}, kTestRelayType, {relayed});
  EXPECT_EQ(links.delivered_count, 1U);
  std::mt19937_64 random(1);
  for (int round = 0; round < 5000; ++round)
    links.handler->on_message(NodeId{6}, kTestRelayType, {mutate_bytes(relayed, random)});
}

/// Member 0 has open data links to member 1.
class DataLinkTest : public ReroutingTest {
 protected:
  DataLinkTest() : ReroutingTest({}, {.worker_count = 16}) {
    send_burst();
    simulator.run_for(1s);
  }
  /// The small messages take the main link.
  void send_burst() {
    for (std::size_t index = 0; index < 20; ++index)
      get_member(0).send_message(get_member(1), Lane::kBulk, index % 3 == 0 ? 100 : 100'000);
  }
  [[nodiscard]] bool wait_for_delivery(Duration timeout) {
    return simulator.run_until([&] { return has_delivered(0, 1); }, timeout);
  }
};

TEST_F(DataLinkTest, KeepsTheOrderOfMessagesThatOvertakeEachOther) {
  for (int round = 0; round < 10; ++round) {
    send_burst();
    EXPECT_TRUE(wait_for_delivery(50ms));
  }
  expect_no_failure();
}

TEST_F(DataLinkTest, RepeatsTheMessagesOfAFailedLinkOnTheMainLink) {
  send_burst();
  get_links(0).break_data_links(/*is_silent=*/false);
  EXPECT_FALSE(wait_for_delivery(10us));
  EXPECT_TRUE(wait_for_delivery(200ms));
  expect_no_failure();
}

TEST_F(DataLinkTest, AbandonsALinkThatLosesMessagesSilentlyAndOpensNewOnesLater) {
  for (int round = 0; round < 2; ++round) {
    get_links(0).break_data_links(/*is_silent=*/true);
    send_burst();
    EXPECT_FALSE(wait_for_delivery(1s));
    EXPECT_TRUE(wait_for_delivery(6s));
    simulator.run_for(20s);
    send_burst();
    EXPECT_TRUE(wait_for_delivery(50ms));
    simulator.run_for(1s);
  }
  expect_no_failure();
}

TEST_F(DataLinkTest, SurvivesResetsAndBlocksOfAllLinksToThePeer) {
  send_burst();
  get_links(0).reset_links(machines[1]->get_index());
  EXPECT_TRUE(wait_for_delivery(200ms));
  simulator.run_for(20s);
  send_burst();
  block_link(0, 1);
  send_burst();
  EXPECT_TRUE(wait_for_delivery(2s));
  expect_no_failure();
}

/// Member 0 also has an open data link for halos to member 1.
class HaloLinkTest : public DataLinkTest {
 protected:
  HaloLinkTest() {
    send_halo();
    simulator.run_for(10s);
  }
  void send_halo() { get_member(0).send_message(get_member(1), Lane::kHalo, 100'000); }
};

TEST_F(HaloLinkTest, CarriesLargeHalos) {
  get_links(0).break_data_links(/*is_silent=*/true);
  send_halo();
  EXPECT_FALSE(wait_for_delivery(1s));
  EXPECT_TRUE(wait_for_delivery(6s));
  expect_no_failure();
}

TEST_F(HaloLinkTest, LargeHaloOvertakesAMigration) {
  get_member(0).send_message(get_member(1), Lane::kMigration, 64 << 20);
  simulator.run_for(1ms);
  send_halo();
  const auto& counts = get_member(1).received_counts[get_member(0).get_id()];
  ASSERT_TRUE(simulator.run_until([&] { return counts[static_cast<std::size_t>(Lane::kHalo)] == 2; }, 5s));
  EXPECT_EQ(counts[static_cast<std::size_t>(Lane::kMigration)], 0);
}

TEST_F(HaloLinkTest, DeadPathIsBypassedBeforeTheLinkTimesOut) {
  block_link(0, 1);
  send_halo();
  EXPECT_TRUE(wait_for_delivery(2s));
  expect_no_failure();
}

}  // namespace
}  // namespace nudge
