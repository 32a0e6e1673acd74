// A run that has lost all copies of a record computes its steps again.
#include <gmock/gmock.h>

#include "archive/offline_reader.h"
#include "recovery/recomputation.h"
#include "simulator/checkers/archive_checker.h"
#include "simulator/degradation.h"
#include "simulator/intercepted_application.h"
#include "simulator/testing/recomputation_fixture.h"
#include "simulator/volume_reader.h"

namespace nudge {

using namespace std::chrono_literals;

void RecomputationTest::check_different_result(Step first_different_step) {
  const Step last_step = first_different_step + 2;
  lose_records(last_step);
  const auto other = stencil::create_application(
      stencil::parse_workload("seed = 99\nmesh = {patches_per_node = 4, patch_cells = 4, fields = 1}\n"
                              "cost = {min_ms = 10.0, max_ms = 20.0}"),
      9);
  struct Replacement final : ClusterObserver {
    void on_node_start(Machine& /*machine*/, NodeEnvironment& environment) override { environment.application = other; }
    const Application* other = nullptr;
  } replacement;
  const InterceptedApplication changing(*application_, [&](const Application& inner, TaskContext& task) {
    (task.get_stage().step < first_different_step ? inner : *other).run_task(task);
  });
  replacement.other = first_different_step == Step{1} ? other.get() : &changing;
  get_cluster().add_observer(replacement);
  ASSERT_TRUE(wait_for_reason("differs from its commit"));
  get_simulator().run_for(10s);
  EXPECT_THAT(get_cluster().find_failure_reason(),
              testing::HasSubstr(fmt::format("step {} was computed again and differs", first_different_step)));
  DiskSet set;
  for (MachineIndex index = 0; index < 9; ++index)
    set.add_volume(index, get_simulator().get_machine(index).get_volume());
  for (std::uint64_t step = 1; step <= last_step.value; ++step) {
    OfflineReader reader(set.get_disks());
    for (std::size_t index = 0; index < 9; ++index) {
      for (const RecordSummary& record : reader.list_intact_records(index, {step}))
        EXPECT_EQ(record.hash, expected_.steps.at({step}).patch_hashes.at(record.patch));
    }
  }
  run_.reset();
}

namespace {

TEST_F(RecomputationTest, RestoresEverySavedStepFromTheInitialStateAfterAMinute) {
  lose_records({20});
  erase_lost_disks();
  const Duration loss_time = get_simulator().get_time();
  ASSERT_TRUE(wait_for_reason("After 60 s, it computes the step again"));
  EXPECT_EQ(wait_for_source_step(), Step{0});
  EXPECT_NEAR(to_seconds(get_simulator().get_time() - loss_time), 67, 7);
  EXPECT_TRUE(wait_for_reason("step 10 of 20 is verified and stored"));
  EXPECT_EQ(get_status().committed_step, Step{20});
  run_->run_until_finished();
}

TEST_F(RecomputationTest, SeparateRunCommitsNoStepThatDiffersFromTheHistoryOfItsSource) {
  std::vector<CommitRecord> history;
  for (const auto& [step, expected] : compute_expected_run(*application_, Step{40}, 10).steps)
    history.push_back(expected.commit);
  ++history.at(2).digest.low;
  options_.cluster.node.control.check_commit = std::bind_front(compare_with_history, history);
  run_to_step({25});
  const MachineIndex coordinator = get_cluster().find_coordinator().value();
  for (const MachineIndex index : {MachineIndex{0}, coordinator}) get_simulator().get_machine(index).kill();
  EXPECT_TRUE(wait_for_reason("step 30 was computed again and differs from its commit"));
  get_simulator().run_for(10s);
  EXPECT_LT(get_cluster().get_acknowledged_step(), Step{30});
}

/// The calls of the next steps wait for their witnesses, and longer on the node with the delay.
TEST_F(RecomputationTest, AnnouncedCallsAfterItMakeNoCpuSlow) {
  application_ = stencil::create_application(
      stencil::parse_workload("mesh = {patches_per_node = 32, patch_cells = 4, fields = 1}\n"
                              "cost = {min_ms = 3.0, max_ms = 3.0}"),
      9);
  lose_records({3});
  erase_lost_disks();
  degrade_machine(get_simulator(), *get_cluster().list_running_machines().back(), {.link_delay = 15ms});
  const auto has_slow_cpu = [&] {
    return std::ranges::count(get_cluster().get_newest_view()->get_members(), Resource::kCpu, &Member::slow_resource) >
           0;
  };
  ASSERT_TRUE(get_simulator().run_until(
      [&] { return has_slow_cpu() || get_cluster().get_acknowledged_step() >= Step{14}; }, 3min));
  EXPECT_FALSE(has_slow_cpu());
}

TEST_F(RecomputationTest, StartsFromTheNewestArchivedStep) {
  options_.cluster.machine.has_archive = true;
  get_settings().keep_every = 8;
  lose_records({22});
  erase_lost_disks();
  EXPECT_EQ(wait_for_source_step(), Step{16});
  run_->run_until_finished();
}

TEST_F(RecomputationTest, StopCompletesItSoThatTheLastStepIsArchived) {
  options_.cluster.machine.has_archive = true;
  get_settings().keep_last = 2;
  lose_records({20});
  erase_lost_disks();
  ASSERT_EQ(wait_for_source_step(), Step{0});
  const Step last_step = get_cluster().get_acknowledged_step();
  SimulatedCluster::find_node(*get_cluster().list_running_machines()[0])->get_control().request_stop("stop");
  get_simulator().run_for(120s);
  EXPECT_EQ(get_cluster().find_failure_reason(), "");
  EXPECT_EQ(get_cluster().get_acknowledged_step(), last_step);
  VolumeReader archive(get_simulator().get_archive());
  EXPECT_NO_THROW(check_stored_step({&archive}, expected_, last_step));
}

TEST_F(RecomputationTest, StopDuringThePauseBeforeItArchivesTheLastStep) {
  options_.cluster.machine.has_archive = true;
  get_settings().keep_last = 2;
  lose_records({20});
  erase_lost_disks();
  ASSERT_TRUE(wait_for_reason("After 60 s, it computes the step again"));
  const Step last_step = get_cluster().get_acknowledged_step();
  SimulatedCluster::find_node(*get_cluster().list_running_machines()[0])->get_control().request_stop("stop");
  get_simulator().run_for(240s);
  EXPECT_EQ(get_cluster().get_acknowledged_step(), last_step);
  EXPECT_EQ(get_cluster().find_failure_reason(), "");
  VolumeReader archive(get_simulator().get_archive());
  EXPECT_NO_THROW(check_stored_step({&archive}, expected_, last_step));
}

TEST_F(RecomputationTest, ReplacesRecordsOfWhichEveryCopyIsCorrupt) {
  get_settings().keep_last = 1;
  run_to_step({20});
  for (Machine* machine : get_cluster().list_running_machines()) {
    machine->kill();
    run_->record_data_loss(*machine);
    for (auto& [name, file] : machine->get_volume().files) {
      if (!is_segment_name(name)) continue;
      for (std::uint64_t offset = file.get_size_bytes() / 2; offset < file.get_size_bytes(); offset += 700)
        file.corrupt_byte(offset);
    }
  }
  for (MachineIndex index = 0; index < 9; ++index) get_simulator().get_machine(index).restart();
  EXPECT_LT(wait_for_source_step(), Step{20});
  run_->run_until_finished();
}

TEST_F(RecomputationTest, UsesTheCopiesIfTheyReturn) {
  lose_records({30});
  ASSERT_EQ(wait_for_source_step(), Step{0});
  run_->run_for(200ms);
  for (Machine* machine : lost_machines_) get_cluster().start_node(*machine);
  Step verified_step;
  while (find_recomputation(get_cluster())) {
    for (Machine* machine : get_cluster().list_running_machines()) {
      const RecoveryPoint& point = SimulatedCluster::find_node(*machine)->get_control().get_recovery_point();
      verified_step = std::max(verified_step, point.checkpoint.step);
    }
    run_->run_for(100ms);
  }
  EXPECT_LT(verified_step, Step{25});
  run_->run_until_finished();
}

TEST_F(RecomputationTest, DifferentResultFailsTheRunAndIsNeverStored) { check_different_result({1}); }

TEST_F(RecomputationTest, DifferentResultIsNotStoredWithTheVerifiedStepsBeforeIt) {
  // A later step is then computed before the checkpoint of its predecessor is logged.
  options_.cluster.simulator.profile.sync_latency = 100ms;
  check_different_result({4});
}

}  // namespace
}  // namespace nudge
