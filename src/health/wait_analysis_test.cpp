#include "health/wait_analysis.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace nudge {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::Pair;

constexpr std::uint64_t kSampledNodeCount = 200;
constexpr NodeId kSlowNode{7};

/// Its healthy samples have the medians of one-core virtual machines.
class WaitAnalyzerTest : public testing::Test {
 protected:
  WaitAnalyzerTest() { reset_samples(); }

  void reset_samples() {
    for (std::uint64_t id = 1; id <= kSampledNodeCount; ++id) {
      samples_[NodeId{id}] = {.node = NodeId{id},
                              .idle_fraction = 0.5F,
                              .task_fraction = 0.3F,
                              .cpu = {0.35F, 0.13F},
                              .disk = {1e-3F, 0.08F},
                              .received_units_per_second = 100,
                              .median_link_delay = 5e-3F,
                              .slowest_links = {{NodeId{id % kSampledNodeCount + 1}, {8e-3F, 0.2F}}}};
    }
  }

  /// Returns the suspects of all these rounds.
  std::map<NodeId, Resource> add_rounds(int round_count, double price_seconds = 0.5) {
    std::map<NodeId, Resource> resources;
    for (int round = 0; round < round_count; ++round) {
      for (const Suspect& suspect : analyzer_.add_round(samples_, price_seconds))
        resources[suspect.node] = suspect.resource;
    }
    return resources;
  }

  void stall_cpu(float delay) {
    samples_[kSlowNode].idle_fraction = 0;
    samples_[kSlowNode].cpu = {delay, delay / (1 + delay)};
  }

  std::map<NodeId, WaitSample> samples_;
  WaitAnalyzer analyzer_;
};

TEST_F(WaitAnalyzerTest, LastingStallsExcludeANodeButIsolatedOnesDoNot) {
  for (int stall = 0; stall < 10; ++stall) {
    stall_cpu(6);
    EXPECT_THAT(add_rounds(3), IsEmpty());
    reset_samples();
    EXPECT_THAT(add_rounds(12), IsEmpty());
  }
  stall_cpu(6);
  EXPECT_THAT(add_rounds(6), ElementsAre(Pair(kSlowNode, Resource::kCpu)));
}

TEST_F(WaitAnalyzerTest, NodeIsExcludedOnlyOnceItHasCostThePrice) {
  stall_cpu(2);
  EXPECT_THAT(add_rounds(20, 10), IsEmpty());
  EXPECT_THAT(add_rounds(5, 10), ElementsAre(Pair(kSlowNode, Resource::kCpu)));
}

TEST_F(WaitAnalyzerTest, SlowCpuThatIsAsIdleAsTheOthersKeepsItsWork) {
  samples_[kSlowNode].cpu = {2, 0.33F};
  EXPECT_THAT(add_rounds(50), IsEmpty());
}

TEST_F(WaitAnalyzerTest, MildStallsExcludeNoNodeOfAQuietCluster) {
  for (auto& [node, sample] : samples_) sample = {.node = node, .idle_fraction = 1};
  stall_cpu(0.3F);
  EXPECT_THAT(add_rounds(50), IsEmpty());
}

TEST_F(WaitAnalyzerTest, TreeParentIsNotChargedForItsTraffic) {
  stall_cpu(2);
  samples_[kSlowNode].slowest_links = {{NodeId{20}, {0.05F, 0.5F}}, {NodeId{21}, {0.05F, 0.5F}}};
  samples_[kSlowNode].received_units_per_second = 300;
  EXPECT_THAT(add_rounds(50), IsEmpty());
  samples_[kSlowNode].received_units_per_second = 100;
  EXPECT_THAT(add_rounds(6), ElementsAre(Pair(kSlowNode, Resource::kCpu)));
}

TEST_F(WaitAnalyzerTest, PacketLossOnAnotherLinkInEachRoundIsChargedToTheirCommonEnd) {
  std::map<NodeId, Resource> suspects;
  for (std::uint64_t peer = 20; peer < 30; ++peer) {
    reset_samples();
    samples_[NodeId{peer}].slowest_links = {{kSlowNode, {0.1F, 0.25F}}};
    suspects.merge(add_rounds(1));
  }
  EXPECT_THAT(suspects, ElementsAre(Pair(kSlowNode, Resource::kLink)));
}

TEST_F(WaitAnalyzerTest, StallsOfLinksBetweenAllNodesAreChargedToNone) {
  constexpr std::uint64_t kNodeCount = 5;
  for (std::uint64_t round = 0; round < 30; ++round) {
    samples_.erase(samples_.upper_bound(NodeId{kNodeCount}), samples_.end());
    for (auto& [node, sample] : samples_) {
      sample.idle_fraction = 0.9F;
      sample.received_units_per_second = 10;
      sample.slowest_links = {{NodeId{(node.value + round % 4) % kNodeCount + 1}, {0.5F, 0.8F}}};
    }
    EXPECT_THAT(add_rounds(1), IsEmpty()) << round;
  }
}

TEST_F(WaitAnalyzerTest, SlowIncomingLinkIsNotChargedToTheSenders) {
  samples_[kSlowNode].slowest_links = {{NodeId{20}, {0.1F, 0.6F}}, {NodeId{21}, {0.1F, 0.6F}}};
  EXPECT_THAT(add_rounds(10), ElementsAre(Pair(kSlowNode, Resource::kLink)));
}

TEST_F(WaitAnalyzerTest, SlowDiskCountsOnlyIfAWriterWaitsForStorage) {
  samples_[kSlowNode].disk = {0.02F, 0.7F};
  EXPECT_THAT(add_rounds(50), IsEmpty());
  samples_[NodeId{20}].storage_idle_fraction = 0.4F;
  EXPECT_THAT(add_rounds(6), ElementsAre(Pair(kSlowNode, Resource::kDisk)));
}

TEST_F(WaitAnalyzerTest, ProbesFailAtADelayThatWouldNotExclude) {
  samples_[kSlowNode].slowest_links = {{NodeId{20}, {0.016F, 0.4F}}};
  EXPECT_THAT(add_rounds(50), IsEmpty());
  analyzer_.set_degraded_nodes({kSlowNode});
  EXPECT_THAT(add_rounds(50), IsEmpty());
  EXPECT_FALSE(analyzer_.has_passed_probes(kSlowNode));
  samples_[kSlowNode] = {.node = kSlowNode};
  EXPECT_THAT(add_rounds(1), IsEmpty());
  EXPECT_TRUE(analyzer_.has_passed_probes(kSlowNode));
}

TEST_F(WaitAnalyzerTest, LargeProbesPassIfTheWorkloadNeedsLittleOfTheirBandwidth) {
  analyzer_.set_degraded_nodes({kSlowNode});
  for (const float bytes_per_second : {1e5F, 1e7F}) {
    for (auto& [node, sample] : samples_) sample.received_bytes_per_second = bytes_per_second;
    // 1 MB in 0.1 s.
    samples_[kSlowNode] = {.node = kSlowNode, .slowest_links = {{NodeId{20}, {0.02F, 0.1F}, 1e6F}}};
    EXPECT_THAT(add_rounds(1), IsEmpty());
    EXPECT_EQ(analyzer_.has_passed_probes(kSlowNode), bytes_per_second < 1e6F);
  }
}

TEST_F(WaitAnalyzerTest, OneDelayedHeartbeatFailsNoProbeRound) {
  analyzer_.set_degraded_nodes({kSlowNode});
  for (auto& [node, sample] : samples_) {
    sample.median_link_delay = 5e-4F;
    sample.slowest_links.front().wait = {5e-4F, 0.025F};
  }
  const auto passes_probes = [this](float delay_seconds, float messages_per_second) {
    samples_[kSlowNode] = {.node = kSlowNode,
                           .slowest_links = {{NodeId{20}, {delay_seconds, delay_seconds * messages_per_second}}}};
    add_rounds(1);
    return analyzer_.has_passed_probes(kSlowNode);
  };
  EXPECT_TRUE(passes_probes(4e-3F, 4));
  EXPECT_FALSE(passes_probes(4e-3F, 10));
  EXPECT_FALSE(passes_probes(20e-3F, 6));
}

TEST(TransferMeterTest, OverlappingTransfersCountAsOneBurst) {
  const auto get_time = [](int milliseconds) { return TimePoint(std::chrono::milliseconds(milliseconds)); };
  TransferMeter meter;
  meter.add_transfer(get_time(100), get_time(200), 0);
  meter.add_transfer(get_time(110), get_time(300), 512 << 10);
  meter.add_transfer(get_time(700), get_time(900), 0);
  const Wait wait = meter.take_wait(2);
  EXPECT_FLOAT_EQ(wait.time_fraction, 0.2F);
  EXPECT_FLOAT_EQ(wait.delay, 0.1F);
}

}  // namespace
}  // namespace nudge
