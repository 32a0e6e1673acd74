// The factories behind create_policy.
#pragma once

#include <memory>

#include "stealing/policy.h"
#include "stealing/rules.h"

namespace nudge {

enum class VictimChoice : std::uint8_t {
  kRandom,        ///< Uniform over the cluster.
  kHierarchical,  ///< Uniform over ever larger groups.
  kLifeline,      ///< Two random probes, then standing requests to fixed peers.
  kTargeted,      ///< A node that is known to have work. This provokes the steal storm.
};

[[nodiscard]] std::unique_ptr<StealingPolicy> create_brokered_policy(const PolicyContext& context,
                                                                     const StealingRules& rules);
/// Idle nodes probe for work, and take half of the victim's.
[[nodiscard]] std::unique_ptr<StealingPolicy> create_probing_policy(const PolicyContext& context, VictimChoice choice);
/// A barrier per step, and a repartition by patch count in id order whenever the set of patches has changed.
[[nodiscard]] std::unique_ptr<StealingPolicy> create_barrier_policy(const PolicyContext& context);
/// For tests: moves every patch to a random node at every opportunity.
[[nodiscard]] std::unique_ptr<StealingPolicy> create_shuffle_policy(const PolicyContext& context);

}  // namespace nudge
