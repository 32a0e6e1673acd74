// An application decorator that intercepts task executions.
#pragma once

#include <functional>
#include <utility>

#include "nudge/core.h"

namespace nudge {

class InterceptedApplication final : public Application {
 public:
  /// Replaces run_task. It is passed the decorated application.
  using TaskInterceptor = std::function<void(const Application&, TaskContext&)>;

  /// Replaces finish_stage.
  using StageInterceptor = std::function<void(const Application&, StageOutcome&)>;

  InterceptedApplication(const Application& inner, TaskInterceptor interceptor,
                         StageInterceptor stage_interceptor = &Application::finish_stage)
      : inner_(inner), interceptor_(std::move(interceptor)), stage_interceptor_(std::move(stage_interceptor)) {}

  [[nodiscard]] std::map<std::string, std::string> get_configuration() const override {
    return inner_.get_configuration();
  }
  [[nodiscard]] std::uint64_t get_step_count() const override { return inner_.get_step_count(); }
  [[nodiscard]] std::string get_kernel_name(std::uint32_t kernel) const override {
    return inner_.get_kernel_name(kernel);
  }
  [[nodiscard]] std::string get_block_name(BlockId block) const override { return inner_.get_block_name(block); }
  [[nodiscard]] BlockLayout get_block_layout(BlockId block) const override { return inner_.get_block_layout(block); }
  [[nodiscard]] std::string describe_patch(PatchId patch, ConstBytes descriptor) const override {
    return inner_.describe_patch(patch, descriptor);
  }
  [[nodiscard]] std::uint64_t get_initial_patch_count() const override { return inner_.get_initial_patch_count(); }
  [[nodiscard]] PatchId get_initial_patch_id(std::uint64_t index) const override {
    return inner_.get_initial_patch_id(index);
  }
  [[nodiscard]] TilePosition get_tile_grid() const override { return inner_.get_tile_grid(); }
  [[nodiscard]] TilePosition get_tile_position(PatchId patch) const override { return inner_.get_tile_position(patch); }
  [[nodiscard]] PatchRange get_tile_patches(const TilePosition& position) const override {
    return inner_.get_tile_patches(position);
  }
  void initialize_patch(PatchEditor& patch) const override { inner_.initialize_patch(patch); }
  [[nodiscard]] std::string check_initial_data(Step step) const override { return inner_.check_initial_data(step); }
  void build_stage(const StageInfo& stage, StageBuilder& builder) const override { inner_.build_stage(stage, builder); }
  void run_task(TaskContext& task) const override { interceptor_(inner_, task); }
  void finish_stage(StageOutcome& outcome) const override { stage_interceptor_(inner_, outcome); }

 private:
  const Application& inner_;
  TaskInterceptor interceptor_;
  StageInterceptor stage_interceptor_;
};

}  // namespace nudge
