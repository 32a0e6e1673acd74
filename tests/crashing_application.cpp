// Applications that fail at step 4. The environment selects how and where:
//   NUDGE_TEST_FAILURE   what fail_if_selected does.
//   NUDGE_TEST_CALLBACK  a function of the core API, which fails in every patch. By default a mesh kernel fails in one.
//                        "borrowed_task" fails only on a copy of a patch, and "any_task" in every step.
//   NUDGE_TEST_PATCH     a patch id. build_stage and finish_stage then fail only in that patch.
//   NUDGE_TEST_MARKER    a path. Only the first execution fails, and creates it.
#include <fcntl.h>
#include <nudge/main.h>
#include <nudge/mesh.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <csignal>
#include <cstdlib>
#include <stdexcept>
#include <string>
#include <thread>

namespace nudge {
bool is_running_task_copy();  // Internal: see src/lending/borrower.h.
}  // namespace nudge

namespace {

constexpr nudge::Step kFailingStep{4};

std::atomic<bool> is_disk_hung = false;

std::string read_variable(const char* name) {
  const char* value = std::getenv(name);
  return value == nullptr ? "" : value;
}

/// Uses 4 KiB of stack for each frame.
int fill_stack(int frame_count) {
  std::array<volatile char, 4096> frame{};
  return frame_count == 0 ? 0
                          : fill_stack(frame_count - 1) + frame[static_cast<std::size_t>(frame_count) % frame.size()];
}

/// The allocator finds the damage while it holds its lock, and aborts.
void overrun_heap_array() {
  constexpr std::size_t kSizeBytes = 5000;
  void* volatile array = std::malloc(kSizeBytes);
  void* volatile next_array = std::malloc(kSizeBytes);
  std::fill_n(static_cast<volatile char*>(array), kSizeBytes + 8, 0x71);
  std::free(array);
  std::free(next_array);
}

/// A correct long call. It creates `running-PID` in the temporary directory, and returns once `release` exists there.
void wait_for_release() {
  const std::filesystem::path directory = std::filesystem::temp_directory_path();
  std::filesystem::create_directory(directory / ("running-" + std::to_string(getpid())));
  while (!std::filesystem::exists(directory / "release")) std::this_thread::sleep_for(std::chrono::milliseconds(10));
}

const int kTableDescriptor = open("/proc/self/exe", O_RDONLY | O_CLOEXEC);

/// A correct call. Like a Fortran unit, it expects the file's offset to be where this process has left it.
void read_table() {
  static std::atomic<off_t> cached_offset = 0;
  char byte = 0;
  if (lseek(kTableDescriptor, 0, SEEK_CUR) != cached_offset || read(kTableDescriptor, &byte, 1) != 1)
    throw std::runtime_error("the offset of the table differs from the cached offset");
  ++cached_offset;
}

[[gnu::noinline]] void fail_if_selected() {
  const std::string failure = read_variable("NUDGE_TEST_FAILURE");
  const std::string marker_path = read_variable("NUDGE_TEST_MARKER");
  if (!marker_path.empty() && !std::filesystem::create_directory(marker_path)) return;
  if (failure == "exception") throw std::runtime_error("negative density");
  if (failure == "bad_alloc") throw std::bad_alloc();
  if (failure == "abort") std::abort();
  if (failure == "sigkill") std::raise(SIGKILL);
  if (failure == "heap_overrun") overrun_heap_array();
  if (failure == "stack_overflow") fill_stack(1 << 30);
  if (failure == "large_stack") fill_stack(4096);
  if (failure == "exit") {
    std::puts("buffered message");
    std::exit(0);
  }
  if (failure == "_exit") _exit(0);
  if (failure == "exit_in_thread") std::thread([] { std::quick_exit(0); }).join();
  if (failure == "long_task") std::this_thread::sleep_for(std::chrono::seconds(5));
  if (failure == "read_table") read_table();
  if (failure == "wait_for_release" || failure == "read_table") wait_for_release();
  if (failure == "hung_disk") is_disk_hung = true;
  while (failure == "hang") pause();
}

/// Counts in place. A task fails only if it sees the count that it has just written.
class CountingApplication final : public nudge::Application {
 public:
  [[nodiscard]] std::map<std::string, std::string> get_configuration() const override { return {}; }
  [[nodiscard]] std::uint64_t get_step_count() const override { return 8; }
  [[nodiscard]] std::string get_kernel_name(std::uint32_t /*kernel*/) const override { return "increment"; }
  [[nodiscard]] std::string describe_patch(nudge::PatchId patch, nudge::ConstBytes /*descriptor*/) const override {
    return "row " + std::to_string(patch.value);
  }
  [[nodiscard]] std::uint64_t get_initial_patch_count() const override { return 64; }
  [[nodiscard]] nudge::PatchId get_initial_patch_id(std::uint64_t index) const override { return {index}; }
  void initialize_patch(nudge::PatchEditor& patch) const override {
    patch.resize_block(0, sizeof(std::uint64_t), nudge::Lifetime::kPersistent);
    if (callback_ == "initialize_patch") fail_if_selected();
  }
  void build_stage(const nudge::StageInfo& stage, nudge::StageBuilder& builder) const override {
    builder.add_task(0).writes(0);
    if (callback_ == "build_stage" && is_failing_stage(stage)) fail_if_selected();
  }
  void run_task(nudge::TaskContext& task) const override {
    const std::uint64_t count = ++nudge::view_as<std::uint64_t>(task.write_block(0))[0];
    if (callback_ == "run_task" && count == kFailingStep.value) fail_if_selected();
    if (callback_ == "any_task") fail_if_selected();
    if (callback_ == "borrowed_task" && count >= kFailingStep.value && nudge::is_running_task_copy()) {
      fail_if_selected();
    }
  }
  void finish_stage(nudge::StageOutcome& outcome) const override {
    if (callback_ == "finish_stage" && is_failing_stage(outcome.get_stage())) fail_if_selected();
    outcome.end_step();
  }

 private:
  [[nodiscard]] bool is_failing_stage(const nudge::StageInfo& stage) const {
    return stage.step == kFailingStep && (patch_.empty() || patch_ == std::to_string(stage.patch.value));
  }

  std::string patch_ = read_variable("NUDGE_TEST_PATCH");
  std::string callback_ = read_variable("NUDGE_TEST_CALLBACK");
};

}  // namespace

/// Replaces the C library's function.
extern "C" int fdatasync(int descriptor) {  // NOLINT(readability-inconsistent-declaration-parameter-name)
  while (is_disk_hung) pause();
  return static_cast<int>(syscall(SYS_fdatasync, descriptor));
}

int main(int argc, char** argv) {
  if (const std::string callback = read_variable("NUDGE_TEST_CALLBACK"); !callback.empty()) {
    return nudge::run_main(argc, argv, [&](const nudge::ApplicationOptions&) {
      if (callback == "factory") fail_if_selected();
      return std::make_shared<CountingApplication>();
    });
  }

  using nudge::mesh::Region;
  nudge::mesh::Simulation<2> simulation({.root_patches = {4, 4}, .patch_cells = 8, .step_count = 8});
  const auto density = simulation.add_field("density", {.halo_width = 1});
  simulation.set_initializer([=](Region& region) {
    region.for_each_cell([&](const nudge::mesh::Index& cell) { region.write(density)(cell) = 1; });
  });
  const auto advance_density = [=](Region& region) {
    region.for_each_cell([&](const nudge::mesh::Index& cell) {
      const auto [x, y, z] = region.get_geometry().get_cell_center(cell);
      if (region.get_step() == nudge::Step{4} && x < 1.0 / 32 && y < 1.0 / 32) fail_if_selected();
      region.write(density)(cell) = region.read(density)(cell[0] - 1, cell[1]) + x;
    });
  };
  simulation.add_kernel("advance_density", advance_density).reads(density).writes(density);
  return nudge::run_main(argc, argv, simulation);
}
