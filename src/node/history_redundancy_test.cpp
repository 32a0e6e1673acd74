// `drain` and min_copies cover the commits and the checkpoint, not only the records of saved steps.
#include <gmock/gmock.h>

#include "consensus/history_segment.h"
#include "consensus/stored_commit_index.h"
#include "graph/testing/ring_application.h"
#include "simulator/simulation_run.h"
#include "simulator/volume_reader.h"

namespace nudge {
namespace {

using namespace std::chrono_literals;

std::error_code fail_commit_file_write(const std::string& name, std::uint64_t /*offset*/, const BufferChain& /*data*/) {
  return name.starts_with("commits-") ? std::make_error_code(std::errc::io_error) : std::error_code();
}

class HistoryRedundancyTest : public testing::Test, ClusterObserver {
 protected:
  void on_view(Machine& machine, const ViewPointer& view) override {
    member_counts_[machine.get_name()] = view->get_size();
  }

  static ClusterOptions create_options() {
    ClusterOptions options;
    options.link_delay = 10ms;
    return options;
  }

  void start_cluster(std::uint64_t commit_interval) {
    cluster_.get_options().node.control.settings = {.final_step = Step{1'000'000},
                                                    .commit_interval = commit_interval,
                                                    .keep_last = 2,
                                                    .keep_every = commit_interval * 10};
    cluster_.add_observer(*this);
    cluster_.start_nodes();
  }

  void start_cluster_with_history() {
    start_cluster(1);
    ASSERT_TRUE(wait_until([&] { return simulator_.get_time() > 5s && cluster_.get_acknowledged_step() > Step{40}; }));
    ASSERT_TRUE(wait_until([&] { return get_min_copies() == 3; }));
  }

  /// Its writes of commit files fail while are_history_writes_failing_.
  Machine& add_node_without_history() {
    Machine& machine = cluster_.add_node();
    machine.get_volume().intercept_write = [this](const std::string& name, std::uint64_t offset,
                                                  const BufferChain& data) {
      return are_history_writes_failing_ ? fail_commit_file_write(name, offset, data) : std::error_code();
    };
    return machine;
  }

  void drain_first_node(Rank member_count) {
    const Machine& machine = *cluster_.list_running_machines().front();
    // A drain is void unless the requesting node's own state has 3 other members.
    ASSERT_TRUE(wait_until([&] { return member_counts_[machine.get_name()] == member_count; }));
    ControlPlane& control = SimulatedCluster::find_node(machine)->get_control();
    control.request_drain(control.get_disk_id());
  }

  std::optional<std::uint32_t> get_min_copies() {
    for (const Machine* machine : cluster_.list_running_machines()) {
      const auto redundancy = SimulatedCluster::find_node(*machine)->get_storage().get_redundancy();
      if (redundancy) return redundancy->min_copies;
    }
    return std::nullopt;
  }

  static bool has_first_kept_commit(Machine& machine) {
    VolumeReader disk(machine.get_volume());
    return StoredCommitIndex(disk).has_commit(Step{10});
  }

  bool wait_until(const std::function<bool()>& condition, Duration timeout = 60s) {
    const Duration deadline = simulator_.get_time() + timeout;
    while (simulator_.get_time() < deadline) {
      simulator_.run_for(20ms);
      if (condition()) return true;
    }
    return false;
  }

  RingApplication application_{{.pair_count = 3}};
  SimulatedCluster cluster_{application_, create_options()};
  Simulator& simulator_ = cluster_.get_simulator();
  std::map<std::string, Rank> member_counts_;  ///< Of each machine's last view.
  bool are_history_writes_failing_ = true;
};

TEST_F(HistoryRedundancyTest, DrainWaitsForTheCopyOfTheHistory) {
  start_cluster_with_history();
  Machine& replacement = add_node_without_history();
  drain_first_node(4);
  const auto is_drained = [&] { return !simulator_.get_machine(0).is_running(); };
  EXPECT_FALSE(wait_until(is_drained, 30s));
  are_history_writes_failing_ = false;
  ASSERT_TRUE(wait_until(is_drained));
  EXPECT_TRUE(has_first_kept_commit(replacement));
}

TEST_F(HistoryRedundancyTest, MinCopiesOmitsAReplacementWithoutTheHistory) {
  start_cluster_with_history();
  simulator_.get_machine(2).kill();
  Machine& replacement = add_node_without_history();
  ASSERT_TRUE(wait_until([&] { return get_min_copies() == 2; }));
  EXPECT_FALSE(wait_until([&] { return get_min_copies() == 3; }, 30s));
  are_history_writes_failing_ = false;
  ASSERT_TRUE(wait_until([&] { return get_min_copies() == 3; }));
  EXPECT_TRUE(has_first_kept_commit(replacement));
}

TEST(HistoryRedundancy, CheckersAcceptAReplacementThatCopiesTheHistoryLate) {
  const RingApplication application({.pair_count = 3, .step_count = 400});
  const ExpectedRun expected = compute_expected_run(application, {400}, 1);
  SimulationOptions options;
  options.cluster.link_delay = 10ms;
  options.cluster.node.control.settings = {.final_step = {400}, .keep_last = 2, .keep_every = 10};
  SimulationRun run(application, options);
  run.add_checkers(expected);
  run.start();
  SimulatedCluster& cluster = run.get_cluster();
  while (cluster.get_acknowledged_step() < Step{200}) run.run_for(100ms);
  cluster.get_simulator().get_machine(2).kill();
  Volume& volume = cluster.add_node().get_volume();
  volume.intercept_write = fail_commit_file_write;
  EXPECT_NO_THROW(run.run_for(15s));
  volume.intercept_write = nullptr;
  EXPECT_NO_THROW(run.run_until_finished());
}

TEST_F(HistoryRedundancyTest, ScrubbingRestoresACommitFileOfARunningNode) {
  start_cluster_with_history();
  Machine& machine = simulator_.get_machine(1);
  machine.get_volume().files.erase(format_history_file_name({}));
  ASSERT_TRUE(wait_until([&] { return !has_first_kept_commit(machine); }));
  simulator_.run_for(25s);
  EXPECT_TRUE(has_first_kept_commit(machine));
}

TEST_F(HistoryRedundancyTest, DrainHandsOverTheCheckpoint) {
  cluster_.get_options().node.max_checkpoint_interval = 2000;
  start_cluster(100'000);
  ASSERT_TRUE(wait_until(
      [&] {
        return SimulatedCluster::find_node(simulator_.get_machine(0))
                   ->get_control()
                   .get_recovery_point()
                   .checkpoint.step != Step{};
      },
      1h));
  for (int index = 0; index < 3; ++index) cluster_.add_node();
  for (MachineIndex index = 0; index < 3; ++index) {
    drain_first_node(6 - index);
    ASSERT_TRUE(wait_until([&] { return !simulator_.get_machine(index).is_running(); }));
  }
  simulator_.run_for(20s);
  for (const Machine* machine : cluster_.list_running_machines()) EXPECT_EQ(machine->get_incarnation_count(), 1U);
}

}  // namespace
}  // namespace nudge
