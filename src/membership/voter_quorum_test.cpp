#include "membership/voter_quorum.h"

#include <gmock/gmock.h>

namespace nudge {
namespace {

TEST(VoterQuorumTest, DiskOfTwoIncarnationsCountsOnce) {
  // The voters on the disks 1 and 2 have restarted, and their former incarnations are not removed yet.
  Configuration configuration;
  for (const std::uint64_t disk : {1, 2, 3, 4, 5, 1, 2}) {
    configuration.push_back({.id = {configuration.size() + 1}, .disk = {disk}});
  }
  const JoinRequest first{.member = {.id = {11}, .disk = {1}}, .is_log_intact = true};
  const JoinRequest second{.member = {.id = {12}, .disk = {2}}, .is_log_intact = true};
  const JoinRequest third{.member = {.id = {13}, .disk = {3}}, .is_log_intact = true};
  EXPECT_FALSE(match_voters({.configuration = configuration}, std::array{&first, &second}).is_sufficient());
  EXPECT_TRUE(match_voters({.configuration = configuration}, std::array{&first, &second, &third}).is_sufficient());
}

TEST(VoterQuorumTest, OtherDiskUnderTheNameAndAddressOfAVoterDoesNotCount) {
  const Server voter{.id = {1}, .disk = {1}, .name = "n1", .address = "n1:7000"};
  const JoinRequest joiner{.member = {.id = {2}, .disk = {2}, .name = voter.name, .address = voter.address},
                           .is_log_intact = true};
  const VoterQuorum quorum = match_voters({.configuration = {voter}}, std::array{&joiner});
  EXPECT_FALSE(quorum.is_sufficient());
  EXPECT_THAT(quorum.lost_voters, testing::ElementsAre(voter));
}

}  // namespace
}  // namespace nudge
