// The line systems of several components, whose slopes between lines share their limiter factors.
#pragma once

#include "solvers/line_system.h"

namespace nudge::mesh {

/// Returns the replies of each system. Each of `records` has the records of all systems, in the order of `names`.
[[nodiscard]] std::vector<std::vector<double>> solve_line_batch(std::span<const std::string_view> names,
                                                                const Topology& topology, const PatchGrid& grid,
                                                                OuterCoupling coupling,
                                                                std::span<const GatheredRecord> records,
                                                                LineScheme scheme);

}  // namespace nudge::mesh
