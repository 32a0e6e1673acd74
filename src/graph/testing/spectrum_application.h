// A test application with a persistent reduction in each step, so that the commit history grows quickly.
#pragma once

#include <thread>

#include "nudge/core.h"

namespace nudge {

class SpectrumApplication final : public Application {
 public:
  explicit SpectrumApplication(std::size_t value_count, std::uint64_t patch_count = 1,
                               ReductionOperator op = ReductionOperator::kMin)
      : value_count_(value_count), patch_count_(patch_count), op_(op) {}

  [[nodiscard]] std::map<std::string, std::string> get_configuration() const override { return {}; }
  [[nodiscard]] std::uint64_t get_step_count() const override { return 1; }
  [[nodiscard]] std::string get_kernel_name(std::uint32_t /*kernel*/) const override { return "fill_spectrum"; }
  [[nodiscard]] std::uint64_t get_initial_patch_count() const override { return patch_count_; }
  [[nodiscard]] PatchId get_initial_patch_id(std::uint64_t index) const override { return {index}; }
  void initialize_patch(PatchEditor& patch) const override {
    patch.resize_block(0, sizeof(double), Lifetime::kPersistent);
  }
  void build_stage(const StageInfo& /*stage*/, StageBuilder& builder) const override {
    builder.add_task(0).writes(0).contributes(0, op_, Lifetime::kPersistent);
  }
  void run_task(TaskContext& task) const override {
    if (!charge_simulated_time(kTaskDuration)) std::this_thread::sleep_for(kTaskDuration);
    double& counter = view_as<double>(task.write_block(0)).front();
    task.contribute(0, std::vector(value_count_, ++counter));
  }
  void finish_stage(StageOutcome& outcome) const override { outcome.end_step(); }

 private:
  /// Bounds the disk usage of a test that waits for a timeout.
  static constexpr std::chrono::milliseconds kTaskDuration{15};

  std::size_t value_count_;
  std::uint64_t patch_count_;
  ReductionOperator op_;
};

}  // namespace nudge
