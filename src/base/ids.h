// Identifiers and time types of the runtime.
#pragma once

#include <fmt/format.h>

#include <chrono>
#include <cstdint>

#include "nudge/types.h"

namespace nudge {

/// One incarnation of a node or a client: random, nonzero, and new at every start. Zero means no node.
using NodeId = Identifier<struct NodeIdTag>;
/// One data directory. It outlives incarnations.
using DiskId = Identifier<struct DiskIdTag>;
/// Numbers the membership views, from 1.
using Epoch = Identifier<struct EpochTag>;

using Duration = std::chrono::nanoseconds;
/// A reading of one node's monotonic clock. Not comparable between nodes.
using TimePoint = std::chrono::time_point<std::chrono::steady_clock, Duration>;

[[nodiscard]] constexpr double to_seconds(Duration duration) { return std::chrono::duration<double>(duration).count(); }
[[nodiscard]] constexpr Duration from_seconds(double seconds) {
  return std::chrono::duration_cast<Duration>(std::chrono::duration<double>(seconds));
}

}  // namespace nudge

template <typename Tag>
struct fmt::formatter<nudge::Identifier<Tag>> : fmt::formatter<std::uint64_t> {
  template <typename Context>
  auto format(nudge::Identifier<Tag> id, Context& context) const {
    return fmt::formatter<std::uint64_t>::format(id.value, context);
  }
};
