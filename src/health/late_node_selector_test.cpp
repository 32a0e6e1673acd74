#include "health/late_node_selector.h"

#include <gmock/gmock.h>

#include <cmath>

#include "simulator/random.h"

namespace nudge {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::IsEmpty;

/// Feeds a selector with random stalls of 10 to 200 ms.
class LateNodeSelectorTest : public testing::Test {
 protected:
  void start_cluster(std::uint64_t node_count, double phase_seconds, float idle_fraction) {
    std::vector<Member> members;
    for (std::uint64_t id = 1; id <= node_count; ++id) members.push_back({.id = {id}, .name = std::to_string(id)});
    view_ = std::make_shared<const View>(Epoch{1}, Step{}, members);
    selector_ = {};
    selector_.on_view(view_, {});
    histories_.clear();
    stalled_fractions_.clear();
    phase_seconds_ = phase_seconds;
    idle_fraction_ = idle_fraction;
  }

  std::vector<Duration> draw_stalls(double stalled_fraction) {
    constexpr double kMeanStallSeconds = 0.0634;
    std::vector<Duration> stalls;
    for (double seconds = 0; stalled_fraction > 0;) {
      seconds -= std::log(1 - random_.draw_fraction()) * kMeanStallSeconds / stalled_fraction;
      if (seconds > 1) break;
      stalls.push_back(random_.draw_log_uniform(10ms, 200ms));
    }
    return stalls;
  }

  /// Returns the number of decisions.
  int add_rounds(int round_count) {
    int decision_count = 0;
    for (int round = 0; round < round_count; ++round) {
      std::map<NodeId, WaitSample> samples;
      for (const Member& member : view_->get_members()) {
        if (unsampled_nodes_.contains(member.id)) continue;
        const bool is_hidden = hides_late_stalls_ && selector_.get_late_nodes().contains(member.id);
        std::vector<Duration> stalls = draw_stalls(is_hidden ? 0 : stalled_fractions_[member.id]);
        if (const auto pause = pauses_.extract(member.id)) stalls.push_back(pause.mapped());
        histories_[member.id].add_round(1s, stalls);
        samples[member.id] = {.node = member.id,
                              .idle_fraction = idle_fraction_,
                              .stalls = histories_[member.id].build_histogram(),
                              .recovery_idle_fraction = recovery_idle_fraction_};
      }
      decision_count += selector_.add_round(samples, 1, 1 / phase_seconds_) ? 1 : 0;
    }
    return decision_count;
  }

  void stall_all_nodes(double stalled_fraction) {
    for (const Member& member : view_->get_members()) stalled_fractions_[member.id] = stalled_fraction;
  }

  SeededRandom random_{1};
  ViewPointer view_;
  LateNodeSelector selector_;
  std::map<NodeId, StallHistory> histories_;
  std::map<NodeId, double> stalled_fractions_;
  std::map<NodeId, Duration> pauses_;  ///< Of the next round.
  std::set<NodeId> unsampled_nodes_;
  bool hides_late_stalls_ = false;
  double phase_seconds_ = 0;
  float idle_fraction_ = 0;
  float recovery_idle_fraction_ = 0;
};

TEST_F(LateNodeSelectorTest, StallingNodesAreLateWithinSecondsAndUntilTheirStallsEnd) {
  start_cluster(24, 0.15, 0.55F);
  EXPECT_EQ(add_rounds(20), 0);
  for (const std::uint64_t id : {4, 9, 17}) stalled_fractions_[{id}] = 0.3;
  EXPECT_LE(add_rounds(4), 2);
  EXPECT_THAT(selector_.get_late_nodes(), ElementsAre(NodeId{4}, NodeId{9}, NodeId{17}));
  phase_seconds_ = 0.08;
  idle_fraction_ = 0.1F;
  EXPECT_EQ(add_rounds(300), 0);
  stalled_fractions_.clear();
  add_rounds(15);
  EXPECT_THAT(selector_.get_late_nodes(), IsEmpty());
}

TEST_F(LateNodeSelectorTest, MildStallsCostMoreThanANodeOfManyButLessThanOneOfFew) {
  for (const std::uint64_t node_count : {4, 200}) {
    start_cluster(node_count, 0.1, 0.3F);
    stalled_fractions_[{2}] = 0.08;
    add_rounds(20);
    EXPECT_EQ(selector_.get_late_nodes().size(), node_count == 4 ? 0 : 1) << node_count;
  }
}

TEST_F(LateNodeSelectorTest, StallsThatLongPhasesAbsorbMakeNoNodeLate) {
  start_cluster(24, 1.2, 0.06F);
  for (const std::uint64_t id : {4, 9, 17}) stalled_fractions_[{id}] = 0.3;
  EXPECT_EQ(add_rounds(200), 0);
}

TEST_F(LateNodeSelectorTest, IdleTimeOfAColdStartOrOfAHandoverMakesNoNodeLate) {
  start_cluster(200, 1, 0.5F);
  for (std::uint64_t id = 1; id <= 20; ++id) stalled_fractions_[{id}] = 0.25;
  for (int repetition = 0; repetition < 3; ++repetition) {
    idle_fraction_ = 0.5F;
    EXPECT_EQ(add_rounds(3), 0);
    idle_fraction_ = 0.03F;
    EXPECT_EQ(add_rounds(20), 0);
  }
  idle_fraction_ = 0.5F;
  EXPECT_EQ(add_rounds(6), 1);
}

TEST_F(LateNodeSelectorTest, IdleTimeOfARecoveryMakesNoNodeLate) {
  start_cluster(200, 1, 0.7F);
  for (std::uint64_t id = 1; id <= 20; ++id) stalled_fractions_[{id}] = 0.25;
  recovery_idle_fraction_ = 0.67F;
  EXPECT_EQ(add_rounds(30), 0);
  recovery_idle_fraction_ = 0;
  EXPECT_EQ(add_rounds(6), 1);
}

TEST_F(LateNodeSelectorTest, SmallGainMustAddUpAndATinyOneNeverDoes) {
  start_cluster(200, 0.1, 0.022F);
  stalled_fractions_[{2}] = 0.3;
  EXPECT_EQ(add_rounds(100), 0);
  idle_fraction_ = 0.045F;
  EXPECT_EQ(add_rounds(6), 0);
  EXPECT_EQ(add_rounds(10), 1);
}

TEST_F(LateNodeSelectorTest, LateNodeThatShowsAThirdOfItsStallsStaysLate) {
  for (const auto& [node_count, ordinary_fraction] : {std::pair(12, 0.05), std::pair(5, 0.0)}) {
    start_cluster(node_count, 0.15, 0.55F);
    stall_all_nodes(ordinary_fraction);
    stalled_fractions_[{5}] = 0.4;
    add_rounds(5);
    ASSERT_THAT(selector_.get_late_nodes(), ElementsAre(NodeId{5})) << node_count;
    stalled_fractions_[{5}] /= 3;
    EXPECT_EQ(add_rounds(50), 0) << node_count;
  }
}

/// In a large cluster, the sample filter drops ordinary samples.
TEST_F(LateNodeSelectorTest, LateNodeWithoutSamplesIsReadmitted) {
  start_cluster(24, 0.15, 0.55F);
  stalled_fractions_[{5}] = 0.4;
  add_rounds(5);
  ASSERT_THAT(selector_.get_late_nodes(), ElementsAre(NodeId{5}));
  unsampled_nodes_ = {NodeId{5}};
  add_rounds(20);
  EXPECT_THAT(selector_.get_late_nodes(), IsEmpty());
}

TEST_F(LateNodeSelectorTest, EqualStallsOfAllNodesRarelyMakeOneLate) {
  for (const std::uint64_t node_count : {6, 24, 200}) {
    for (const double stalled_fraction : {0.01, 0.05, 0.3}) {
      start_cluster(node_count, 0.25, 0.7F);
      stall_all_nodes(stalled_fraction);
      constexpr int kRoundCount = 300;
      std::size_t late_count_sum = 0;
      for (int round = 0; round < kRoundCount; ++round) {
        add_rounds(1);
        late_count_sum += selector_.get_late_nodes().size();
      }
      EXPECT_LT(late_count_sum, node_count * kRoundCount / 100) << node_count << " nodes, " << stalled_fraction;
    }
  }
}

TEST_F(LateNodeSelectorTest, IsolatedPausesMakeNoNodeLate) {
  start_cluster(24, 0.1, 0.8F);
  for (int pause = 0; pause < 10; ++pause) {
    pauses_[{3}] = 900ms;
    EXPECT_EQ(add_rounds(4), 0);
  }
}

TEST_F(LateNodeSelectorTest, NodeThatStallsOnlyWithWorkIsReadmittedEverMoreRarely) {
  start_cluster(24, 0.15, 0.55F);
  hides_late_stalls_ = true;
  stalled_fractions_[{5}] = 0.4;
  EXPECT_LE(add_rounds(600), 7);
  EXPECT_THAT(selector_.get_late_nodes(), ElementsAre(NodeId{5}));
}

TEST_F(LateNodeSelectorTest, TwoThirdsOfTheMembersKeepWorkingAlsoAfterFailures) {
  start_cluster(12, 0.3, 0.9F);
  for (std::uint64_t id = 1; id <= 5; ++id) stalled_fractions_[{id}] = 0.7;
  add_rounds(20);
  EXPECT_EQ(selector_.get_late_nodes().size(), 4U);
  std::vector<Member> survivors(view_->get_members().begin(), view_->get_members().begin() + 7);
  view_ = std::make_shared<const View>(Epoch{2}, Step{}, survivors);
  const std::set<NodeId> late_nodes = selector_.get_late_nodes();
  selector_ = {};
  selector_.on_view(view_, late_nodes);
  add_rounds(2);
  EXPECT_LE(selector_.get_late_nodes().size(), 2U);
}

}  // namespace
}  // namespace nudge
