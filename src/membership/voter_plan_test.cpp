#include "membership/voter_plan.h"

#include <gtest/gtest.h>

namespace nudge {
namespace {

TEST(VoterPlan, StalledStandbyYieldsToABetterCandidate) {
  for (const bool is_draining : {false, true}) {
    std::vector<Member> members;
    for (std::uint64_t id = 1; id <= 5; ++id) members.push_back({{id}, {id}, fmt::format("n{}", id)});
    members[3].is_draining = is_draining;
    members[3].slow_resource = is_draining ? Resource::kNone : Resource::kCpu;
    const Server dead_voter = create_server(members.back(), true);
    members.pop_back();
    Configuration configuration{create_server(members[0], true), create_server(members[1], true), dead_voter,
                                create_server(members[2], false)};
    const auto is_working = [&](NodeId id) { return id != members[2].id && id != dead_voter.id; };
    const VoterHealth health{members[0].id, std::not_fn(is_working), is_working, is_working};
    const MemberTable table(View({1}, {}, members));
    for (int change_count = 0; const auto next = plan_voter_change(configuration, table, health); ++change_count) {
      ASSERT_LT(change_count, 10);
      configuration = *next;
    }
    EXPECT_EQ(count_voters(configuration), 3);
    EXPECT_EQ(configuration.size(), 3);
    EXPECT_NE(find_server(configuration, members[3].id), nullptr);
  }
}

}  // namespace
}  // namespace nudge
