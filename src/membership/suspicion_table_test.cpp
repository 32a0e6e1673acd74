#include "membership/suspicion_table.h"

#include <gmock/gmock.h>

namespace nudge {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::IsEmpty;

/// The members have the ids 1 to 200, so the watchers of id N are N + 1 and N + 2. The coordinator is 200.
class SuspicionTableTest : public testing::Test {
 protected:
  static constexpr std::uint64_t kMemberCount = 200;

  SuspicionTableTest() {
    std::vector<Member> members;
    for (std::uint64_t id = 1; id <= kMemberCount; ++id) members.push_back({.id = NodeId{id}});
    head_.epoch = Epoch{1};
    head_.members = std::make_shared<const MemberTable>(View(head_.epoch, Step{}, std::move(members)));
  }

  void report(std::uint64_t observer, std::uint64_t suspect, Symptom symptom = Symptom::kSilence) {
    table_.add_report(NodeId{observer}, {NodeId{suspect}, symptom, head_.epoch}, head_, now_);
  }

  void report_from_watchers(std::uint64_t suspect) {
    report(suspect + 1, suspect);
    report(suspect + 2, suspect);
  }

  void answer_probe(std::uint64_t suspect) { table_.add_probe_reply(NodeId{suspect}, now_); }

  /// Calls `send_reports` on each of `tick_count` ticks, and returns the ids of the first decision with evictions.
  std::vector<std::uint64_t> run_ticks(int tick_count, const std::function<void()>& send_reports) {
    std::vector<std::uint64_t> evicted_ids;
    for (int tick_index = 0; tick_index < tick_count && evicted_ids.empty(); ++tick_index) {
      send_reports();
      for (const auto& [id, cause] : table_.take_decision(now_ + 100ms).evictions) evicted_ids.push_back(id.value);
      now_ += 500ms;
    }
    return evicted_ids;
  }

  ReplicatedState head_;
  SuspicionTable table_{NodeId{kMemberCount}, Timeouts{}};
  TimePoint now_;
};

TEST_F(SuspicionTableTest, SecondReportOfBothWatchersEvicts) {
  EXPECT_THAT(run_ticks(1, [&] { report_from_watchers(10); }), IsEmpty());
  EXPECT_THAT(run_ticks(1, [&] { report_from_watchers(10); }), ElementsAre(10));
}

TEST_F(SuspicionTableTest, WatcherThatIsASuspectItselfCausesNoDelay) {
  const auto send_reports = [&] {
    report(12, 10);
    report_from_watchers(11);
  };
  EXPECT_THAT(run_ticks(2, send_reports), ElementsAre(10, 11));
}

TEST_F(SuspicionTableTest, BurstOfStaleReportsEvictsNobody) {
  for (int report_index = 0; report_index < 10; ++report_index) report_from_watchers(10);
  EXPECT_THAT(run_ticks(20, [] {}), IsEmpty());
  EXPECT_THAT(run_ticks(1, [&] { report_from_watchers(10); }), IsEmpty());
}

TEST_F(SuspicionTableTest, SuspectsOfOneWatcherHaveLongerToAnswer) {
  const auto send_reports = [&] {
    report(12, 10);
    report(12, 11);
  };
  EXPECT_THAT(run_ticks(4, send_reports), IsEmpty());
  EXPECT_THAT(run_ticks(1, send_reports), ElementsAre(10, 11));
}

TEST_F(SuspicionTableTest, ManySuspectsHaveLongerToAnswerAndLeaveTogether) {
  const auto send_reports = [&] {
    for (std::uint64_t suspect = 1; suspect <= 100; ++suspect) report_from_watchers(suspect);
  };
  EXPECT_THAT(run_ticks(3, send_reports), IsEmpty());
  EXPECT_EQ(run_ticks(1, send_reports).size(), 100U);
}

TEST_F(SuspicionTableTest, ResetsAtTwoObserversEvictWithoutATimeout) {
  report(50, 10, Symptom::kLinkReset);
  EXPECT_THAT(run_ticks(1, [&] { report(60, 10, Symptom::kLinkReset); }), ElementsAre(10));
}

TEST_F(SuspicionTableTest, ObserverThatKeepsReportingLiveMembersIsEvicted) {
  const auto send_reports = [&] {
    for (const std::uint64_t suspect : {10, 11}) {
      report(12, suspect);
      answer_probe(suspect);
    }
  };
  EXPECT_THAT(run_ticks(14, send_reports), IsEmpty());
  EXPECT_THAT(run_ticks(1, send_reports), ElementsAre(12));
}

TEST_F(SuspicionTableTest, MemberThatOnlyTheCoordinatorReachesIsEvicted) {
  const auto send_reports = [&] {
    report_from_watchers(10);
    answer_probe(10);
  };
  EXPECT_THAT(run_ticks(15, send_reports), ElementsAre(10));
}

TEST_F(SuspicionTableTest, LinkThatLosesMessagesInFourEpochsCostsOneEnd) {
  for (int epoch_index = 0; epoch_index < 4; ++epoch_index) {
    report(50, 10, Symptom::kLinkReset);
    answer_probe(10);
    now_ += 10s;
    const EvictionDecision decision = table_.take_decision(now_);
    EXPECT_TRUE(decision.needs_epoch);
    EXPECT_EQ(decision.evictions.size(), epoch_index == 3 ? 1U : 0U);
    head_.epoch = head_.epoch + 1;
  }
}

}  // namespace
}  // namespace nudge
