// The root's decision in a recovery: the first TileTable of an epoch, and the source of each lost activation.
#pragma once

#include "recovery/recovery_messages.h"

namespace nudge {

struct RecoveryProblem {
  const Application& application;  ///< Only for the ids and tiles of the patches.
  const View& view;
  Step base_step;
  RecoveryReport report;  ///< Of all members.
  /// Called if no member has a table, at a start or a resume. The entries are sorted by patch, best first.
  std::function<TileMap(const std::vector<RecoveryEntry>&)> create_first_map;
  /// The task time of a mean patch in one step, or zero if that is unknown.
  Duration patch_step_time{};
  Duration message_time{};    ///< The CPU time of one message, at both ends together.
  bool moves_patches = true;  ///< Otherwise the holders of a lost node's records inherit its tiles, or one member.
  std::vector<NodeId> protected_voters;  ///< Members that are no heirs, unless too few others remain.
};

/// The survivors keep their tiles in every step. Those of the lost nodes are divided among up to 64 members for each.
/// The result does not depend on the order of the entries.
[[nodiscard]] RecoveryResult plan_recovery(RecoveryProblem problem);

}  // namespace nudge
