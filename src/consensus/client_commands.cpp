#include "consensus/client_commands.h"

#include "consensus/prune_rule.h"

namespace nudge {

std::vector<Command> expand_client_command(const ReplicatedState& state, const ClientCommand& command) {
  const std::string consumer_key = kConsumerVariablePrefix + command.name;
  switch (command.kind) {
    case ClientCommand::Kind::kStop:
      return {EndInvocation{Outcome::kFinished, kClientStopReason}};
    case ClientCommand::Kind::kDrainNode:
      return {DrainNode{command.disk}};
    case ClientCommand::Kind::kSetPosition:
      if (is_consumer_removed(state.variables, command.name, command.removal_id)) return {};
      [[fallthrough]];
    case ClientCommand::Kind::kSetConsumer:
      return {SetVariable{{}, consumer_key, std::to_string(command.last_read_step.value)}};
    case ClientCommand::Kind::kRemoveConsumer: {
      if (!state.variables.contains(consumer_key)) return {};
      // A count would repeat the id of a removal that a former job has not archived.
      const std::uint64_t removal_id = get_removal_id(state.variables, command.name) + (state.run_id.value | 1U);
      return {SetVariable{{}, kRemovedConsumerVariablePrefix + command.name, std::to_string(removal_id)},
              SetVariable{{}, consumer_key, ""}};
    }
    case ClientCommand::Kind::kPrune: {
      // Until the census has found the newest step complete, an older one may be the last intact state.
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
