#include "stealing/policy.h"

#include <fmt/format.h>

#include <array>

#include "stealing/policies.h"

namespace nudge {
namespace {

struct PolicyEntry {
  const char* name;
  std::unique_ptr<StealingPolicy> (*create)(const PolicyContext&);
};

std::unique_ptr<StealingPolicy> create_static_policy(const PolicyContext& /*context*/) {
  return std::make_unique<StealingPolicy>();
}

template <VictimChoice kChoice>
std::unique_ptr<StealingPolicy> create_probing_variant(const PolicyContext& context) {
  return create_probing_policy(context, kChoice);
}

template <StealingRules kRules>
std::unique_ptr<StealingPolicy> create_brokered_variant(const PolicyContext& context) {
  return create_brokered_policy(context, kRules);
}

constexpr std::array kPolicies{
    PolicyEntry{"brokered", create_brokered_variant<StealingRules{}>},
    PolicyEntry{"tiles", create_static_policy},
    PolicyEntry{"none", create_static_policy},
    PolicyEntry{"barrier", create_barrier_policy},
    PolicyEntry{"random", create_probing_variant<VictimChoice::kRandom>},
    PolicyEntry{"hierarchical", create_probing_variant<VictimChoice::kHierarchical>},
    PolicyEntry{"lifeline", create_probing_variant<VictimChoice::kLifeline>},
    PolicyEntry{"targeted", create_probing_variant<VictimChoice::kTargeted>},
    PolicyEntry{"brokered-no-pricing", create_brokered_variant<StealingRules{.prices_moves = false}>},
    PolicyEntry{"brokered-no-inference", create_brokered_variant<StealingRules{.infers_cost_changes = false}>},
    PolicyEntry{"brokered-no-cut", create_brokered_variant<StealingRules{.weighs_halo_cut = false}>},
    PolicyEntry{"brokered-no-defragmentation", create_brokered_variant<StealingRules{.defragments = false}>},
    PolicyEntry{"shuffle", create_shuffle_policy},
};

}  // namespace

std::vector<std::string> list_policy_names() {
  std::vector<std::string> names;
  names.reserve(kPolicies.size());
  for (const PolicyEntry& entry : kPolicies) names.emplace_back(entry.name);
  return names;
}

std::unique_ptr<StealingPolicy> create_policy(const std::string& name, const PolicyContext& context) {
  for (const PolicyEntry& entry : kPolicies) {
    if (name == entry.name) return entry.create(context);
  }
  throw_error("unknown policy '{}': the policies are {}", name, fmt::join(list_policy_names(), ", "));
}

}  // namespace nudge
