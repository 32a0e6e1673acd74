// The placement with which an invocation starts.
#pragma once

#include "balancing/planner.h"
#include "recovery/recovery_messages.h"

namespace nudge {

/// `entries` are sorted by patch, best first. Without any, the run starts from its initial patches. Otherwise each
/// record stays with its best holder, if the result is compact.
[[nodiscard]] TileMap create_first_map(const PlannerContext& context, const BenchmarkResult& benchmark,
                                       bool allows_lattice, const std::vector<RecoveryEntry>& entries);

}  // namespace nudge
