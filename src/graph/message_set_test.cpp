#include "graph/message_set.h"

#include <gtest/gtest.h>

#include <random>
#include <set>

namespace nudge {
namespace {

std::vector<StageGraph::Port> create_stage_ports(MessageTag first_tag) {
  std::vector<StageGraph::Port> ports(26);
  for (std::uint64_t index = 0; index < ports.size(); ++index) {
    ports[index].peer = {index % 9};
    ports[index].tag = first_tag + 25 - index;
  }
  return ports;
}

TEST(MessageSet, RepeatedRoundsTakeAFewBytesEach) {
  constexpr std::uint64_t kRoundCount = 10'000;
  MessageSet messages;
  for (std::uint64_t round = 0; round < kRoundCount; ++round)
    ASSERT_FALSE(messages.add_ports(create_stage_ports(32 * round)));
  EXPECT_LT(get_size_bytes(encode(messages)), 8 * kRoundCount);
  std::set<PatchId> peers;
  messages.visit_peers([&](PatchId peer) { peers.insert(peer); });
  EXPECT_EQ(peers.size(), 9);
  EXPECT_TRUE(messages.add_ports(create_stage_ports(320)));
}

TEST(MessageSet, EqualsAPlainSetForTagsInAnyOrder) {
  std::mt19937_64 random(1);
  for (int trial = 0; trial < 200; ++trial) {
    MessageSet messages;
    std::set<std::pair<PatchId, MessageTag>> expected;
    bool is_repeated = false;
    for (std::uint64_t stage = 1; !is_repeated; ++stage) {
      for (int probe = 0; probe < 50; ++probe) {
        const std::pair name{PatchId{random() % 9}, random() % (256 * stage)};
        ASSERT_EQ(messages.contains(name.first, name.second), expected.contains(name));
      }
      const auto ports = create_stage_ports(random() % 8 == 0 ? random() % (256 * stage) : 256 * stage);
      for (const StageGraph::Port& port : ports) is_repeated |= !expected.emplace(port.peer, port.tag).second;
      ASSERT_EQ(messages.add_ports(ports) != nullptr, is_repeated);
    }
  }
}

}  // namespace
}  // namespace nudge
