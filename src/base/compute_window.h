// The bound on the steps that a node computes beyond the last commit that it knows.
#pragma once

#include <cstdint>

namespace nudge {

/// How far computation may run beyond the next two commits. It hides the commit latency of short steps, and bounds the
/// retained messages and the work that a failure can cost.
inline constexpr std::uint64_t kExtraWindowSteps = 6;

}  // namespace nudge
