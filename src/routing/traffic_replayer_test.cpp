#include "routing/traffic_replayer.h"

#include <gtest/gtest.h>

#include "simulator/simulator.h"

namespace nudge {
namespace {

/// Replays to itself, into a backlog that no task uses.
struct ReplayingNode {
  static constexpr std::uint64_t kMessageBytes = 64 << 10;
  static constexpr std::uint64_t kResidentBytes = 16 * kMessageBytes;

  explicit ReplayingNode(const Platform& platform)
      : messenger(platform.clock, platform.network, platform.process),
        files(platform, [] {}),
        retained(files, kResidentBytes, [] { return 0; }),
        deliveries(messenger),
        replayer(platform.clock, messenger, retained, deliveries,
                 {[this](const SentTraffic& /*traffic*/, const auto& /*is_delivered*/) {
                    return std::map<NodeId, RouteBatch>{{messenger.get_self(), RouteBatch{}}};
                  },
                  [this](NodeId /*sender*/, const RouteBatch& /*batch*/) { backlog_bytes += kMessageBytes; },
                  [this] { return is_idle; }, [] { return false; }, [this] { return backlog_bytes; }}) {
    messenger.begin_epoch(Epoch{1}, [] {});
  }

  std::uint64_t backlog_bytes = 0;
  bool is_idle = false;
  Messenger messenger;
  SpillFiles files;
  RetainedTraffic retained;
  DeliveryTracker deliveries;
  TrafficReplayer replayer;
};

TEST(TrafficReplayerTest, FillsTheBacklogOnlyIfTheRecipientStalls) {
  constexpr int kMessageCount = 100;
  Simulator simulator;
  Machine& machine = simulator.add_machine();
  machine.start([](const Platform& platform) { return std::make_shared<ReplayingNode>(platform); });
  ReplayingNode& node = *machine.get_program<ReplayingNode>();
  const std::vector<std::byte> payload(ReplayingNode::kMessageBytes);
  for (int index = 0; index < kMessageCount; ++index)
    node.retained.add_group({NodeId{1}, Step{}, 1, payload.size(), {Buffer::copy_from(payload)}});
  node.replayer.start_replay();
  simulator.run_for(std::chrono::seconds(10));
  EXPECT_GT(node.backlog_bytes, 0U);
  EXPECT_LT(node.backlog_bytes, ReplayingNode::kResidentBytes / 2);

  node.is_idle = true;
  simulator.run_for(std::chrono::seconds(5));
  EXPECT_EQ(node.backlog_bytes, kMessageCount * ReplayingNode::kMessageBytes);
}

}  // namespace
}  // namespace nudge
