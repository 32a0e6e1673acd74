// The cost and the coverage of audits on simulated clusters.
#include <gtest/gtest.h>

#include <set>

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

/// Independent patches, each with independent tasks.
class ParallelTaskApplication final : public Application {
 public:
  ParallelTaskApplication(std::uint64_t step_count, std::uint64_t task_count, Duration task_time)
      : step_count_(step_count), task_count_(task_count), task_time_(task_time) {}

  [[nodiscard]] std::map<std::string, std::string> get_configuration() const override { return {}; }
  [[nodiscard]] std::uint64_t get_step_count() const override { return step_count_; }
  [[nodiscard]] std::string get_kernel_name(std::uint32_t /*kernel*/) const override { return "increment"; }
  [[nodiscard]] std::uint64_t get_initial_patch_count() const override { return 30; }
  [[nodiscard]] PatchId get_initial_patch_id(std::uint64_t index) const override { return {index}; }
  void initialize_patch(PatchEditor& patch) const override {
    patch.resize_block(0, 8 * task_count_, Lifetime::kPersistent);
  }
  void build_stage(const StageInfo& /*stage*/, StageBuilder& builder) const override {
    for (std::uint64_t index = 0; index < task_count_; ++index) builder.add_task(0, index).writes(0, {8 * index, 8});
  }
  void run_task(TaskContext& task) const override {
    charge_simulated_time(task_time_);
    const StageInfo& stage = task.get_stage();
    EXPECT_EQ(++view_as<std::uint64_t>(task.write_block(0, {8 * task.get_argument(), 8}))[0], stage.step.value);
    if (is_running_task_copy()) audited_tasks_.insert({stage.step.value, stage.patch.value, task.get_argument()});
  }
  void finish_stage(StageOutcome& outcome) const override { outcome.end_step(); }

  void run_simulation(std::size_t worker_count, double audit_fraction, std::uint64_t commit_interval = 1) const {
    SimulationOptions options;
    options.cluster.node_count = 3;
    options.cluster.worker_counts = {worker_count};
    options.cluster.node.policy = "none";
    options.cluster.node.audit_fraction = audit_fraction;
    options.cluster.node.control.settings.final_step = {step_count_};
    options.cluster.node.control.settings.commit_interval = commit_interval;
    SimulationRun run(*this, options);
    run.start();
    run.run_until_finished();
  }
  [[nodiscard]] std::ptrdiff_t count_audits(std::uint64_t first_step, std::uint64_t last_step) const {
    return std::distance(audited_tasks_.lower_bound({first_step}), audited_tasks_.lower_bound({last_step + 1}));
  }

 private:
  std::uint64_t step_count_;
  std::uint64_t task_count_;
  Duration task_time_;
  mutable std::set<std::array<std::uint64_t, 3>> audited_tasks_;
};

TEST(AuditSamplerTest, SampleIncludesTheTasksOfPatchesThatRunInline) {
  for (const std::size_t worker_count : {1, 4}) {
    const ParallelTaskApplication application(6000, 1, 15us);
    application.run_simulation(worker_count, 0, 100);
    EXPECT_GT(application.count_audits(1000, 6000), 0) << worker_count;
    EXPECT_LT(application.count_audits(1000, 6000), 5000 * 30 / 500) << worker_count;
  }
}

TEST(AuditSamplerTest, FractionIncludesTasksThatStartWhileOthersOfTheirPatchRun) {
  for (const auto& [worker_count, task_time] : {std::pair<std::size_t, Duration>{16, 5ms}, {1, 50us}}) {
    const ParallelTaskApplication application(6, 8, task_time);
    application.run_simulation(worker_count, 1);
    // The end of the run may cut off the audits of the last steps.
    EXPECT_EQ(application.count_audits(1, 4), 4 * 30 * 8) << worker_count;
  }
}

}  // namespace
}  // namespace nudge
