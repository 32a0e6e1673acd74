// Between a new view and its tile table, a worker still addresses halos to the lost node.
#include <gtest/gtest.h>

#include <set>

#include "simulator/simulation_run.h"

namespace nudge {
namespace {

using namespace std::chrono_literals;

/// Each patch sends to all others, in a slow task. A worker packs the halos of all its patches before it reports.
class SlowPackingApplication final : public Application {
 public:
  static constexpr std::uint64_t kPatchCount = 200;
  static constexpr Duration kPackingTime = 100ms;

  /// The placement runs one patch per node as a benchmark.
  [[nodiscard]] bool has_begun_packing() const { return packed_patches_.size() > 10; }

  void build_stage(const StageInfo& stage, StageBuilder& builder) const override {
    builder.add_task(0, 0, TaskKind::kCommunication).reads(0);
    for (const PatchId peer : list_peers(stage)) builder.sends(peer, 0);
    builder.add_task(1).writes(0);
    for (const PatchId peer : list_peers(stage)) builder.receives(peer, 0);
  }
  void run_task(TaskContext& task) const override {
    if (task.get_kernel() == 0 && charge_simulated_time(kPackingTime)) packed_patches_.insert(task.get_stage().patch);
    for (const PatchId peer : list_peers(task.get_stage())) {
      if (task.get_kernel() == 0) {
        std::ranges::copy(task.read_block(0).first(sizeof(double)), task.send(peer, 0, sizeof(double)).begin());
      } else {
        view_as<double>(task.write_block(0))[0] += view_as<double>(task.receive(peer, 0))[0];
      }
    }
  }
  void finish_stage(StageOutcome& outcome) const override { outcome.end_step(); }
  void initialize_patch(PatchEditor& patch) const override {
    // A patch of this size fills a batch of visits.
    view_as<double>(patch.resize_block(0, 256 << 10, Lifetime::kPersistent))[0] =
        static_cast<double>(patch.get_id().value);
  }
  [[nodiscard]] std::uint64_t get_initial_patch_count() const override { return kPatchCount; }
  [[nodiscard]] PatchId get_initial_patch_id(std::uint64_t index) const override { return {index}; }
  [[nodiscard]] std::uint64_t get_step_count() const override { return 1; }
  [[nodiscard]] std::string get_kernel_name(std::uint32_t kernel) const override {
    return kernel == 0 ? "send" : "add";
  }
  [[nodiscard]] std::map<std::string, std::string> get_configuration() const override { return {}; }

 private:
  static std::vector<PatchId> list_peers(const StageInfo& stage) {
    std::vector<PatchId> peers;
    for (std::uint64_t index = 1; index < kPatchCount; ++index)
      peers.push_back({(stage.patch.value + index) % kPatchCount});
    return peers;
  }

  mutable std::set<PatchId> packed_patches_;
};

void kill_node_while_packing(Duration kill_time) {
  const SlowPackingApplication application;
  const Step final_step{application.get_step_count()};
  const ExpectedRun expected = compute_expected_run(SlowPackingApplication(), final_step, 1);
  SimulationOptions options;
  options.cluster.node_count = 5;
  options.cluster.machine.worker_count = 2;
  options.cluster.node.policy = "none";
  options.cluster.node.control.settings = {.final_step = final_step};
  // The tile table then follows the view by more than the time of a task.
  options.cluster.simulator.profile.link_latency = 60ms;
  SimulationRun run(application, options);
  run.add_checkers(expected);
  run.start();
  Simulator& simulator = run.get_cluster().get_simulator();
  ASSERT_TRUE(simulator.run_until([&] { return application.has_begun_packing(); }, 60s));
  simulator.run_for(kill_time);
  ASSERT_LT(run.get_cluster().get_acknowledged_step(), final_step);
  simulator.get_machine(4).kill();
  EXPECT_NO_THROW(run.run_until_finished());
  EXPECT_EQ(run.get_cluster().get_acknowledged_step(), final_step);
}

TEST(UnreportedHaloTest, ReachesTheHeirOfItsLostRecipient) {
  for (const Duration kill_time : {0ms, 250ms}) {
    SCOPED_TRACE(fmt::format("kill_time {} s", to_seconds(kill_time)));
    kill_node_while_packing(kill_time);
  }
}

}  // namespace
}  // namespace nudge
