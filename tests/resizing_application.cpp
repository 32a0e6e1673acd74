// In step 3, one task throws while the other tasks of its patch grow their own blocks on other workers.
#include <nudge/main.h>

#include <stdexcept>

namespace {

using namespace nudge;

class ResizingApplication final : public Application {
 public:
  [[nodiscard]] std::map<std::string, std::string> get_configuration() const override { return {}; }
  [[nodiscard]] std::uint64_t get_step_count() const override { return 5; }
  [[nodiscard]] std::string get_kernel_name(std::uint32_t /*kernel*/) const override { return "append"; }
  [[nodiscard]] std::uint64_t get_initial_patch_count() const override { return 3; }
  [[nodiscard]] PatchId get_initial_patch_id(std::uint64_t index) const override { return {index}; }
  void initialize_patch(PatchEditor& patch) const override { patch.resize_block(0, 8, Lifetime::kPersistent); }

  void build_stage(const StageInfo& stage, StageBuilder& builder) const override {
    for (BlockId block = 0; block < (stage.step.value == 3 ? 4 : 1); ++block) builder.add_task(0, block).writes(block);
  }

  void run_task(TaskContext& task) const override {
    const auto block = static_cast<BlockId>(task.get_argument());
    if (block == 0) {
      const std::uint64_t count = ++view_as<std::uint64_t>(task.write_block(0))[0];
      // Enough CPU time that the patch does not run inline.
      for (volatile int index = 0; index < 10'000'000;) index = index + 1;
      if (count == 3) throw std::runtime_error("the count is " + std::to_string(count));
      return;
    }
    for (std::uint64_t index = 0; index < 500'000; ++index)
      task.resize_block(block, 8 * (1 + index % 2000), Lifetime::kPersistent);
  }

  void finish_stage(StageOutcome& outcome) const override { outcome.end_step(); }
};

}  // namespace

int main(int argc, char** argv) {
  return run_main(argc, argv, [](const ApplicationOptions&) { return std::make_shared<ResizingApplication>(); });
}
