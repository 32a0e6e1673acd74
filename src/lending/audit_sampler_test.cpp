// The cost of audits on simulated clusters.
#include <gtest/gtest.h>

#include "lending/borrower.h"
#include "simulator/simulation_run.h"

namespace nudge {
namespace {

using namespace std::chrono_literals;

/// Independent patches. Each stage has one task of 1 s, of a kernel of its own.
class LongTaskApplication final : public Application {
 public:
  [[nodiscard]] std::map<std::string, std::string> get_configuration() const override { return {}; }
  [[nodiscard]] std::uint64_t get_step_count() const override { return 4; }
  [[nodiscard]] std::string get_kernel_name(std::uint32_t kernel) const override { return std::to_string(kernel); }
  [[nodiscard]] std::uint64_t get_initial_patch_count() const override { return 120; }
  [[nodiscard]] PatchId get_initial_patch_id(std::uint64_t index) const override { return {index}; }
  void initialize_patch(PatchEditor& patch) const override { patch.resize_block(0, 8, Lifetime::kPersistent); }
  void build_stage(const StageInfo& stage, StageBuilder& builder) const override {
    builder.add_task(stage.stage_index).writes(0);
  }
  void run_task(TaskContext& /*task*/) const override {
    charge_simulated_time(1s);
    ++(is_running_task_copy() ? copy_count : task_count);
  }
  void finish_stage(StageOutcome& outcome) const override {
    if (outcome.get_stage().stage_index == 2) outcome.end_step();
  }

  mutable std::uint64_t task_count = 0;
  mutable std::uint64_t copy_count = 0;
};

TEST(AuditSamplerTest, AuditsOfLongTasksStayWithinTheirBudget) {
  const LongTaskApplication application;
  SimulationOptions options;
  options.cluster.node_count = 3;
  options.cluster.node.policy = "none";
  options.cluster.node.control.settings.final_step = {application.get_step_count()};
  SimulationRun run(application, options);
  run.start();
  run.run_until_finished();
  EXPECT_LE(application.copy_count, application.task_count / 100);
}

}  // namespace
}  // namespace nudge
