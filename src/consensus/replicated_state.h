// The state machine of the replicated log.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "consensus/command.h"
#include "consensus/lineage.h"
#include "consensus/log_entry.h"
#include "consensus/member_table.h"
#include "consensus/run_settings.h"

namespace nudge {

/// Copies of a commit, voters of a log, and members of a running epoch.
inline constexpr std::size_t kMinNodeCount = 3;

/// The result of the entries up to `position`. Its size does not depend on the number of steps.
struct ReplicatedState {
  LogPosition position;
  Configuration configuration;
  RunId run_id;
  RunIdentity identity;
  RunSettings settings;

  Epoch epoch;
  LogPosition epoch_position;  ///< Of the entry that began the epoch, or of the start of the generation.
  Epoch inherited_epoch;       ///< Nodes that saw this epoch last may join this generation's first without a restart.
  Epoch commit_epoch;          ///< Of the last commit or checkpoint.
  Step base_step;
  std::uint32_t member_count = 0;  ///< Of the last epoch, also if that was in an earlier generation.
  bool is_recovered = false;
  std::map<std::string, std::string> pause_reasons;  ///< By source.

  Step committed_step;
  /// Consecutive, up to committed_step: all that a voter's history may lack, and the last kMaxReductionLag + 1. Of
  /// those that exceed one entry, only the commits of that many steps are required.
  std::vector<CommitRecord> recent_commits;
  Outcome outcome = Outcome::kNone;
  std::string outcome_reason;
  std::map<std::string, std::string> variables;
  Lineage lineage;
  /// The first persistent results after committed_step, by key and without gaps. Within an invocation, only their
  /// commit removes them.
  std::vector<ReductionResult> pending_reductions;
  RecoveryPoint recovery_point;

  /// The fields of control.log in format version 1.
  template <typename Archive>
  void serialize_version_1(Archive& archive) {
    archive(position, configuration, run_id, identity, settings, epoch, epoch_position, inherited_epoch, commit_epoch,
            base_step, member_count, is_recovered, pause_reasons, committed_step, recent_commits, outcome,
            outcome_reason, variables);
  }
  template <typename Archive>
  void serialize(Archive& archive) {
    serialize_version_1(archive);
    archive(lineage, pending_reductions, recovery_point);
  }

  /// Empty until the generation's first epoch. Null in a state from a disk: incarnations do not outlive a restart.
  MemberTablePointer members;

  /// Applies the entry after `position`. Returns false if it only logged unmarked commits, reductions or a checkpoint.
  /// Throws Error on a malformed command.
  bool apply_entry(const LogEntry& entry);
  /// Sets `members` from a MemberTable's encoding. Throws Error.
  void attach_members(const Buffer& encoding);
  /// True if `command` is void, or the state already reflects it.
  [[nodiscard]] bool is_redundant(const Command& command) const;
  [[nodiscard]] const Member* find_member(NodeId id) const { return members ? members->find_member(id) : nullptr; }
  [[nodiscard]] bool has_epoch_in_generation() const { return members && members->get_view().get_size() > 0; }
  /// True if an epoch since `admission_epoch` has lacked the node `id`, even if that is a member again.
  [[nodiscard]] bool has_evicted(NodeId id, Epoch admission_epoch) const;
};

[[nodiscard]] BufferChain encode_state(const ReplicatedState& state, bool has_members);
/// Throws Error.
[[nodiscard]] ReplicatedState decode_state(const BufferChain& bytes);
[[nodiscard]] Snapshot create_snapshot(const ReplicatedState& state);

}  // namespace nudge
