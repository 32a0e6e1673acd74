// What a change of members costs a running cluster. benchmarks/membership_benchmark.cpp measures it at full size.
#include <gtest/gtest.h>

#include <filesystem>

#include "simulator/simulation_run.h"
#include "stencil/application.h"

namespace nudge {
namespace {

using namespace std::chrono_literals;

class MembershipChangeTest : public testing::Test {
 protected:
  /// Runs campaign.toml with small patches up to the commit of step 4.
  void start_cluster(std::size_t node_count) {
    stencil::Workload workload =
        stencil::load_workload(std::filesystem::path(NUDGE_WORKLOAD_DIRECTORY) / "campaign.toml");
    workload.mesh.patches_per_node = 25;
    workload.mesh.patch_cells = 4;
    workload.mesh.fields = 1;
    application_ = stencil::create_application(workload, node_count);
    ClusterOptions options{.simulator = {.profile = get_hardware_profile("slow", node_count)},
                           .node_count = node_count};
    options.node.control.settings = {.final_step = Step{1000}, .keep_last = 2};
    cluster_ = std::make_unique<SimulatedCluster>(*application_, options);
    cluster_->start_nodes();
    run_steps(4);
  }

  void run_steps(std::uint64_t step_count) {
    const Step step = cluster_->get_acknowledged_step() + step_count;
    ASSERT_TRUE(get_simulator().run_until([&] { return cluster_->get_acknowledged_step() >= step; }, 1min));
  }

  void run_until_member_count(Rank member_count) {
    const auto has_member_count = [&] { return cluster_->get_newest_view()->get_size() == member_count; };
    ASSERT_TRUE(get_simulator().run_until(has_member_count, 1min));
  }

  /// Returns the links that `protocols` opened in the whole cluster from `change` to the second commit with
  /// `member_count` members.
  std::uint64_t count_opened_links(const std::function<void()>& change, Rank member_count,
                                   const std::vector<Protocol>& protocols) {
    for (Machine* machine : cluster_->list_running_machines()) machine->reset_traffic();
    change();
    run_until_member_count(member_count);
    run_steps(2);
    std::uint64_t link_count = 0;
    for (const MachineTraffic& traffic : cluster_->list_traffic()) {
      for (const Protocol protocol : protocols)
        link_count += traffic[static_cast<std::size_t>(protocol)].opened_link_count;
    }
    return link_count;
  }

  Simulator& get_simulator() { return cluster_->get_simulator(); }

  std::shared_ptr<const Application> application_;
  std::unique_ptr<SimulatedCluster> cluster_;
};

TEST_F(MembershipChangeTest, OneNodeLeavingOrReturningOpensFewLinks) {
  constexpr Rank kNodeCount = 128;
  start_cluster(kNodeCount);
  const std::vector protocols{Protocol::kRecovery, Protocol::kStorage, Protocol::kReduction};
  Machine& machine = get_simulator().get_machine(3);
  EXPECT_LT(count_opened_links([&] { machine.kill(); }, kNodeCount - 1, protocols), 40U);
  EXPECT_LT(count_opened_links([&] { machine.restart(); }, kNodeCount, protocols), 10U);
  EXPECT_EQ(cluster_->get_newest_view()->get_members()[3].name, machine.get_name());
}

TEST_F(MembershipChangeTest, CommitsContinueWhileANodeRestartsEverySecond) {
  start_cluster(40);
  const Epoch first_epoch = cluster_->get_newest_view()->get_epoch();
  for (MachineIndex index = 10; index < 18; ++index) {
    const Step step = cluster_->get_acknowledged_step();
    get_simulator().get_machine(index).restart();
    get_simulator().run_for(1s);
    EXPECT_GT(cluster_->get_acknowledged_step(), step) << "after the restart of machine " << index;
  }
  EXPECT_GE(cluster_->get_newest_view()->get_epoch(), first_epoch + 8);
}

TEST_F(MembershipChangeTest, JoinsRepeatNoTasks) {
  start_cluster(24);
  for (Rank member_count = 25; member_count <= 36; ++member_count) {
    cluster_->add_node();
    run_until_member_count(member_count);
  }
  run_steps(2);
  for (const Machine* machine : cluster_->list_running_machines()) {
    EXPECT_EQ(SimulatedCluster::find_node(*machine)->get_counters().tasks_reexecuted, 0U) << machine->get_name();
  }
}

TEST_F(MembershipChangeTest, ASilentReplicaDelaysCommitsOnlyUntilItsEviction) {
  constexpr Rank kNodeCount = 40;
  start_cluster(kNodeCount);
  get_simulator().get_machine(20).cut_power();
  run_until_member_count(kNodeCount - 1);
  const Duration eviction_time = get_simulator().get_time();
  run_steps(1);
  EXPECT_LT(get_simulator().get_time() - eviction_time, 700ms);
}

}  // namespace
}  // namespace nudge
