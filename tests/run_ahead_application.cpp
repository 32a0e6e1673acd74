// A program without messages or reductions. In the kept step, the last patch spawns a child into every other tile, and
// the other patches are slow. So the children finish later steps on nodes that have not seen the keep_step yet.
#include <chrono>
#include <thread>

#include "nudge/main.h"

namespace nudge {
namespace {

constexpr std::uint64_t kTileCount = 5;
constexpr std::uint64_t kIdsPerTile = 100;
constexpr PatchId kParent{(kTileCount - 1) * kIdsPerTile};
constexpr Step kKeptStep{2};

class RunAheadApplication final : public Application {
 public:
  explicit RunAheadApplication(double cost_scale) : delay_(2 * cost_scale) {}

  [[nodiscard]] std::map<std::string, std::string> get_configuration() const override { return {}; }
  [[nodiscard]] std::uint64_t get_step_count() const override { return 8; }
  [[nodiscard]] std::string get_kernel_name(std::uint32_t /*kernel*/) const override { return "count"; }
  [[nodiscard]] std::uint64_t get_initial_patch_count() const override { return kTileCount; }
  [[nodiscard]] PatchId get_initial_patch_id(std::uint64_t index) const override { return {index * kIdsPerTile}; }
  void initialize_patch(PatchEditor& patch) const override {
    patch.resize_block(0, sizeof(double), Lifetime::kPersistent);
  }

  void build_stage(const StageInfo& /*stage*/, StageBuilder& builder) const override { builder.add_task(0).writes(0); }

  void run_task(TaskContext& task) const override {
    const StageInfo& stage = task.get_stage();
    const bool is_slow_patch = stage.patch != kParent && stage.patch.value % kIdsPerTile == 0;
    // The second delay leaves time for a kill between the two commits.
    if (is_slow_patch && (stage.step == kKeptStep || stage.step == kKeptStep + 1)) std::this_thread::sleep_for(delay_);
    ++view_as<double>(task.write_block(0))[0];
  }

  void finish_stage(StageOutcome& outcome) const override {
    const StageInfo& stage = outcome.get_stage();
    if (stage.step == kKeptStep) outcome.keep_step();
    if (stage.step == kKeptStep && stage.patch == kParent) {
      for (std::uint64_t tile = 0; tile + 1 < kTileCount; ++tile)
        initialize_patch(outcome.spawn(get_initial_patch_id(tile) + 1));
    }
    outcome.end_step();
  }

 private:
  std::chrono::duration<double> delay_;
};

}  // namespace
}  // namespace nudge

int main(int argc, char** argv) {
  return nudge::run_main(argc, argv, [](const nudge::ApplicationOptions& options) {
    return std::make_shared<nudge::RunAheadApplication>(options.cost_scale);
  });
}
