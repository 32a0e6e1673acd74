// A correct program that can stress a node's time and memory limits: a chain of patches, each of which sends to the
// next one in every round. The input file has lines `NAME VALUE`, with the names in ChainApplication.
#include <nudge/main.h>

#ifdef __x86_64__
#include <xmmintrin.h>
#endif

#include <algorithm>
#include <cfenv>
#include <chrono>
#include <fstream>
#include <thread>

namespace {

using namespace nudge;

enum Kernel : std::uint32_t { kSend, kUpdate };

class ChainApplication final : public Application {
 public:
  explicit ChainApplication(const ApplicationOptions& options) {
    std::ifstream file(options.workload_path);
    for (std::string name; file >> name;) file >> parameters_.at(name);
    if (get_parameter("has_traps") != 0) feenableexcept(FE_INVALID | FE_DIVBYZERO | FE_OVERFLOW);
#ifdef __x86_64__
    if (get_parameter("has_sse_traps") != 0) _mm_setcsr(_mm_getcsr() & ~unsigned{_MM_MASK_INVALID | _MM_MASK_DIV_ZERO});
#endif
  }

  [[nodiscard]] std::map<std::string, std::string> get_configuration() const override { return {}; }
  [[nodiscard]] std::uint64_t get_step_count() const override { return get_parameter("step_count"); }
  [[nodiscard]] std::string get_kernel_name(std::uint32_t kernel) const override {
    return kernel == kSend ? "send" : "update";
  }
  [[nodiscard]] std::uint64_t get_initial_patch_count() const override { return get_parameter("patch_count"); }
  [[nodiscard]] PatchId get_initial_patch_id(std::uint64_t index) const override { return {index}; }

  // NOLINTNEXTLINE(bugprone-exception-escape): the process must abort if a valid resize_block throws.
  void initialize_patch(PatchEditor& patch) const noexcept override {
    std::this_thread::sleep_for(std::chrono::milliseconds(get_parameter("initializer_ms")));
    const bool is_large = patch.get_id().value < get_parameter("large_patch_count");
    patch.resize_block(0, get_parameter(is_large ? "large_patch_bytes" : "patch_bytes"), Lifetime::kPersistent);
  }

  void build_stage(const StageInfo& stage, StageBuilder& builder) const override {
    builder.add_task(kSend, 0, TaskKind::kCommunication).reads(0, kValueRange);
    if (has_next_patch(stage)) builder.sends(stage.patch + 1, stage.stage_index);
    if (has_reductions()) builder.contributes(stage.stage_index, ReductionOperator::kMax, Lifetime::kStep);
    builder.add_task(kUpdate).writes(0, {0, get_parameter("written_bytes")});
    for (const std::uint64_t tag : list_received_tags(stage)) builder.receives(stage.patch - 1, tag);
    if (has_reductions()) builder.awaits({stage.step, stage.stage_index});
  }

  void run_task(TaskContext& task) const override {
    task.get_kernel() == kSend ? send_value(task) : update_value(task);
  }

  void finish_stage(StageOutcome& outcome) const override {
    if (outcome.get_stage().stage_index + 1 == get_parameter("round_count")) outcome.end_step();
  }

 private:
  static constexpr ByteRange kValueRange{0, sizeof(std::uint64_t)};

  [[nodiscard]] std::uint64_t get_parameter(const char* name) const { return parameters_.at(name); }
  [[nodiscard]] bool has_reductions() const { return get_parameter("reduced_value_count") > 0; }
  [[nodiscard]] bool has_next_patch(const StageInfo& stage) const {
    return stage.patch.value + 1 < get_initial_patch_count();
  }

  /// With has_backlog, round 0 receives the last tag, so that all others are early messages of round 1.
  [[nodiscard]] std::vector<std::uint64_t> list_received_tags(const StageInfo& stage) const {
    if (stage.patch.value == 0) return {};
    if (get_parameter("has_backlog") == 0) return {stage.stage_index};
    const std::uint64_t last_tag = get_parameter("round_count") - 1;
    if (stage.stage_index == 0) return {last_tag};
    std::vector<std::uint64_t> tags(stage.stage_index == 1 ? last_tag : 0);
    for (std::uint64_t tag = 0; tag < tags.size(); ++tag) tags[tag] = tag;
    return tags;
  }

  void send_value(TaskContext& task) const {
    const StageInfo& stage = task.get_stage();
    const std::uint64_t value = view_as<std::uint64_t>(task.read_block(0, kValueRange))[0];
    if (has_next_patch(stage)) {
      const MutableBytes payload = task.send(stage.patch + 1, stage.stage_index, get_parameter("message_bytes"));
      fill_words(view_as<std::uint64_t>(payload), value);
    }
    if (has_reductions()) {
      std::vector<std::uint64_t> words(get_parameter("reduced_value_count"));
      fill_words(words, value % 1000);
      task.contribute(stage.stage_index, std::vector<double>(words.begin(), words.end()));
    }
  }

  /// With has_random_inputs the words are incompressible.
  void fill_words(std::span<std::uint64_t> words, std::uint64_t value) const {
    if (get_parameter("has_random_inputs") == 0) return void(std::ranges::fill(words, value));
    for (std::uint64_t& word : words) {
      value = 6364136223846793005U * value + 1;
      word = (value ^ (value >> 32U)) >> 1U;
    }
  }

  void update_value(TaskContext& task) const {
    const StageInfo& stage = task.get_stage();
    std::uint64_t& value = view_as<std::uint64_t>(task.write_block(0, kValueRange))[0];
    value = 31 * value + 1;
    for (const std::uint64_t tag : list_received_tags(stage))
      value += view_as<std::uint64_t>(task.receive(stage.patch - 1, tag)).back();
    if (has_reductions())
      value += static_cast<std::uint64_t>(task.get_reduction({stage.step, stage.stage_index}).back());
    if (get_parameter("written_bytes") > kValueRange.size)
      write_random_words(
          task, get_parameter("has_equal_patches") != 0 ? stage.step.value : value ^ (stage.patch.value << 48U));
    if (stage.step.value == get_parameter("zero_division_step")) {
      const volatile double zero = 0;
      value += 1 / zero > 0 ? 1 : 0;
    }
    if (!has_next_patch(stage)) std::this_thread::sleep_for(std::chrono::microseconds(get_parameter("last_task_us")));
  }

  /// Every 64th chunk is incompressible, and the words of the others have `random_bit_count` bits.
  void write_random_words(TaskContext& task, std::uint64_t state) const {
    constexpr std::size_t kChunkWordCount = 8192;
    const std::uint64_t shift = 64 - get_parameter("random_bit_count");
    const auto words = view_as<std::uint64_t>(task.write_block(0, {0, get_parameter("written_bytes")}));
    for (std::size_t index = 1; index < words.size(); ++index) {
      state = 6364136223846793005U * state + 1;
      words[index] = (state ^ (state >> 32U)) >> (index / kChunkWordCount % 64 == 63 ? 0 : shift);
    }
  }

  std::map<std::string, std::uint64_t> parameters_{
      {"step_count", 3},        {"round_count", 1},       {"patch_count", 6},   {"patch_bytes", 8},
      {"large_patch_count", 0}, {"large_patch_bytes", 0}, {"message_bytes", 8}, {"reduced_value_count", 0},
      {"initializer_ms", 0},    {"last_task_us", 0},      {"has_traps", 0},     {"zero_division_step", 0},
      {"has_sse_traps", 0},     {"has_backlog", 0},       {"written_bytes", 8}, {"random_bit_count", 64},
      {"has_equal_patches", 0}, {"has_random_inputs", 0}};
};

}  // namespace

int main(int argc, char** argv) {
  return run_main(argc, argv,
                  [](const ApplicationOptions& options) { return std::make_shared<ChainApplication>(options); });
}
