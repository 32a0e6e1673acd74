// The uncommitted results of a vector reduction take longer to send than the failure detector's timeout.
#include <gtest/gtest.h>

#include "graph/testing/spectrum_application.h"
#include "simulator/simulated_cluster.h"

namespace nudge {
namespace {

using namespace std::chrono_literals;

class LargeReductionTest : public testing::Test {
 protected:
  static constexpr Step kFinalStep{250};

  /// The only commit has 8 MB, which take 4 s on a link.
  static ClusterOptions create_options() {
    ClusterOptions options;
    options.node_count = 5;
    options.simulator.profile = {.link_bytes_per_second = 2e6, .max_packet_bytes = 32'768};
    options.node.control.settings = {.final_step = kFinalStep, .commit_interval = kFinalStep.value};
    return options;
  }

  void SetUp() override {
    cluster_.start_nodes();
    while (!cluster_.get_newest_view()) cluster_.get_simulator().run_for(100ms);
    first_view_ = cluster_.get_newest_view();
  }

  void expect_no_slow_link() {
    const auto has_slow_link = [&] {
      return std::ranges::count(cluster_.get_newest_view()->get_members(), Resource::kLink, &Member::slow_resource) > 0;
    };
    ASSERT_TRUE(cluster_.get_simulator().run_until(
        [&] { return has_slow_link() || cluster_.get_acknowledged_step() == kFinalStep; }, 300s));
    EXPECT_FALSE(has_slow_link());
  }

  /// Returns the number of the first members that were never evicted.
  std::size_t run_until_finished() {
    for (int second = 0; second < 300 && cluster_.get_acknowledged_step() < kFinalStep; ++second)
      cluster_.get_simulator().run_for(1s);
    EXPECT_EQ(cluster_.get_acknowledged_step(), kFinalStep);
    return std::ranges::count_if(first_view_->get_members(), [this](const Member& member) {
      return cluster_.get_newest_view()->find_rank(member.id).has_value();
    });
  }

  SpectrumApplication application_{4096, 10};
  SimulatedCluster cluster_{application_, create_options()};
  ViewPointer first_view_;
};

TEST_F(LargeReductionTest, StepReportsCauseNoEviction) { EXPECT_EQ(run_until_finished(), 5U); }

TEST_F(LargeReductionTest, ResultsThatARecoverySpreadsCauseNoEviction) {
  cluster_.get_simulator().run_for(10s);
  cluster_.get_simulator().get_machine(4).kill();
  EXPECT_EQ(run_until_finished(), 4U);
}

/// All links have the same bandwidth.
TEST_F(LargeReductionTest, SaturatedLinkIsNotExcludedAsSlow) { expect_no_slow_link(); }

TEST_F(LargeReductionTest, LaterSlowdownOfAllLinksExcludesNoNode) {
  Simulator& simulator = cluster_.get_simulator();
  const auto set_wire_slowdown = [&](double slowdown) {
    for (MachineIndex index = 0; index < simulator.get_machine_count(); ++index)
      simulator.get_machine(index).get_link_conditions().wire_slowdown = slowdown;
  };
  set_wire_slowdown(0.01);
  simulator.run_for(1500ms);
  ASSERT_LT(cluster_.get_acknowledged_step(), kFinalStep);
  set_wire_slowdown(1);
  expect_no_slow_link();
}

}  // namespace
}  // namespace nudge
