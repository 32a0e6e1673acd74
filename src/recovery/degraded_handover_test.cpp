#include "recovery/degraded_handover.h"

#include <gmock/gmock.h>

namespace nudge {
namespace {

TEST(DegradedHandover, EachSubstituteIsActiveTakesOneMemberAndHasTheMemory) {
  std::vector<Member> members;
  for (std::uint64_t id = 1; id <= 6; ++id) {
    members.push_back({.id = NodeId{id}, .name = std::to_string(id)});
    if (id <= 3) members.back().slow_resource = Resource::kCpu;
  }
  const std::map<NodeId, std::uint64_t> overdue_bytes{{NodeId{1}, 10}, {NodeId{2}, 60}, {NodeId{3}, 10}};
  const std::map<NodeId, std::uint64_t> spare_bytes{{NodeId{1}, 999}, {NodeId{2}, 999}, {NodeId{3}, 999},
                                                    {NodeId{4}, 50},  {NodeId{5}, 100}, {NodeId{6}, 5}};
  EXPECT_THAT(choose_substitutes(View(Epoch{1}, Step{}, members), overdue_bytes, spare_bytes),
              testing::ElementsAre(testing::Pair(NodeId{1}, NodeId{5}), testing::Pair(NodeId{3}, NodeId{4})));
}

}  // namespace
}  // namespace nudge
