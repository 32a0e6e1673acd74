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

constexpr std::array kPolicies{
    PolicyEntry{"brokered", create_static_policy},
    PolicyEntry{"none", create_static_policy},
    PolicyEntry{"barrier", create_barrier_policy},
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
