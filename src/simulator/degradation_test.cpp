// What a slow node costs a simulated cluster. All times are virtual.
#include "simulator/degradation.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <filesystem>

#include "collective/tree.h"
#include "simulator/simulation_run.h"
#include "stencil/application.h"

namespace nudge {
namespace {

using namespace std::chrono_literals;

struct DegradationCase {
  const char* name;
  Degradation degradation;
  Resource expected_resource;
};

const std::array kDegradationCases{
    DegradationCase{"SlowDisk", {.disk_slowdown = 400}, Resource::kDisk},
    DegradationCase{"SlowLink", {.wire_slowdown = 2000}, Resource::kLink},
    DegradationCase{"SlowTasks", {.task_slowdown = 20}, Resource::kCpu},
    DegradationCase{"DelayedLink", {.link_delay = 150ms}, Resource::kLink},
    DegradationCase{"LossyLink", {.loss_probability = 0.2}, Resource::kLink},
    DegradationCase{"SharedCore", {.run_time = 3ms, .freeze_time = 30ms}, Resource::kCpu},
    DegradationCase{"Freezes", {.run_time = 400ms, .freeze_time = 400ms}, Resource::kCpu}};

class DegradedClusterTest : public testing::Test {
 protected:
  /// A step takes 128 times `task_ms`.
  void start_cluster(std::size_t node_count, double task_ms = 0.5, std::size_t nodes_per_failure_domain = 1) {
    stencil::Workload workload =
        stencil::load_workload(std::filesystem::path(NUDGE_WORKLOAD_DIRECTORY) / "uniform.toml");
    workload.mesh.patches_per_node = 64;
    workload.mesh.patch_cells = 16;
    workload.mesh.fields = 1;
    workload.cost.min_ms = workload.cost.max_ms = task_ms;
    if (has_reductions_) workload.steps.dt_reduction = stencil::DtReduction::kEveryStep;
    application_ = stencil::create_application(workload, node_count);
    ClusterOptions options{.node_count = node_count, .nodes_per_failure_domain = nodes_per_failure_domain};
    options.node.control.settings = {.final_step = Step{100'000}, .keep_last = keep_last_};
    options.simulator.seed = seed_;
    cluster_ = std::make_unique<SimulatedCluster>(*application_, options);
    cluster_->start_nodes();
    run_steps(10);
  }

  void run_steps(std::uint64_t step_count) {
    const Step step = cluster_->get_acknowledged_step() + step_count;
    ASSERT_TRUE(get_simulator().run_until([&] { return cluster_->get_acknowledged_step() >= step; }, 5min));
  }

  /// Runs for 20 steps or 10 s, whichever is longer.
  void wait_for_adaptation() {
    const Duration end_time = get_simulator().get_time() + 10s;
    run_steps(20);
    get_simulator().run_for(std::max(end_time - get_simulator().get_time(), Duration::zero()));
  }

  bool wait_for_degraded_member() {
    const auto has_degraded_member = [&] {
      return std::ranges::any_of(cluster_->get_newest_view()->get_members(), &Member::is_degraded);
    };
    return get_simulator().run_until(has_degraded_member, 1min);
  }

  double measure_steps_per_second(std::uint64_t step_count = 40) {
    run_steps(1);
    const Duration start_time = get_simulator().get_time();
    run_steps(step_count);
    return static_cast<double>(step_count) / to_seconds(get_simulator().get_time() - start_time);
  }

  void expect_rate_without_node(MachineIndex index, double degraded_rate) {
    get_simulator().get_machine(index).kill();
    run_steps(20);
    const double removed_rate = measure_steps_per_second();
    fmt::print("{:.0f}% of the rate without the node\n", 100 * degraded_rate / removed_rate);
    EXPECT_GT(degraded_rate, 0.9 * removed_rate);
  }

  std::function<void()> degrade_node(MachineIndex index, const Degradation& degradation) {
    return degrade_machine(get_simulator(), get_simulator().get_machine(index), degradation);
  }

  Member get_member(MachineIndex index) {
    const View& view = *cluster_->get_newest_view();
    const NodeId id = get_simulator().get_machine(index).get_platform().process.get_node_id();
    return view.get_members()[view.find_rank(id).value()];
  }

  /// Steps are acknowledged in batches, so the number that run meanwhile varies. A share does not depend on it.
  double measure_task_share(MachineIndex index, std::uint64_t step_count) {
    const auto count_tasks = [](const std::vector<Machine*>& machines) {
      std::uint64_t count = 0;
      for (const Machine* machine : machines)
        count += SimulatedCluster::find_node(*machine)->get_counters().tasks_executed;
      return static_cast<double>(count);
    };
    const std::vector<Machine*> node{&get_simulator().get_machine(index)};
    const std::vector<Machine*> all_nodes = cluster_->list_running_machines();
    const double first_count = count_tasks(node);
    const double first_total = count_tasks(all_nodes);
    run_steps(step_count);
    return (count_tasks(node) - first_count) / (count_tasks(all_nodes) - first_total);
  }

  Epoch get_epoch() { return cluster_->get_newest_view()->get_epoch(); }
  Simulator& get_simulator() { return cluster_->get_simulator(); }

  std::uint64_t keep_last_ = 2;
  std::uint64_t seed_ = 0;
  bool has_reductions_ = false;
  std::shared_ptr<const Application> application_;
  std::unique_ptr<SimulatedCluster> cluster_;
};

/// The second parameter selects the coordinator instead of the tree root.
class DegradedNodeTest : public DegradedClusterTest,
                         public testing::WithParamInterface<std::tuple<DegradationCase, bool>> {};

TEST_P(DegradedNodeTest, CostsNoMoreThanADeadNode) {
  const auto& [fault, is_coordinator] = GetParam();
  start_cluster(6);
  const MachineIndex index = is_coordinator ? cluster_->find_coordinator().value() : 0;
  degrade_node(index, fault.degradation);
  wait_for_adaptation();
  const Epoch epoch = get_epoch();
  const double degraded_rate = measure_steps_per_second();
  EXPECT_EQ(get_epoch(), epoch);
  EXPECT_EQ(get_member(index).slow_resource, fault.expected_resource);
  EXPECT_NE(cluster_->find_coordinator(), index);
  EXPECT_TRUE(find_tree_position(*cluster_->get_newest_view(), get_member(index).id).children.empty());
  expect_rate_without_node(index, degraded_rate);
}

/// Long steps hide some of the faults, and then the node keeps its work.
TEST_P(DegradedNodeTest, CostsNoMoreThanADeadNodeWithLongSteps) {
  const auto& [fault, is_coordinator] = GetParam();
  start_cluster(6, 3);
  const MachineIndex index = is_coordinator ? cluster_->find_coordinator().value() : 0;
  degrade_node(index, fault.degradation);
  wait_for_adaptation();
  expect_rate_without_node(index, measure_steps_per_second());
}

INSTANTIATE_TEST_SUITE_P(Faults, DegradedNodeTest,
                         testing::Combine(testing::ValuesIn(kDegradationCases), testing::Bool()), [](const auto& test) {
                           return std::string(std::get<0>(test.param).name) +
                                  (std::get<1>(test.param) ? "OnCoordinator" : "OnRoot");
                         });

TEST_F(DegradedClusterTest, DiskBeyondTheReplicaTimeoutCostsNoMoreThanADeadNode) {
  start_cluster(6);
  const MachineIndex index = cluster_->find_coordinator().value();
  degrade_node(index, {.disk_slowdown = 2000});
  wait_for_adaptation();
  expect_rate_without_node(index, measure_steps_per_second());
}

/// The node is evicted for its silence, rejoins and gets work. It must then hand that over without a second eviction.
TEST_F(DegradedClusterTest, LinkThatDelaysHeartbeatsCostsNoMoreThanADeadNodeAfterItsHandover) {
  start_cluster(6);
  const MachineIndex index = cluster_->find_coordinator().value();
  degrade_node(index, {.wire_slowdown = 10000});
  ASSERT_TRUE(wait_for_degraded_member());
  const Duration exclusion_time = get_simulator().get_time();
  run_steps(20);
  EXPECT_LT(get_simulator().get_time() - exclusion_time, 20s);
  // The long window alone would dilute a slow start.
  const double initial_rate = measure_steps_per_second();
  const double degraded_rate = std::min(initial_rate, measure_steps_per_second(600));
  EXPECT_EQ(get_simulator().get_machine(index).get_incarnation_count(), 2U);
  EXPECT_EQ(get_member(index).slow_resource, Resource::kLink);
  expect_rate_without_node(index, degraded_rate);
}

TEST_F(DegradedClusterTest, LinkThatDelaysHeartbeatsIsMeasuredBeforeASecondEviction) {
  for (const std::uint64_t seed : {5, 6, 18, 26}) {
    seed_ = seed;
    cluster_.reset();
    start_cluster(6);
    const MachineIndex index = cluster_->find_coordinator().value();
    degrade_node(index, {.wire_slowdown = 10000});
    ASSERT_TRUE(wait_for_degraded_member()) << seed_;
    EXPECT_LE(get_simulator().get_machine(index).get_incarnation_count(), 2U) << seed_;
  }
}

TEST_F(DegradedClusterTest, NodeWithASlowCpuHandsOverWithoutAnEviction) {
  start_cluster(6, 3);
  degrade_node(2, {.task_slowdown = 1000});
  wait_for_adaptation();
  EXPECT_EQ(get_member(2).slow_resource, Resource::kCpu);
  EXPECT_EQ(get_simulator().get_machine(2).get_incarnation_count(), 1U);
}

TEST_F(DegradedClusterTest, NodeWithASlowLinkHandsOverWithoutAnEviction) {
  start_cluster(6);
  degrade_node(2, {.wire_slowdown = 3000});
  wait_for_adaptation();
  run_steps(40);
  EXPECT_EQ(get_member(2).slow_resource, Resource::kLink);
  EXPECT_EQ(get_simulator().get_machine(2).get_incarnation_count(), 1U);
}

TEST_F(DegradedClusterTest, NodesThatBecomeSlowWithinSecondsAreExcludedInOneEpoch) {
  start_cluster(12, 2);
  const Epoch epoch = get_epoch();
  for (const MachineIndex index : {3, 6, 9}) {
    degrade_node(index, {.run_time = 3ms, .freeze_time = 15ms});
    get_simulator().run_for(1s);
  }
  ASSERT_TRUE(wait_for_degraded_member());
  wait_for_adaptation();
  EXPECT_EQ(std::ranges::count_if(cluster_->get_newest_view()->get_members(), &Member::is_degraded), 3);
  EXPECT_EQ(get_epoch(), epoch + 1);
}

TEST_F(DegradedClusterTest, DegradedNodeHandsOverAlthoughEpochsDiscardTheSurveys) {
  start_cluster(8, 8);
  degrade_node(3, {.run_time = 3ms, .freeze_time = 30ms});
  ASSERT_TRUE(wait_for_degraded_member());
  const auto count_tasks = [this] {
    return SimulatedCluster::find_node(get_simulator().get_machine(3))->get_counters().tasks_executed;
  };
  const auto run_steps_with_restarts = [this](int step_count) {
    for (int index = 0; index < step_count; ++index) {
      get_simulator().get_machine(6).restart();
      run_steps(1);
    }
  };
  run_steps_with_restarts(5);
  const std::uint64_t task_count = count_tasks();
  run_steps_with_restarts(4);
  EXPECT_EQ(count_tasks(), task_count);
}

TEST_F(DegradedClusterTest, DegradedNodeIsDrainedInOneEpoch) {
  keep_last_ = 0;  // So that the drain lasts for many rounds.
  start_cluster(5);
  run_steps(300);
  degrade_node(4, {.disk_slowdown = 400});
  wait_for_adaptation();
  ASSERT_TRUE(get_member(4).is_degraded());
  const Epoch first_epoch = get_epoch();
  Machine& machine = get_simulator().get_machine(4);
  ControlPlane& control = SimulatedCluster::find_node(machine)->get_control();
  control.request_drain(control.get_disk_id());
  ASSERT_TRUE(get_simulator().run_until([&] { return !machine.is_running() || get_epoch() > first_epoch + 1; }, 5min));
  EXPECT_EQ(machine.get_exit_status().value_or(ExitStatus{ExitCode::kFailed}).code, ExitCode::kFinished);
}

TEST_F(DegradedClusterTest, FiveNodesWithADegradedOneSurviveTwoLosses) {
  start_cluster(5);
  degrade_node(4, {.disk_slowdown = 400});
  wait_for_adaptation();
  ASSERT_TRUE(get_member(4).is_degraded());
  const MachineIndex coordinator = cluster_->find_coordinator().value();
  for (const MachineIndex index : {coordinator, (coordinator + 1) % 4}) get_simulator().get_machine(index).kill();
  run_steps(20);
}

/// Expected to fail: see the known issues in README.md.
TEST_F(DegradedClusterTest, FirstCommitAfterTwoLossesTakesFewSlowSyncs) {
  start_cluster(5);
  degrade_node(4, {.disk_slowdown = 1.0s / HardwareProfile{}.sync_latency});
  wait_for_adaptation();
  const MachineIndex coordinator = cluster_->find_coordinator().value();
  ASSERT_NE(coordinator, 4U);
  for (const MachineIndex index : {coordinator, (coordinator + 1) % 4}) get_simulator().get_machine(index).kill();
  const Duration loss_time = get_simulator().get_time();
  const auto has_new_commit = [&] {
    const ViewPointer view = cluster_->get_newest_view();
    return view->get_size() == 3 && cluster_->get_acknowledged_step() > view->get_base_step();
  };
  ASSERT_TRUE(get_simulator().run_until(has_new_commit, 5min));
  const double pause_seconds = to_seconds(get_simulator().get_time() - loss_time);
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(pause_seconds, 10), "pause_seconds");
}

TEST_F(DegradedClusterTest, DegradedNodeReplacesAVoterWithAFailingDisk) {
  start_cluster(4);
  degrade_node(3, {.disk_slowdown = 400});
  wait_for_adaptation();
  ASSERT_TRUE(get_member(3).is_degraded());
  get_simulator().get_machine(1).get_volume().is_failing = true;
  const Step step = cluster_->get_acknowledged_step() + 20;
  EXPECT_TRUE(get_simulator().run_until([&] { return cluster_->get_acknowledged_step() >= step; }, 60s));
}

TEST_F(DegradedClusterTest, RepairedNodeGetsItsWorkBack) {
  start_cluster(6);
  const Epoch first_epoch = get_epoch();
  const double healthy_share = measure_task_share(2, 10);
  const auto repair_node = degrade_node(2, {.disk_slowdown = 400});
  get_simulator().run_for(20s);
  EXPECT_TRUE(get_member(2).is_degraded());
  const auto redundancy = SimulatedCluster::find_node(get_simulator().get_machine(0))->get_storage().get_redundancy();
  EXPECT_EQ(redundancy.value().min_copies, 3U);
  EXPECT_EQ(redundancy.value().min_failure_domains, 3U);
  repair_node();
  get_simulator().run_for(40s);
  EXPECT_FALSE(get_member(2).is_degraded());
  EXPECT_GT(measure_task_share(2, 10), 0.8 * healthy_share);
  EXPECT_EQ(get_epoch(), first_epoch + 2);
}

TEST_F(DegradedClusterTest, StallingNodeLosesItsWorkWithinSecondsAndGetsItBackWithoutAnEpoch) {
  has_reductions_ = true;
  start_cluster(8);
  const Epoch first_epoch = get_epoch();
  const MachineIndex index = cluster_->find_coordinator() == 5U ? 6 : 5;
  const double healthy_share = measure_task_share(index, 10);
  const auto repair_node = degrade_node(index, build_random_freezes(0.3, 10ms, 200ms));
  get_simulator().run_for(6s);
  EXPECT_EQ(measure_task_share(index, 200), 0);
  repair_node();
  get_simulator().run_for(20s);
  EXPECT_GT(measure_task_share(index, 10), 0.8 * healthy_share);
  EXPECT_EQ(get_epoch(), first_epoch);
}

TEST_F(DegradedClusterTest, StallingRootLosesItsRoleWithinSeconds) {
  has_reductions_ = true;
  start_cluster(8);
  const Epoch first_epoch = get_epoch();
  const auto repair_node = degrade_node(0, build_random_freezes(0.3, 10ms, 200ms));
  get_simulator().run_for(6s);
  EXPECT_TRUE(get_member(0).is_degraded());
  get_simulator().run_for(20s);
  EXPECT_EQ(get_epoch(), first_epoch + 1);
  repair_node();
  get_simulator().run_for(40s);
  EXPECT_GT(measure_task_share(0, 10), 0.1);
  EXPECT_EQ(get_epoch(), first_epoch + 2);
}

TEST_F(DegradedClusterTest, NodeThatAgainStallsNoMoreThanTheOthersIsReadmitted) {
  has_reductions_ = true;
  start_cluster(6);
  const Degradation ordinary_stalls = build_random_freezes(0.04, 5ms, 10ms);
  for (MachineIndex index = 1; index < 6; ++index) degrade_node(index, ordinary_stalls);
  const auto repair_node = degrade_node(0, build_random_freezes(0.6, 10ms, 200ms));
  ASSERT_TRUE(wait_for_degraded_member());
  ASSERT_TRUE(get_member(0).is_degraded());
  repair_node();
  degrade_node(0, ordinary_stalls);
  EXPECT_TRUE(get_simulator().run_until([&] { return !get_member(0).is_degraded(); }, 20s));
  get_simulator().run_for(15s);
  EXPECT_GT(measure_task_share(0, 20), 0.1);
}

TEST_F(DegradedClusterTest, RepairedNodeIsReadmittedAlthoughTheNextNodeStalls) {
  has_reductions_ = true;
  start_cluster(9);
  const auto repair_node = degrade_node(5, {.link_delay = 150ms});
  ASSERT_TRUE(wait_for_degraded_member());
  degrade_node(7, build_random_freezes(0.3, 10ms, 200ms));
  get_simulator().run_for(10s);
  ASSERT_TRUE(get_member(5).is_degraded());
  ASSERT_FALSE(get_member(7).is_degraded());
  repair_node();
  EXPECT_TRUE(get_simulator().run_until([&] { return !get_member(5).is_degraded(); }, 15s));
}

TEST_F(DegradedClusterTest, NewRootDoesNotWaitForAHandoverThatHasEnded) {
  start_cluster(6, 12);
  const auto repair_node = degrade_node(4, {.run_time = 3ms, .freeze_time = 30ms});
  ASSERT_TRUE(wait_for_degraded_member());
  run_steps(15);
  repair_node();
  get_simulator().get_machine(0).kill();
  run_steps(1);
  ASSERT_TRUE(get_member(4).is_degraded());
  EXPECT_TRUE(get_simulator().run_until([&] { return !get_member(4).is_degraded(); }, 20s));
}

TEST_F(DegradedClusterTest, SlowdownOfAllNodesExcludesNone) {
  start_cluster(6);
  const Epoch first_epoch = get_epoch();
  for (const Degradation& degradation : {Degradation{.disk_slowdown = 400}, Degradation{.wire_slowdown = 2000},
                                         Degradation{.run_time = 3ms, .freeze_time = 12ms}}) {
    std::vector<std::function<void()>> repairs;
    for (MachineIndex index = 0; index < 6; ++index) repairs.push_back(degrade_node(index, degradation));
    wait_for_adaptation();
    for (const auto& repair_node : repairs) repair_node();
  }
  EXPECT_EQ(get_epoch(), first_epoch);
}

TEST_F(DegradedClusterTest, OnlyNodeOfTheThirdFailureDomainStaysActive) {
  start_cluster(5, 0.5, 2);
  degrade_node(4, {.disk_slowdown = 400});
  wait_for_adaptation();
  EXPECT_TRUE(get_member(4).is_active());
}

}  // namespace
}  // namespace nudge
