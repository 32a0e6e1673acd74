// What the health monitor reads from the node's other components, and tells them.
#pragma once

#include <functional>
#include <set>

#include "base/counters.h"

namespace nudge {

struct HealthCallbacks {
  std::function<const NodeCounters&()> get_counters;
  /// See Balancer::set_slowness.
  std::function<void(double)> set_slowness;
  /// See Reducer::get_broadcast_count.
  std::function<std::uint64_t()> get_reduction_count;
  /// See Balancer::get_late_nodes and Balancer::set_late_nodes.
  std::function<std::set<NodeId>()> get_late_nodes;
  std::function<void(const std::set<NodeId>&)> set_late_nodes;
};

}  // namespace nudge
