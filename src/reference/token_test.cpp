// No proper subset of a step's tokens may sum to kTotalToken, or a commit could complete without the other patches.
#include <gtest/gtest.h>

#include <set>

#include "graph/testing/ring_application.h"
#include "reference/reference.h"

namespace nudge {
namespace {

/// Patch 0 spawns ids[0] in steps[0], which spawns ids[1] in steps[1].
class ChainApplication final : public Application {
 public:
  ChainApplication(std::array<PatchId, 2> ids, std::array<Step, 2> steps) : ids_(ids), steps_(steps) {}

  [[nodiscard]] std::map<std::string, std::string> get_configuration() const override { return {}; }
  [[nodiscard]] std::uint64_t get_step_count() const override { return steps_[1].value; }
  [[nodiscard]] std::string get_kernel_name(std::uint32_t /*kernel*/) const override { return "empty"; }
  [[nodiscard]] std::uint64_t get_initial_patch_count() const override { return 1; }
  [[nodiscard]] PatchId get_initial_patch_id(std::uint64_t index) const override { return {index}; }
  void initialize_patch(PatchEditor& /*patch*/) const override {}
  void build_stage(const StageInfo& /*stage*/, StageBuilder& builder) const override { builder.add_task(0); }
  void run_task(TaskContext& /*task*/) const override {}
  void finish_stage(StageOutcome& outcome) const override {
    const StageInfo& stage = outcome.get_stage();
    if (stage.step == steps_[0]) outcome.spawn(ids_[0]);
    if (stage.step == steps_[1] && stage.patch == ids_[0]) outcome.spawn(ids_[1]);
    outcome.end_step();
  }

 private:
  std::array<PatchId, 2> ids_;
  std::array<Step, 2> steps_;
};

/// Counts the tokens, in all steps, that are zero, or equal or opposite to another one of their step.
int count_degenerate_tokens(const Application& application) {
  int count = 0;
  const auto check_step = [&](const CommitRecord&, const std::vector<PatchRecord>& records) {
    std::set<Token> tokens;
    for (const PatchRecord& record : records) {
      const Token opposite = Token{} -= record.token;
      if (!tokens.insert(record.token).second || !tokens.insert(opposite).second) ++count;
    }
  };
  run_reference(application, {.final_step = Step{application.get_step_count()},
                              .needs_records = [](Step) { return true; },
                              .on_step = check_step});
  return count;
}

TEST(Tokens, AreDistinctForAllSmallIdsAndSteps) {
  int count = 0;
  for (std::uint64_t id_pair = 0; id_pair < 256; ++id_pair) {
    const std::array ids{PatchId{id_pair / 16 + 1}, PatchId{id_pair % 16 + 1}};
    for (std::uint64_t step_pair = 0; step_pair < 16 && ids[0] != ids[1]; ++step_pair) {
      const Step first_step{step_pair / 4 + 1};
      count += count_degenerate_tokens(ChainApplication(ids, {first_step, first_step + (step_pair % 4 + 1)}));
    }
  }
  EXPECT_EQ(count, 0);
}

TEST(Tokens, AreDistinctInRandomSpawnAndMergeHistories) {
  for (std::uint64_t seed = 0; seed < 10; ++seed) {
    EXPECT_EQ(count_degenerate_tokens(RingApplication({.seed = seed, .pair_count = 32, .step_count = 40})), 0) << seed;
  }
}

}  // namespace
}  // namespace nudge
