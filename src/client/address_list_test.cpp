#include "client/address_list.h"

#include <gmock/gmock.h>

namespace nudge {
namespace {

using testing::ElementsAre;

std::vector<Member> create_members(int host_count, int first_port, int nodes_per_host) {
  std::vector<Member> members;
  for (int host = 0; host < host_count; ++host) {
    for (int port = first_port; port < first_port + nodes_per_host; ++port) {
      members.push_back({.address = fmt::format("h{}:{}", host, port), .failure_domain = fmt::format("h{}", host)});
    }
  }
  return members;
}

TEST(AddressList, HasEveryMemberOnceAndAlternatesBetweenFailureDomains) {
  AddressList list;
  list.add_address("h1:1");
  list.add_members(create_members(3, 1, 2000));
  list.add_members(create_members(3, 1, 2000));
  EXPECT_EQ(list.size(), 6000);
  EXPECT_THAT(list.select_range(0, 5), ElementsAre("h1:1", "h0:1", "h2:1", "h0:2", "h1:2"));
}

TEST(AddressList, StaysBoundedAndKeepsTheNodeInUseWhileMembersChange) {
  AddressList list;
  list.add_address("seed:1");
  for (int port = 1; port <= 200; ++port) {
    list.add_members(create_members(100, port, 1));
    ASSERT_LE(list.size(), AddressList::kMaxFormerMemberCount + 200);
    ASSERT_EQ(list.front(), "seed:1");
    ASSERT_THAT(list.get_addresses(), testing::Contains(fmt::format("h99:{}", port)));
  }
}

}  // namespace
}  // namespace nudge
