#include "node/incident_log.h"

#include <gmock/gmock.h>

namespace nudge {
namespace {

using namespace std::chrono_literals;
using IncidentKind = Incident::Kind;

class IncidentLogTest : public testing::Test {
 protected:
  Incident add_incident(IncidentKind kind, std::uint64_t node_number, const std::string& task, Step step = {5}) {
    std::vector<Incident>& incidents = incidents_by_node_[node_number];
    // An incarnation has at most one incident.
    const NodeId node_id{node_number + 100 * incidents.size()};
    incidents.push_back({kind, fmt::format("n{}", node_number), node_id, Epoch{2}, step, task, "failed", 10s});
    variables_[kIncidentVariables.prefix + incidents.back().node_name] = encode_incidents(incidents);
    return incidents.back();
  }

  IncidentLog read_log(std::uint64_t member_count, Step committed_step = {3}, Epoch first_epoch = {1},
                       const RecoveryPoint& point = {}) {
    std::vector<Member> members;
    while (members.size() < member_count) {
      members.push_back({.id = {members.size() + 1},
                         .name = fmt::format("n{}", members.size() + 1),
                         .is_draining = NodeId{members.size() + 1} == draining_id});
    }
    return {variables_, view_.emplace(Epoch{2}, Step{}, members), committed_step, first_epoch, point};
  }

  NodeId draining_id;

 private:
  std::map<std::uint64_t, std::vector<Incident>> incidents_by_node_;
  std::map<std::string, std::string> variables_;
  std::optional<View> view_;
};

TEST_F(IncidentLogTest, TwoFaultyNodesExitUnlessTheClusterNeedsThem) {
  const Incident crash = add_incident(IncidentKind::kCrash, 1, "a");
  add_incident(IncidentKind::kOutOfMemory, 2, "b");
  EXPECT_FALSE(read_log(5).find_step_failure());
  EXPECT_TRUE(read_log(5).should_node_exit(crash, 0s));
  EXPECT_FALSE(read_log(4).should_node_exit(crash, 0s));
}

TEST_F(IncidentLogTest, RepeatedCrashFailsOnlyItsOwnInvocationAndUncommittedStep) {
  const Incident crash = add_incident(IncidentKind::kCrash, 1, "a");
  add_incident(IncidentKind::kCrash, 2, "a");
  EXPECT_EQ(read_log(8).find_step_failure(), (StepFailure{Step{5}, "a failed on n1 and on n2"}));
  EXPECT_FALSE(read_log(8).should_node_exit(crash, 0s));
  EXPECT_FALSE(read_log(8, Step{5}).find_step_failure());
  EXPECT_FALSE(read_log(8, Step{3}, Epoch{3}).find_step_failure());
}

TEST_F(IncidentLogTest, RecomputationOpensOnlyItsOwnIncidents) {
  add_incident(IncidentKind::kCrash, 1, "a");
  add_incident(IncidentKind::kCrash, 2, "a");
  const auto has_failure = [&](Step recomputed_step, Epoch rewind_epoch) {
    const RecoveryPoint point{{recomputed_step}, Recomputation{}, rewind_epoch};
    return read_log(8, Step{9}, Epoch{1}, point).find_step_failure().has_value();
  };
  EXPECT_TRUE(has_failure(Step{4}, Epoch{1}));
  EXPECT_FALSE(has_failure(Step{5}, Epoch{1}));
  EXPECT_FALSE(has_failure(Step{4}, Epoch{2}));
}

TEST_F(IncidentLogTest, FirstEpochIsThatOfTheInvocation) {
  const View view(Epoch{9}, Step{}, Roster{});
  Variables variables;
  record_first_epoch(Epoch{3}, false, variables);
  record_first_epoch(Epoch{5}, true, variables);
  EXPECT_EQ(find_first_epoch(variables, view), Epoch{3});
  record_first_epoch(Epoch{7}, false, variables);
  EXPECT_EQ(find_first_epoch(variables, view), Epoch{7});
}

TEST_F(IncidentLogTest, FaultsOutsideTasksAreNoRepetition) {
  add_incident(IncidentKind::kOutOfMemory, 1, "");
  add_incident(IncidentKind::kOutOfMemory, 2, "");
  EXPECT_FALSE(read_log(6).find_step_failure());
}

TEST_F(IncidentLogTest, ThirdCrashFailsTheEarliestStep) {
  add_incident(IncidentKind::kCrash, 1, "a", Step{6});
  add_incident(IncidentKind::kCrash, 2, "b", Step{4});
  add_incident(IncidentKind::kCrash, 3, "c", Step{5});
  EXPECT_EQ(read_log(8).find_step_failure().value_or(StepFailure{}).step, Step{4});
}

TEST_F(IncidentLogTest, NodeThatKeepsRunningOutOfMemoryExitsEvenFromThreeNodes) {
  add_incident(IncidentKind::kOutOfMemory, 1, "a");
  add_incident(IncidentKind::kOutOfMemory, 1, "b");
  const Incident third = add_incident(IncidentKind::kOutOfMemory, 1, "b");
  EXPECT_FALSE(read_log(3).find_step_failure());
  EXPECT_TRUE(read_log(3).should_node_exit(third, 0s));
}

TEST_F(IncidentLogTest, TimeoutGrowsWithTheEvidenceOfLongTasks) {
  add_incident(IncidentKind::kTimeout, 4, "a");
  const Incident repeated = add_incident(IncidentKind::kOverdue, 1, "a");
  const Incident other = add_incident(IncidentKind::kOverdue, 2, "b");
  EXPECT_EQ(read_log(4).compute_timeout(repeated, 10s), 80s);
  EXPECT_EQ(read_log(4).compute_timeout(other, 10s), 40s);
  EXPECT_EQ(read_log(4, Step{5}).compute_timeout(repeated, 10s), 10s);
  EXPECT_THAT(read_log(1, Step{5}).list_warnings(), testing::ElementsAre("a failed on n1"));
}

TEST_F(IncidentLogTest, NodeExitsAfterItsSecondHangButNotAfterLongTasks) {
  const Incident first = add_incident(IncidentKind::kTimeout, 1, "a");
  EXPECT_FALSE(read_log(4).should_node_exit(first, 0s));
  const Incident second = add_incident(IncidentKind::kTimeout, 1, "b");
  EXPECT_TRUE(read_log(4).should_node_exit(second, 0s));
  EXPECT_FALSE(read_log(4).should_node_exit(second, 11s));
  add_incident(IncidentKind::kOverdue, 2, "a");
  EXPECT_FALSE(read_log(4).should_node_exit(second, 0s));
}

TEST_F(IncidentLogTest, LossOfAnotherNodeIsNoEvidenceOfALongTask) {
  add_incident(IncidentKind::kTimeout, 1, "a");
  add_incident(IncidentKind::kLoss, 2, "a");
  const Incident second = add_incident(IncidentKind::kTimeout, 1, "b");
  EXPECT_TRUE(read_log(5).should_node_exit(second, 0s));
}

TEST_F(IncidentLogTest, TwoLossesInOneTaskFailTheRunUnlessANodeReturns) {
  add_incident(IncidentKind::kLoss, 9, "a");
  add_incident(IncidentKind::kLoss, 10, "a");
  EXPECT_EQ(read_log(8).list_lasting_losses("a").size(), 2U);
  EXPECT_EQ(read_log(9).list_lasting_losses("a").size(), 1U);
}

TEST_F(IncidentLogTest, LossesOfNodesThatReturnOnlyDelayATask) {
  std::uint64_t node_number = 0;
  for (const Duration expected_delay : {0s, 15s, 60s, 240s, 960s, 3600s, 3600s}) {
    add_incident(IncidentKind::kLoss, ++node_number, "a");
    EXPECT_EQ(read_log(10).compute_retry_delay("a"), expected_delay);
    EXPECT_FALSE(read_log(10).find_step_failure());
  }
  EXPECT_EQ(read_log(10).compute_retry_delay("b"), 0s);
  EXPECT_EQ(read_log(10, Step{5}).compute_retry_delay("a"), 0s);
}

TEST_F(IncidentLogTest, DrainingMemberDoesNotReplaceAFaultyNode) {
  const Incident crash = add_incident(IncidentKind::kCrash, 1, "a");
  EXPECT_TRUE(read_log(4).should_node_exit(crash, 0s));
  draining_id = {4};
  EXPECT_FALSE(read_log(4).should_node_exit(crash, 0s));
}

}  // namespace
}  // namespace nudge
