// Each step begins with a reduction that all patches await, so whatever precedes a node's contribution delays all
// nodes.
#include <gtest/gtest.h>

#include <map>
#include <random>

#include "base/median.h"
#include "simulator/simulation_run.h"

namespace nudge {
namespace {

using namespace std::chrono_literals;

constexpr std::uint64_t kNodeCount = 6;
constexpr std::uint64_t kPatchesPerNode = 48;
constexpr std::uint64_t kPatchCount = kNodeCount * kPatchesPerNode;
constexpr Step kFinalStep{12};
/// The first steps have a cold start, and no commit that tells the cost of the copies.
constexpr Step kFirstSteadyStep{5};

/// As an explicit scheme: the first stage sends halos and contributes to a timestep, and the second awaits both.
class TimestepApplication final : public Application {
 public:
  enum Kernel : std::uint32_t { kSend, kEstimate, kAdvance };

  /// Called at the start of each task.
  std::function<void(const StageInfo&, std::uint32_t kernel)> on_task = [](const StageInfo&, std::uint32_t) {};

  void build_stage(const StageInfo& stage, StageBuilder& builder) const override {
    if (stage.stage_index == 0) {
      builder.add_task(kSend, 0, TaskKind::kCommunication).sends(get_peer(stage, 1), 0);
      builder.add_task(kEstimate).contributes(0, ReductionOperator::kMin, Lifetime::kStep);
    } else {
      builder.add_task(kAdvance).writes(0).awaits({stage.step, 0}).receives(get_peer(stage, kNodeCount - 1), 0);
    }
  }
  void run_task(TaskContext& task) const override {
    const StageInfo stage = task.get_stage();
    on_task(stage, task.get_kernel());
    charge_simulated_time(task.get_kernel() == kAdvance ? 300us : 20us);
    if (task.get_kernel() == kSend) std::ranges::fill(task.send(get_peer(stage, 1), 0, 64), std::byte{1});
    if (task.get_kernel() == kEstimate) task.contribute(0, std::vector{1.0});
    if (task.get_kernel() != kAdvance) return;
    std::ranges::generate(view_as<std::uint64_t>(task.write_block(0)),
                          std::mt19937_64(stage.step.value * kPatchCount + stage.patch.value));
  }
  void finish_stage(StageOutcome& outcome) const override {
    if (outcome.get_stage().stage_index == 1) outcome.end_step();
  }
  void initialize_patch(PatchEditor& patch) const override { patch.resize_block(0, 96 << 10, Lifetime::kPersistent); }
  [[nodiscard]] std::uint64_t get_initial_patch_count() const override { return kPatchCount; }
  [[nodiscard]] PatchId get_initial_patch_id(std::uint64_t index) const override { return {index}; }
  [[nodiscard]] std::uint64_t get_step_count() const override { return kFinalStep.value; }
  [[nodiscard]] std::string get_kernel_name(std::uint32_t kernel) const override { return std::to_string(kernel); }
  [[nodiscard]] std::map<std::string, std::string> get_configuration() const override { return {}; }

 private:
  /// Each node's patches send to one other node.
  static PatchId get_peer(const StageInfo& stage, std::uint64_t node_distance) {
    return {(stage.patch.value + node_distance * kPatchesPerNode) % kPatchCount};
  }
};

SimulationOptions create_options() {
  SimulationOptions options;
  options.cluster.node_count = kNodeCount;
  options.cluster.node.policy = "none";
  options.cluster.node.control.settings = {.final_step = kFinalStep};
  options.cluster.simulator.profile = get_hardware_profile("slow", kNodeCount);
  return options;
}

TEST(AwaitedReductionTest, CopiesDoNotDelayTheLastContributionOfANode) {
  TimestepApplication application;
  SimulationRun run(application, create_options());
  // By the step of the contribution and the node.
  std::map<std::pair<Step, std::uint64_t>, Duration> advance_times;
  std::map<std::pair<Step, std::uint64_t>, Duration> estimate_times;
  application.on_task = [&](const StageInfo& stage, std::uint32_t kernel) {
    const Duration time = run.get_cluster().get_simulator().get_time();
    const std::uint64_t node_index = stage.patch.value / kPatchesPerNode;
    if (kernel == TimestepApplication::kAdvance) advance_times[{stage.step + 1, node_index}] = time;
    if (kernel == TimestepApplication::kEstimate) estimate_times[{stage.step, node_index}] = time;
  };
  run.start();
  run.run_until_finished();
  std::vector<double> delays_ms;
  for (const auto& [key, time] : estimate_times) {
    if (key.first >= kFirstSteadyStep) delays_ms.push_back(1e3 * to_seconds(time - advance_times.at(key)));
  }
  EXPECT_LT(find_median(delays_ms), 5);
}

TEST(AwaitedReductionTest, HalosOfTheNextStepLeaveInFewBatches) {
  const TimestepApplication application;
  SimulationRun run(application, create_options());
  SimulatedCluster& cluster = run.get_cluster();
  const auto count_messages_until = [&](Step step) {
    EXPECT_TRUE(cluster.get_simulator().run_until([&] { return cluster.get_acknowledged_step() >= step; }, 60s));
    double message_count = 0;
    for (const MachineTraffic& traffic : cluster.list_traffic())
      message_count += static_cast<double>(traffic.at(static_cast<std::size_t>(Protocol::kRouting)).sent_message_count);
    return message_count;
  };
  run.start();
  const double initial_count = count_messages_until(kFirstSteadyStep);
  const double added_count = count_messages_until(kFirstSteadyStep + 4) - initial_count;
  EXPECT_LT(added_count / 4 / kNodeCount, 4);
}

TEST(AwaitedReductionTest, StepCommitsAlthoughAPatchFailsBeforeItsNextContribution) {
  TimestepApplication application;
  application.on_task = [](const StageInfo& stage, std::uint32_t kernel) {
    const bool is_last_of_node = (stage.patch.value + 1) % kPatchesPerNode == 0;
    if (stage.step == kFirstSteadyStep + 1 && kernel == TimestepApplication::kEstimate && is_last_of_node)
      throw std::runtime_error("the timestep is not finite");
  };
  SimulationRun run(application, create_options());
  run.start();
  EXPECT_THROW(run.run_until_finished(), Error);
  EXPECT_EQ(run.get_cluster().get_acknowledged_step(), kFirstSteadyStep);
}

}  // namespace
}  // namespace nudge
