// Shards and their scheduler without an engine. src/node tests them in whole runs.
#include <gmock/gmock.h>

#include <deque>

#include "engine/shard_scheduler.h"

namespace nudge {
namespace {

using namespace std::chrono_literals;

/// In each step a patch sends its value to both neighbors on a ring, and replaces it by the sum of theirs.
class NeighborSumApplication final : public Application {
 public:
  static constexpr std::uint64_t kPatchCount = 8;

  [[nodiscard]] std::map<std::string, std::string> get_configuration() const override { return {}; }
  [[nodiscard]] std::uint64_t get_step_count() const override { return 1; }
  [[nodiscard]] std::string get_kernel_name(std::uint32_t kernel) const override {
    return kernel == 0 ? "send" : "add";
  }
  [[nodiscard]] std::uint64_t get_initial_patch_count() const override { return kPatchCount; }
  [[nodiscard]] PatchId get_initial_patch_id(std::uint64_t index) const override { return {index}; }
  void initialize_patch(PatchEditor& patch) const override {
    view_as<double>(patch.resize_block(0, sizeof(double), Lifetime::kPersistent))[0] = 1;
  }
  void build_stage(const StageInfo& stage, StageBuilder& builder) const override {
    builder.add_task(0, 0, TaskKind::kCommunication).reads(0);
    for (const PatchId neighbor : get_neighbors(stage.patch)) builder.sends(neighbor, 0);
    builder.add_task(1).writes(0);
    for (const PatchId neighbor : get_neighbors(stage.patch)) builder.receives(neighbor, 0);
    if (has_reduction) builder.awaits({stage.step, 0});
  }
  void run_task(TaskContext& task) const override {
    const ActivationId id{task.get_stage().patch, task.get_stage().step};
    const auto [left, right] = get_neighbors(id.patch);
    if (task.get_kernel() == 0) {
      for (const PatchId neighbor : {left, right}) {
        std::ranges::copy(task.read_block(0), task.send(neighbor, 0, sizeof(double)).begin());
      }
      return;
    }
    if (id == failing_activation) throw Error("negative density");
    computed_activations.push_back(id);
    view_as<double>(task.write_block(0))[0] =
        view_as<double>(task.receive(left, 0))[0] + view_as<double>(task.receive(right, 0))[0];
  }
  void finish_stage(StageOutcome& outcome) const override { outcome.end_step(); }

  bool has_reduction = false;
  ActivationId failing_activation;
  mutable std::vector<ActivationId> computed_activations;

 private:
  static std::array<PatchId, 2> get_neighbors(PatchId patch) {
    return {{{(patch.value + kPatchCount - 1) % kPatchCount}, {(patch.value + 1) % kPatchCount}}};
  }
};

class ShardHarness {
 public:
  static constexpr Step kLastStep{20};

  explicit ShardHarness(std::size_t worker_count)
      : scheduler(
            application, worker_count,
            [this](ReductionKey key) { return result && result->key == key ? &*result : nullptr; }, [] {}) {
    std::vector<Activation*> live;
    while (live.size() < NeighborSumApplication::kPatchCount) {
      Activation& activation = activations.emplace_back();
      activation.execution = PatchExecution(PatchState::create_initial(application, live.size()));
      activation.execution.begin_step(Step{1});
      activation.id = activation.execution.get_id();
      activation.token = activation.execution.get_state().get_token();
      live.push_back(&activation);
    }
    for (Activation* activation : live) {
      auto patch = std::make_unique<ShardPatch>(*activation, kLastStep);
      patch->stored_step = kLastStep;
      patch->record_context = &record_context;
      patch->max_task_time = 1ms;
      scheduler.add_patch(std::move(patch), live);
    }
  }

  /// Returns false if no shard can run.
  bool run_slice(std::size_t worker_index) {
    Shard* shard = scheduler.begin_slice(worker_index, limits);
    if (shard == nullptr) return false;
    shard->prepare();
    do {
      shard->run();
    } while (shard->advance(shard->is_measured() ? task_time : Duration{}));
    ShardEffects& effects = scheduler.end_slice(worker_index);
    for (const auto& [activation, change] : effects.progress) {
      const auto* finished = std::get_if<FinishedStep>(&change);
      if (finished == nullptr) continue;
      released_steps.push_back(activation->execution.get_id().step);
      record_count += finished->records.size();
    }
    for (ShardEffects::SentMessage& sent : effects.sent_messages) scheduler.deliver_message(sent.message);
    crossing_message_count += effects.sent_messages.size();
    returned_patch_count += effects.returned_patches.size();
    failures.insert(failures.end(), effects.failures.begin(), effects.failures.end());
    return true;
  }
  void run_until_idle() {
    while (run_slice(0)) continue;
  }
  void expect_final_values() const {
    EXPECT_EQ(released_steps, std::vector(activations.size(), kLastStep));
    EXPECT_EQ(record_count, activations.size());
    for (const Activation& activation : activations) {
      EXPECT_EQ(view_as<double>(activation.execution.get_state().read_block(0))[0], 1U << kLastStep.value);
    }
  }

  NeighborSumApplication application;
  RecordContext record_context{[] { return 0; }, RecordCompressor(application)};
  std::deque<Activation> activations;
  ShardScheduler scheduler;
  SliceLimits limits{kLastStep, kLastStep};
  Duration task_time = Shard::kSliceTime / 2;
  std::optional<ResolvedReduction> result;

  std::vector<Step> released_steps;
  std::vector<StepFailure> failures;
  std::size_t record_count = 0;
  std::size_t crossing_message_count = 0;
  std::size_t returned_patch_count = 0;
};

TEST(ShardTest, RunsTwoStepsPerVisitAndDeliversItsOwnMessages) {
  ShardHarness harness(1);
  harness.run_until_idle();
  harness.expect_final_values();
  EXPECT_EQ(harness.crossing_message_count, 0U);
  std::vector<ActivationId>& computed = harness.application.computed_activations;
  const auto visit_count = std::ranges::unique(computed, {}, &ActivationId::patch).begin() - computed.begin();
  // The first and the last visit of a patch may run only one step.
  EXPECT_LE(visit_count, harness.activations.size() * (ShardHarness::kLastStep.value / 2 + 1));
}

TEST(ShardTest, OnlyMessagesBetweenIdRangesPassThroughTheScheduler) {
  ShardHarness harness(2);
  harness.run_until_idle();
  harness.expect_final_values();
  EXPECT_EQ(harness.crossing_message_count, 4 * ShardHarness::kLastStep.value);
}

TEST(ShardTest, LentPatchesReturnToTheirShardAndLoseNoMessage) {
  ShardHarness harness(2);
  harness.task_time = Shard::kSliceTime;
  for (std::uint64_t turn = 0; harness.run_slice(mix_bits(turn) % 2); ++turn) {
    harness.scheduler.lend_patches(mix_bits(turn) % 2, 1);
  }
  harness.expect_final_values();
  EXPECT_GT(harness.returned_patch_count, 0U);
}

TEST(ShardTest, StartsNoStepBeyondTheLimitOfTheSlice) {
  ShardHarness harness(1);
  harness.limits.newest_step = Step{3};
  for (int count = 0; count < 100; ++count) harness.run_slice(0);
  for (const Activation& activation : harness.activations) EXPECT_LE(activation.execution.get_id().step, Step{3});
  harness.scheduler.limit_last_step(Step{3});
  harness.run_until_idle();
  EXPECT_EQ(harness.released_steps, std::vector(harness.activations.size(), Step{3}));
  EXPECT_EQ(harness.record_count, 0U);
}

TEST(ShardTest, ReleasesAPatchAfterAStepWithALongTask) {
  ShardHarness harness(1);
  harness.task_time = 2ms;
  harness.run_until_idle();
  EXPECT_EQ(harness.released_steps, std::vector(harness.activations.size(), Step{1}));
}

TEST(ShardTest, WaitsForTheResultOfAReduction) {
  ShardHarness harness(2);
  harness.application.has_reduction = true;
  harness.run_until_idle();
  EXPECT_THAT(harness.application.computed_activations, testing::IsEmpty());
  EXPECT_TRUE(harness.scheduler.is_awaiting_reduction());
  harness.result = {.key = {Step{1}, 0}};
  harness.scheduler.deliver_results();
  harness.run_until_idle();
  EXPECT_EQ(harness.application.computed_activations.size(), harness.activations.size());
}

TEST(ShardTest, ReportsAFailedTaskAndFinishesThatStepOfTheOtherPatches) {
  ShardHarness harness(1);
  harness.application.failing_activation = {PatchId{5}, Step{4}};
  harness.run_until_idle();
  ASSERT_EQ(harness.failures.size(), 1U);
  EXPECT_EQ(harness.failures[0].step, Step{4});
  EXPECT_THAT(harness.failures[0].reason, testing::HasSubstr("task add(0) of patch 5 in step 4"));
  for (const Activation& activation : harness.activations) {
    EXPECT_EQ(activation.execution.get_id().step > Step{4}, activation.id.patch != PatchId{5});
  }
}

}  // namespace
}  // namespace nudge
