// The synthetic stencil application: a stand-in for an adaptive-mesh code with drifting load.
#pragma once

#include <cstdint>
#include <memory>

#include "nudge/core.h"
#include "stencil/workload.h"

namespace nudge::stencil {

/// `scale` multiplies mesh.patches_per_node. `cost_scale` multiplies the injected costs and does not affect the output.
[[nodiscard]] std::shared_ptr<const Application> create_application(const Workload& workload, std::uint64_t scale,
                                                                    double cost_scale = 1);

}  // namespace nudge::stencil
