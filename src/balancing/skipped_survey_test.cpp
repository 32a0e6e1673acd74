// A run whose surveys can never be complete, because its application breaks a rule.
#include <gmock/gmock.h>

#include "simulator/simulation_run.h"

namespace nudge {
namespace {

/// Independent patches, of which only two end the run in step 5.
class PartlyEndingApplication final : public Application {
 public:
  [[nodiscard]] std::map<std::string, std::string> get_configuration() const override { return {}; }
  [[nodiscard]] std::uint64_t get_step_count() const override { return 100'000; }
  [[nodiscard]] std::string get_kernel_name(std::uint32_t /*kernel*/) const override { return "idle"; }
  [[nodiscard]] std::uint64_t get_initial_patch_count() const override { return 6; }
  [[nodiscard]] PatchId get_initial_patch_id(std::uint64_t index) const override { return {index}; }
  void initialize_patch(PatchEditor& patch) const override { patch.resize_block(0, 8, Lifetime::kPersistent); }
  void build_stage(const StageInfo& /*stage*/, StageBuilder& builder) const override { builder.add_task(0).writes(0); }
  void run_task(TaskContext& /*task*/) const override { charge_simulated_time(std::chrono::microseconds(100)); }
  void finish_stage(StageOutcome& outcome) const override {
    if (outcome.get_stage().step.value == 5 && outcome.get_stage().patch.value % 3 == 0) outcome.end_run();
    outcome.end_step();
  }
};

TEST(SkippedSurveys, DoNotHideADeadlockUntilADistantCommit) {
  const PartlyEndingApplication application;
  for (const std::uint64_t commit_interval : {100, 1000}) {
    SimulationOptions options;
    options.cluster.node_count = 3;
    options.cluster.node.control.settings.final_step = {application.get_step_count()};
    options.cluster.node.control.settings.commit_interval = commit_interval;
    SimulationRun run(application, options);
    run.start();
    EXPECT_THAT([&] { run.run_for(std::chrono::seconds(20)); },
                testing::ThrowsMessage<Error>(testing::HasSubstr("the end_run of step 5")));
  }
}

}  // namespace
}  // namespace nudge
