// The commands of the replicated log.
#pragma once

#include <cereal/types/variant.hpp>
#include <cstdint>
#include <string>
#include <variant>
#include <vector>

#include "base/commit_record.h"
#include "collective/view.h"

namespace nudge {

/// Starts the next epoch. A member that is both removed and added stays, with the added properties.
struct ChangeMembers {
  std::vector<NodeId> removed;   ///< Ascending.
  std::vector<NodeId> draining;  ///< Ascending.
  Buffer added;                  ///< An encoded vector of Member, decoded only when the table is built.
  std::uint32_t member_count = 0;
  NUDGE_FIELDS(removed, draining, added, member_count)
};

struct CommitSteps {
  Epoch epoch;
  std::vector<CommitRecord> commits;
  /// Every voter's history file holds the commits up to here, so the state may drop them.
  Step history_step;
  NUDGE_FIELDS(epoch, commits, history_step)
};

struct MarkRecovered {
  Epoch epoch;
  NUDGE_FIELDS(epoch)
};

struct SetPause {
  Epoch epoch;
  std::string source;
  std::string reason;
  NUDGE_FIELDS(epoch, source, reason)
};

enum class Outcome : std::uint8_t { kNone, kFinished, kFailed };

struct EndInvocation {
  Outcome outcome = Outcome::kFinished;
  std::string reason;
  bool replaces_finish = false;  ///< Otherwise the first outcome is final.
  NUDGE_FIELDS(outcome, reason, replaces_finish)
};

struct SetVariable {
  Epoch epoch;  ///< Zero for any.
  std::string key;
  std::string value;
  NUDGE_FIELDS(epoch, key, value)
};

/// Becomes part of a ChangeMembers, so it is never in the log itself.
struct DrainNode {
  std::string name;
  NUDGE_FIELDS(name)
};

/// Degrades or readmits members. Like DrainNode, it is never in the log itself.
struct SetSlowResources {
  Epoch epoch;
  std::map<NodeId, Resource> resources;
  NUDGE_FIELDS(epoch, resources)
};

using Command = std::variant<ChangeMembers, CommitSteps, MarkRecovered, SetPause, EndInvocation, SetVariable, DrainNode,
                             SetSlowResources>;

[[nodiscard]] inline Buffer encode_command(const Command& command) { return flatten_chain(encode(command)); }

/// Throws Error.
[[nodiscard]] inline Command decode_command(const Buffer& bytes) {
  try {
    return decode<Command>({bytes});
  } catch (const cereal::Exception& error) {
    throw_error("invalid log command: {}", error.what());
  }
}

}  // namespace nudge
