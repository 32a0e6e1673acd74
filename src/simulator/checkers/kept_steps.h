// Which steps a simulated run has promised to keep. It restates the documented rules, without the code of retention.
#pragma once

#include <vector>

#include "simulator/checkers/expected_run.h"
#include "simulator/simulated_cluster.h"

namespace nudge {

/// Of the steps up to the acknowledged `last_step`, in ascending order.
[[nodiscard]] std::vector<Step> list_kept_steps(const ClusterOptions& options, const ExpectedRun& expected,
                                                Step last_step);

}  // namespace nudge
