#include "consensus/client_commands.h"

#include <charconv>

#include "consensus/prune_rule.h"

namespace nudge {
namespace {

/// Followed by the name of a consumer. The value is decimal.
constexpr const char* kFencingTokenVariablePrefix = "fencing_token/";

}  // namespace

std::uint64_t get_fencing_token(const Variables& variables, const std::string& name) {
  std::uint64_t token = 0;
  if (const auto entry = variables.find(kFencingTokenVariablePrefix + name); entry != variables.end())
    std::from_chars(entry->second.data(), entry->second.data() + entry->second.size(), token);
  return token;
}

std::vector<Command> expand_client_command(const ReplicatedState& state, const ClientCommand& command) {
  const std::string consumer_key = kConsumerVariablePrefix + command.name;
  switch (command.kind) {
    case ClientCommand::Kind::kStop:
      return {EndInvocation{Outcome::kFinished, kClientStopReason}};
    case ClientCommand::Kind::kDrainNode:
      return {DrainNode{command.disk}};
    case ClientCommand::Kind::kSetPosition:
    case ClientCommand::Kind::kFenceConsumer:
      if (is_consumer_removed(state.variables, command.name, command.removal_id)) return {};
      [[fallthrough]];
    case ClientCommand::Kind::kSetConsumer: {
      if (command.fencing_token != get_fencing_token(state.variables, command.name)) return {};
      const SetVariable position{{}, consumer_key, std::to_string(command.last_read_step.value)};
      if (command.kind == ClientCommand::Kind::kSetPosition) return {position};
      // A count would repeat the tokens of a former job.
      const std::uint64_t next_token = command.fencing_token + (state.run_id.value | 1U);
      return {position, SetVariable{{}, kFencingTokenVariablePrefix + command.name, std::to_string(next_token)}};
    }
    case ClientCommand::Kind::kRemoveConsumer: {
      if (!state.variables.contains(consumer_key)) return {};
      // A count would repeat the id of a removal that a former job has not archived.
      const std::uint64_t removal_id = get_removal_id(state.variables, command.name) + (state.run_id.value | 1U);
      return {SetVariable{{}, kRemovedConsumerVariablePrefix + command.name, std::to_string(removal_id)},
              SetVariable{{}, consumer_key, ""}};
    }
    case ClientCommand::Kind::kPrune: {
      // Until recovery has found the newest step complete, an older one may be the last intact state.
      if (!state.is_recovered && state.outcome != Outcome::kFinished) return {};
      const std::optional<PruneRule> rule = parse_prune_rule(command.name, kPruneVariablePrefix);
      if (!rule || !is_prune_rule_safe(*rule, state.variables, state.committed_step)) return {};
      const auto [key, value] = format_prune_variable(*rule);
      return {SetVariable{{}, key, value}};
    }
    case ClientCommand::Kind::kExitNode:
      break;
  }
  return {};
}

}  // namespace nudge
