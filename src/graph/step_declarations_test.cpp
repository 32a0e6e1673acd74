#include "graph/step_declarations.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

namespace nudge {
namespace {

constexpr Step kStep{1};
constexpr std::uint64_t kIterationStride = 1000;
constexpr std::uint64_t kStagesPerIteration = 5;

ContributionSpec create_spec(std::uint64_t round) {
  return {round, round % 2 == 0 ? ReductionOperator::kSum : ReductionOperator::kMax, Lifetime::kStep};
}

void add_round(StepDeclarations& declarations, const ContributionSpec& spec) {
  StageGraph graph;
  graph.add_task(0, 0, TaskKind::kCompute).contributes(spec.round, spec.op, spec.lifetime);
  graph.index_ports();
  declarations.add_stage(graph, kStep);
}

void add_exchange(StepDeclarations& declarations, MessageTag tag, std::uint64_t peer_count) {
  StageGraph graph;
  graph.add_task(0, 0, TaskKind::kCompute);
  for (std::uint64_t peer = 0; peer < peer_count; ++peer) graph.sends({peer}, tag).receives({peer}, tag);
  graph.index_ports();
  declarations.add_stage(graph, kStep);
}

/// Stage `s` of an iteration has `s + 1` peers, and the offset `s * s` in its tag and round. Returns the rounds.
std::vector<ContributionSpec> add_iterations(StepDeclarations& declarations, std::uint64_t iteration_count) {
  std::vector<ContributionSpec> rounds;
  for (std::uint64_t iteration = 0; iteration < iteration_count; ++iteration) {
    for (std::uint64_t stage = 0; stage < kStagesPerIteration; ++stage) {
      const std::uint64_t key = iteration * kIterationStride + stage * stage;
      add_exchange(declarations, key, stage + 1);
      add_round(declarations, rounds.emplace_back(create_spec(key)));
    }
  }
  return rounds;
}

TEST(StepDeclarations, SizeIsIndependentOfTheIterationCount) {
  StepDeclarations declarations;
  add_round(declarations, create_spec(~std::uint64_t{0}));
  add_iterations(declarations, 100'000);
  EXPECT_LT(get_size_bytes(encode(declarations)), 16 << 10);
}

// Expected to fail: see the known issues in README.md.
TEST(StepDeclarations, SizeIsBoundedWithIrregularTags) {
  StepDeclarations declarations;
  for (std::uint64_t index = 0; index < 20'000; ++index) add_exchange(declarations, index * index, 1);
  const std::uint64_t size_bytes = get_size_bytes(encode(declarations));
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(size_bytes, 16 << 10), "size_bytes");
}

TEST(StepDeclarations, FindsExactlyTheDeclaredMessagesOfAllIterations) {
  StepDeclarations original;
  add_iterations(original, 1000);
  auto declarations = decode<StepDeclarations>(encode(original));
  constexpr MessageTag kLateTag = 700 * kIterationStride + 2;
  add_exchange(declarations, kLateTag, 3);
  add_exchange(declarations, 2000 * kIterationStride, 3);
  for (MessageTag tag = 0; tag < 1010 * kIterationStride; ++tag) {
    const std::uint64_t offset = tag % kIterationStride;
    const bool is_periodic = tag < 1000 * kIterationStride && (offset == 4 || offset == 9 || offset == 16);
    ASSERT_EQ(declarations.has_receive({2}, tag), is_periodic || tag == kLateTag) << tag;
  }
  EXPECT_THROW(add_exchange(declarations, 500 * kIterationStride, 1), Error);
}

TEST(StepDeclarations, KeepsExactlyTheDeclaredRoundsOfAllIterations) {
  StepDeclarations declarations;
  std::vector<ContributionSpec> rounds = add_iterations(declarations, 300);
  for (std::uint64_t iteration = 0; iteration < 400; ++iteration)
    add_round(declarations, rounds.emplace_back(create_spec(iteration * kIterationStride + 2)));
  for (const ContributionSpec& spec : rounds) ASSERT_THROW(add_round(declarations, spec), Error) << spec.round;

  std::ranges::sort(rounds, {}, &ContributionSpec::round);
  StepSummary summary;
  summary.add_activation({{0}, kStep}, kTotalToken, rounds);
  declarations.add_to_summary({{1}, kStep}, {}, summary);
  ASSERT_TRUE(summary.is_complete());
  EXPECT_EQ(summary.find_violation(), std::nullopt);
}

}  // namespace
}  // namespace nudge
