// A node is lost while the initializers run, so before any patch has its final owner.
#include <gtest/gtest.h>

#include <atomic>

#include "simulator/simulated_cluster.h"

namespace nudge {
namespace {

using namespace std::chrono_literals;

class SlowInitializerApplication final : public Application {
 public:
  static constexpr std::uint64_t kPatchCount = 100;

  [[nodiscard]] std::uint64_t get_initializer_call_count() const { return initializer_call_count_; }
  void initialize_patch(PatchEditor& /*patch*/) const override {
    ++initializer_call_count_;
    charge_simulated_time(1s);
  }
  [[nodiscard]] std::uint64_t get_initial_patch_count() const override { return kPatchCount; }
  [[nodiscard]] PatchId get_initial_patch_id(std::uint64_t index) const override { return {index}; }
  [[nodiscard]] std::map<std::string, std::string> get_configuration() const override { return {}; }
  [[nodiscard]] std::uint64_t get_step_count() const override { return 1; }
  [[nodiscard]] std::string get_kernel_name(std::uint32_t /*kernel*/) const override { return "idle"; }
  void build_stage(const StageInfo& /*stage*/, StageBuilder& builder) const override { builder.add_task(0); }
  void run_task(TaskContext& /*task*/) const override {}
  void finish_stage(StageOutcome& outcome) const override { outcome.end_step(); }

 private:
  mutable std::atomic<std::uint64_t> initializer_call_count_ = 0;
};

TEST(FirstPlacementTest, SurvivorsKeepTheirInitialPatches) {
  constexpr std::size_t kNodeCount = 5;
  const SlowInitializerApplication application;
  SimulatedCluster cluster(application, {.node_count = kNodeCount});
  cluster.get_options().node.control.settings.final_step = {1};
  cluster.start_nodes();
  Simulator& simulator = cluster.get_simulator();
  ASSERT_TRUE(simulator.run_until([&] { return application.get_initializer_call_count() >= 90; }, 100s));
  simulator.get_machine(0).kill();
  ASSERT_TRUE(simulator.run_until([&] { return cluster.get_acknowledged_step() == Step{1}; }, 200s));
  // The lost node's share is repeated. Each node also has one call in its placement benchmark, and one that the new
  // epoch interrupts.
  constexpr std::uint64_t kPatchCount = SlowInitializerApplication::kPatchCount;
  EXPECT_LE(application.get_initializer_call_count(), kPatchCount + kPatchCount / kNodeCount + 2 * kNodeCount);
}

}  // namespace
}  // namespace nudge
