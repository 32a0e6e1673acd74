#include "consensus/validation.h"

#include <set>

#include "consensus/replicated_state.h"

namespace nudge {

bool is_valid_configuration(const Configuration& configuration) {
  std::set<NodeId> ids;
  for (const Server& server : configuration) {
    if (server.id == NodeId{} || !ids.insert(server.id).second) return false;
  }
  return count_voters(configuration) > 0;
}

void validate_snapshot(const Snapshot& snapshot) {
  const auto [state, members] = decode<std::pair<ReplicatedState, Buffer>>(snapshot.state);
  static_cast<void>(View({}, {}, decode<Roster>({members})));
  if (state.position != snapshot.position || snapshot.position.index == 0 || snapshot.position.term == 0) {
    throw_error("the snapshot at index {} of term {} has an invalid position", snapshot.position.index,
                snapshot.position.term);
  }
  if (state.configuration != snapshot.configuration || !is_valid_configuration(snapshot.configuration)) {
    throw_error("the snapshot at index {} has an invalid configuration", snapshot.position.index);
  }
}

void validate_payloads(const RaftMessage& message) {
  if (message.snapshot) validate_snapshot(*message.snapshot);
  for (const LogEntry& entry : message.entries) {
    if (entry.command.empty()) continue;
    const Command command = decode_command(entry.command);
    if (const auto* change = std::get_if<ChangeMembers>(&command)) {
      static_cast<void>(decode<std::vector<Member>>({change->added}));
    }
  }
}

}  // namespace nudge
