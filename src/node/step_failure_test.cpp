// A run in which application code fails commits the steps before the earliest failure, and reports that failure.
#include <gmock/gmock.h>

#include "simulator/simulation_run.h"

namespace nudge {
namespace {

constexpr Step kEarliestFailedStep{8};

/// Patches without messages, so the other nodes run ahead of the slow patch 0. It throws in kEarliestFailedStep, and
/// the other patches throw one step later, but earlier in time.
class UncoupledApplication final : public Application {
 public:
  explicit UncoupledApplication(bool throws_in_task) : throws_in_task_(throws_in_task) {}

  [[nodiscard]] std::map<std::string, std::string> get_configuration() const override { return {}; }
  [[nodiscard]] std::uint64_t get_step_count() const override { return 20; }
  [[nodiscard]] std::string get_kernel_name(std::uint32_t /*kernel*/) const override { return "advance"; }
  [[nodiscard]] std::uint64_t get_initial_patch_count() const override { return 24; }
  [[nodiscard]] PatchId get_initial_patch_id(std::uint64_t index) const override { return {index}; }
  void initialize_patch(PatchEditor& patch) const override { patch.resize_block(0, 8, Lifetime::kPersistent); }
  void build_stage(const StageInfo& /*stage*/, StageBuilder& builder) const override { builder.add_task(0).writes(0); }
  void run_task(TaskContext& task) const override {
    charge_simulated_time(std::chrono::milliseconds(task.get_stage().patch == PatchId{0} ? 3000 : 1));
    if (throws_in_task_) throw_if_failed(task.get_stage());
    view_as<double>(task.write_block(0))[0] += 1;
  }
  void finish_stage(StageOutcome& outcome) const override {
    throw_if_failed(outcome.get_stage());
    outcome.end_step();
  }

 private:
  static void throw_if_failed(const StageInfo& stage) {
    if (stage.step == kEarliestFailedStep + (stage.patch == PatchId{0} ? 0 : 1)) throw Error("negative density");
  }

  bool throws_in_task_;
};

TEST(StepFailure, RunCommitsTheEarlierStepsAndReportsTheEarliestFailure) {
  for (const std::string& policy : list_policy_names()) {
    for (const std::uint64_t commit_interval : {1, 2, 5, 7, 10}) {
      SCOPED_TRACE(fmt::format("policy {}, commit interval {}", policy, commit_interval));
      const UncoupledApplication application((commit_interval + policy.size()) % 2 == 0);
      SimulationOptions options;
      options.cluster.node_count = 4;
      options.cluster.node.policy = policy;
      options.cluster.node.control.settings.final_step = Step{application.get_step_count()};
      options.cluster.node.control.settings.commit_interval = commit_interval;
      SimulationRun run(application, options);
      run.start();
      EXPECT_THAT([&] { run.run_until_finished(); },
                  testing::ThrowsMessage<Error>(testing::HasSubstr("of patch 0 in step 8")));
      EXPECT_EQ(run.get_cluster().get_acknowledged_step().value,
                (kEarliestFailedStep.value - 1) / commit_interval * commit_interval);
    }
  }
}

}  // namespace
}  // namespace nudge
