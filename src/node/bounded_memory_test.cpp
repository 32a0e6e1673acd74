// Checkpoints and spilled messages on simulated clusters.
#include <gtest/gtest.h>

#include "graph/testing/ring_application.h"
#include "platform/spill_files.h"
#include "simulator/simulation_run.h"
#include "storage/segment_format.h"

namespace nudge {
namespace {

using namespace std::chrono_literals;

/// 60 steps with commits at 40 and 60, under all checkers.
class DistantCommitRun {
 public:
  explicit DistantCommitRun(const SimulationOptions& options)
      : application_({.seed = options.cluster.simulator.seed, .pair_count = 20, .step_count = 60}),
        expected_(compute_expected_run(application_, {60}, 40)),
        run_(application_, options) {
    run_.add_checkers(expected_);
    run_.start();
  }

  static SimulationOptions create_options(std::uint64_t seed) {
    SimulationOptions options;
    options.cluster.simulator.seed = seed;
    options.cluster.node_count = 7;
    options.cluster.node.control.settings = {.final_step = {60}, .commit_interval = 40};
    options.cluster.node.max_checkpoint_interval = 6;
    return options;
  }

  Simulator& get_simulator() { return run_.get_cluster().get_simulator(); }

  bool wait_for_checkpoint(Step step) {
    const auto has_checkpoint = [&] {
      Node* node = SimulatedCluster::find_node(get_simulator().get_machine(0));
      return node != nullptr && node->get_control().get_recovery_point().checkpoint.step >= step;
    };
    return get_simulator().run_until(has_checkpoint, 60s);
  }

  bool wait_for_computed_step(Step step) {
    const auto is_computed = [&] {
      Node* node = SimulatedCluster::find_node(get_simulator().get_machine(0));
      return node != nullptr && node->get_counters().computed_step >= step;
    };
    return get_simulator().run_until(is_computed, 60s);
  }

  /// Returns how many files it has deleted.
  std::size_t delete_files(std::string_view extension) {
    std::size_t file_count = 0;
    for (Machine* machine : run_.get_cluster().list_running_machines()) {
      file_count +=
          std::erase_if(machine->get_volume().files, [&](const auto& file) { return file.first.ends_with(extension); });
    }
    return file_count;
  }

  /// Returns true if machine 0 finishes the run without a restart.
  bool finish_without_last_machine() {
    const auto get_first_id = [&] { return get_simulator().get_machine(0).get_platform().process.get_node_id(); };
    const NodeId former_id = get_first_id();
    get_simulator().get_machine(6).kill();
    finish_run();
    return get_first_id() == former_id;
  }

  std::uint64_t count_routed_bytes() {
    std::uint64_t size_bytes = 0;
    for (const MachineTraffic& traffic : run_.get_cluster().list_traffic())
      size_bytes += traffic.at(static_cast<std::size_t>(Protocol::kRouting)).sent_bytes;
    return size_bytes;
  }

  void finish_run() {
    EXPECT_NO_THROW(run_.run_until_finished());
    EXPECT_EQ(run_.get_cluster().get_acknowledged_step(), Step{60});
  }

 private:
  RingApplication application_;
  ExpectedRun expected_;
  SimulationRun run_;
};

TEST(StoredSteps, CheckpointsDivideEachCommitIntervalEvenly) {
  const StoredSteps steps({.final_step = {25}, .commit_interval = 11}, 5);
  std::vector<std::uint64_t> stored_steps;
  for (Step step; step < Step{25}; step = steps.find_next(step)) {
    EXPECT_EQ(steps.find_previous(steps.find_next(step)), step);
    EXPECT_EQ(steps.is_checkpoint(step), step.value % 11 != 0);
    stored_steps.push_back(steps.find_next(step).value);
  }
  EXPECT_EQ(stored_steps, (std::vector<std::uint64_t>{4, 8, 11, 15, 19, 22, 25}));
}

TEST(Checkpoint, SurvivorsContinueAndNoCheckpointOutlastsTheCommit) {
  DistantCommitRun run(DistantCommitRun::create_options(1));
  ASSERT_TRUE(run.wait_for_checkpoint({12}));
  EXPECT_TRUE(run.finish_without_last_machine());
  run.get_simulator().run_for(1s);
  for (const auto& [name, file] : run.get_simulator().get_machine(0).get_volume().files) {
    if (!is_segment_name(name)) continue;
    EXPECT_EQ(decode_batch_header({file.read(0, kBatchHeaderBytes)}).value().location.step.value % 20, 0);
  }
}

TEST(Checkpoint, RunFallsBackToTheLastCommitIfAllCopiesAreLost) {
  DistantCommitRun run(DistantCommitRun::create_options(2));
  ASSERT_TRUE(run.wait_for_checkpoint({12}));
  ASSERT_GT(run.delete_files(".segment"), 0);
  EXPECT_FALSE(run.finish_without_last_machine());
}

TEST(SpilledMessages, SurvivorRestartsOnlyIfItsFilesAreLost) {
  for (const bool loses_files : {false, true}) {
    SimulationOptions options = DistantCommitRun::create_options(3);
    options.cluster.node.resident_traffic_bytes = 4096;
    options.cluster.node.max_checkpoint_interval = 40;
    DistantCommitRun run(options);
    ASSERT_TRUE(run.wait_for_computed_step({30}));
    EXPECT_TRUE(!loses_files || run.delete_files(kScratchExtension) > 0);
    EXPECT_EQ(run.finish_without_last_machine(), !loses_files);
  }
}

TEST(SpilledMessages, ShortReadErrorsRestartNoNode) {
  SimulationOptions options = DistantCommitRun::create_options(3);
  options.cluster.node.resident_traffic_bytes = 4096;
  options.cluster.node.max_checkpoint_interval = 40;
  DistantCommitRun run(options);
  ASSERT_TRUE(run.wait_for_computed_step({30}));
  Volume& volume = run.get_simulator().get_machine(0).get_volume();
  volume.intercept_read = [](const std::string&, std::uint64_t) {
    return std::make_error_code(std::errc::too_many_files_open);
  };
  run.get_simulator().schedule(3s, [&] { volume.intercept_read = nullptr; });
  EXPECT_TRUE(run.finish_without_last_machine());
}

TEST(SpilledMessages, OneUnwritableFileDoesNotFailTheDisk) {
  DistantCommitRun run(DistantCommitRun::create_options(3));
  ASSERT_TRUE(run.wait_for_computed_step({1}));
  Machine& machine = run.get_simulator().get_machine(0);
  machine.get_volume().intercept_write = [](const std::string& name, std::uint64_t, BufferChain&) {
    return name.starts_with("messages-0.") ? std::make_error_code(std::errc::io_error) : std::error_code();
  };
  const Platform platform = machine.get_platform();
  SpillFiles files(platform, [] {});
  bool is_written = false;
  files.write_file(
      1, [] { return encode(1); }, [&](SpillFiles::File) { is_written = true; });
  run.get_simulator().run_for(2 * kDiskStallTimeout);
  EXPECT_TRUE(is_written);
  EXPECT_FALSE(files.has_failed_disk());
}

TEST(SpilledMessages, HungDiskDoesNotStallTheRecoveryFromAnotherFailure) {
  SimulationOptions options = DistantCommitRun::create_options(3);
  options.cluster.node.resident_traffic_bytes = 4096;
  options.cluster.node.max_checkpoint_interval = 40;
  DistantCommitRun run(options);
  ASSERT_TRUE(run.wait_for_computed_step({30}));
  run.get_simulator().get_machine(5).get_volume().is_hung = true;
  EXPECT_TRUE(run.finish_without_last_machine());
  EXPECT_GT(run.get_simulator().get_machine(5).get_incarnation_count(), 1);
}

TEST(SpilledMessages, NewEpochDoesNotRepeatDeliveredMessages) {
  SimulationOptions options = DistantCommitRun::create_options(4);
  options.cluster.node.policy = "none";
  options.cluster.node.resident_traffic_bytes = 4096;
  options.cluster.node.max_checkpoint_interval = 40;
  DistantCommitRun undisturbed_run(options);
  undisturbed_run.finish_run();
  DistantCommitRun run(options);
  ASSERT_TRUE(run.wait_for_computed_step({25}));
  run.get_simulator().get_machine(6).kill();
  run.finish_run();
  // Repeating all retained messages doubles the bytes.
  EXPECT_LT(run.count_routed_bytes(), undisturbed_run.count_routed_bytes() * 11 / 10);
}

SimulationOptions create_diskless_options(std::uint64_t seed) {
  SimulationOptions options = DistantCommitRun::create_options(seed);
  options.cluster.machine.is_diskless = true;
  options.cluster.node.resident_traffic_bytes = 4096;
  options.cluster.node.max_checkpoint_interval = 40;
  return options;
}

TEST(ExtraCheckpoints, ReleaseWhatCannotBeSpilledAndSurvivorsContinue) {
  DistantCommitRun run(create_diskless_options(5));
  ASSERT_TRUE(run.wait_for_checkpoint({20}));
  EXPECT_TRUE(run.finish_without_last_machine());
}

TEST(ExtraCheckpoints, FollowFromOneDiskWithoutSpace) {
  SimulationOptions options = create_diskless_options(6);
  options.cluster.machine.is_diskless = false;
  DistantCommitRun run(options);
  run.get_simulator().get_machine(3).get_volume().intercept_write = [](const std::string& name, std::uint64_t,
                                                                       BufferChain&) {
    return name.ends_with(kScratchExtension) ? std::make_error_code(std::errc::no_space_on_device) : std::error_code();
  };
  ASSERT_TRUE(run.wait_for_checkpoint({20}));
  EXPECT_TRUE(run.finish_without_last_machine());
}

TEST(ExtraCheckpoints, MatchTheReferenceUnderFaults) {
  for (std::uint64_t seed = 0; seed < 12; ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    SimulationOptions options = create_diskless_options(seed);
    options.cluster.node.policy = std::array{"tiles", "shuffle", "none"}[seed % 3];
    options.cluster.machine.worker_count = 1 + seed % 2;
    options.faults.fault_count = 4;
    DistantCommitRun(options).finish_run();
  }
}

TEST(BoundedMemory, MatchesTheReferenceUnderFaults) {
  for (std::uint64_t seed = 0; seed < 18; ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    SimulationOptions options = DistantCommitRun::create_options(seed);
    if (seed % 2 == 0) options.cluster.node.policy = "shuffle";
    if (seed % 3 != 0) options.cluster.node.resident_traffic_bytes = 4096;
    if (seed % 3 == 1) options.cluster.node.max_checkpoint_interval = 40;
    options.faults.fault_count = 4;
    DistantCommitRun(options).finish_run();
  }
}

}  // namespace
}  // namespace nudge
