// The root's part of recovery: the first TileTable of an epoch, and the source of each lost activation.
#pragma once

#include "balancing/planner.h"
#include "recovery/recovery_messages.h"

namespace nudge {

/// `report` is of all members. The survivors keep their tiles in every step. Those of a lost node are divided among the
/// holders of its records.
[[nodiscard]] RecoveryResult recover_tiles(const PlannerContext& context, Step base_step, RecoveryReport report,
                                           bool allows_lattice);

}  // namespace nudge
