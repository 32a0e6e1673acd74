#include "consensus/replicated_state.h"

#include <algorithm>

#include "consensus/marked_steps.h"

namespace nudge {
namespace {

using StringMap = std::map<std::string, std::string>;

bool has_value(const StringMap& map, const std::string& key, const std::string& value) {
  const auto found = map.find(key);
  return found == map.end() ? value.empty() : found->second == value;
}

void set_or_erase(StringMap& map, const std::string& key, const std::string& value) {
  if (value.empty()) {
    map.erase(key);
  } else {
    map[key] = value;
  }
}

/// True unless the members of `epoch` may still compute and store steps.
bool has_epoch_ended(const ReplicatedState& state, Epoch epoch) {
  return epoch != state.epoch || epoch == state.recovery_point.rewind_epoch;
}

bool is_command_redundant(const ReplicatedState& /*state*/, const ChangeMembers& /*command*/) { return false; }
bool is_command_redundant(const ReplicatedState& state, const CommitSteps& command) {
  return has_epoch_ended(state, command.epoch) || state.outcome != Outcome::kNone || command.commits.empty() ||
         state.recovery_point.recomputation.has_value() || command.commits.back().step <= state.committed_step;
}
bool is_command_redundant(const ReplicatedState& state, const AppendReductions& command) {
  if (command.results.empty() || has_epoch_ended(state, command.epoch) || state.outcome != Outcome::kNone) return true;
  return command.results.front().key.step <= state.committed_step ||
         select_results_after(state.pending_reductions, command.results).empty();
}
bool is_command_redundant(const ReplicatedState& state, const MarkRecovered& command) {
  return command.epoch != state.epoch || state.is_recovered;
}
bool is_command_redundant(const ReplicatedState& state, const SetPause& command) {
  return command.epoch != state.epoch || has_value(state.pause_reasons, command.source, command.reason);
}
bool is_command_redundant(const ReplicatedState& state, const EndInvocation& command) {
  return state.outcome == Outcome::kFailed || (state.outcome == Outcome::kFinished && !command.replaces_finish);
}
bool is_command_redundant(const ReplicatedState& state, const SetVariable& command) {
  return (command.epoch != Epoch{} && command.epoch != state.epoch) ||
         has_value(state.variables, command.key, command.value);
}
bool is_command_redundant(const ReplicatedState& state, const SetSlowResources& command) {
  return command.epoch != state.epoch || state.outcome != Outcome::kNone;
}
bool is_command_redundant(const ReplicatedState& state, const ClientCommand& command) {
  return command.epoch != state.epoch;
}
bool is_command_redundant(const ReplicatedState& state, const SetCheckpoint& command) {
  const RecoveryPoint& point = state.recovery_point;
  const Step step = command.checkpoint.step;
  return has_epoch_ended(state, command.epoch) || step <= point.checkpoint.step ||
         (step <= state.committed_step) != point.recomputation.has_value();
}
/// A commit since the decision has made a recomputation unnecessary. After a stop, the archive still needs the step.
bool is_command_redundant(const ReplicatedState& state, const Rewind& command) {
  const std::optional<Recomputation>& recomputation = command.point.recomputation;
  const bool is_stopped = state.outcome == Outcome::kFinished && !state.outcome_reason.empty();
  return has_epoch_ended(state, command.epoch) || (state.outcome != Outcome::kNone && !(is_stopped && recomputation)) ||
         (recomputation &&
          (recomputation->commits.empty() || recomputation->get_target_step() != state.committed_step));
}
/// A drain that would leave too few nodes is void.
bool is_command_redundant(const ReplicatedState& state, const DrainNode& command) {
  if (!state.members) return false;
  std::size_t named_count = 0;
  std::size_t remaining_count = 0;
  for (const Member& member : state.members->get_view().get_members()) {
    if (!member.is_draining) ++(member.disk == command.disk ? named_count : remaining_count);
  }
  return named_count == 0 || remaining_count < kMinNodeCount;
}

std::vector<Member> change_members(const std::vector<Member>& members, const ChangeMembers& change) {
  auto result = decode<std::vector<Member>>({change.added});
  for (const Member& member : members) {
    if (std::binary_search(change.removed.begin(), change.removed.end(), member.id)) continue;
    result.push_back(member);
    result.back().is_draining |= std::binary_search(change.draining.begin(), change.draining.end(), member.id);
  }
  return result;
}

void finish_at_final_step(ReplicatedState& state) {
  if (state.outcome == Outcome::kNone && state.committed_step >= state.settings.final_step &&
      !state.recovery_point.recomputation) {
    state.outcome = Outcome::kFinished;
  }
}

void apply_command(ReplicatedState& state, const ChangeMembers& command) {
  state.epoch = state.epoch + 1;
  state.epoch_position = state.position;
  state.base_step = state.committed_step;
  state.member_count = command.member_count;
  state.is_recovered = false;
  state.pause_reasons.clear();
  finish_at_final_step(state);
}

void append_new_results(std::vector<ReductionResult>& results, std::span<const ReductionResult> candidates) {
  const std::span<const ReductionResult> added = select_results_after(results, candidates);
  results.insert(results.end(), added.begin(), added.end());
}

void apply_command(ReplicatedState& state, const AppendReductions& command) {
  append_new_results(state.pending_reductions, command.results);
}

/// Moves the pending results of its steps into `commit`.
void complete_commit(std::vector<ReductionResult>& pending, CommitRecord& commit) {
  const auto end = std::ranges::partition_point(
      pending, [&](const ReductionResult& result) { return result.key.step <= commit.step; });
  if (end == pending.begin()) return;
  const std::vector<ReductionResult> last_results = std::exchange(commit.reductions, {pending.begin(), end});
  append_new_results(commit.reductions, last_results);
  pending.erase(pending.begin(), end);
}

void apply_command(ReplicatedState& state, const CommitSteps& command) {
  std::vector<CommitRecord>& recent = state.recent_commits;
  for (const CommitRecord& commit : command.commits) {
    if (commit.previous_step != state.committed_step || commit.step <= state.committed_step) continue;
    complete_commit(state.pending_reductions, recent.emplace_back(commit));
    record_step_mark(recent.back(), state.variables);
    state.committed_step = commit.step;
    state.commit_epoch = state.epoch;
  }
  state.settings.final_step = limit_final_step(state.settings.final_step, state.variables);
  auto required = recent.end() - std::min<std::ptrdiff_t>(recent.size(), kMaxReductionLag + 1);
  for (auto commit = required; commit != recent.end() && commit->step + kMaxReductionLag < state.committed_step;
       ++commit) {
    if (count_entry_results(commit->reductions) < commit->reductions.size()) required = commit + 1;
  }
  recent.erase(recent.begin(), std::partition_point(recent.begin(), required, [&](const CommitRecord& commit) {
                 return commit.step <= command.history_step;
               }));
  finish_at_final_step(state);
}

void apply_command(ReplicatedState& state, const MarkRecovered& /*command*/) { state.is_recovered = true; }
void apply_command(ReplicatedState& state, const SetPause& command) {
  set_or_erase(state.pause_reasons, command.source, command.reason);
}
void apply_command(ReplicatedState& state, const EndInvocation& command) {
  state.outcome = command.outcome;
  state.outcome_reason = command.reason;
}
void apply_command(ReplicatedState& state, const SetVariable& command) {
  set_or_erase(state.variables, command.key, command.value);
}
void apply_command(ReplicatedState& state, const SetCheckpoint& command) {
  state.recovery_point.advance_checkpoint(command.checkpoint, state.variables);
  if (command.checkpoint.step == state.committed_step) {
    state.recovery_point.clear();
    finish_at_final_step(state);
  }
  // The members release the steps before a checkpoint, as those before a commit.
  state.commit_epoch = state.epoch;
}
void apply_command(ReplicatedState& state, const Rewind& command) {
  state.recovery_point.discard_unverified_checkpoint(state.variables);
  state.recovery_point = command.point;
  state.recovery_point.rewind_epoch = state.epoch;
}
void apply_command(ReplicatedState& /*state*/, const DrainNode& /*command*/) {}
void apply_command(ReplicatedState& /*state*/, const SetSlowResources& /*command*/) {}
void apply_command(ReplicatedState& /*state*/, const ClientCommand& /*command*/) {}

bool is_step_progress(const Command& command) {
  return std::holds_alternative<CommitSteps>(command) || std::holds_alternative<AppendReductions>(command) ||
         std::holds_alternative<SetCheckpoint>(command);
}

}  // namespace

bool ReplicatedState::apply_entry(const LogEntry& entry) {
  const std::optional<Command> command =
      entry.command.empty() ? std::nullopt : std::optional(decode_command(entry.command));
  const LogPosition next_position{position.generation, entry.term, position.index + 1};
  // Decoding the added members can throw, so it precedes every change to the state.
  if (const auto* change = command && members ? std::get_if<ChangeMembers>(&*command) : nullptr) {
    members = intern_member_table(run_id, next_position, [&] {
      const View& view = members->get_view();
      return MemberTable(view.create_successor(epoch + 1, committed_step, change_members(view.get_members(), *change)));
    });
  }
  position = next_position;
  if (entry.configuration) configuration = *entry.configuration;
  if (!command || is_redundant(*command)) return true;
  const Step former_step = committed_step;
  std::visit([this](const auto& alternative) { apply_command(*this, alternative); }, *command);
  return !is_step_progress(*command) || outcome != Outcome::kNone || find_last_marked_step(variables) > former_step;
}

void ReplicatedState::attach_members(const Buffer& encoding) {
  members = intern_member_table(run_id, epoch_position,
                                [&] { return MemberTable(View(epoch, base_step, decode<Roster>({encoding}))); });
}

bool ReplicatedState::has_evicted(NodeId id, Epoch admission_epoch) const {
  const Member* member = find_member(id);
  return has_epoch_in_generation() && (member == nullptr || member->admission_epoch != admission_epoch);
}

bool ReplicatedState::is_redundant(const Command& command) const {
  return std::visit([this](const auto& alternative) { return is_command_redundant(*this, alternative); }, command);
}

BufferChain encode_state(const ReplicatedState& state, bool has_members) {
  return encode(state, has_members ? state.members->get_encoding() : Buffer{});
}

ReplicatedState decode_state(const BufferChain& bytes) {
  auto decoded = decode<std::pair<ReplicatedState, Buffer>>(bytes);
  if (!decoded.second.empty()) decoded.first.attach_members(decoded.second);
  return std::move(decoded.first);
}

Snapshot create_snapshot(const ReplicatedState& state) {
  return {state.position, state.configuration, encode_state(state, true)};
}

}  // namespace nudge
