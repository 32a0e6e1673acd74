#include "consensus/client_commands.h"

#include <gtest/gtest.h>

#include "consensus/prune_marks.h"

namespace nudge {
namespace {

TEST(ClientCommands, PruneRuleIsCheckedAgainstTheCurrentConsumers) {
  ReplicatedState state;
  state.committed_step = {40};
  state.is_recovered = true;
  const auto count_commands = [&](Step last_step) {
    return expand_client_command(
               state, {.kind = ClientCommand::Kind::kPrune, .name = format_prune_variable({last_step}).first})
        .size();
  };
  EXPECT_EQ(count_commands({39}), 1);
  EXPECT_EQ(count_commands({40}), 0);
  state.variables["consumer/spectra"] = "30";
  EXPECT_EQ(count_commands({30}), 1);
  EXPECT_EQ(count_commands({31}), 0);
}

TEST(ClientCommands, PruneRuleWaitsUntilTheNewestStepIsComplete) {
  ReplicatedState state;
  state.committed_step = {40};
  const ClientCommand command{.kind = ClientCommand::Kind::kPrune, .name = format_prune_variable({{39}}).first};
  state.outcome = Outcome::kFinished;
  EXPECT_EQ(expand_client_command(state, command).size(), 1);
  state.pause_reasons["recovery"] = "records of step 40 are lost";
  EXPECT_EQ(expand_client_command(state, command).size(), 0);
  state.pause_reasons.clear();
  state.is_recovered = true;
  state.recovery_point.recomputation = {.commits = {{{40}}}};
  EXPECT_EQ(expand_client_command(state, command).size(), 0);
  state.outcome = Outcome::kNone;
  EXPECT_EQ(expand_client_command(state, command).size(), 0);
}

TEST(PruneMarks, RuleOfOneDirectoryNeedsTheCurrentRunAndStep) {
  ReplicatedState state;
  state.run_id = {7};
  state.committed_step = {45};
  const PruneRule valid_rule{{44}, 20};
  const std::vector<PruneMark> marks{{valid_rule}, {.rule = {{1000}}}, {.rule = {{30}}, .run_id = {8}}};
  apply_prune_marks({marks, {}, {}}, state);
  EXPECT_EQ(state.variables, Variables{format_prune_variable(valid_rule)});
}

}  // namespace
}  // namespace nudge
