// A program whose factory computes a constant and sets the rounding mode. Its last patch can merge into the one before.
#include <nudge/main.h>
#include <nudge/parameters.h>

#include <cfenv>
#include <utility>

namespace {

using namespace nudge;

class TableApplication final : public Application {
 public:
  explicit TableApplication(const ApplicationOptions& options) {
    Parameters input(options.workload_path);
    patch_count_ = input.get_integer("patch_count", 6, 2, 100);
    merge_step_ = input.get_integer("merge_step", 0, 0, 100);
    if (input.get_boolean("has_configuration", false)) configuration_["has_configuration"] = "true";
    const bool sets_mode_once = input.get_boolean("sets_mode_once", false);
    static bool is_mode_set = false;
    const auto set_mode = [&] {
      if (!std::exchange(is_mode_set, sets_mode_once)) std::fesetround(FE_UPWARD);
    };
    if (input.get_boolean("sets_mode_first", false)) set_mode();
    const volatile double divisor = 3;
    const volatile double quotient = 1 / divisor;
    increment_ = quotient;
    set_mode();
  }

  [[nodiscard]] std::map<std::string, std::string> get_configuration() const override { return configuration_; }
  [[nodiscard]] std::uint64_t get_step_count() const override { return 8; }
  [[nodiscard]] std::string get_kernel_name(std::uint32_t /*kernel*/) const override { return "store"; }
  [[nodiscard]] std::uint64_t get_initial_patch_count() const override { return patch_count_; }
  [[nodiscard]] PatchId get_initial_patch_id(std::uint64_t index) const override { return {index}; }
  void initialize_patch(PatchEditor& patch) const override { patch.resize_block(0, 8, Lifetime::kPersistent); }

  void build_stage(const StageInfo& stage, StageBuilder& builder) const override {
    builder.add_task(0).writes(0);
    if (stage.step.value != merge_step_) return;
    if (stage.patch.value + 1 == patch_count_) builder.sends_to_merge_target(stage.patch - 1, 0);
    if (stage.patch.value + 2 == patch_count_) builder.receives(stage.patch + 1, 0);
  }

  void run_task(TaskContext& task) const override { view_as<double>(task.write_block(0))[0] = increment_; }

  void finish_stage(StageOutcome& outcome) const override {
    const StageInfo& stage = outcome.get_stage();
    stage.step.value == merge_step_&& stage.patch.value + 1 == patch_count_ ? outcome.retire() : outcome.end_step();
  }

 private:
  std::uint64_t patch_count_;
  std::uint64_t merge_step_;
  double increment_;
  std::map<std::string, std::string> configuration_;
};

}  // namespace

int main(int argc, char** argv) {
  return nudge::run_main(
      argc, argv, [](const nudge::ApplicationOptions& options) { return std::make_shared<TableApplication>(options); });
}
