// The commands of the replicated log.
#pragma once

#include <cereal/types/variant.hpp>
#include <cstdint>
#include <string>
#include <variant>
#include <vector>

#include "base/commit_record.h"
#include "collective/view.h"
#include "consensus/recovery_point.h"
#include "consensus/variable.h"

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

/// Becomes part of a ChangeMembers, so it is never in the log itself.
struct DrainNode {
  DiskId disk;  ///< Unlike a name, it is unique among the members.
  NUDGE_FIELDS(disk)
};

/// Degrades or readmits members. Like DrainNode, it is never in the log itself.
struct SetSlowResources {
  Epoch epoch;
  std::map<NodeId, Resource> resources;
  NUDGE_FIELDS(epoch, resources)
};

/// A client's request, which the coordinator validates and replaces by other commands. It is never in the log itself.
struct ClientCommand {
  enum class Kind : std::uint8_t {
    kStop,
    kDrainNode,
    kSetConsumer,
    kRemoveConsumer,
    kPrune,
    kSetPosition,    ///< As kSetConsumer, but void for a consumer that was removed after `removal_id`.
    kExitNode,       ///< Has the effect of SIGTERM on the node that receives it, and needs no coordinator.
    kFenceConsumer,  ///< As kSetPosition, but also changes the fencing token, as kSetConsumer does.
  };

  Epoch epoch;  ///< The command is void in any other.
  Kind kind = Kind::kStop;
  std::string name;  ///< Of the consumer, or of the variable of the prune rule.
  Step last_read_step;
  DiskId disk;                      ///< Of the node to drain.
  std::uint64_t removal_id = 0;     ///< The result of get_removal_id at the start of the watch.
  std::uint64_t fencing_token = 0;  ///< A position is void unless this equals get_fencing_token.
  NUDGE_FIELDS(epoch, kind, name, last_read_step, disk, removal_id, fencing_token)
};

/// Logs results ahead of their commit, so that no entry grows with the commit interval.
struct AppendReductions {
  Epoch epoch;
  /// Ascending by key. The sender has seen all earlier results committed or pending in `epoch`.
  std::vector<ReductionResult> results;
  NUDGE_FIELDS(epoch, results)
};

/// Advances RecoveryPoint::checkpoint. It ends a recomputation at the last commit.
struct SetCheckpoint {
  Epoch epoch;
  CommitRecord checkpoint;
  NUDGE_FIELDS(epoch, checkpoint)
};

/// Makes all members restart, and continue from `point`. Nothing more is committed in `epoch`.
struct Rewind {
  Epoch epoch;
  RecoveryPoint point;  ///< Its `rewind_epoch` is ignored.
  NUDGE_FIELDS(epoch, point)
};

using Command = std::variant<ChangeMembers, CommitSteps, MarkRecovered, SetPause, EndInvocation, SetVariable, DrainNode,
                             SetSlowResources, ClientCommand, AppendReductions, SetCheckpoint, Rewind>;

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
