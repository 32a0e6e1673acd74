#include "simulator/outage.h"

#include <gmock/gmock.h>

#include <algorithm>

#include "simulator/simulation_run.h"
#include "stencil/application.h"
#include "stencil/random_workload.h"

namespace nudge {
namespace {

using namespace std::chrono_literals;

struct MessageCounter final : NetworkHandler {
  explicit MessageCounter(const Platform& platform) { platform.network.set_handler(*this); }
  void on_message(NodeId /*source*/, MessageType /*type*/, BufferChain /*payload*/) override { ++message_count; }
  void on_link_failure(NodeId /*peer*/, const Address& /*address*/, LinkFailure /*failure*/,
                       const std::string& /*detail*/) override {
    ++failure_count;
  }
  [[nodiscard]] std::optional<Address> find_address(NodeId /*peer*/) const override { return std::nullopt; }

  int message_count = 0;
  int failure_count = 0;
};

class OutageTest : public testing::Test {
 protected:
  static constexpr std::size_t kMachineCount = 200;

  OutageTest() {
    for (MachineIndex index = 0; index < kMachineCount; ++index)
      simulator_.add_machine().start(
          [](const Platform& platform) { return std::make_shared<MessageCounter>(platform); });
  }

  MessageCounter& get_counter(MachineIndex index) {
    return *simulator_.get_machine(index).get_program<MessageCounter>();
  }

  /// Sends one message, and returns whether it arrives within 10 ms.
  bool try_send(MachineIndex source, MachineIndex destination) {
    const int previous_count = get_counter(destination).message_count;
    simulator_.get_machine(source).get_platform().network.send_to_address(
        simulator_.get_machine(destination).get_address(), Lane::kControl, 1, {});
    simulator_.run_for(10ms);
    return get_counter(destination).message_count > previous_count;
  }

  std::function<void()> begin(OutageKind kind, const std::vector<MachineIndex>& machines) {
    return begin_outage(simulator_, kind, machines, simulator_.get_random());
  }

  Simulator simulator_;
};

TEST_F(OutageTest, SilentMachinesReachNobodyAndPartitionedOnesEachOther) {
  std::ignore = begin(OutageKind::kSilence, {0, 1});
  std::ignore = begin(OutageKind::kPartition, {2, 3});
  EXPECT_FALSE(try_send(0, 1));
  EXPECT_FALSE(try_send(4, 0));
  EXPECT_TRUE(try_send(2, 3));
  EXPECT_FALSE(try_send(2, 4));
  EXPECT_TRUE(try_send(4, 5));
}

TEST_F(OutageTest, RetransmissionsBackOff) {
  ASSERT_TRUE(try_send(0, 1));
  const auto end_outage = begin(OutageKind::kFreeze, {1});
  EXPECT_FALSE(try_send(0, 1));
  simulator_.run_for(4s);
  end_outage();
  // The retransmissions come after 0.2, 0.6, 1.4, 3 and 6.2 s.
  simulator_.run_for(2s);
  EXPECT_EQ(get_counter(1).message_count, 1);
  simulator_.run_for(300ms);
  EXPECT_EQ(get_counter(1).message_count, 2);
}

TEST_F(OutageTest, NoNewLinksSparesOpenLinksUntilTheyAreIdle) {
  ASSERT_TRUE(try_send(0, 1));
  std::ignore = begin(OutageKind::kNoNewLinks, {1});
  EXPECT_TRUE(try_send(0, 1));
  EXPECT_FALSE(try_send(2, 1));
  simulator_.run_for(19s);
  EXPECT_EQ(get_counter(2).failure_count, 0);
  simulator_.run_for(12s);
  EXPECT_EQ(get_counter(2).failure_count, 1);
  EXPECT_FALSE(try_send(0, 1));
}

TEST_F(OutageTest, DeadLinkAffectsOneOpenLink) {
  ASSERT_TRUE(try_send(0, 1));
  std::ignore = begin(OutageKind::kDeadLink, {0});
  EXPECT_TRUE(simulator_.get_fabric().is_blocked(0, 1) || simulator_.get_fabric().is_blocked(1, 0));
  EXPECT_TRUE(try_send(0, 2));
  EXPECT_TRUE(try_send(2, 1));
}

TEST_F(OutageTest, DeadPathsAreATenthOfAMachinesPaths) {
  std::ignore = begin(OutageKind::kDeadPaths, {0});
  int dead_count = 0;
  for (MachineIndex peer = 2; peer < kMachineCount; ++peer) {
    const bool is_alive = try_send(0, peer);
    dead_count += is_alive ? 0 : 1;
    EXPECT_EQ(try_send(peer, 0), is_alive);
    EXPECT_TRUE(try_send(1, peer));
  }
  EXPECT_NEAR(dead_count, 20, 10);
}

TEST_F(OutageTest, FewPathsLeavesATenthOfAMachinesPaths) {
  std::ignore = begin(OutageKind::kFewPaths, {0});
  int working_count = 0;
  for (MachineIndex peer = 1; peer < kMachineCount; ++peer) working_count += try_send(0, peer) ? 1 : 0;
  EXPECT_NEAR(working_count, 20, 10);
}

TEST(TunnelTableTest, OpeningTakesLongerUnderLoadAndAgainAfterTheIdleTimeout) {
  constexpr std::size_t kMachineCount = 200;
  const TunnelProfile profile;
  TunnelTable tunnels(profile);
  for (std::size_t index = 0; index < kMachineCount; ++index) tunnels.add_machine(index);
  const auto measure_median_delay = [&](std::size_t offset) {
    std::vector<Duration> delays;
    for (std::size_t source = 0; source < kMachineCount; ++source)
      delays.push_back(tunnels.use_tunnel(source, (source + offset) % kMachineCount, {}));
    tunnels.update_loads();
    std::ranges::sort(delays);
    return to_seconds(delays[kMachineCount / 2]);
  };
  EXPECT_NEAR(measure_median_delay(1), to_seconds(profile.open_time), 0.002);
  for (std::size_t offset = 2; offset < 40; ++offset) measure_median_delay(offset);
  EXPECT_GT(measure_median_delay(40), 4 * to_seconds(profile.open_time));
  EXPECT_EQ(tunnels.use_tunnel(0, 1, 20s), 20s);
  EXPECT_EQ(tunnels.use_tunnel(0, 1, 40s), 40s);
  EXPECT_GT(tunnels.use_tunnel(0, 1, 70s), 70s);
}

Disruptions simulate_outages(const std::vector<Outage>& outages, std::size_t thread_count) {
  const auto application = stencil::create_application(stencil::generate_workload(3), 4, 100);
  SimulationOptions options{.outages = outages};
  options.cluster.node_count = 20;
  options.cluster.simulator.thread_count = thread_count;
  options.cluster.simulator.profile.tunnels.emplace();
  options.cluster.simulator.profile.link_latency = 400us;
  options.cluster.node.control.settings.final_step = {20};
  SimulationRun run(*application, options);
  run.start();
  run.run_until_finished();
  return run.get_disruptions();
}

TEST(DisruptionRecorderTest, CountsTheEvictionsOfAnOutageWithAnyThreadCount) {
  const Disruptions baseline = simulate_outages({}, 1);
  EXPECT_EQ(baseline.epoch_count, 1U);
  EXPECT_EQ(baseline.eviction_count, 0U);
  ASSERT_EQ(baseline.commit_gaps.size(), 20U);

  const std::vector<Outage> outages{{OutageKind::kCoordinatorLoss, 2, baseline.commit_gaps[5].end_time, 1h}};
  const Disruptions disruptions = simulate_outages(outages, 1);
  EXPECT_EQ(disruptions.eviction_count, 2U);
  EXPECT_EQ(disruptions.false_eviction_count, 0U);
  EXPECT_GT(disruptions.commit_gaps.back().end_time, baseline.commit_gaps.back().end_time);
  EXPECT_EQ(format_disruptions(simulate_outages(outages, 2)), format_disruptions(disruptions));
}

}  // namespace
}  // namespace nudge
