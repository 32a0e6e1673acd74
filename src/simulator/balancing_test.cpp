// The default policy between steps, and recovery around tile moves. All times are virtual.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "nudge/mesh.h"
#include "simulator/simulation_run.h"
#include "stencil/application.h"
#include "telemetry/report.h"

namespace nudge {
namespace {

using namespace std::chrono_literals;

constexpr const char* kConstantLoad =
    "mesh = {patches_per_node = 40, patch_cells = 4, fields = 1}\ncost = {min_ms = 1.0, max_ms = 3.0, jitter = 0.2}";

class BalancingTest : public testing::Test, public ClusterObserver {
 protected:
  void start_run(const std::string& workload, std::size_t node_count, std::uint64_t step_count) {
    run_.reset();
    commit_times_.clear();
    application_ = stencil::create_application(stencil::parse_workload(workload), node_count);
    options_.cluster.node_count = node_count;
    RunSettings& settings = options_.cluster.node.control.settings;
    settings.final_step = {step_count};
    settings.keep_last = 2;
    expected_ = compute_expected_run(*application_, settings.final_step, settings.commit_interval);
    run_ = std::make_unique<SimulationRun>(*application_, options_);
    run_->add_checkers(expected_);
    run_->get_cluster().add_observer(*this);
    run_->start();
  }
  void run_until_step(std::uint64_t step) {
    SimulatedCluster& cluster = run_->get_cluster();
    cluster.get_simulator().run_until([&] { return cluster.get_acknowledged_step() >= Step{step}; }, 10min);
    ASSERT_GE(cluster.get_acknowledged_step(), Step{step});
  }
  [[nodiscard]] Machine& get_machine(MachineIndex index) {
    return run_->get_cluster().get_simulator().get_machine(index);
  }
  [[nodiscard]] Node& get_node(MachineIndex index) { return *SimulatedCluster::find_node(get_machine(index)); }
  [[nodiscard]] std::uint64_t count_moves() {
    std::uint64_t count = 0;
    for (const Machine* machine : run_->get_cluster().list_running_machines()) {
      count += SimulatedCluster::find_node(*machine)->get_counters().migrations;
    }
    return count;
  }
  [[nodiscard]] double get_remote_halo_share() const {
    return static_cast<double>(last_work_.remote_halo_bytes) / static_cast<double>(last_work_.halo_bytes);
  }
  void on_acknowledgement(Machine& /*machine*/, const CommitRecord& commit) override {
    last_work_ = commit.work;
    commit_times_.emplace(commit.step.value, run_->get_cluster().get_simulator().get_time());
  }
  [[nodiscard]] double get_mean_step_seconds(std::uint64_t first_step, std::uint64_t last_step) const {
    return to_seconds(commit_times_.at(last_step) - commit_times_.at(first_step - 1)) /
           static_cast<double>(last_step - first_step + 1);
  }

  SimulationOptions options_;
  std::shared_ptr<const Application> application_;
  ExpectedRun expected_;
  std::unique_ptr<SimulationRun> run_;
  AppliedWork last_work_;
  std::map<std::uint64_t, TimePoint> commit_times_;
};

TEST_F(BalancingTest, ConstantLoadSettles) {
  start_run(kConstantLoad, 8, 160);
  run_until_step(100);
  const std::uint64_t move_count = count_moves();
  run_until_step(160);
  EXPECT_LE(count_moves() - move_count, 8U);
}

TEST_F(BalancingTest, AddedNodeGetsItsShareOfTheTiles) {
  start_run(kConstantLoad, 4, 60);
  run_until_step(10);
  const std::uint64_t move_count = count_moves();
  run_->get_cluster().add_node();
  run_until_step(40);
  EXPECT_GE(count_moves() - move_count, 25U);
  const Duration task_time = get_node(4).get_counters().task_cpu_time;
  run_until_step(60);
  EXPECT_GT(get_node(4).get_counters().task_cpu_time - task_time, 0.8 * 20 * last_work_.task_cpu_time / 5);
}

TEST_F(BalancingTest, PlacementCountsEachNodesWorkers) {
  options_.cluster.worker_counts = {1, 2, 8, 3};
  // Equal tasks start in ranges, and unequal ones on a lattice.
  for (const char* cost : {"min_ms = 0.004, max_ms = 0.004, jitter = 0.0", "min_ms = 0.2, max_ms = 3.0"}) {
    start_run(fmt::format("mesh = {{patches_per_node = 280, patch_cells = 4, fields = 1}}\ncost = {{{}}}", cost), 4, 2);
    run_until_step(1);
    const TileMap& map = get_node(0).get_tile_table().maps.begin()->second;
    const double patches_per_worker = static_cast<double>(application_->get_initial_patch_count()) / 14;
    for (const Member& member : run_->get_cluster().get_newest_view()->get_members()) {
      const auto patch_count = static_cast<double>(map.list_initial_indices(*application_, member.id).size());
      EXPECT_NEAR(patch_count / member.worker_count, patches_per_worker, 0.1 * patches_per_worker) << cost;
    }
  }
}

TEST_F(BalancingTest, LightKernelStartsAndStaysCompact) {
  start_run("mesh = {patches_per_node = 64, patch_cells = 16, fields = 4}\ncost = {min_ms = 0.001, max_ms = 0.004}", 5,
            60);
  for (const std::uint64_t step : {1, 60}) {
    run_until_step(step);
    EXPECT_LT(get_remote_halo_share(), 0.25);
  }
}

TEST_F(BalancingTest, BenchmarkChoosesALatticeForUnequalTasksButNotForShortEqualOnes) {
  for (const int dimension_count : {2, 3}) {
    for (const bool has_equal_costs : {false, true}) {
      start_run(fmt::format("mesh = {{dimensions = {}, patches_per_node = 64, patch_cells = 4, fields = 1}}\n"
                            "cost = {{min_ms = 0.2, max_ms = {}, jitter = 0.0}}",
                            dimension_count, has_equal_costs ? "0.2" : "3.0"),
                8, 2);
      run_until_step(1);
      EXPECT_EQ(get_remote_halo_share() < 0.4, has_equal_costs) << dimension_count << " dimensions";
    }
  }
}

TEST_F(BalancingTest, JumpingFlaresOfHeavyTasksGetALattice) {
  start_run(R"(mesh = {dimensions = 3, patches_per_node = 32, patch_cells = 4, fields = 1}
               cost = {min_ms = 0.5, max_ms = 0.5, jitter = 0.0}
               [[flares]]
               area_fraction = 0.05
               count = 1
               cost_factor = 40.0
               refine_levels = 0
               start_step = 3
               ramp_steps = 1
               lifetime_steps = 3)",
            16, 30);
  run_until_step(1);
  const double compact_share = get_remote_halo_share();
  run_until_step(30);
  EXPECT_GT(get_remote_halo_share(), 2 * compact_share);
}

TEST_F(BalancingTest, FailureMovesNoTileOfASurvivor) {
  options_.cluster.node.policy = "none";
  start_run(kConstantLoad, 7, 8);
  run_until_step(3);
  get_machine(4).kill();
  run_->run_until_finished();
  EXPECT_EQ(count_moves(), 0U);  // The holders of the replicas have taken over.
}

TEST_F(BalancingTest, BalanceReturnsWithinFiveStepsOfLosingTwoNodes) {
  constexpr std::size_t kNodeCount = 16;
  const std::string workload =
      "mesh = {patches_per_node = 25, patch_cells = 4, fields = 1}\ncost = {min_ms = 0.3, max_ms = 0.4}\n";
  // Tasks that read such a payload are not lent.
  for (const char* payload : {"", "payload = {patch_fraction = 1.0, size_kib = 128, modified_kib = 0}"}) {
    start_run(workload + payload, kNodeCount, 30);
    run_until_step(14);
    get_machine(5).kill();
    get_machine(14).kill();
    const std::uint64_t step = get_node(0).get_counters().computed_step.value;
    run_until_step(30);
    EXPECT_LT(get_mean_step_seconds(step + 6, 30), 1.1 * get_mean_step_seconds(7, 14) * kNodeCount / (kNodeCount - 2))
        << payload;
  }
}

/// The lost nodes had owned other tiles in each uncommitted step, with spawns and merges across them. The checkers
/// require that no survivor's task runs again.
TEST_F(BalancingTest, FormerAndNewOwnersDieBetweenCommits) {
  options_.cluster.node.policy = "shuffle";
  options_.cluster.node.control.settings.commit_interval = 5;
  for (int seed = 0; seed < 12; ++seed) {
    options_.cluster.simulator.seed = seed;
    start_run(R"(mesh = {patches_per_node = 4, patch_cells = 4, fields = 1, regrid_interval = 1}
                 cost = {min_ms = 1.0, max_ms = 2.0}
                 flares = [{area_fraction = 0.1, count = 1, refine_levels = 1, speed = 1.0, ramp_steps = 1}])",
              6, 15);
    run_until_step(5);
    run_->run_for(7ms * seed);
    get_machine(seed % 6).kill();
    run_->run_for(5ms * (seed % 4));
    get_machine((seed + 1 + seed / 6) % 6).kill();
    EXPECT_NO_THROW(run_->run_until_finished()) << "seed " << seed;
  }
}

class MisplacedTileSimulation final : public mesh::Simulation<2> {
 public:
  MisplacedTileSimulation() : Simulation({.root_patches = {4, 4, 1}, .patch_cells = 4}) {
    const mesh::Field field = add_field("value", {.halo_width = 1});
    set_initializer([](mesh::Region&) {});
    const auto spend_unequal_time = [](mesh::Region& region) {
      charge_simulated_time(1ms * (1 + region.get_geometry().position[0]));
    };
    add_kernel("spend_unequal_time", spend_unequal_time).reads(field);
  }
  [[nodiscard]] PatchRange get_tile_patches(const TilePosition& /*position*/) const override { return {}; }
};

TEST(TileMethodsTest, InconsistentOverridesFailTheRun) {
  const MisplacedTileSimulation simulation;
  // The first starts with a lattice, and the second compact.
  for (const char* policy : {"tiles", "none"}) {
    SimulationOptions options;
    options.cluster.node.policy = policy;
    options.cluster.node.control.settings.final_step = {2};
    SimulationRun run(simulation, options);
    run.start();
    EXPECT_THAT([&] { run.run_until_finished(); },
                testing::ThrowsMessage<Error>(testing::HasSubstr("get_tile_patches must return")))
        << policy;
  }
}

}  // namespace
}  // namespace nudge
