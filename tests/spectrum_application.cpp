// Each step has a persistent reduction, so the commit history grows quickly. The input file has its value count.
#include <nudge/main.h>

#include <fstream>
#include <thread>

namespace {

class SpectrumApplication final : public nudge::Application {
 public:
  explicit SpectrumApplication(std::size_t value_count) : value_count_(value_count) {}

  [[nodiscard]] std::map<std::string, std::string> get_configuration() const override { return {}; }
  [[nodiscard]] std::uint64_t get_step_count() const override { return 1; }
  [[nodiscard]] std::string get_kernel_name(std::uint32_t /*kernel*/) const override { return "fill_spectrum"; }
  [[nodiscard]] std::uint64_t get_initial_patch_count() const override { return 1; }
  [[nodiscard]] nudge::PatchId get_initial_patch_id(std::uint64_t index) const override { return {index}; }
  void initialize_patch(nudge::PatchEditor& patch) const override {
    patch.resize_block(0, sizeof(double), nudge::Lifetime::kPersistent);
  }
  void build_stage(const nudge::StageInfo& /*stage*/, nudge::StageBuilder& builder) const override {
    builder.add_task(0).writes(0).contributes(0, nudge::ReductionOperator::kMin, nudge::Lifetime::kPersistent);
  }
  void run_task(nudge::TaskContext& task) const override {
    // Bounds the disk usage of a test that waits for a timeout.
    std::this_thread::sleep_for(std::chrono::milliseconds(15));
    double& counter = nudge::view_as<double>(task.write_block(0)).front();
    task.contribute(0, std::vector(value_count_, ++counter));
  }
  void finish_stage(nudge::StageOutcome& outcome) const override { outcome.end_step(); }

 private:
  std::size_t value_count_;
};

}  // namespace

int main(int argc, char** argv) {
  return nudge::run_main(argc, argv, [](const nudge::ApplicationOptions& options) {
    std::size_t value_count = 1;
    std::ifstream(options.workload_path) >> value_count;
    return std::make_shared<SpectrumApplication>(value_count);
  });
}
