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
    patch.resize_block(0, kBlockBytes, Lifetime::kPersistent);
  }
  void build_stage(const StageInfo& /*stage*/, StageBuilder& builder) const override {
    builder.add_task(0);
    for (std::uint64_t index = 0; index < 16; ++index) builder.reads(0, {1024 * index, 8});
  }
  void run_task(TaskContext& /*task*/) const override { task_heap_bytes = count_heap_bytes(); }
  void finish_stage(StageOutcome& outcome) const override { outcome.end_step(); }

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

}  // namespace
}  // namespace nudge
