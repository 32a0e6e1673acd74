// The core without a node. src/node tests it in whole runs.
#include "engine/engine_core.h"

#include <gmock/gmock.h>

namespace nudge {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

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
    patch.resize_block(1, payload_bytes, Lifetime::kPersistent);
  }
  void build_stage(const StageInfo& stage, StageBuilder& builder) const override {
    builder.add_task(0, 0, TaskKind::kCommunication).reads(0);
    for (const PatchId neighbor : get_neighbors(stage.patch)) builder.sends(neighbor, stage.stage_index);
    builder.add_task(1).writes(0);
    for (const PatchId neighbor : get_neighbors(stage.patch)) builder.receives(neighbor, stage.stage_index);
    if (repeats_receive) builder.receives(get_neighbors(stage.patch)[0], 0);
    if (has_reduction) builder.awaits({stage.step, 0});
    if (has_empty_successor) builder.add_task(1, 1).writes(0);
    for (int count = 0; count < independent_task_count; ++count) builder.add_task(1, 1);
  }
  void run_task(TaskContext& task) const override {
    const ActivationId id{task.get_stage().patch, task.get_stage().step};
    const auto [left, right] = get_neighbors(id.patch);
    const MessageTag tag = task.get_stage().stage_index;
    if (task.get_kernel() == 0) {
      for (const PatchId neighbor : {left, right}) {
        std::ranges::copy(task.read_block(0), task.send(neighbor, tag, sizeof(double)).begin());
      }
      return;
    }
    if (task.get_argument() == 1) return;
    if (id == failing_activation) throw Error("negative density");
    computed_activations.push_back(id);
    view_as<double>(task.write_block(0))[0] =
        view_as<double>(task.receive(left, tag))[0] + view_as<double>(task.receive(right, tag))[0];
  }
  void finish_stage(StageOutcome& outcome) const override {
    if (outcome.get_stage().stage_index + 1 == stage_count) outcome.end_step();
  }

  std::uint32_t stage_count = 1;
  std::uint64_t payload_bytes = 0;
  int independent_task_count = 0;
  bool repeats_receive = false;
  bool has_reduction = false;
  bool has_empty_successor = false;
  ActivationId failing_activation;
  mutable std::vector<ActivationId> computed_activations;

 private:
  static std::array<PatchId, 2> get_neighbors(PatchId patch) {
    return {{{(patch.value + kPatchCount - 1) % kPatchCount}, {(patch.value + 1) % kPatchCount}}};
  }
};

class EngineCoreTest : public testing::Test, private EngineQueries {
 protected:
  static constexpr Step kLastStep{20};
  static constexpr PatchId kSlowPatch{3};
  static constexpr std::uint64_t kPatchCount = NeighborSumApplication::kPatchCount;

  EngineCoreTest() {
    for (std::uint64_t index = 1; index < kPatchCount; ++index) add_patch(index, Step{1});
  }

  Activation& add_patch(std::uint64_t index, Step step) {
    ActivationState state{.execution = PatchExecution(PatchState::create_initial(application, index))};
    state.begin_step(step, {});
    Activation& activation = core.add_activation(core.enter_safe_point(), std::move(state));
    std::erase_if(undelivered_messages, [this](PatchMessage& message) { return core.deliver_message(message); });
    return activation;
  }

  [[nodiscard]] bool assign_visits(std::size_t worker_index) {
    core.open_steps({.open_step = open_step, .final_step = kLastStep});
    WorkerState& worker = core.get_workers().get_worker(worker_index);
    VisitBatch& batch = batches.at(worker_index);
    return core.assign_short_visits(worker, batch) || core.assign_compute_visits(worker, batch);
  }
  void finish_visits(std::size_t worker_index) {
    VisitBatch& batch = batches.at(worker_index);
    batch.prepare();
    do {
      batch.run();
    } while (batch.advance(batch.is_measured() ? task_time : Duration{}));
    core.finish_visits(core.get_workers().get_worker(worker_index), batch);
    apply_ledgers();
  }
  /// Returns false if the ready queue is empty.
  bool run_queued_task() {
    std::vector<ReadyWork> work;
    WorkerState& worker = core.get_workers().get_worker(0);
    core.pop_tasks(worker, 1, work);
    if (work.empty()) return false;
    TaskOutputs outputs;
    for (const ReadyWork& item : work) {
      core.start_task(worker, item);
      item.activation->execution.run_task(application, item.task, outputs);
      const int factor = item.activation->id.patch == kSlowPatch ? slow_patch_factor : 1;
      core.finish_task(worker, item, outputs, factor * task_time);
      ++queued_task_count;
    }
    core.end_bookkeeping(worker);
    return true;
  }
  void run_until_idle() {
    do {
      while (assign_visits(0)) finish_visits(0);
    } while (run_queued_task());
  }
  void expect_final_values() const { EXPECT_EQ(final_values, std::vector<double>(kPatchCount, 1U << kLastStep.value)); }

  // NOLINTBEGIN(readability-identifier-naming,misc-non-private-member-variables-in-classes)
  NeighborSumApplication application;
  NodeCounters counters;
  EngineCore core{application, *this, counters, 2, 1ms};
  std::array<VisitBatch, 2> batches{VisitBatch(application), VisitBatch(application)};
  Step open_step = kLastStep;
  Duration task_time = VisitBatch::kComputeTime;
  int slow_patch_factor = 1;
  std::optional<ResolvedReduction> result;

  std::vector<PatchMessage> undelivered_messages;
  std::vector<StepFailure> failures;
  std::vector<double> final_values;
  std::size_t queued_task_count = 0;
  // NOLINTEND(readability-identifier-naming,misc-non-private-member-variables-in-classes)

 private:
  std::map<MessageKey, PatchMessage> backlog_;

  [[nodiscard]] const ResolvedReduction* find_result(ReductionKey key) const override {
    return result && result->key == key ? &*result : nullptr;
  }
  void load_result(ReductionKey /*key*/) override {}
  void add_backlog_message(PatchMessage message) override {
    backlog_[{message.destination.step, message.destination.patch, message.source, message.tag}] = message;
  }
  [[nodiscard]] std::optional<PatchMessage> take_backlog_message(const MessageKey& key) override {
    const auto entry = backlog_.extract(key);
    return entry ? std::optional(entry.mapped()) : std::nullopt;
  }
  [[nodiscard]] std::optional<NodeId> find_remote_owner(ActivationId /*id*/, OwnerCache& /*cache*/) const override {
    return std::nullopt;
  }
  [[nodiscard]] VisitLimit find_visit_limit(Step /*step*/, Step max_step) override { return {max_step}; }

  void apply_ledgers() {
    const SafePoint safe_point = core.enter_safe_point();
    for (WorkerState& worker : core.get_workers().get_all()) {
      WorkerLedger& ledger = *worker.ledger;
      core.merge_counters(worker);
      failures.insert(failures.end(), ledger.failures.begin(), ledger.failures.end());
      for (PatchMessage& message : ledger.messages) {
        if (!core.deliver_message(message)) undelivered_messages.push_back(std::move(message));
      }
      for (const ActivationReference reader : ledger.backlog_readers) EXPECT_TRUE(core.take_backlog_messages(reader));
      for (const auto& [activation, finished] : ledger.finished_steps) {
        EXPECT_EQ(activation->id.step, kLastStep);
        std::vector<PatchMessage> messages;
        const ActivationState state = core.remove_activation(safe_point, *activation, messages);
        final_values.push_back(view_as<double>(state.execution.get_state().read_block(0))[0]);
      }
      ledger.clear();
    }
  }
};

TEST_F(EngineCoreTest, LightPatchesBypassTheReadyQueueAfterOneStepAndRunTwoStepsPerVisit) {
  add_patch(0, Step{1});
  run_until_idle();
  expect_final_values();
  EXPECT_EQ(queued_task_count, kPatchCount);
  EXPECT_EQ(counters.tasks_executed, kPatchCount * kLastStep.value);
  EXPECT_THAT(undelivered_messages, testing::IsEmpty());
  std::vector<ActivationId>& computed = application.computed_activations;
  const auto visit_count = std::ranges::unique(computed, {}, &ActivationId::patch).begin() - computed.begin();
  // The first step is not light, and the first and the last visit of a patch may run only one step.
  EXPECT_LE(visit_count, kPatchCount * (kLastStep.value / 2 + 2));
}

TEST_F(EngineCoreTest, LargePatchEndsABatchOfShortVisits) {
  const SafePoint safe_point = core.enter_safe_point();
  Activation& large = *core.take_gated(safe_point, {}, [](ActivationId id) { return id.patch == PatchId{1}; }).at(0);
  ActivationState state = core.remove_activation(safe_point, large, undelivered_messages);
  state.execution.get_state().resize_block(1, 1 << 20, Lifetime::kPersistent);
  core.add_activation(core.enter_safe_point(), std::move(state));
  add_patch(0, Step{1});
  ASSERT_TRUE(assign_visits(0));
  // The first worker has the patches 2, 3, 1 and 0, in the order of their addition.
  EXPECT_EQ(batches[0].get_visits().size(), kPatchCount / 2 - 1);
  EXPECT_EQ(core.get_queues().count_visits(), kPatchCount / 2 + 1);
}

TEST_F(EngineCoreTest, EveryLongTaskPassesThroughTheReadyQueue) {
  add_patch(0, Step{1});
  task_time = 3ms;
  run_until_idle();
  expect_final_values();
  EXPECT_EQ(queued_task_count, kPatchCount * kLastStep.value);
}

TEST_F(EngineCoreTest, IndependentTasksOfALargePatchPassThroughTheReadyQueue) {
  application.payload_bytes = 2 << 20;
  application.independent_task_count = 3;
  add_patch(0, Step{1});
  // For this patch, a single task of up to 6 ms would be short.
  task_time = 5500us;
  run_until_idle();
  expect_final_values();
  EXPECT_EQ(queued_task_count, 4 * kPatchCount * kLastStep.value);
}

TEST_F(EngineCoreTest, ChainThatExceedsAWorkersShareOfTheStageStartsFirst) {
  application.has_empty_successor = true;
  task_time = 5ms;
  add_patch(0, Step{1});
  open_step = {};
  // The 2 tasks of the slow patch exceed half of all work at a factor above 7, and each alone never does.
  for (const auto& [factor, expected_index] : {std::pair(5, kPatchCount - 1), {12, 0}}) {
    slow_patch_factor = factor;
    open_step = open_step + 5;
    run_until_idle();
    const auto last_step_order = std::span(application.computed_activations).last(kPatchCount);
    EXPECT_EQ(last_step_order[expected_index], (ActivationId{kSlowPatch, open_step}));
  }
}

TEST_F(EngineCoreTest, PatchReturnsToTheReadyQueueAfterAStepWithALongTask) {
  add_patch(0, Step{1});
  open_step = Step{5};
  run_until_idle();
  open_step = kLastStep;
  task_time = 3ms;
  run_until_idle();
  expect_final_values();
  EXPECT_EQ(queued_task_count, kPatchCount * (1 + kLastStep.value - 6));
}

TEST_F(EngineCoreTest, NewPatchWithManyStagesLeavesTheReadyQueueWithinItsFirstStep) {
  application.stage_count = 200;
  add_patch(0, Step{1});
  open_step = Step{1};
  run_until_idle();
  EXPECT_EQ(application.computed_activations.size(), kPatchCount * application.stage_count);
  EXPECT_EQ(queued_task_count, kPatchCount * 32);
}

TEST_F(EngineCoreTest, OneInterruptedTaskAmongManyKeepsAPatchInline) {
  application.stage_count = 200;
  add_patch(0, Step{1});
  open_step = Step{1};
  run_until_idle();
  open_step = Step{3};
  for (int batch_index = 0; assign_visits(0); ++batch_index) {
    task_time = batch_index == 50 ? 10ms : VisitBatch::kComputeTime;
    finish_visits(0);
  }
  EXPECT_FALSE(run_queued_task());
  EXPECT_EQ(application.computed_activations.size(), 3 * kPatchCount * application.stage_count);
}

TEST_F(EngineCoreTest, InputsThatArriveDuringAVisitAreNotLost) {
  add_patch(0, Step{1});
  std::array is_busy{false, false};
  for (std::uint64_t turn = 0; turn < 5000; ++turn) {
    const std::size_t worker_index = mix_bits(turn) % 2;
    task_time = mix_bits(turn) % 7 == 0 ? 3ms : 100us;
    if (is_busy.at(worker_index)) finish_visits(worker_index);
    is_busy.at(worker_index) = assign_visits(worker_index);
    run_queued_task();
  }
  expect_final_values();
}

TEST_F(EngineCoreTest, EachWorkerVisitsItsOwnRangeOfIdsFirst) {
  add_patch(0, Step{1});
  open_step = Step{1};
  run_until_idle();
  open_step = Step{2};
  for (const std::size_t worker_index : {0, 1}) {
    ASSERT_TRUE(assign_visits(worker_index));
    finish_visits(worker_index);
  }
  application.computed_activations.clear();
  while (assign_visits(1)) finish_visits(1);
  ASSERT_EQ(application.computed_activations.size(), kPatchCount);
  EXPECT_TRUE(std::ranges::is_partitioned(application.computed_activations,
                                          [](ActivationId id) { return id.patch.value >= kPatchCount / 2; }));
}

TEST_F(EngineCoreTest, StartsNoStepBeyondTheLimitAndRemembersTheFinishedOnes) {
  add_patch(0, Step{1});
  open_step = Step{6};
  run_until_idle();
  EXPECT_EQ(application.computed_activations.size(), 6 * kPatchCount);
  EXPECT_EQ(core.take_gated(core.enter_safe_point(), Step{6}, [](ActivationId) { return true; }).size(), kPatchCount);
  EXPECT_EQ(core.get_table().list_admitted(Step{4}).size(), kPatchCount);
  EXPECT_FALSE(core.get_table().find_admitted({PatchId{2}, Step{8}}));
}

TEST_F(EngineCoreTest, RerunStopsBeforeTheStepInWhichThePatchIsLiveAlready) {
  add_patch(0, Step{5});
  EXPECT_EQ(add_patch(0, Step{1}).last_step, Step{4});
  add_patch(1, Step{3});
  EXPECT_EQ(core.get_table().find_live({PatchId{1}, Step{1}})->last_step, Step{2});
}

TEST_F(EngineCoreTest, MessagesToAnAbsentPatchAreInTheLedgerAndOnlyItsOwnAreReportedMissing) {
  run_until_idle();
  EXPECT_FALSE(undelivered_messages.empty());
  const std::string description = describe_waits(application, core.list_waiting_executions());
  EXPECT_THAT(description, HasSubstr("patch 1 in step 1, stage 0 waits for the message with tag 0 from patch 0\n"));
  add_patch(0, Step{1});
  run_until_idle();
  expect_final_values();
}

TEST_F(EngineCoreTest, OneMessageEndsTheWaitOfATaskThatDeclaresItTwice) {
  add_patch(0, Step{1});
  application.repeats_receive = true;
  run_until_idle();
  expect_final_values();
}

TEST_F(EngineCoreTest, CountsALentTaskUntilItIsQueuedAgain) {
  Activation& activation = add_patch(0, Step{1});
  while (assign_visits(0)) finish_visits(0);
  core.lend_task(core.enter_safe_point(), activation, 1);
  run_until_idle();
  EXPECT_EQ(core.get_lent_task_count(), 1U);
  EXPECT_EQ(core.get_table().get_oldest_step(), Step{1});
  core.requeue_lent_task(activation, 1);
  EXPECT_EQ(core.get_lent_task_count(), 0U);
  run_until_idle();
  expect_final_values();
}

TEST_F(EngineCoreTest, WaitsForTheResultOfAReduction) {
  add_patch(0, Step{1});
  application.has_reduction = true;
  for (Step step{1}; step <= Step{3}; step = step + 1) {
    run_until_idle();
    EXPECT_EQ(application.computed_activations.size(), (step.value - 1) * kPatchCount);
    EXPECT_EQ(core.count_queued_jobs(), 0U);
    result = {.key = {step, 0}};
    core.deliver_results();
    EXPECT_EQ(core.count_queued_jobs(), kPatchCount);
  }
}

TEST_F(EngineCoreTest, ReportsAFailedTaskAndFinishesThatStepOfTheOtherPatches) {
  add_patch(0, Step{1});
  application.failing_activation = {PatchId{5}, Step{4}};
  run_until_idle();
  ASSERT_EQ(failures.size(), 1U);
  EXPECT_EQ(failures[0].step, Step{4});
  EXPECT_THAT(failures[0].reason, HasSubstr("task add(0) of patch 5 in step 4"));
  for (const Activation* live : core.get_table().get_live()) {
    EXPECT_EQ(live->id.step > Step{4}, live->id.patch != PatchId{5});
  }
}

}  // namespace
}  // namespace nudge
