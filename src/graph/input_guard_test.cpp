#include <gtest/gtest.h>
#include <malloc.h>

#include "graph/patch_execution.h"

namespace nudge {
namespace {

std::size_t count_heap_bytes() { return mallinfo2().uordblks + mallinfo2().hblkhd; }

/// One task reads many ranges of one large block.
class RangeReadingApplication final : public Application {
 public:
  static constexpr std::uint64_t kBlockBytes = 4 << 20;

  [[nodiscard]] std::map<std::string, std::string> get_configuration() const override { return {}; }
  [[nodiscard]] std::uint64_t get_step_count() const override { return 1; }
  [[nodiscard]] std::string get_kernel_name(std::uint32_t /*kernel*/) const override { return "read"; }
  [[nodiscard]] std::uint64_t get_initial_patch_count() const override { return 1; }
  [[nodiscard]] PatchId get_initial_patch_id(std::uint64_t index) const override { return {index}; }
  void initialize_patch(PatchEditor& patch) const override {
    std::ranges::fill(patch.resize_block(0, kBlockBytes, Lifetime::kPersistent), initial_byte);
  }
  void build_stage(const StageInfo& /*stage*/, StageBuilder& builder) const override {
    builder.add_task(0);
    for (std::uint64_t index = 0; index < 16; ++index) builder.reads(0, {1024 * index, 8});
  }
  void run_task(TaskContext& task) const override {
    task_heap_bytes = count_heap_bytes();
    if (writes_last_byte) const_cast<std::byte*>(task.read_block(0, {0, 8}).data())[kBlockBytes - 1] = std::byte{1};
  }
  void finish_stage(StageOutcome& outcome) const override { outcome.end_step(); }

  std::byte initial_byte{1};
  bool writes_last_byte = false;
  mutable std::size_t task_heap_bytes = 0;
};

TEST(InputGuardTest, AuditGuardsEachBlockOnceAndKeepsNoCopy) {
  const RangeReadingApplication application;
  PatchExecution execution(PatchState::create_initial(application, 0));
  execution.begin_step({1});
  execution.begin_stage(application);
  TaskOutputs outputs;
  const std::size_t initial_bytes = count_heap_bytes();
  execution.run_task(application, 0, outputs, std::byte{1});
  EXPECT_LT(application.task_heap_bytes, initial_bytes + 2 * RangeReadingApplication::kBlockBytes);
  EXPECT_LT(count_heap_bytes(), initial_bytes + RangeReadingApplication::kBlockBytes / 2);
}

TEST(InputGuardTest, AuditFindsAWriteToZerosWithoutCopyingThem) {
  RangeReadingApplication application;
  application.initial_byte = {};
  application.writes_last_byte = true;
  PatchExecution execution(PatchState::create_initial(application, 0));
  execution.begin_step({1});
  execution.begin_stage(application);
  TaskOutputs outputs;
  const std::size_t initial_bytes = count_heap_bytes();
  EXPECT_THROW(execution.run_task(application, 0, outputs, std::byte{1}), Error);
  EXPECT_EQ(execution.get_state().get_block_bytes(0).back(), std::byte{0});
  EXPECT_LT(application.task_heap_bytes, initial_bytes + RangeReadingApplication::kBlockBytes / 2);
}

}  // namespace
}  // namespace nudge
