// Keeps the patches that a recovery places within the members' memory budgets.
#pragma once

#include "recovery/recovery_messages.h"

namespace nudge {

/// Corrects `table` for the patches of `report`, which are those of `step`. A patch that has no member as its owner in
/// `former_table`, and does not fit its new owner, goes to a member on which it fits, if there is one.
void apply_memory_budgets(const Application& application, const View& view, const TileTable& former_table, Step step,
                          const BudgetReport& report, TileTable& table);

}  // namespace nudge
