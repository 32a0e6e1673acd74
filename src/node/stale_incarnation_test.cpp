// A node that has missed an epoch, a checkpoint or the end of its invocation must not act on what it still holds.
#include <gtest/gtest.h>

#include "graph/testing/ring_application.h"
#include "membership/messages.h"
#include "membership/testing/control_cluster.h"
#include "simulator/simulated_cluster.h"

namespace nudge {
namespace {

using namespace std::chrono_literals;

/// Independent patches. Only kSlowStep writes block 1 and has a reduction, which no task awaits and patch 0 delays.
class LateReductionApplication final : public Application {
 public:
  static constexpr Step kSlowStep{10};

  [[nodiscard]] std::map<std::string, std::string> get_configuration() const override { return {}; }
  [[nodiscard]] std::uint64_t get_step_count() const override { return 14; }
  [[nodiscard]] std::string get_kernel_name(std::uint32_t /*kernel*/) const override { return "increment"; }
  [[nodiscard]] std::uint64_t get_initial_patch_count() const override { return 20; }
  [[nodiscard]] PatchId get_initial_patch_id(std::uint64_t index) const override { return {index}; }
  void initialize_patch(PatchEditor& patch) const override {
    patch.resize_block(0, sizeof(std::uint64_t), Lifetime::kPersistent);
    patch.resize_block(1, 256 << 10, Lifetime::kPersistent);
  }
  void build_stage(const StageInfo& stage, StageBuilder& builder) const override {
    builder.add_task(0).writes(0);
    if (stage.step == kSlowStep) builder.writes(1).contributes(0, ReductionOperator::kSum, Lifetime::kPersistent);
  }
  void run_task(TaskContext& task) const override {
    ++view_as<std::uint64_t>(task.write_block(0)).front();
    const StageInfo& stage = task.get_stage();
    if (stage.step != kSlowStep) return;
    std::ranges::fill(view_as<std::uint64_t>(task.write_block(1)), stage.patch.value + 1);
    task.contribute(0, std::array{1.0});
    if (stage.patch == PatchId{0}) charge_simulated_time(4500ms);
  }
  void finish_stage(StageOutcome& outcome) const override { outcome.end_step(); }
};

class StaleIncarnationTest : public testing::Test {
 protected:
  void start_cluster(const Application& application, const RunSettings& settings) {
    ClusterOptions options{.node_count = 5, .link_delay = 5ms};
    options.node.control.settings = settings;
    options.node.max_checkpoint_interval = 10;
    options.node.policy = "none";
    cluster_.emplace(application, options).start_nodes();
    ASSERT_TRUE(wait_for_member_count(5));
  }
  SimulatedCluster& get_cluster() { return cluster_.value(); }
  Simulator& get_simulator() { return get_cluster().get_simulator(); }
  Machine& get_machine(MachineIndex index) { return get_simulator().get_machine(index); }
  ControlPlane& get_control(MachineIndex index) {
    return SimulatedCluster::find_node(get_machine(index))->get_control();
  }
  bool wait_for_step(Step step) {
    return get_simulator().run_until([&] { return get_cluster().get_acknowledged_step() >= step; }, 120s);
  }
  bool wait_for_member_count(Rank count) {
    const ViewPointer& view = get_cluster().get_newest_view();
    return get_simulator().run_until([&] { return view && view->get_size() == count; }, 60s);
  }
  Step get_checkpoint_step() { return get_control(0).get_recovery_point().checkpoint.step; }

  /// Ends machines 0 to 3, continues the paused machine 4, and starts the others again.
  void resume_beside_stale_node() {
    for (MachineIndex index = 0; index < 4; ++index) get_machine(index).kill();
    get_machine(4).resume();
    get_simulator().run_for(10s);
    for (MachineIndex index = 0; index < 4; ++index) get_cluster().start_node(get_machine(index));
  }

  RingApplication ring_{{.pair_count = 20}};
  LateReductionApplication late_reduction_;
  std::optional<SimulatedCluster> cluster_;
};

TEST_F(StaleIncarnationTest, NodeThatAnOldJoinRequestAdmitsAgainRestarts) {
  start_cluster(ring_, {.final_step = {1'000'000}});
  ASSERT_TRUE(wait_for_step({3}));
  const MachineIndex coordinator = get_cluster().find_coordinator().value();
  Machine& machine = get_machine(coordinator == 4 ? 3 : 4);
  const View view = *get_cluster().get_newest_view();
  Member member = *std::ranges::find(view.get_members(), machine.get_name(), &Member::name);
  member.admission_epoch = {};
  get_simulator().get_fabric().partition({machine.get_index()});
  ASSERT_TRUE(wait_for_member_count(4));

  // The known epoch passes the check of the evicting coordinator, which a successor would not make.
  const JoinRequest join{.member = member, .known_epoch = get_cluster().get_newest_view()->get_epoch()};
  const NodeId coordinator_id = get_machine(coordinator).get_platform().process.get_node_id();
  for (const Machine* sender : get_cluster().list_running_machines()) {
    if (sender == &machine) continue;
    SimulatedCluster::find_node(*sender)->get_messenger().send(coordinator_id,
                                                               RequestBatch{{{.origin = member.id, .join = join}}});
  }
  ASSERT_TRUE(wait_for_member_count(5));
  get_simulator().get_fabric().heal_partition();
  EXPECT_TRUE(wait_for_step(get_cluster().get_acknowledged_step() + 20)) << get_cluster().describe_nodes();
  EXPECT_EQ(machine.get_incarnation_count(), 2U);
}

TEST_F(StaleIncarnationTest, NodeThatMissedACheckpointDoesNotFailAResume) {
  start_cluster(ring_, {.final_step = {300}, .commit_interval = 300});
  ASSERT_TRUE(get_simulator().run_until([&] { return get_checkpoint_step() >= Step{10}; }, 60s));
  get_machine(4).pause();
  ASSERT_TRUE(get_simulator().run_until([&] { return get_checkpoint_step() >= Step{60}; }, 60s));
  resume_beside_stale_node();
  EXPECT_TRUE(wait_for_step({300})) << get_cluster().describe_nodes();
  EXPECT_EQ(get_machine(4).get_incarnation_count(), 2U);
}

TEST_F(StaleIncarnationTest, NodeThatMissedAStopDoesNotEndAResume) {
  start_cluster(ring_, {.final_step = {1'000'000}});
  ASSERT_TRUE(wait_for_step({3}));
  get_machine(4).pause();
  get_control(0).request_stop("a client requested a stop");
  ASSERT_TRUE(get_simulator().run_until([&] { return get_control(0).get_status().state == RunState::kFinished; }, 60s));
  resume_beside_stale_node();
  EXPECT_TRUE(wait_for_step(get_cluster().get_acknowledged_step() + 5)) << get_cluster().describe_nodes();
}

TEST(StaleIncarnation, NodesThatMissedAStopDoNotSupplyTheSettingsOfAResume) {
  // The random node ids decide which node is the root at first.
  for (std::uint64_t seed = 0; seed < 8; ++seed) {
    SCOPED_TRACE(seed);
    ControlCluster cluster({.node_count = 5, .seed = seed, .seed_count = 2});
    cluster.get_node_options().settings.keep_last = 2;
    cluster.start_all_nodes();
    ASSERT_TRUE(cluster.wait_until_running(5));
    for (const MachineIndex index : {0, 1}) cluster.get_machine(index).pause();
    cluster.get_simulator().run_for(20s);
    cluster.get_node(2)->get_control().request_stop("a client requested a stop");
    cluster.get_simulator().run_for(2s);
    ASSERT_EQ(cluster.get_status(2).state, RunState::kFinished);
    for (const MachineIndex index : {2, 3, 4}) cluster.get_machine(index).kill();
    for (const MachineIndex index : {0, 1}) cluster.get_machine(index).resume();
    cluster.get_simulator().run_for(5s);
    cluster.get_node_options().settings.keep_last = 0;
    cluster.start_nodes({2, 3, 4});
    ASSERT_TRUE(cluster.wait_until_running(5));
    EXPECT_EQ(cluster.get_node(2)->get_control().get_settings().keep_last, 0U);
  }
}

TEST_F(StaleIncarnationTest, EvictedNodeSurvivesTheCommitsOfAFinishedRun) {
  start_cluster(late_reduction_, {.final_step = {14}});
  ASSERT_TRUE(wait_for_step(LateReductionApplication::kSlowStep - 1));
  get_simulator().run_for(300ms);
  get_machine(3).pause();
  ASSERT_TRUE(wait_for_step({14}));
  get_machine(3).resume();
  get_simulator().run_for(20s);
  EXPECT_EQ(get_machine(3).get_incarnation_count(), 2U);
  EXPECT_EQ(get_control(3).get_status().state, RunState::kFinished);
}

}  // namespace
}  // namespace nudge
