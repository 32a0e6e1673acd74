#include "base/parallel.h"

#include <gmock/gmock.h>

#include <stdexcept>
#include <string>

namespace nudge {
namespace {

TEST(ThreadTeamTest, KeepsItsThreadsBetweenLoops) {
  ThreadTeam team(3);
  std::atomic<int> thread_count = 0;
  std::vector<int> visit_counts(50);
  for (int loop = 0; loop < 200; ++loop) {
    team.run_loop(visit_counts.size(), [&](std::size_t index) {
      [[maybe_unused]] thread_local const int kThreadIndex = thread_count++;
      ++visit_counts[index];
    });
  }
  EXPECT_THAT(visit_counts, testing::Each(200));
  EXPECT_LE(thread_count, 3);
}

TEST(ThreadTeamTest, RethrowsTheExceptionOfTheLowestIndexAndStaysUsable) {
  ThreadTeam team(4);
  const auto throw_from_index_7 = [](std::size_t index) {
    if (index >= 7) throw std::runtime_error(std::to_string(index));
  };
  EXPECT_THAT([&] { team.run_loop(100, throw_from_index_7); },
              testing::ThrowsMessage<std::runtime_error>(testing::StrEq("7")));
  EXPECT_NO_THROW(team.run_loop(7, throw_from_index_7));
}

}  // namespace
}  // namespace nudge
