#include "graph/task_transfer.h"

#include <gmock/gmock.h>
#include <malloc.h>

#include <numeric>

#include "graph/task_replay.h"
#include "graph/testing/ring_application.h"

namespace nudge {
namespace {

/// Each task reads one share of block 0, and increments every second word of it into the same range of scratch block 1.
class SplitApplication final : public Application {
 public:
  static constexpr std::uint64_t kTaskCount = 8, kShareWords = 4096, kShareBytes = 8 * kShareWords, kSpareBytes = 64;

  [[nodiscard]] std::map<std::string, std::string> get_configuration() const override { return {}; }
  [[nodiscard]] std::uint64_t get_step_count() const override { return 1; }
  [[nodiscard]] std::string get_kernel_name(std::uint32_t /*kernel*/) const override { return "increment"; }
  [[nodiscard]] std::uint64_t get_initial_patch_count() const override { return 1; }
  [[nodiscard]] PatchId get_initial_patch_id(std::uint64_t index) const override { return {index}; }

  void initialize_patch(PatchEditor& patch) const override {
    const auto words = view_as<std::uint64_t>(patch.resize_block(0, kTaskCount * kShareBytes, Lifetime::kPersistent));
    std::iota(words.begin(), words.end(), 0);
  }
  void build_stage(const StageInfo& /*stage*/, StageBuilder& builder) const override {
    builder.allocate_scratch(1, kTaskCount * kShareBytes + kSpareBytes);
    for (std::uint64_t index = 0; index < kTaskCount; ++index)
      builder.add_task(0, index).reads(0, get_share(index)).writes_disjoint(1, get_share(index));
  }
  void run_task(TaskContext& task) const override {
    const auto input = view_as<std::uint64_t>(task.read_block(0, get_share(task.get_argument())));
    const auto output = view_as<std::uint64_t>(task.write_block(1, get_share(task.get_argument())));
    for (std::size_t index = 0; index < input.size(); index += 2) output[index] = input[index] + 1;
  }
  void finish_stage(StageOutcome& outcome) const override { outcome.end_step(); }

 private:
  static ByteRange get_share(std::uint64_t index) { return {index * kShareBytes, kShareBytes}; }
};

TEST(TaskTransfer, LoanOfASmallPatchKeepsNoSpareCapacity) {
  const RingApplication application({});
  PatchExecution execution(PatchState::create_initial(application, 1));
  execution.begin_step({1});
  execution.begin_stage(application);
  const TaskIndex task = 0;
  std::vector<BufferChain> loans(1000);
  const std::size_t initial_bytes = mallinfo2().uordblks;
  for (BufferChain& loan : loans) loan = execution.encode_for_tasks({&task, 1});
  EXPECT_LT(mallinfo2().uordblks, initial_bytes + loans.size() * (get_size_bytes(loans.front()) * 9 / 8 + 128));
}

TEST(TaskTransfer, CarriesOnlyTheSharesOfTheLentTasks) {
  using Split = SplitApplication;
  const Split application;
  PatchExecution owner(PatchState::create_initial(application, 0));
  owner.begin_step({1});
  owner.begin_stage(application);
  const std::vector<TaskIndex> lent_tasks{2, 5};
  EXPECT_EQ(count_transfer_bytes(owner, lent_tasks), 4 * Split::kShareBytes);
  const BufferChain encoded = owner.encode_for_tasks(lent_tasks);
  EXPECT_LT(get_size_bytes(encoded), 2 * Split::kShareBytes + 1024);
  auto thief = decode<PatchExecution>(encoded);
  thief.adopt_decoded(application);

  // The allocator is likely to reuse these bytes for the scratch block.
  std::ranges::fill(Buffer::allocate(Split::kTaskCount * Split::kShareBytes + Split::kSpareBytes).get_mutable_bytes(),
                    std::byte{0xff});
  for (TaskIndex task = Split::kTaskCount; task-- > 0;) {
    const bool is_lent = std::ranges::count(lent_tasks, task) > 0;
    PatchExecution& execution = is_lent ? thief : owner;
    EffectRecorder recorder;
    TaskEffects effects;
    execution.prepare_task(task);
    recorder.save_blocks(execution, task);
    execution.run_task(application, task, effects.outputs);
    effects.blocks = recorder.extract_effects(execution, task);
    if (is_lent) apply_block_effects(owner, task, effects);
  }
  const auto words = view_as<std::uint64_t>(owner.get_state().get_block_bytes(1));
  std::vector<std::uint64_t> expected(words.size());
  for (std::size_t index = 0; index < Split::kTaskCount * Split::kShareWords; index += 2) expected[index] = index + 1;
  EXPECT_TRUE(std::ranges::equal(words, expected));
}

TEST(TaskTransfer, SnapshotHasOnlyTheRangesOfItsTask) {
  const SplitApplication application;
  PatchExecution owner(PatchState::create_initial(application, 0));
  owner.begin_step({1});
  owner.begin_stage(application);
  const BufferChain snapshot = owner.encode_task_snapshot(3, /*copies_whole_blocks=*/false);
  EXPECT_LT(get_size_bytes(snapshot), SplitApplication::kShareBytes + 1024);
  EXPECT_EQ(replay_task(application, snapshot, 3, std::byte{1}),
            replay_task(application, encode(owner), 3, std::byte{2}));
}

TEST(PatchState, ShrinksAnUnsharedBlockInPlaceAndGrowsItWithZeros) {
  PatchState state;
  const MutableBytes bytes = state.resize_block(0, 1000, Lifetime::kPersistent);
  std::ranges::fill(bytes, std::byte{1});
  EXPECT_EQ(state.resize_block(0, 900, Lifetime::kPersistent).data(), bytes.data());
  EXPECT_EQ(std::ranges::count(state.resize_block(0, 1000, Lifetime::kPersistent), std::byte{1}), 900);
  const PatchRecord record = state.create_record({1});
  EXPECT_NE(state.resize_block(0, 900, Lifetime::kPersistent).data(), record.chunks.front().data.data());
}

}  // namespace
}  // namespace nudge
