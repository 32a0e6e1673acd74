#include "health/wait_meter.h"

#include <gtest/gtest.h>

#include "simulator/simulator.h"

namespace nudge {
namespace {

using namespace std::chrono_literals;

struct MeteredNode {
  explicit MeteredNode(const Platform& platform)
      : messenger(platform.clock, platform.network, platform.process), meter(platform, messenger, {}) {}

  Messenger messenger;
  WaitMeter meter;
};

TEST(WaitMeterTest, ClockDifferenceOfLateMessagesExpiresOnceThePeerIsSilent) {
  Simulator simulator;
  Machine& machine = simulator.add_machine({});
  machine.start([](const Platform& platform) { return std::make_shared<MeteredNode>(platform); });
  const Platform& platform = machine.get_platform();
  WaitMeter& meter = machine.get_program<MeteredNode>()->meter;
  const NodeId peer{7};
  const std::vector<Member> members{{.id = platform.process.get_node_id(), .name = "a"}, {.id = peer, .name = "b"}};
  meter.on_view(std::make_shared<const View>(Epoch{1}, Step{}, members));
  const auto finish_round = [&] {
    simulator.run_for(1s);
    std::ignore = meter.take_sample({});
  };
  simulator.run_for(10s);
  for (int index = 0; index < 2; ++index)
    meter.on_message(peer, {platform.clock.get_time().time_since_epoch() - 4s}, 100);
  finish_round();
  EXPECT_TRUE(meter.create_message_times(peer).min_clock_difference);
  finish_round();
  EXPECT_FALSE(meter.create_message_times(peer).min_clock_difference);
}

}  // namespace
}  // namespace nudge
