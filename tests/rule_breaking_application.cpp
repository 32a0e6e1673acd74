// A ring of patches that breaks one rule of the core API in step 3. The input's key `mistake` selects which.
#include <nudge/main.h>
#include <nudge/parameters.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <cfenv>
#include <stdexcept>
#include <tuple>

extern "C" int omp_get_max_threads();

namespace nudge {
namespace {

enum Kernel : std::uint32_t { kSend, kUpdate, kFill };
enum Block : BlockId { kValue, kTable, kScratch };

constexpr std::uint64_t kPatchCount = 40;
constexpr PatchId kFaultyPatch{20};
constexpr Step kFaultyStep{3};
constexpr PatchId kUnusedId{100};
constexpr MessageTag kExtraTag = 7;
constexpr std::uint64_t kUnawaitedRound = 9;
constexpr std::uint32_t kLastStageIndex = 1;

void overwrite_input(ConstBytes bytes) {
  std::fill_n(const_cast<std::byte*>(bytes.data()), bytes.size(), std::byte{85});
}

std::uint64_t count_calls() {
  static std::atomic<std::uint64_t> call_count;
  return ++call_count;
}

double get_cached_value(std::uint64_t value) {
  static const auto kFirstValue = static_cast<double>(value);
  return kFirstValue;
}

PatchId get_next(PatchId patch) { return {(patch.value + 1) % kPatchCount}; }
PatchId get_previous(PatchId patch) { return {(patch.value + kPatchCount - 1) % kPatchCount}; }

class RuleBreakingApplication final : public Application {
 public:
  explicit RuleBreakingApplication(Parameters input)
      : mistake_(input.get_string("mistake", "")),
        unawaited_value_count_(input.get_integer("unawaited_value_count", 0, 0, 1 << 20)),
        aftermath_(input.get_string("aftermath", "")),
        table_bytes_(input.get_integer("table_bytes", 2048)) {}

 private:
  [[nodiscard]] bool is_faulty(const StageInfo& stage, std::string_view mistake) const {
    return mistake_ == mistake && stage.step == kFaultyStep && stage.patch == kFaultyPatch &&
           stage.stage_index == kLastStageIndex;
  }
  /// The tag and the round that all patches use, unless they make `mistake`.
  [[nodiscard]] std::uint64_t get_stage_number(const StageInfo& stage, std::string_view mistake) const {
    return mistake_ == mistake && stage.step == kFaultyStep ? 0 : stage.stage_index;
  }

  [[nodiscard]] std::map<std::string, std::string> get_configuration() const override { return {}; }
  [[nodiscard]] std::uint64_t get_step_count() const override { return 6; }
  [[nodiscard]] std::string get_kernel_name(std::uint32_t kernel) const override {
    return std::array{"send", "update", "fill"}.at(kernel);
  }
  [[nodiscard]] std::string get_block_name(BlockId block) const override { return block == kTable ? "table" : ""; }
  [[nodiscard]] std::uint64_t get_initial_patch_count() const override {
    return mistake_ == "no_patch" ? 0 : kPatchCount;
  }
  [[nodiscard]] PatchId get_initial_patch_id(std::uint64_t index) const override {
    return {mistake_ == "unordered_ids" && index == kFaultyPatch.value ? 0 : index};
  }

  void initialize_patch(PatchEditor& patch) const override {
    patch.set_descriptor(std::array{std::byte{1}});
    patch.resize_block(kTable, table_bytes_, Lifetime::kPersistent);
    double& value = view_as<double>(patch.resize_block(kValue, sizeof(double), Lifetime::kPersistent))[0];
    value = static_cast<double>(patch.get_id().value);
    if (mistake_ == "initializer_cache") value = get_cached_value(patch.get_id().value);
  }

  void build_stage(const StageInfo& stage, StageBuilder& builder) const override {
    const auto has_mistake = [&](std::string_view mistake) { return is_faulty(stage, mistake); };
    const MessageTag tag = get_stage_number(stage, "reused_tag");
    const std::uint64_t round = get_stage_number(stage, "reused_round");
    if (stage.stage_index > kLastStageIndex) return;
    if (has_mistake("declaration_without_task")) builder.reads(kValue);
    builder.add_task(kSend, 0, TaskKind::kCommunication).reads(kValue).sends(get_next(stage.patch), tag);
    builder.contributes(round, has_mistake("other_operator") ? ReductionOperator::kMin : ReductionOperator::kSum,
                        Lifetime::kStep);
    if (stage.stage_index == kLastStageIndex && !has_mistake("skipped_round")) {
      builder.contributes(kUnawaitedRound,
                          has_mistake("other_unawaited_operator") ? ReductionOperator::kMin : ReductionOperator::kSum,
                          Lifetime::kStep);
    }
    builder.add_task(kUpdate)
        .writes(kValue)
        .reads(kTable)
        .receives(get_previous(stage.patch), tag)
        .awaits({stage.step, round});
    if (mistake_ == "hash_collision") builder.writes(kTable, {0, stage.step <= kFaultyStep ? table_bytes_ : 0});
    if (has_mistake("write_past_range")) builder.writes(kTable, {0, 8});
    if (has_mistake("reserved_round"))
      builder.contributes(kEndRunRound, ReductionOperator::kMax, Lifetime::kPersistent);
    if (has_mistake("large_block_id")) builder.reads(kMaxBlockCount);
    if (has_mistake("repeated_receive")) builder.receives(get_previous(stage.patch), 0);
    if (has_mistake("unsent_message")) builder.receives({0}, kExtraTag);
    if (has_mistake("missing_destination")) builder.sends(kUnusedId, kExtraTag);
    if (stage.step > kFaultyStep && aftermath_ == "deadlock") builder.receives(kUnusedId, tag);
    if (stage.step > kFaultyStep && aftermath_ == "exception") throw Error("a later failure");
    if (has_mistake("unreceived_message")) builder.sends({0}, kExtraTag);
    if (has_mistake("future_reduction")) builder.awaits({stage.step + 1, 0});
    if (has_mistake("expired_reduction")) builder.awaits({stage.step - 1, 0});
    if (has_mistake("unreceived_merge") || has_mistake("merge_without_retire") || has_mistake("two_merge_targets")) {
      builder.sends_to_merge_target({0}, kExtraTag);
    }
    if (has_mistake("two_merge_targets")) builder.sends_to_merge_target({1}, kExtraTag);
    if (has_mistake("merge_into_retiring_patch")) {
      builder.add_task(kFill)
          .sends_to_merge_target(stage.patch, kExtraTag)
          .add_task(kFill)
          .receives(stage.patch, kExtraTag);
    }
    if (has_mistake("overlapping_writes")) {
      builder.add_task(kFill, 1)
          .writes_disjoint(kScratch)
          .add_task(kFill, 2)
          .writes_disjoint(kScratch)
          .allocate_scratch(kScratch, 8);
    }
    if (has_mistake("unfilled_block")) builder.add_task(kFill).creates(kScratch, 8);
    if (has_mistake("late_creation")) builder.add_task(kFill).creates(kTable, 8);
    if (has_mistake("nondeterministic_stage")) builder.reads(kTable, {0, count_calls()});
  }

  void run_task(TaskContext& task) const override {
    const StageInfo& stage = task.get_stage();
    if (task.get_kernel() == kUpdate) return run_update(task);
    if (task.get_kernel() == kFill) {
      if (task.get_argument() > 0)
        std::ranges::fill(task.write_block(kScratch), static_cast<std::byte>(task.get_argument()));
      return;
    }
    const ConstBytes value = task.read_block(kValue);
    for (int count = is_faulty(stage, "repeated_send") ? 2 : 1; count > 0; --count) {
      std::ranges::copy(value,
                        task.send(get_next(stage.patch), get_stage_number(stage, "reused_tag"), value.size()).begin());
    }
    for (int count = is_faulty(stage, "repeated_contribute") ? 2 : 1; count > 0; --count) {
      task.contribute(get_stage_number(stage, "reused_round"), view_as<double>(value));
    }
    if (unawaited_value_count_ > 0 && stage.stage_index == kLastStageIndex && !is_faulty(stage, "skipped_round"))
      task.contribute(kUnawaitedRound, std::vector(unawaited_value_count_, 1.0));
  }

  void run_update(TaskContext& task) const {
    const StageInfo& stage = task.get_stage();
    const auto has_mistake = [&](std::string_view mistake) { return is_faulty(stage, mistake); };
    const ConstBytes message = task.receive(get_previous(stage.patch), get_stage_number(stage, "reused_tag"));
    const auto sum = task.get_reduction({stage.step, get_stage_number(stage, "reused_round")});
    double& value = view_as<double>(task.write_block(kValue))[0];
    value = (value + view_as<double>(message)[0] + sum[0] / kPatchCount) / 3;

    if (has_mistake("undeclared_write")) std::ignore = task.write_block(kTable);
    if (has_mistake("undeclared_resize")) task.resize_block(kTable, 0, Lifetime::kStep);
    if (has_mistake("undeclared_send")) std::ignore = task.send({0}, kExtraTag, 0);
    if (has_mistake("undeclared_receive")) std::ignore = task.receive({0}, kExtraTag);
    if (has_mistake("undeclared_await")) std::ignore = task.get_reduction({stage.step, kUnawaitedRound});
    if (has_mistake("undeclared_contribute")) task.contribute(kUnawaitedRound, sum);
    if (has_mistake("range_outside_block")) std::ignore = task.read_block(kValue, {4, 8});
    if (has_mistake("write_block")) overwrite_input(task.read_block(kTable));
    if (has_mistake("write_byte") || has_mistake("write_past_range"))
      overwrite_input(task.read_block(kTable).subspan(8, 1));
    if (has_mistake("write_message")) overwrite_input(message);
    if (has_mistake("write_reduction")) overwrite_input(as_bytes(sum));
    if (has_mistake("write_descriptor")) overwrite_input(stage.descriptor);
    if (has_mistake("nested_overhead_scope")) const std::array<OverheadScope, 2> scopes;
    if (has_mistake("nondeterministic_task")) value += static_cast<double>(count_calls());
    if (has_mistake("rounding_mode")) std::fesetround(FE_UPWARD);
    if (has_mistake("report_thread_count"))
      throw std::runtime_error(std::to_string(omp_get_max_threads()) + " threads");
    if (mistake_ == "patch_cache") value += get_cached_value(stage.patch == kFaultyPatch ? 1 : 0);
    if (mistake_ == "step_cache") value += get_cached_value(stage.step < kFaultyStep ? 0 : 1);
    if (mistake_ == "hash_collision" && stage.step <= kFaultyStep) write_colliding_mask(task);
  }

  /// Alternates between two masks of 2,048 bytes that have the same XXH3-128 hash.
  static void write_colliding_mask(TaskContext& task) {
    const auto mask = view_as<std::uint32_t>(task.write_block(kTable));
    const std::uint32_t bits =
        (task.get_stage().step.value + task.get_stage().patch.value) % 2 == 0 ? 0x2864d120 : 0xdc628010;
    for (std::uint32_t index = 0; index < 32; ++index) mask[index / 2 * 16 + index % 2] = bits >> index & 1U;
  }

  void finish_stage(StageOutcome& outcome) const override {
    const StageInfo& stage = outcome.get_stage();
    const auto has_mistake = [&](std::string_view mistake) { return is_faulty(stage, mistake); };
    if (has_mistake("foreign_exception")) throw 1;
    if (has_mistake("single_keep_step")) outcome.keep_step();
    if (has_mistake("single_end_run")) outcome.end_run();
    if (has_mistake("existing_id")) outcome.spawn({0});
    if (has_mistake("own_id")) outcome.spawn(stage.patch);
    if (has_mistake("write_in_finish_stage")) overwrite_input(outcome.get_patch().read_block(kTable));
    if (has_mistake("nondeterministic_outcome"))
      outcome.get_patch().resize_block(kScratch, count_calls(), Lifetime::kPersistent);
    if (has_mistake("spawn_without_end")) outcome.spawn(kUnusedId);
    if (stage.stage_index != kLastStageIndex || has_mistake("endless_step") || has_mistake("spawn_without_end")) return;
    if (mistake_ == "duplicate_spawn" && stage.step == kFaultyStep && stage.patch.value % (kPatchCount - 1) == 0) {
      outcome.spawn(kUnusedId);
    }
    has_mistake("retire_without_successor") || has_mistake("unreceived_merge") ? outcome.retire() : outcome.end_step();
  }

  std::string mistake_;
  std::size_t unawaited_value_count_;
  std::string aftermath_;  ///< What happens in the steps after kFaultyStep.
  std::uint64_t table_bytes_;
};

}  // namespace
}  // namespace nudge

int main(int argc, char** argv) {
  return nudge::run_main(argc, argv, [](const nudge::ApplicationOptions& options) {
    return std::make_shared<nudge::RuleBreakingApplication>(nudge::Parameters(options.workload_path));
  });
}
