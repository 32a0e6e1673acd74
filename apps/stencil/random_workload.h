// Seeded random workloads for tests.
#pragma once

#include <cstdint>

#include "stencil/workload.h"

namespace nudge::stencil {

/// Returns a valid workload that varies every key. At `scale` it has 1 to about 64 small root patches and 4 to 10
/// steps.
[[nodiscard]] Workload generate_workload(std::uint64_t seed, std::uint64_t scale = 1);

}  // namespace nudge::stencil
