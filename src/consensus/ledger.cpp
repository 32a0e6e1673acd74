#include "consensus/ledger.h"

#include <algorithm>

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

bool is_command_redundant(const Ledger& /*ledger*/, const ChangeMembers& /*command*/) { return false; }
bool is_command_redundant(const Ledger& ledger, const CommitSteps& command) {
  return command.epoch != ledger.epoch || ledger.outcome != Outcome::kNone || command.commits.empty() ||
         command.commits.back().step <= ledger.committed_step;
}
bool is_command_redundant(const Ledger& ledger, const MarkRecovered& command) {
  return command.epoch != ledger.epoch || ledger.is_recovered;
}
bool is_command_redundant(const Ledger& ledger, const SetPause& command) {
  return command.epoch != ledger.epoch || has_value(ledger.pause_reasons, command.source, command.reason);
}
bool is_command_redundant(const Ledger& ledger, const EndInvocation& command) {
  return ledger.outcome == Outcome::kFailed || (ledger.outcome == Outcome::kFinished && !command.replaces_finish);
}
bool is_command_redundant(const Ledger& ledger, const SetVariable& command) {
  return (command.epoch != Epoch{} && command.epoch != ledger.epoch) ||
         has_value(ledger.variables, command.key, command.value);
}
/// A drain that would leave too few nodes is void.
bool is_command_redundant(const Ledger& ledger, const DrainNode& command) {
  if (!ledger.members) return false;
  std::size_t named_count = 0;
  std::size_t remaining_count = 0;
  for (const Member& member : ledger.members->get_view().get_members()) {
    if (!member.is_draining) ++(member.name == command.name ? named_count : remaining_count);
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

void finish_at_final_step(Ledger& ledger) {
  if (ledger.outcome == Outcome::kNone && ledger.committed_step >= ledger.settings.final_step) {
    ledger.outcome = Outcome::kFinished;
  }
}

void apply_command(Ledger& ledger, const ChangeMembers& command) {
  ledger.epoch = ledger.epoch + 1;
  ledger.epoch_position = ledger.position;
  ledger.base_step = ledger.committed_step;
  ledger.member_count = command.member_count;
  ledger.is_recovered = false;
  ledger.pause_reasons.clear();
  finish_at_final_step(ledger);
}

void apply_command(Ledger& ledger, const CommitSteps& command) {
  std::vector<CommitRecord>& recent = ledger.recent_commits;
  for (const CommitRecord& commit : command.commits) {
    if (commit.previous_step != ledger.committed_step || commit.step <= ledger.committed_step) continue;
    recent.push_back(commit);
    ledger.committed_step = commit.step;
    ledger.commit_epoch = ledger.epoch;
  }
  const auto required = recent.end() - std::min<std::ptrdiff_t>(recent.size(), kMaxReductionLag + 1);
  recent.erase(recent.begin(), std::partition_point(recent.begin(), required, [&](const CommitRecord& commit) {
                 return commit.step <= command.history_step;
               }));
  finish_at_final_step(ledger);
}

void apply_command(Ledger& ledger, const MarkRecovered& /*command*/) { ledger.is_recovered = true; }
void apply_command(Ledger& ledger, const SetPause& command) {
  set_or_erase(ledger.pause_reasons, command.source, command.reason);
}
void apply_command(Ledger& ledger, const EndInvocation& command) {
  ledger.outcome = command.outcome;
  ledger.outcome_reason = command.reason;
}
void apply_command(Ledger& ledger, const SetVariable& command) {
  set_or_erase(ledger.variables, command.key, command.value);
}
void apply_command(Ledger& /*ledger*/, const DrainNode& /*command*/) {}

}  // namespace

bool Ledger::apply_entry(const LogEntry& entry) {
  const std::optional<Command> command =
      entry.command.empty() ? std::nullopt : std::optional(decode_command(entry.command));
  const LogPosition next_position{position.generation, entry.term, position.index + 1};
  // Decoding the added members can throw, so it precedes every change to the ledger.
  if (const auto* change = command && members ? std::get_if<ChangeMembers>(&*command) : nullptr) {
    members = intern_member_table(run_id, next_position, [&] {
      const View& view = members->get_view();
      return MemberTable(view.create_successor(epoch + 1, committed_step, change_members(view.get_members(), *change)));
    });
  }
  position = next_position;
  if (entry.configuration) configuration = *entry.configuration;
  if (!command || is_redundant(*command)) return true;
  std::visit([this](const auto& alternative) { apply_command(*this, alternative); }, *command);
  return !std::holds_alternative<CommitSteps>(*command) || outcome != Outcome::kNone;
}

void Ledger::attach_members(const Buffer& encoding) {
  members = intern_member_table(run_id, epoch_position,
                                [&] { return MemberTable(View(epoch, base_step, decode<Roster>({encoding}))); });
}

bool Ledger::is_redundant(const Command& command) const {
  return std::visit([this](const auto& alternative) { return is_command_redundant(*this, alternative); }, command);
}

BufferChain encode_ledger(const Ledger& ledger, bool has_members) {
  return encode(ledger, has_members ? ledger.members->get_encoding() : Buffer{});
}

Ledger decode_ledger(const BufferChain& bytes) {
  auto decoded = decode<std::pair<Ledger, Buffer>>(bytes);
  if (!decoded.second.empty()) decoded.first.attach_members(decoded.second);
  return std::move(decoded.first);
}

Snapshot create_snapshot(const Ledger& ledger) {
  return {ledger.position, ledger.configuration, flatten_chain(encode_ledger(ledger, true))};
}

}  // namespace nudge
