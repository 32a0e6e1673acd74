// Plants the faults that a broken runtime would cause, and checks that each one changes the digests.
#include <gtest/gtest.h>

#include <algorithm>
#include <cmath>
#include <functional>
#include <map>
#include <optional>

#include "stencil/application.h"
#include "stencil/testing/reference_run.h"

namespace nudge::stencil {
namespace {

/// Late enough that an unforced, diffusive field would have settled.
constexpr Step kFaultStep{300};

/// Forwards every call, through the hooks that are set.
class InterceptedTask final : public TaskContext {
 public:
  explicit InterceptedTask(TaskContext& task) : task_(task) {}

  [[nodiscard]] const StageInfo& get_stage() const override { return task_.get_stage(); }
  [[nodiscard]] std::uint32_t get_kernel() const override { return task_.get_kernel(); }
  [[nodiscard]] std::uint64_t get_argument() const override { return task_.get_argument(); }
  [[nodiscard]] ConstBytes read_block(BlockId block, ByteRange range) const override {
    const ConstBytes bytes = task_.read_block(block, range);
    return on_read ? on_read(bytes) : bytes;
  }
  [[nodiscard]] MutableBytes write_block(BlockId block, ByteRange range) override {
    const MutableBytes bytes = task_.write_block(block, range);
    if (on_write) on_write(bytes);
    return bytes;
  }
  MutableBytes resize_block(BlockId block, std::uint64_t size_bytes, Lifetime lifetime) override {
    return task_.resize_block(block, size_bytes, lifetime);
  }
  [[nodiscard]] ConstBytes receive(PatchId source, MessageTag tag) const override {
    const ConstBytes bytes = task_.receive(source, tag);
    return on_receive ? on_receive(source, tag, bytes) : bytes;
  }
  [[nodiscard]] MutableBytes send(PatchId destination, MessageTag tag, std::uint64_t size_bytes) override {
    return task_.send(destination, tag, size_bytes);
  }
  [[nodiscard]] std::span<const double> get_reduction(ReductionKey key) const override {
    const std::span<const double> values = task_.get_reduction(key);
    return on_reduction ? on_reduction(key, values) : values;
  }
  void contribute(std::uint64_t round, std::span<const double> values) override {
    const double value = on_contribute ? on_contribute({get_stage().step, round}, values[0]) : values[0];
    task_.contribute(round, {&value, 1});
  }

  std::function<ConstBytes(ConstBytes)> on_read;
  std::function<void(ConstBytes)> on_write;
  std::function<ConstBytes(PatchId, MessageTag, ConstBytes)> on_receive;
  std::function<std::span<const double>(ReductionKey, std::span<const double>)> on_reduction;
  std::function<double(ReductionKey, double)> on_contribute;

 private:
  TaskContext& task_;
};

using TaskRunner = std::function<void(const Application&, InterceptedTask&)>;

/// The stencil application, with `runner` in place of run_task.
class InterceptedApplication final : public Application {
 public:
  InterceptedApplication(const Workload& workload, TaskRunner runner)
      : application_(create_application(workload, 1, 0)), runner_(std::move(runner)) {}

  [[nodiscard]] std::map<std::string, std::string> get_configuration() const override {
    return application_->get_configuration();
  }
  [[nodiscard]] std::uint64_t get_step_count() const override { return application_->get_step_count(); }
  [[nodiscard]] std::string get_kernel_name(std::uint32_t kernel) const override {
    return application_->get_kernel_name(kernel);
  }
  [[nodiscard]] std::uint64_t get_initial_patch_count() const override {
    return application_->get_initial_patch_count();
  }
  [[nodiscard]] PatchId get_initial_patch_id(std::uint64_t index) const override {
    return application_->get_initial_patch_id(index);
  }
  void initialize_patch(PatchEditor& patch) const override { application_->initialize_patch(patch); }
  void build_stage(const StageInfo& stage, StageBuilder& builder) const override {
    application_->build_stage(stage, builder);
  }
  void run_task(TaskContext& task) const override {
    InterceptedTask intercepted(task);
    runner_(*application_, intercepted);
  }
  void finish_stage(StageOutcome& outcome) const override { application_->finish_stage(outcome); }

 private:
  std::shared_ptr<const Application> application_;
  TaskRunner runner_;
};

class SensitivityTest : public ::testing::Test {
 protected:
  /// Returns the first step whose digest `runner` changes. Checks that all later digests change too.
  [[nodiscard]] std::optional<Step> find_first_changed_step(TaskRunner runner) const {
    const auto expected = collect_reference_run(*create_application(workload, 1, 0)).digests;
    const auto actual = collect_reference_run(InterceptedApplication(workload, std::move(runner))).digests;
    const std::size_t first_index = std::ranges::mismatch(expected, actual).in1 - expected.begin();
    for (std::size_t index = first_index; index < expected.size(); ++index) EXPECT_NE(actual[index], expected[index]);
    return first_index < expected.size() ? std::optional(Step{first_index + 1}) : std::nullopt;
  }

  static bool is_target_patch(const Application& application, const TaskContext& task) {
    return task.get_stage().patch == application.get_initial_patch_id(3);
  }
  static bool is_fault_site(const Application& application, const TaskContext& task) {
    return is_target_patch(application, task) && task.get_stage().step == kFaultStep;
  }
  static bool runs_kernel(const Application& application, const TaskContext& task, std::string_view name) {
    return application.get_kernel_name(task.get_kernel()).find(name) != std::string::npos;
  }

  /// Changes the last bit of the results of the reductions of kFaultStep that are sums.
  [[nodiscard]] std::optional<Step> perturb_sum() const {
    return find_first_changed_step([](const Application& application, InterceptedTask& task) {
      double perturbed = 0;
      task.on_reduction = [&](ReductionKey key, std::span<const double> values) -> std::span<const double> {
        if (key.step != kFaultStep || values[0] < 1) return values;
        perturbed = std::nextafter(values[0], 0);
        return {&perturbed, 1};
      };
      application.run_task(task);
    });
  }

  Workload workload{.mesh = {.patches_per_node = 25, .patch_cells = 6, .fields = 1}, .steps = {.count = 400}};
};

TEST_F(SensitivityTest, InterceptionAloneChangesNothing) {
  const auto run_unchanged = [](const Application& application, InterceptedTask& task) { application.run_task(task); };
  EXPECT_EQ(find_first_changed_step(run_unchanged), std::nullopt);
}

TEST_F(SensitivityTest, OneStaleHaloChangesTheDigest) {
  workload.steps.dt_reduction = DtReduction::kNone;
  std::optional<std::pair<PatchId, MessageTag>> channel;
  std::vector<std::byte> previous_halo;
  const auto deliver_stale_halo = [&](const Application& application, InterceptedTask& task) {
    task.on_receive = [&](PatchId source, MessageTag tag, ConstBytes halo) -> ConstBytes {
      if (!is_target_patch(application, task)) return halo;
      if (!channel) channel = {source, tag};
      if (channel != std::pair(source, tag)) return halo;
      if (is_fault_site(application, task)) return previous_halo;
      previous_halo.assign(halo.begin(), halo.end());
      return halo;
    };
    application.run_task(task);
  };
  EXPECT_EQ(find_first_changed_step(deliver_stale_halo), kFaultStep);
}

TEST_F(SensitivityTest, UpdateAppliedTwiceChangesTheDigest) {
  workload.steps.dt_reduction = DtReduction::kNone;
  const auto update_twice = [](const Application& application, InterceptedTask& task) {
    ConstBytes output;
    task.on_write = [&](ConstBytes bytes) { output = bytes; };
    application.run_task(task);
    if (!is_fault_site(application, task) || !runs_kernel(application, task, "stage_0") || task.get_argument() != 1)
      return;
    std::vector<double> updated_state;
    task.on_read = [&](ConstBytes input) {
      updated_state.resize(input.size() / sizeof(double));
      std::ranges::transform(view_as<double>(input), view_as<double>(output), updated_state.begin(),
                             [](double old_value, double new_value) { return new_value == 0 ? old_value : new_value; });
      return std::as_bytes(std::span(updated_state));
    };
    application.run_task(task);
  };
  EXPECT_EQ(find_first_changed_step(update_twice), kFaultStep);
}

TEST_F(SensitivityTest, PayloadTaskRunTwiceChangesTheDigest) {
  workload.payload = {.patch_fraction = 1, .size_kib = 2, .modified_kib = 1};
  const auto rewrite_twice = [](const Application& application, InterceptedTask& task) {
    application.run_task(task);
    if (is_fault_site(application, task) && runs_kernel(application, task, "rewrite_payload"))
      application.run_task(task);
  };
  EXPECT_EQ(find_first_changed_step(rewrite_twice), kFaultStep);
}

TEST_F(SensitivityTest, ContributionCountedTwiceChangesTheDigest) {
  const auto contribute_twice = [](const Application& application, InterceptedTask& task) {
    if (is_fault_site(application, task)) task.on_contribute = [](ReductionKey, double value) { return 2 * value; };
    application.run_task(task);
  };
  EXPECT_EQ(find_first_changed_step(contribute_twice), kFaultStep + 1);
}

TEST_F(SensitivityTest, SumInArrivalOrderChangesTheDigest) {
  std::map<ReductionKey, double> running_sums;
  std::optional<Step> first_inexact_step;
  const auto use_running_sum = [&](const Application& application, InterceptedTask& task) {
    task.on_contribute = [&](ReductionKey key, double value) {
      running_sums[key] += value;
      return value;
    };
    task.on_reduction = [&](ReductionKey key, std::span<const double> exact) -> std::span<const double> {
      const double& running_sum = running_sums[key];
      const bool is_sum = std::abs(running_sum - exact[0]) < 1e-12 * exact[0];
      if (!is_sum || key.step < kFaultStep) return exact;
      if (running_sum != exact[0] && !first_inexact_step) first_inexact_step = key.step;
      return {&running_sum, 1};
    };
    application.run_task(task);
  };
  const std::optional<Step> first_changed_step = find_first_changed_step(use_running_sum);
  ASSERT_TRUE(first_inexact_step);
  EXPECT_EQ(first_changed_step, first_inexact_step.value_or(Step{}) + 1);
}

TEST_F(SensitivityTest, LastBitOfTheSumReachesTheStepThatDtReductionSelects) {
  EXPECT_EQ(perturb_sum(), kFaultStep + 1);
  workload.steps.dt_reduction = DtReduction::kLagged;
  EXPECT_EQ(perturb_sum(), kFaultStep + 2);
  workload.steps.dt_reduction = DtReduction::kNone;
  EXPECT_EQ(perturb_sum(), std::nullopt);
}

}  // namespace
}  // namespace nudge::stencil
