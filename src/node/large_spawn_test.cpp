// A node starts the children of a patch in slices, between which it sends heartbeats.
#include <gtest/gtest.h>

#include "simulator/simulation_run.h"

namespace nudge {
namespace {

using namespace std::chrono_literals;

/// Patch 0 spawns in step 2. Each step counts the patches with a sum, which the next step adds to each patch.
class LargeSpawnApplication final : public Application {
 public:
  static constexpr std::uint64_t kChildCount = 7000;
  static constexpr std::uint64_t kInitialPatchCount = 5;
  static constexpr std::uint64_t kIdStride = 1 << 20;

  void build_stage(const StageInfo& stage, StageBuilder& builder) const override {
    builder.add_task(0).writes(0).contributes(0, ReductionOperator::kSum, Lifetime::kPersistent);
    if (stage.step > Step{1}) builder.awaits({stage.step - 1});
  }
  void run_task(TaskContext& task) const override {
    const Step step = task.get_stage().step;
    if (step > Step{1}) view_as<double>(task.write_block(0))[0] += task.get_reduction({step - 1})[0];
    task.contribute(0, std::array{1.0});
  }
  void finish_stage(StageOutcome& outcome) const override {
    if (outcome.get_stage().patch == PatchId{} && outcome.get_stage().step == Step{2}) {
      // The ids are in the tiles of the other initial patches, so each child counts as a migration.
      for (std::uint64_t index = 1; index <= kChildCount; ++index)
        initialize_patch(outcome.spawn(get_initial_patch_id(1 + index % (kInitialPatchCount - 1)) + index));
    }
    outcome.end_step();
  }
  void initialize_patch(PatchEditor& patch) const override {
    view_as<double>(patch.resize_block(0, sizeof(double), Lifetime::kPersistent))[0] =
        static_cast<double>(patch.get_id().value);
  }
  [[nodiscard]] std::uint64_t get_initial_patch_count() const override { return kInitialPatchCount; }
  [[nodiscard]] PatchId get_initial_patch_id(std::uint64_t index) const override { return {index * kIdStride}; }
  [[nodiscard]] std::uint64_t get_step_count() const override { return 4; }
  [[nodiscard]] std::string get_kernel_name(std::uint32_t /*kernel*/) const override { return "count_patch"; }
  [[nodiscard]] std::map<std::string, std::string> get_configuration() const override { return {}; }
};

void kill_machine_between_slices(std::uint32_t commit_interval, bool kills_parent) {
  const LargeSpawnApplication application;
  const Step final_step{application.get_step_count()};
  const ExpectedRun expected = compute_expected_run(application, final_step, commit_interval);
  SimulationOptions options;
  options.cluster.node_count = LargeSpawnApplication::kInitialPatchCount;
  options.cluster.node.policy = "none";
  options.cluster.node.control.settings = {.final_step = final_step, .commit_interval = commit_interval};
  SimulationRun run(application, options);
  run.add_checkers(expected);
  run.start();

  std::vector<Machine*> machines(options.cluster.node_count);
  for (std::size_t index = 0; index < machines.size(); ++index)
    machines[index] = &run.get_cluster().get_simulator().get_machine(index);
  const auto count_migrations = [](Machine* machine) {
    Node* node = SimulatedCluster::find_node(*machine);
    return node == nullptr ? 0 : node->get_counters().migrations;
  };
  const auto has_sent_children = [&](Machine* machine) {
    return count_migrations(machine) > LargeSpawnApplication::kInitialPatchCount;
  };
  ASSERT_TRUE(run.get_cluster().get_simulator().run_until(
      [&] { return std::ranges::any_of(machines, has_sent_children); }, 60s));
  EXPECT_LT(count_migrations(*std::ranges::find_if(machines, has_sent_children)),
            LargeSpawnApplication::kChildCount / 2);

  (*std::ranges::find(machines, kills_parent, has_sent_children))->kill();
  EXPECT_NO_THROW(run.run_until_finished());
  EXPECT_EQ(run.get_cluster().get_acknowledged_step(), final_step);
}

TEST(LargeSpawnTest, SurvivesNodeLossBetweenSlices) {
  for (const std::uint32_t commit_interval : {1, 4}) {
    for (const bool kills_parent : {false, true}) {
      SCOPED_TRACE(fmt::format("commit_interval {}, kills_parent {}", commit_interval, kills_parent));
      kill_machine_between_slices(commit_interval, kills_parent);
    }
  }
}

}  // namespace
}  // namespace nudge
