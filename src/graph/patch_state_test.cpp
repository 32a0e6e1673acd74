#include "graph/patch_state.h"

#include <gtest/gtest.h>

#include <ctime>

#include "graph/patch_execution.h"

namespace nudge {
namespace {

/// Its finish_stage overwrites block 0 and the descriptor, and stores in block 1 what its earlier spans then show.
class AliasingApplication : public Application {
 public:
  explicit AliasingApplication(bool resizes_block) : resizes_block_(resizes_block) {}

  [[nodiscard]] std::map<std::string, std::string> get_configuration() const override { return {}; }
  [[nodiscard]] std::uint64_t get_step_count() const override { return 1; }
  [[nodiscard]] std::string get_kernel_name(std::uint32_t /*kernel*/) const override { return "none"; }
  [[nodiscard]] std::uint64_t get_initial_patch_count() const override { return 1; }
  [[nodiscard]] PatchId get_initial_patch_id(std::uint64_t index) const override { return {index}; }
  void initialize_patch(PatchEditor& patch) const override {
    patch.set_descriptor(std::array{std::byte{0}});
    patch.resize_block(0, 1, Lifetime::kPersistent);
  }
  void build_stage(const StageInfo& /*stage*/, StageBuilder& /*builder*/) const override {}
  void run_task(TaskContext& /*task*/) const override {}

  void finish_stage(StageOutcome& outcome) const override {
    PatchEditor& patch = outcome.get_patch();
    const ConstBytes block = patch.read_block(0);
    const ConstBytes descriptor = patch.get_descriptor();
    (resizes_block_ ? patch.resize_block(0, 1, Lifetime::kPersistent) : patch.write_block(0))[0] = std::byte{7};
    patch.set_descriptor(std::array{std::byte{8}});
    std::ranges::copy(std::array{block[0], descriptor[0]}, patch.resize_block(1, 2, Lifetime::kPersistent).begin());
    outcome.end_step();
  }

 private:
  bool resizes_block_;
};

TEST(PatchState, EditorSpansAliasLaterWritesWhileARecordSharesTheBytes) {
  for (const bool resizes_block : {false, true}) {
    const AliasingApplication application(resizes_block);
    PatchState state = PatchState::create_initial(application, 0);
    const PatchRecord record = state.create_record(Step{0});
    PatchExecution execution(std::move(state));
    execution.begin_step(Step{1});
    execution.begin_stage(application);
    ASSERT_TRUE(execution.finish_stage(application));
    const ConstBytes observed = execution.get_state().read_block(1);
    EXPECT_EQ(observed[0], std::byte{7});
    EXPECT_EQ(observed[1], std::byte{8});
    EXPECT_EQ(record.chunks.front().data.get_bytes()[0], std::byte{0});
    EXPECT_EQ(record.descriptor.get_bytes()[0], std::byte{0});
  }
}

/// All other patches merge into the one whose stage is built.
class MergeTargetApplication final : public AliasingApplication {
 public:
  static constexpr std::uint64_t kSourceCount = 500'000;

  MergeTargetApplication() : AliasingApplication(false) {}

  void build_stage(const StageInfo& /*stage*/, StageBuilder& builder) const override {
    builder.add_task(0);
    for (std::uint64_t id = 1; id <= kSourceCount; ++id) builder.receives(PatchId{id}, 0);
    builder.add_task(0).receives(PatchId{1}, 0);
  }
  void finish_stage(StageOutcome& outcome) const override { outcome.end_step(); }
};

TEST(PatchExecution, MergeOfManyPatchesEndsWithinTheTaskTimeout) {
  const MergeTargetApplication application;
  PatchExecution execution(PatchState(PatchId{}, Token{}));
  execution.begin_step({1});
  execution.begin_stage(application);
  Token expected_token;
  std::vector<TaskIndex> ready_tasks;
  for (std::uint64_t id = 1; id <= MergeTargetApplication::kSourceCount; ++id) {
    PatchMessage message{.source = {id}, .token = {0, id}};
    expected_token += message.token;
    ASSERT_TRUE(execution.deliver_message(message, ready_tasks));
  }
  const std::clock_t start_cpu_time = std::clock();
  ASSERT_TRUE(execution.finish_stage(application));
  EXPECT_LT(std::clock() - start_cpu_time, 15 * CLOCKS_PER_SEC);
  EXPECT_EQ(execution.get_state().get_token(), expected_token);
}

}  // namespace
}  // namespace nudge
