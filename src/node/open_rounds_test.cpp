// A program whose tasks do not await their reductions has thousands of open rounds.
#include <gtest/gtest.h>

#include <ctime>

#include "simulator/simulated_cluster.h"

namespace nudge {
namespace {

using namespace std::chrono_literals;

/// Each stage of the only step contributes to a round of its own.
class OpenRoundsApplication final : public Application {
 public:
  explicit OpenRoundsApplication(std::uint32_t round_count) : round_count_(round_count) {}

  void build_stage(const StageInfo& stage, StageBuilder& builder) const override {
    builder.add_task(0).contributes(stage.stage_index, ReductionOperator::kMax, Lifetime::kPersistent);
  }
  void run_task(TaskContext& task) const override { task.contribute(task.get_stage().stage_index, std::vector{1.0}); }
  void finish_stage(StageOutcome& outcome) const override {
    if (outcome.get_stage().stage_index + 1 == round_count_) outcome.end_step();
  }
  void initialize_patch(PatchEditor& patch) const override { patch.resize_block(0, 1, Lifetime::kPersistent); }
  [[nodiscard]] std::uint64_t get_initial_patch_count() const override { return 8; }
  [[nodiscard]] PatchId get_initial_patch_id(std::uint64_t index) const override { return {index}; }
  [[nodiscard]] std::uint64_t get_step_count() const override { return 1; }
  [[nodiscard]] std::string get_kernel_name(std::uint32_t /*kernel*/) const override { return "contribute_value"; }
  [[nodiscard]] std::map<std::string, std::string> get_configuration() const override { return {}; }

 private:
  std::uint32_t round_count_;
};

/// The real CPU time of a simulated run. The virtual time does not include the runtime's own loops.
std::clock_t measure_cpu_time(std::uint32_t round_count) {
  const OpenRoundsApplication application(round_count);
  ClusterOptions options;
  options.node_count = 4;
  options.node.control.settings = {.final_step = Step{1}};
  const std::clock_t start_time = std::clock();
  SimulatedCluster cluster(application, options);
  cluster.start_nodes();
  EXPECT_TRUE(cluster.get_simulator().run_until([&] { return cluster.get_acknowledged_step() == Step{1}; }, 60s));
  return std::clock() - start_time;
}

TEST(OpenRoundsTest, CpuTimeIsNotQuadraticInTheRounds) {
  constexpr std::uint32_t kFactor = 64;
  std::clock_t linear_time = 0;
  for (std::uint32_t index = 0; index < kFactor; ++index) linear_time += measure_cpu_time(100);
  const double time_ratio = static_cast<double>(measure_cpu_time(kFactor * 100)) / static_cast<double>(linear_time);
  fmt::print("{:.1f} times the linear CPU time\n", time_ratio);
  EXPECT_LT(time_ratio, 8);
}

}  // namespace
}  // namespace nudge
