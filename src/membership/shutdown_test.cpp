// When a node with exit hooks ends its process.
#include <gtest/gtest.h>

#include "consensus/stored_run.h"
#include "membership/testing/control_cluster.h"

namespace nudge {
namespace {

using namespace std::chrono_literals;

class ShutdownTest : public testing::Test {
 protected:
  void SetUp() override {
    cluster_.start_all_nodes();
    ASSERT_TRUE(cluster_.wait_until_running(3));
  }

  ControlPlane& set_hooks(ExitHooks hooks) {
    hooks.complete_invocation = [this](std::function<void()> callback) {
      EXPECT_TRUE(read_stored_run(cluster_.get_machine(0).get_platform().disk).value_or(StoredRun{}).is_finished);
      finish_completion_ = std::move(callback);
    };
    hooks.exit_process = [this](ExitCause cause) { exit_cause_ = cause; };
    ControlPlane& control = cluster_.get_node(0)->get_control();
    control.set_exit_hooks(std::move(hooks));
    return control;
  }

  std::optional<ExitCause> wait_for_exit(Duration timeout) {
    cluster_.get_simulator().run_for(timeout);
    return exit_cause_;
  }

  void kill_other_nodes() {
    for (const MachineIndex index : {1, 2}) cluster_.get_machine(index).kill();
  }

  ControlCluster cluster_{{.node_count = 3}};
  std::function<void()> finish_completion_;
  std::optional<ExitCause> exit_cause_;
};

TEST_F(ShutdownTest, NodeWaitsForItsOwnerAndThenLingers) {
  set_hooks({.needs_log = true}).request_stop("stop");
  ASSERT_EQ(wait_for_exit(60s), std::nullopt);
  finish_completion_();
  EXPECT_EQ(wait_for_exit(1s), std::nullopt);
  EXPECT_EQ(wait_for_exit(2s), ExitCause::kCompleted);
}

TEST_F(ShutdownTest, ExitRequestEndsTheLingering) {
  ControlPlane& control = set_hooks({});
  control.request_stop("stop");
  ASSERT_EQ(wait_for_exit(1s), std::nullopt);
  finish_completion_();
  control.request_exit("signal");
  EXPECT_EQ(wait_for_exit(1ms), ExitCause::kCompleted);
}

TEST_F(ShutdownTest, PausedNodeExitsOnlyOnRequest) {
  ControlPlane& control = set_hooks({});
  kill_other_nodes();
  ASSERT_EQ(wait_for_exit(200s), std::nullopt);
  control.request_exit("signal");
  EXPECT_EQ(wait_for_exit(4s), ExitCause::kStoppedWhilePaused);
}

TEST_F(ShutdownTest, ExitWithoutTheLogLeavesNoStopRequest) {
  set_hooks({}).exit_without_log();
  EXPECT_EQ(wait_for_exit(1s), ExitCause::kStoppedWhilePaused);
  cluster_.start_node(0);
  EXPECT_TRUE(cluster_.wait_until_running(3));
}

TEST_F(ShutdownTest, CompletionThatNeedsALostLogIsAbandoned) {
  set_hooks({.needs_log = true}).request_stop("stop");
  ASSERT_EQ(wait_for_exit(1s), std::nullopt);
  kill_other_nodes();
  EXPECT_EQ(wait_for_exit(7s), std::nullopt);
  EXPECT_EQ(wait_for_exit(4s), ExitCause::kLogLost);
}

TEST_F(ShutdownTest, RestartedProcessWaitsWithAPausedMember) {
  cluster_.get_machine(2).kill();
  cluster_.get_machine(0).restart();
  set_hooks({.may_have_missed_end = true});
  EXPECT_EQ(wait_for_exit(300s), std::nullopt);
  cluster_.get_machine(1).restart();
  EXPECT_EQ(wait_for_exit(300s), std::nullopt);
}

TEST_F(ShutdownTest, RestartedProcessThatFindsNoNodeExits) {
  kill_other_nodes();
  cluster_.get_machine(0).restart();
  set_hooks({.may_have_missed_end = true});
  EXPECT_EQ(wait_for_exit(100s), ExitCause::kLogLost);
}

TEST_F(ShutdownTest, NodeThatRestartsAfterTheEndStopsLookingForTheCluster) {
  kill_other_nodes();
  cluster_.start_node(0);
  set_hooks({.has_seen_end = true});
  EXPECT_EQ(wait_for_exit(7s), std::nullopt);
  EXPECT_EQ(wait_for_exit(2s), ExitCause::kLogLost);
}

}  // namespace
}  // namespace nudge
