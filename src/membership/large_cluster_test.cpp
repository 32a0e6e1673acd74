// Failures and slow networks in clusters of hundreds of nodes. Times are virtual, so the limits are deterministic.
// NUDGE_TEST_NODES sets another node count, and NUDGE_TEST_SEED another seed.
#include <gtest/gtest.h>

#include <algorithm>
#include <cstdlib>
#include <numeric>
#include <ranges>

#include "membership/messages.h"
#include "membership/testing/control_cluster.h"
#include "simulator/outage.h"

namespace nudge {
namespace {

using namespace std::chrono_literals;

std::uint64_t read_environment_number(const char* name, std::uint64_t default_value) {
  const char* text = std::getenv(name);
  return text != nullptr ? std::stoull(text) : default_value;
}

class LargeClusterTest : public testing::Test {
 protected:
  static constexpr std::size_t kTrafficPeerCount = 8;

  void create_cluster(const HardwareProfile& profile) {
    cluster_ =
        std::make_unique<ControlCluster>(ControlClusterOptions{.node_count = node_count_,
                                                               .seed = read_environment_number("NUDGE_TEST_SEED", 0),
                                                               .step_interval = 1s,
                                                               .profile = profile,
                                                               .seed_count = 1 + node_count_ / 16});
    send_traffic();
  }

  void start_cluster() {
    create_cluster(get_hardware_profile("slow", node_count_));
    cluster_->start_all_nodes();
    ASSERT_TRUE(cluster_->wait_until_running(node_count_));
    get_simulator().run_for(20s);
    ASSERT_EQ(cluster_->get_latest_epoch(), Epoch{1});
  }

  /// Stands for halos and replicas: every 2 s, each node sends a message to the members at fixed rank distances.
  void send_traffic() {
    for (MachineIndex index = 0; index < node_count_; ++index) {
      ControlNode* node = cluster_->get_node(index);
      if (node == nullptr || !node->get_view() || cluster_->get_machine(index).is_paused()) continue;
      const View& view = *node->get_view();
      for (std::size_t peer_index = 0; peer_index < kTrafficPeerCount; ++peer_index) {
        const Rank rank = (view.find_rank(node->get_id()).value_or(0) + (1U << peer_index)) % view.get_size();
        node->get_messenger().send(view.get_id(rank), Heartbeat{});
      }
    }
    get_simulator().schedule(2s, [this] { send_traffic(); });
  }

  /// Ordered by node id, which is the order of the ring.
  std::vector<MachineIndex> list_ring() {
    std::vector<MachineIndex> ring(node_count_);
    std::iota(ring.begin(), ring.end(), 0);
    std::ranges::sort(ring, {}, [this](MachineIndex index) { return cluster_->get_node(index)->get_id(); });
    return ring;
  }

  /// Returns the seconds until `member_count` nodes run in one epoch.
  double measure_time_until_running(std::size_t member_count) {
    const Duration start_time = get_simulator().get_time();
    EXPECT_TRUE(cluster_->wait_until_epoch(member_count, 120s));
    return to_seconds(get_simulator().get_time() - start_time);
  }

  /// Also none during `observation_time` after the cluster has formed.
  void expect_formation_without_restarts(Duration observation_time) {
    const double time_s = measure_time_until_running(node_count_);
    get_simulator().run_for(observation_time);
    fmt::print("formed in {:.1f} s, {} epochs, {} restarts\n", time_s, cluster_->get_latest_epoch().value,
               count_restarts());
    EXPECT_LT(time_s, 60);
    EXPECT_EQ(count_restarts(), 0U);
  }

  std::size_t count_restarts() {
    std::size_t restart_count = 0;
    for (MachineIndex index = 0; index < node_count_; ++index)
      restart_count += cluster_->get_machine(index).get_incarnation_count() - 1;
    return restart_count;
  }

  std::size_t find_max_peer_count() {
    std::size_t peer_count = 0;
    for (MachineIndex index = 0; index < node_count_; ++index) {
      if (cluster_->get_node(index) == nullptr) continue;
      peer_count = std::max(peer_count, cluster_->get_machine(index).get_platform().network.get_peer_count());
    }
    return peer_count;
  }

  void check_partition(const std::vector<MachineIndex>& side) {
    const std::size_t initial_peer_count = find_max_peer_count();
    get_simulator().get_fabric().partition(side);
    const double eviction_time_s = measure_time_until_running(node_count_ - side.size());
    const std::size_t peer_count = find_max_peer_count();
    get_simulator().run_for(from_seconds(std::max(22 - eviction_time_s, 0.0)));
    const std::uint64_t eviction_epoch_count = cluster_->get_latest_epoch().value - 1;
    get_simulator().get_fabric().heal_partition();
    const double return_time_s = measure_time_until_running(node_count_);
    get_simulator().run_for(20s);
    const std::uint64_t return_epoch_count = cluster_->get_latest_epoch().value - 1 - eviction_epoch_count;
    fmt::print(
        "evicted in {:.1f} s and {} epochs, returned in {:.1f} s and {} epochs, {} restarts, most peers {} -> {}\n",
        eviction_time_s, eviction_epoch_count, return_time_s, return_epoch_count, count_restarts(), initial_peer_count,
        peer_count);
    EXPECT_LT(eviction_time_s, 8);
    EXPECT_LE(eviction_epoch_count, 2U);
    EXPECT_LE(return_epoch_count, 2U);
    EXPECT_EQ(count_restarts(), side.size());
  }

  Simulator& get_simulator() { return cluster_->get_simulator(); }

  std::size_t node_count_ = read_environment_number("NUDGE_TEST_NODES", 300);
  std::unique_ptr<ControlCluster> cluster_;
};

TEST_F(LargeClusterTest, SilentNodeIsEvictedAlsoIfItsWatchersAreSilent) {
  start_cluster();
  const std::vector<MachineIndex> ring = list_ring();
  std::size_t member_count = node_count_;
  for (const auto& [failure_count, limit_s] : {std::pair{1U, 3.0}, {2U, 3.0}, {3U, 5.0}}) {
    const Epoch epoch = cluster_->get_latest_epoch();
    for (const MachineIndex index : std::span(ring).subspan(failure_count * node_count_ / 5, failure_count))
      cluster_->get_machine(index).cut_power();
    member_count -= failure_count;
    const double time_s = measure_time_until_running(member_count);
    fmt::print("{} adjacent nodes evicted in {:.1f} s\n", failure_count, time_s);
    EXPECT_LT(time_s, limit_s);
    get_simulator().run_for(10s);
    EXPECT_LE(cluster_->get_latest_epoch(), epoch + (failure_count == 3 ? 2 : 1));
  }
  EXPECT_EQ(count_restarts(), 0U);
}

TEST_F(LargeClusterTest, PartitionOfATenthCostsFewEpochs) {
  start_cluster();
  std::vector<MachineIndex> side(node_count_ / 10);
  std::iota(side.begin(), side.end(), node_count_ / 3);
  check_partition(side);
}

TEST_F(LargeClusterTest, PartitionOfATenthWithTheCoordinatorCostsFewEpochs) {
  start_cluster();
  std::vector<MachineIndex> side(node_count_ / 10);
  std::iota(side.begin(), side.end(), std::min(cluster_->find_coordinator(), node_count_ - side.size()));
  check_partition(side);
}

TEST_F(LargeClusterTest, ShortPartitionEvictsNoNodeOfTheMajority) {
  start_cluster();
  std::vector<MachineIndex> side(node_count_ / 10);
  std::iota(side.begin(), side.end(), node_count_ / 3);
  for (const Duration duration : {1500ms, 2500ms, 3500ms}) {
    get_simulator().get_fabric().partition(side);
    get_simulator().run_for(duration);
    get_simulator().get_fabric().heal_partition();
    get_simulator().run_for(15s);
    ASSERT_TRUE(cluster_->wait_until_running(node_count_));
  }
  fmt::print("{} epochs, {} restarts\n", cluster_->get_latest_epoch().value, count_restarts());
  for (const MachineIndex index : std::views::iota(MachineIndex{0}, node_count_)) {
    if (std::ranges::binary_search(side, index)) continue;
    EXPECT_EQ(cluster_->get_machine(index).get_incarnation_count(), 1U);
  }
}

/// With fast voters the coordinator keeps its term, and receives the reports.
TEST_F(LargeClusterTest, SlowNetworkEvictsNobody) {
  start_cluster();
  for (const bool are_voters_slow : {false, true}) {
    for (const bool is_voter : {false, are_voters_slow}) {
      for (const MachineIndex index : cluster_->list_machines(is_voter))
        cluster_->get_machine(index).get_link_conditions().jitter = 3s;
    }
    get_simulator().run_for(8s);
    for (MachineIndex index = 0; index < node_count_; ++index) cluster_->get_machine(index).get_link_conditions() = {};
    get_simulator().run_for(20s);
    ASSERT_TRUE(cluster_->wait_until_running(node_count_));
  }
  fmt::print("{} epochs, {} restarts\n", cluster_->get_latest_epoch().value, count_restarts());
  EXPECT_EQ(count_restarts(), 0U);
}

TEST_F(LargeClusterTest, SkewedStartWithSlowFirstContactsEvictsNobody) {
  HardwareProfile profile = get_hardware_profile("slow", node_count_);
  profile.tunnels = {.open_time = 1s};
  create_cluster(profile);
  for (MachineIndex index = 0; index < node_count_; ++index)
    get_simulator().schedule(get_simulator().get_random().draw_duration(30s),
                             [this, index] { cluster_->start_node(index); });
  expect_formation_without_restarts(30s);
}

TEST_F(LargeClusterTest, MachinesWithManyBrokenLinksJoinAndStayMembers) {
  create_cluster(get_hardware_profile("slow", node_count_));
  SeededRandom& random = get_simulator().get_random();
  const auto break_link = [&](MachineIndex first, MachineIndex second) {
    get_simulator().get_fabric().block_direction(first, second);
    get_simulator().get_fabric().block_direction(second, first);
  };
  // The last rank is the first choice for a voter.
  break_link(0, node_count_ - 1);
  for (std::size_t machine_count = 0; machine_count < node_count_ / 50; ++machine_count) {
    const MachineIndex index = random.draw_index(node_count_);
    for (MachineIndex other = 0; other < node_count_; ++other) {
      if (other != index && random.draw_boolean(0.3)) break_link(index, other);
    }
  }
  cluster_->start_all_nodes();
  expect_formation_without_restarts(60s);
}

TEST_F(LargeClusterTest, NodesThatLoseMostLinksGetNoOtherNodeEvicted) {
  start_cluster();
  const std::vector<MachineIndex> faulty{cluster_->find_coordinator(), node_count_ / 7, node_count_ / 3};
  const auto end_outage = begin_outage(get_simulator(), OutageKind::kFewPaths, faulty, get_simulator().get_random());
  get_simulator().run_for(60s);
  end_outage();
  fmt::print("{} epochs, {} restarts\n", cluster_->get_latest_epoch().value, count_restarts());
  EXPECT_LE(cluster_->get_latest_epoch(), Epoch{7});
  EXPECT_TRUE(cluster_->wait_until_running(node_count_, 120s));
  for (MachineIndex index = 0; index < node_count_; ++index) {
    if (std::ranges::count(faulty, index) > 0) continue;
    EXPECT_EQ(cluster_->get_machine(index).get_incarnation_count(), 1U) << index;
  }
}

TEST_F(LargeClusterTest, FounderWithMostlyBrokenLinksFoundsTheRun) {
  create_cluster(get_hardware_profile("slow", node_count_));
  for (MachineIndex index = 1; index < node_count_; ++index) {
    if (get_simulator().get_random().draw_boolean(0.8)) get_simulator().get_fabric().block_direction(0, index);
  }
  cluster_->start_all_nodes();
  const double time_s = measure_time_until_running(node_count_);
  get_simulator().run_for(20s);
  fmt::print("formed in {:.1f} s, {} epochs, {} restarts\n", time_s, cluster_->get_latest_epoch().value,
             count_restarts());
  EXPECT_LT(time_s, 60);
  EXPECT_EQ(count_restarts(), 0U);
}

}  // namespace
}  // namespace nudge
