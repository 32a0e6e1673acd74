// The first commit after --from allows the deletion of the source, so it follows the import of the commit history.
#include <gtest/gtest.h>

#include "consensus/run_origin.h"
#include "membership/testing/control_cluster.h"

namespace nudge {
namespace {

using namespace std::chrono_literals;

constexpr Step kOriginStep{2000};

class OriginImport : public testing::Test {
 protected:
  OriginImport() {
    const auto read_commits = [this](Step first_step) {
      if (first_step == unreadable_step_ || cluster_.get_acknowledged_step() > kOriginStep)
        throw Error("the source lacks the commit of first_step");
      return std::vector<CommitRecord>{{first_step, first_step - 1}};
    };
    cluster_.get_node_options().open_origin = [read_commits](const auto& /*variables*/) {
      const RunIdentity identity{{"build", "test"}};
      const std::string origin = format_run_origin({{"/source"}, kOriginStep});
      return ArchivedRun{identity, kOriginStep, {{kOriginVariable.key, origin}}, read_commits};
    };
  }

  bool wait_for_first_commit(Duration timeout) {
    return cluster_.get_simulator().run_until([this] { return cluster_.get_acknowledged_step() > kOriginStep; },
                                              timeout);
  }

  void expect_synced_histories() {
    for (MachineIndex index = 0; index < 5; ++index) {
      for (const CommitRange& range : cluster_.get_node(index)->get_control().get_history_health().missing_ranges)
        EXPECT_GE(range.previous_step + kMaxReductionLag + 1, kOriginStep) << "node " << index;
    }
  }

  Step unreadable_step_;
  ControlCluster cluster_{{.node_count = 5}};
};

TEST_F(OriginImport, FirstCommitWaitsForTheInheritedHistory) {
  cluster_.start_all_nodes();
  ASSERT_TRUE(wait_for_first_commit(25s));
  expect_synced_histories();
}

TEST_F(OriginImport, FirstCommitWaitsAfterARestartDuringTheImport) {
  unreadable_step_ = {1000};
  cluster_.start_all_nodes();
  ASSERT_FALSE(wait_for_first_commit(10s));
  cluster_.cut_all_power();
  unreadable_step_ = {};
  cluster_.start_all_nodes();
  ASSERT_TRUE(wait_for_first_commit(60s));
  expect_synced_histories();
}

TEST_F(OriginImport, DamagedSourceHistoryDoesNotBlockTheRun) {
  unreadable_step_ = {1000};
  cluster_.start_all_nodes();
  EXPECT_TRUE(wait_for_first_commit(60s));
}

}  // namespace
}  // namespace nudge
