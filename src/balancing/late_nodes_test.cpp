// Late nodes give their work away without an epoch. All times are virtual.
#include <gmock/gmock.h>

#include <numeric>

#include "simulator/simulated_cluster.h"
#include "stencil/application.h"

namespace nudge {
namespace {

using namespace std::chrono_literals;

constexpr const char* kUniformWorkload = R"(
mesh = {patches_per_node = 16, patch_cells = 4, fields = 1}
cost = {min_ms = 3.0, max_ms = 3.0, jitter = 0.0}
)";
/// Gets a lattice, whose tiles then stay.
constexpr const char* kUnevenWorkload = R"(
mesh = {patches_per_node = 64, patch_cells = 4, fields = 1}
cost = {min_ms = 0.5, max_ms = 4.0}
)";
/// Gets a lattice, and needs loans.
constexpr const char* kFlareWorkload = R"(
mesh = {patches_per_node = 30, patch_cells = 4, fields = 1}
cost = {min_ms = 0.5, max_ms = 4.0}
flares = [{area_fraction = 0.1, count = 1, cost_factor = 10.0, speed = 0.5, lifetime_steps = 1000}]
)";

class LateNodesTest : public testing::TestWithParam<const char*> {
 protected:
  static constexpr std::size_t kNodeCount = 8;

  void SetUp() override {
    application_ = stencil::create_application(stencil::parse_workload(GetParam()), kNodeCount);
    ClusterOptions options{.node_count = kNodeCount};
    options.node.control.settings = {.final_step = Step{100'000}, .keep_last = 2};
    // The health monitor must not replace the late nodes of a test.
    options.node.health_timeouts.sample_interval = 1h;
    cluster_ = std::make_unique<SimulatedCluster>(*application_, options);
    cluster_->start_nodes();
    cluster_->get_simulator().run_for(10s);
  }

  Machine& get_machine(MachineIndex index) { return cluster_->get_simulator().get_machine(index); }
  Node& get_node(MachineIndex index) { return *SimulatedCluster::find_node(get_machine(index)); }
  NodeId get_id(MachineIndex index) { return get_machine(index).get_platform().process.get_node_id(); }

  /// Returns after the handover.
  void set_late_nodes(const std::vector<MachineIndex>& indices) {
    std::set<NodeId> late_nodes;
    for (const MachineIndex index : indices) late_nodes.insert(get_id(index));
    get_node(0).set_late_nodes(late_nodes);
    cluster_->get_simulator().run_for(4s);
  }

  /// Of the time of the tasks that run in the next 2 s, own and borrowed.
  double measure_task_share(MachineIndex index) {
    const auto read_task_seconds = [&] {
      std::vector<double> seconds;
      for (MachineIndex other = 0; other < kNodeCount; ++other)
        seconds.push_back(to_seconds(get_node(other).get_counters().task_cpu_time));
      return std::pair(seconds[index], std::reduce(seconds.begin(), seconds.end()));
    };
    const auto [first_seconds, first_total] = read_task_seconds();
    cluster_->get_simulator().run_for(2s);
    const auto [last_seconds, last_total] = read_task_seconds();
    return (last_seconds - first_seconds) / (last_total - first_total);
  }

  std::shared_ptr<const Application> application_;
  std::unique_ptr<SimulatedCluster> cluster_;
};

TEST_P(LateNodesTest, RunNoTaskUntilTheyAreReadmitted) {
  const Epoch epoch = cluster_->get_newest_view()->get_epoch();
  set_late_nodes({0, 5});
  EXPECT_EQ(measure_task_share(0), 0);
  EXPECT_EQ(measure_task_share(5), 0);
  set_late_nodes({});
  EXPECT_GT(measure_task_share(0), 0.6 / kNodeCount);
  EXPECT_GT(measure_task_share(5), 0.6 / kNodeCount);
  EXPECT_EQ(cluster_->get_newest_view()->get_epoch(), epoch);
}

TEST_P(LateNodesTest, HandAllTilesToAReadmittedNode) {
  set_late_nodes({5});
  get_node(0).set_late_nodes({get_id(3)});
  TileMap expected_map;
  const auto has_moved_tiles = [&] {
    const TileMap& map = get_node(0).get_tile_table().get_last_map();
    if (map.list_initial_indices(*application_, get_id(3)).empty()) return true;
    expected_map = map;
    return false;
  };
  ASSERT_TRUE(cluster_->get_simulator().run_until(has_moved_tiles, 2s));
  const std::vector<std::uint64_t> moved_indices = expected_map.list_initial_indices(*application_, get_id(3));
  EXPECT_EQ(get_node(0).get_tile_table().get_last_map().list_initial_indices(*application_, get_id(5)), moved_indices);
}

TEST_P(LateNodesTest, StayLateUnderANewRoot) {
  set_late_nodes({5});
  get_machine(0).kill();
  cluster_->get_simulator().run_for(5s);
  EXPECT_THAT(get_node(1).get_tile_table().get_last_map().list_initial_indices(*application_, get_id(5)),
              testing::IsEmpty());
}

TEST_P(LateNodesTest, ChangeNoLayoutWhileTheyTurnOver) {
  const auto get_map = [&]() -> const TileMap& { return get_node(0).get_tile_table().get_last_map(); };
  const auto get_layout = [&] {
    return get_map().is_compact() ? std::nullopt : std::optional(get_map().get_lattice());
  };
  std::optional<Lattice> layout = get_layout();
  int layout_change_count = 0;
  const auto count_layout_change = [&] {
    layout_change_count += std::exchange(layout, get_layout()) != get_layout() ? 1 : 0;
    return false;
  };
  for (std::size_t period = 0; period < 20; ++period) {
    std::set<NodeId> late_nodes;
    for (std::size_t index = 0; index < (period + 1) % 3; ++index)
      late_nodes.insert(get_id((3 * period + index) % kNodeCount));
    get_node(0).set_late_nodes(late_nodes);
    cluster_->get_simulator().run_until(count_layout_change, 3s);
  }
  EXPECT_EQ(layout_change_count, 0);
}

class LateLatticeNodesTest : public LateNodesTest {};

TEST_P(LateLatticeNodesTest, GiveTheirTilesToTheNeighborsAndGetThemBack) {
  const auto get_map = [&]() -> const TileMap& { return get_node(0).get_tile_table().get_last_map(); };
  const auto list_indices = [&](const TileMap& map) { return map.list_initial_indices(*application_, get_id(5)); };
  ASSERT_FALSE(get_map().is_compact());
  TileMap former_map;
  const auto has_no_tiles = [&] {
    if (list_indices(get_map()).empty()) return true;
    former_map = get_map();
    return false;
  };
  get_node(0).set_late_nodes({get_id(5)});
  ASSERT_TRUE(cluster_->get_simulator().run_until(has_no_tiles, 4s));
  for (const std::uint64_t index : list_indices(former_map)) {
    const PatchId patch = application_->get_initial_patch_id(index);
    EXPECT_THAT(former_map.list_adjacent_owners(*application_, patch),
                testing::Contains(get_map().find_owner(*application_, patch)));
  }
  ASSERT_THAT(get_map().list_divided_residues(*application_), testing::SizeIs(1));

  get_node(0).set_late_nodes({});
  ASSERT_TRUE(cluster_->get_simulator().run_until([&] { return !has_no_tiles(); }, 4s));
  std::set<std::uint64_t> residues;
  for (const std::uint64_t index : list_indices(get_map()))
    residues.insert(get_map().get_lattice().get_residue(
        application_->get_tile_position(application_->get_initial_patch_id(index))));
  EXPECT_THAT(residues, testing::SizeIs(1));
  EXPECT_THAT(get_map().list_divided_residues(*application_), testing::IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(Layouts, LateLatticeNodesTest, testing::Values(kUnevenWorkload),
                         [](const auto&) { return "Lattice"; });
INSTANTIATE_TEST_SUITE_P(Layouts, LateNodesTest, testing::Values(kUniformWorkload, kFlareWorkload),
                         [](const auto& parameter) { return parameter.index == 0 ? "Compact" : "Lattice"; });

}  // namespace
}  // namespace nudge
