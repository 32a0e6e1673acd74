// The factories behind create_policy.
#pragma once

#include <memory>

#include "stealing/policy.h"

namespace nudge {

/// A barrier per step, and a repartition by patch count in id order whenever the set of patches has changed.
[[nodiscard]] std::unique_ptr<StealingPolicy> create_barrier_policy(const PolicyContext& context);
/// For tests: moves every patch to a random node at every opportunity.
[[nodiscard]] std::unique_ptr<StealingPolicy> create_shuffle_policy(const PolicyContext& context);

}  // namespace nudge
