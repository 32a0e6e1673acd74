#include "consensus/client_commands.h"

#include "consensus/prune_rule.h"

namespace nudge {
namespace {

/// By the name of a consumer.
constexpr VariableFamily<std::uint64_t> kFencingTokenVariables{"fencing_token/"};

}  // namespace

std::uint64_t get_fencing_token(const Variables& variables, const std::string& name) {
  return kFencingTokenVariables[name].get_value(variables);
}

bool may_lack_newest_step(const ReplicatedState& state) {
  // A recomputation recovers from its source. An epoch that begins after the end has no recovery.
  return state.recovery_point.recomputation ||
         (!state.is_recovered && (state.outcome != Outcome::kFinished || !state.pause_reasons.empty()));
}

std::vector<Command> expand_client_command(const ReplicatedState& state, const ClientCommand& command) {
  const auto consumer = kConsumerVariables[command.name];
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
      const SetVariable position = consumer.create_command(command.last_read_step);
      if (command.kind == ClientCommand::Kind::kSetPosition) return {position};
      // A count would repeat the tokens of a former job.
      const std::uint64_t next_token = command.fencing_token + (state.run_id.value | 1U);
      return {position, kFencingTokenVariables[command.name].create_command(next_token)};
    }
    case ClientCommand::Kind::kRemoveConsumer: {
      if (!consumer.is_set(state.variables)) return {};
      // A count would repeat the id of a removal that a former job has not archived.
      const std::uint64_t removal_id = get_removal_id(state.variables, command.name) + (state.run_id.value | 1U);
      return {kRemovedConsumerVariables[command.name].create_command(removal_id), consumer.create_erase_command()};
    }
    case ClientCommand::Kind::kPrune: {
      if (may_lack_newest_step(state)) return {};
      const std::optional<PruneRule> rule = parse_prune_rule(command.name, kPruneVariables.prefix);
      if (!rule || !is_prune_rule_safe(*rule, state.variables, state.committed_step)) return {};
      return {kPruneVariables[format_prune_rule(*rule)].create_command({})};
    }
    case ClientCommand::Kind::kExitNode:
      break;
  }
  return {};
}

}  // namespace nudge
