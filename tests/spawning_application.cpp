// A program whose patches spawn as its input file says: each line has a step, a parent id and a child id. Every step
// counts the patches with a global sum, which the next step adds to each patch.
#include <chrono>
#include <fstream>
#include <thread>

#include "nudge/main.h"

namespace nudge {
namespace {

class SpawningApplication final : public Application {
 public:
  explicit SpawningApplication(const std::filesystem::path& path) {
    std::ifstream file(path);
    Step step;
    for (PatchId parent, child; file >> step.value >> parent.value >> child.value;)
      children_[{step, parent}].push_back(child);
  }

  [[nodiscard]] std::map<std::string, std::string> get_configuration() const override { return {}; }
  [[nodiscard]] std::uint64_t get_step_count() const override { return 12; }
  [[nodiscard]] std::string get_kernel_name(std::uint32_t /*kernel*/) const override { return "count"; }
  [[nodiscard]] std::uint64_t get_initial_patch_count() const override { return 3; }
  [[nodiscard]] PatchId get_initial_patch_id(std::uint64_t index) const override { return {index * 100}; }
  void initialize_patch(PatchEditor& patch) const override {
    patch.resize_block(0, sizeof(double), Lifetime::kPersistent);
  }

  void build_stage(const StageInfo& stage, StageBuilder& builder) const override {
    builder.add_task(0).writes(0).contributes(0, ReductionOperator::kSum, Lifetime::kPersistent);
    if (stage.step > Step{1}) builder.awaits({stage.step - 1});
  }

  void run_task(TaskContext& task) const override {
    const StageInfo& stage = task.get_stage();
    // Patch 2 contributes last, so a sum that does not wait for it is too small.
    if (stage.patch == PatchId{2}) std::this_thread::sleep_for(std::chrono::milliseconds(30));
    if (stage.step > Step{1}) view_as<double>(task.write_block(0))[0] += task.get_reduction({stage.step - 1})[0];
    task.contribute(0, std::array{1.0});
  }

  void finish_stage(StageOutcome& outcome) const override {
    const auto children = children_.find({outcome.get_stage().step, outcome.get_stage().patch});
    if (children != children_.end()) {
      for (const PatchId child : children->second) initialize_patch(outcome.spawn(child));
    }
    outcome.end_step();
  }

 private:
  std::map<std::pair<Step, PatchId>, std::vector<PatchId>> children_;  ///< By step and parent.
};

}  // namespace
}  // namespace nudge

int main(int argc, char** argv) {
  return nudge::run_main(argc, argv, [](const nudge::ApplicationOptions& options) {
    return std::make_shared<nudge::SpawningApplication>(options.workload_path);
  });
}
