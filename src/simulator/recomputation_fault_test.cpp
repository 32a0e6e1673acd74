// Further faults and commands before and during a recomputation.
#include <gmock/gmock.h>

#include "simulator/intercepted_application.h"
#include "simulator/testing/recomputation_fixture.h"
#include "storage/segment_format.h"
#include "supervisor/restart_policy.h"

namespace nudge {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;
using testing::Not;

TEST(RejoinGate, OpensWhenARecomputationBeginsOrAdvances) {
  const auto may_rejoin = [](std::optional<Step> first_step, std::optional<Step> later_step) {
    RejoinGate gate;
    RunStatus status{.state = RunState::kRunning, .committed_step = {50}, .recomputed_step = first_step};
    EXPECT_FALSE(gate.may_rejoin({&status, 1}));
    status.recomputed_step = later_step;
    return gate.may_rejoin({&status, 1});
  };
  EXPECT_FALSE(may_rejoin(Step{3}, Step{3}));
  EXPECT_TRUE(may_rejoin(Step{3}, Step{4}));
  EXPECT_TRUE(may_rejoin(std::nullopt, Step{0}));
}

TEST_F(RecomputationTest, AllNodesRestartTogetherAndPromptly) {
  options_.cluster.node_count = 60;
  options_.cluster.node.recovery_timeouts.recomputation_delay = 5s;
  get_settings().keep_last = 2;
  lose_records({10});
  ASSERT_TRUE(wait_for_reason("After 5 s, it computes the step again"));
  ASSERT_TRUE(get_simulator().run_until([&] { return get_cluster().list_running_machines().size() < 57; }, 60s));
  const Epoch epoch = get_cluster().get_newest_view()->get_epoch();
  const Duration rewind_time = get_simulator().get_time();
  ASSERT_EQ(wait_for_source_step(), Step{0});
  EXPECT_LT(get_simulator().get_time() - rewind_time, 5s);
  EXPECT_EQ(get_cluster().get_newest_view()->get_epoch(), epoch + 1);
  EXPECT_EQ(get_cluster().get_newest_view()->get_size(), 57);
  run_->run_until_finished();
}

TEST_F(RecomputationTest, NodesThatWaitForTheirRestartingPeersDoNotAskForRecover) {
  run_to_step({5});
  for (MachineIndex index = 0; index < 9; ++index) get_simulator().get_machine(index).kill();
  get_simulator().get_machine(0).restart();
  get_simulator().run_for(8s);
  EXPECT_THAT(get_status().reason, Not(HasSubstr("nudge recover")));
  EXPECT_TRUE(wait_for_reason("nudge recover"));
}

TEST_F(RecomputationTest, LossesMakeOnlyTheNextStepsSuspect) {
  options_.cluster.node_count = 12;
  get_settings() = {.final_step = {200}, .keep_last = 1};
  lose_records({150});
  ASSERT_EQ(wait_for_source_step(), Step{0});
  // Some patch loses two owners.
  for (int loss_count = 0; loss_count < 5; ++loss_count) {
    get_cluster().list_running_machines().back()->kill();
    ASSERT_TRUE(wait_for_checkpoint(get_checkpoint_step() + 5));
  }
  const auto count_announcements = [&] {
    std::uint64_t count = 0;
    for (const MachineTraffic& traffic : get_cluster().list_traffic())
      count += traffic[static_cast<std::size_t>(Protocol::kDeadlock)].sent_message_count;
    return count;
  };
  ASSERT_TRUE(wait_for_checkpoint({60}));
  const std::uint64_t former_count = count_announcements();
  ASSERT_TRUE(wait_for_checkpoint({120}));
  EXPECT_LT(count_announcements() - former_count, 120);
}

TEST_F(RecomputationTest, DrainsHandOverTheVerifiedStep) {
  options_.cluster.node_count = 12;
  get_settings() = {.final_step = {2000}, .commit_interval = 200, .keep_last = 1};
  lose_records({1000});
  erase_lost_disks();
  ASSERT_EQ(wait_for_source_step(), Step{0});
  ASSERT_TRUE(wait_for_checkpoint({200}));
  for (Machine* machine : get_cluster().list_running_machines()) machine->set_task_slowdown(100);
  while (get_cluster().list_running_machines().size() > 3) {
    const Machine& machine = *get_cluster().list_running_machines().back();
    ControlPlane& control = SimulatedCluster::find_node(machine)->get_control();
    control.request_drain(control.get_disk_id());
    ASSERT_TRUE(get_simulator().run_until([&] { return machine.get_exit_status().has_value(); }, 60s));
  }
  resume_run();
  get_simulator().run_for(50s);
  EXPECT_THAT(get_status().reason, HasSubstr("step 200 of 1000 is verified"));
}

TEST_F(RecomputationTest, ResumeWhoseFinalStepIsTheLastCommitCompletesIt) {
  get_settings().keep_last = 1;
  lose_records({30});
  ASSERT_EQ(wait_for_source_step(), Step{0});
  ASSERT_TRUE(wait_for_checkpoint({5}));
  const Step last_step = get_cluster().get_acknowledged_step();
  get_cluster().get_options().node.control.settings.final_step = last_step;
  resume_run();
  ASSERT_TRUE(get_simulator().run_until([&] { return get_status().state == RunState::kFinished; }, 120s));
  DiskSet set;
  for (Machine* machine : get_cluster().list_running_machines())
    set.add_volume(machine->get_index(), machine->get_volume());
  EXPECT_EQ(DiskInspector(get_cluster(), expected_).find_shortage(set, {last_step}, kReplicaCount), "");
}

TEST_F(RecomputationTest, ResumeDiscardsTheCheckpointsOfAWrongAttempt) {
  options_.cluster.node.max_checkpoint_interval = 3;
  get_settings() = {.final_step = {45}, .commit_interval = 9, .keep_last = 1};
  lose_records({36});
  ASSERT_TRUE(wait_for_reason("After 60 s, it computes the step again"));
  const auto other = stencil::create_application(
      stencil::parse_workload("seed = 99\nmesh = {patches_per_node = 4, patch_cells = 4, fields = 1}\n"
                              "cost = {min_ms = 10.0, max_ms = 20.0}"),
      9);
  bool is_wrong = true;
  const InterceptedApplication changing(*application_, [&](const Application& inner, TaskContext& task) {
    (is_wrong && task.get_stage().step == Step{10} ? *other : inner).run_task(task);
  });
  struct Replacement final : ClusterObserver {
    void on_node_start(Machine& /*machine*/, NodeEnvironment& environment) override { environment.application = other; }
    const Application* other = nullptr;
  } replacement;
  replacement.other = &changing;
  get_cluster().add_observer(replacement);
  ASSERT_TRUE(wait_for_reason("differs from its commit"));
  get_simulator().run_for(5s);
  is_wrong = false;
  resume_run();
  EXPECT_TRUE(wait_for_reason("step 9 of 36 is verified"));
  ASSERT_TRUE(wait_for_checkpoint({15}));
  get_cluster().list_running_machines().back()->restart();
  EXPECT_TRUE(get_simulator().run_until([&] { return get_cluster().get_acknowledged_step() == Step{45}; }, 50s))
      << get_cluster().describe_nodes();
  run_.reset();
}

TEST_F(RecomputationTest, WriterWithoutItsUnchangedChunksStartsIt) {
  application_ = stencil::create_application(
      stencil::parse_workload("mesh = {patches_per_node = 1, patch_cells = 4, fields = 1}\n"
                              "cost = {min_ms = 50.0, max_ms = 60.0}\npayload = {patch_fraction = 1, size_kib = 128}"),
      9);
  options_.cluster.node.policy = "none";
  // Records without their unchanged chunks are then under way at any time.
  options_.cluster.simulator.profile.sync_latency = 100ms;
  run_to_step({10});
  for (Machine* machine : get_cluster().list_running_machines()) {
    run_->record_data_loss(*machine);
    for (auto& [name, file] : machine->get_volume().files) {
      if (is_segment_name(name) && file.get_size_bytes() > 30000) file.corrupt_byte(30000);
    }
  }
  // Its partners open new segments, without a recovery from records.
  Node& node = *SimulatedCluster::find_node(get_simulator().get_machine(8));
  node.get_control().request_slow_resources(node.get_messenger().get_epoch(),
                                            {{node.get_messenger().get_self(), Resource::kDisk}});
  ASSERT_TRUE(wait_for_reason("unchanged chunks"));
  EXPECT_EQ(wait_for_source_step(), Step{0});
  EXPECT_TRUE(get_simulator().run_until([&] { return get_cluster().get_acknowledged_step() == Step{40}; }, 120s));
}

TEST_F(RecomputationTest, UnmountedArchiveIsNotEmpty) {
  options_.cluster.machine.has_archive = true;
  get_settings().keep_last = 1;
  get_settings().keep_every = 8;
  lose_records({30});
  erase_lost_disks();
  ASSERT_TRUE(wait_for_reason("After 60 s, it computes the step again"));
  const std::vector<Machine*> machines = get_cluster().list_running_machines();
  for (Machine* machine : machines) machine->set_mount_state(MountState::kUnmounted);
  get_simulator().run_for(200s);
  EXPECT_THAT(get_status().reason, HasSubstr("needs the archived step"));
  // This claims the mount point.
  resume_run();
  get_simulator().run_for(200s);
  EXPECT_THAT(get_status().reason, HasSubstr("needs the archived step"));
  for (Machine* machine : machines) machine->set_mount_state(MountState::kMounted);
  EXPECT_EQ(wait_for_source_step(), Step{24});
}

}  // namespace
}  // namespace nudge
