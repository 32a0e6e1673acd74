// Runs a nudge_application as an Application.
#include <fmt/format.h>

#include "c_api/handles.h"
#include "nudge/input_overrides.h"
#include "nudge/main.h"

struct nudge_setup {  // NOLINT(readability-identifier-naming)
  std::map<std::string, std::string> configuration;
  std::map<std::uint32_t, std::string> kernel_names;
};

namespace nudge::c_api {
namespace {

const char* check_string(const char* text, const char* description) {
  if (text == nullptr) throw Error(fmt::format("{} is null, expected a string", description));
  return text;
}

nudge_stage convert_stage(const StageInfo& stage) {
  return {stage.patch.value, stage.step.value, stage.stage_index, to_input(stage.descriptor)};
}

class CallbackApplication final : public Application {
 public:
  CallbackApplication(nudge_setup setup, const nudge_application& callbacks)
      : setup_(std::move(setup)), callbacks_(callbacks) {}
  CallbackApplication(const CallbackApplication&) = delete;
  CallbackApplication& operator=(const CallbackApplication&) = delete;
  ~CallbackApplication() override {
    if (callbacks_.destroy_user_data != nullptr) callbacks_.destroy_user_data(callbacks_.user_data);
  }

  [[nodiscard]] std::map<std::string, std::string> get_configuration() const override { return setup_.configuration; }
  [[nodiscard]] std::uint64_t get_step_count() const override { return callbacks_.step_count; }
  [[nodiscard]] std::string get_kernel_name(std::uint32_t kernel) const override {
    const auto entry = setup_.kernel_names.find(kernel);
    return entry != setup_.kernel_names.end() ? entry->second : fmt::format("kernel {}", kernel);
  }
  [[nodiscard]] std::uint64_t get_initial_patch_count() const override { return callbacks_.initial_patch_count; }
  [[nodiscard]] PatchId get_initial_patch_id(std::uint64_t index) const override {
    if (callbacks_.get_initial_patch_id == nullptr) return {index};
    return {callbacks_.get_initial_patch_id(callbacks_.user_data, index)};
  }

  void initialize_patch(PatchEditor& patch) const override {
    callbacks_.initialize_patch(callbacks_.user_data, patch.get_id().value, to_handle(patch));
  }
  void build_stage(const StageInfo& stage_info, StageBuilder& builder) const override {
    const nudge_stage stage = convert_stage(stage_info);
    callbacks_.build_stage(callbacks_.user_data, &stage, to_handle(builder));
  }
  void run_task(TaskContext& task) const override {
    const nudge_stage stage = convert_stage(task.get_stage());
    callbacks_.run_task(callbacks_.user_data, &stage, task.get_kernel(), task.get_argument(), to_handle(task));
  }
  void finish_stage(StageOutcome& outcome) const override {
    const nudge_stage stage = convert_stage(outcome.get_stage());
    callbacks_.finish_stage(callbacks_.user_data, &stage, to_handle(outcome));
  }

 private:
  nudge_setup setup_;
  nudge_application callbacks_;
};

std::shared_ptr<const Application> call_factory(nudge_application_factory factory, const ApplicationOptions& options) {
  const nudge_options c_options{options.workload_path.c_str(), options.scale, options.cost_scale};
  nudge_setup setup;
  nudge_application callbacks{};
  factory(&c_options, &setup, &callbacks);
  auto application = std::make_shared<CallbackApplication>(std::move(setup), callbacks);
  if (callbacks.initialize_patch == nullptr || callbacks.build_stage == nullptr || callbacks.run_task == nullptr ||
      callbacks.finish_stage == nullptr || callbacks.step_count == 0 || callbacks.initial_patch_count == 0) {
    throw Error(
        "the application factory must set step_count, initial_patch_count, initialize_patch, build_stage, run_task "
        "and finish_stage");
  }
  return application;
}

}  // namespace
}  // namespace nudge::c_api

int nudge_run_main(int argc, char** argv, nudge_application_factory create_application) {
  return nudge::run_main(argc, argv, [=](const nudge::ApplicationOptions& options) {
    return nudge::c_api::call_factory(create_application, options);
  });
}

void nudge_raise_error(const char* message) {
  throw nudge::Error(nudge::c_api::check_string(message, "the message of nudge_raise_error"));
}

void nudge_add_configuration(nudge_setup* setup, const char* name, const char* value) {
  setup->configuration[nudge::c_api::check_string(name, "the name of nudge_add_configuration")] =
      nudge::c_api::check_string(value, "the value of nudge_add_configuration");
}

void nudge_set_kernel_name(nudge_setup* setup, uint32_t kernel, const char* name) {
  setup->kernel_names[kernel] = nudge::c_api::check_string(name, "the name of nudge_set_kernel_name");
}

const char* nudge_find_override(const nudge_options* options, const char* key) {
  const std::string* value = nudge::find_input_override(
      options->workload_path, nudge::c_api::check_string(key, "the key of nudge_find_override"));
  return value == nullptr ? nullptr : value->c_str();
}
