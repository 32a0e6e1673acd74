// A cluster's status in the Prometheus text exposition format.
#pragma once

#include <string>

#include "client/protocol.h"

namespace nudge {

/// The counters are sums over all nodes, and restart with each invocation.
[[nodiscard]] std::string format_prometheus_metrics(const StatusReply& reply);

}  // namespace nudge
