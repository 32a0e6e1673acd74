// Each patch has one block, which `task_count` independent tasks update in slices of whole elements. With
// `clears_next_element` or `reads_next_element`, they break the rules by one element.
#include <nudge/main.h>
#include <nudge/parameters.h>

namespace {

using namespace nudge;

class SlicedApplication final : public Application {
 public:
  explicit SlicedApplication(Parameters input)
      : element_count_(input.get_integer("element_count", 64, 1)),
        task_count_(input.get_integer("task_count", 8, 1)),
        clears_next_element_(input.get_integer("clears_next_element", 0, 0) != 0),
        reads_next_element_(input.get_integer("reads_next_element", 0, 0) != 0),
        configuration_(input.get_used_values()) {}

  [[nodiscard]] std::map<std::string, std::string> get_configuration() const override { return configuration_; }
  [[nodiscard]] std::uint64_t get_step_count() const override { return 5; }
  [[nodiscard]] std::string get_kernel_name(std::uint32_t /*kernel*/) const override { return "increment"; }
  [[nodiscard]] std::uint64_t get_initial_patch_count() const override { return 3; }
  [[nodiscard]] PatchId get_initial_patch_id(std::uint64_t index) const override { return {index}; }
  void initialize_patch(PatchEditor& patch) const override {
    patch.resize_block(0, element_count_ * sizeof(std::uint64_t), Lifetime::kPersistent);
  }

  void build_stage(const StageInfo& /*stage*/, StageBuilder& builder) const override {
    for (std::uint64_t index = 0; index < task_count_; ++index) builder.add_task(0, index).writes(0, get_slice(index));
  }

  void run_task(TaskContext& task) const override {
    const auto values = view_as<std::uint64_t>(task.write_block(0, get_slice(task.get_argument())));
    for (std::uint64_t& value : values) ++value;
    if (task.get_argument() + 1 == task_count_) return;
    std::uint64_t* next_value = values.data() + values.size();
    if (clears_next_element_) *next_value = 0;
    if (reads_next_element_) values.back() += *next_value;
  }

  void finish_stage(StageOutcome& outcome) const override { outcome.end_step(); }

 private:
  /// Some slices are empty if there are more tasks than elements.
  [[nodiscard]] ByteRange get_slice(std::uint64_t task_index) const {
    const std::uint64_t begin = element_count_ * task_index / task_count_;
    const std::uint64_t end = element_count_ * (task_index + 1) / task_count_;
    return {begin * sizeof(std::uint64_t), (end - begin) * sizeof(std::uint64_t)};
  }

  std::uint64_t element_count_;
  std::uint64_t task_count_;
  bool clears_next_element_;
  bool reads_next_element_;
  std::map<std::string, std::string> configuration_;
};

}  // namespace

int main(int argc, char** argv) {
  return run_main(argc, argv, [](const ApplicationOptions& options) {
    return std::make_shared<SlicedApplication>(Parameters(options.workload_path));
  });
}
