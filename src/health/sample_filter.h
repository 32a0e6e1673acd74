// Bounds the samples that the root of a large cluster receives and analyzes.
#pragma once

#include <map>

#include "health/wait_meter.h"

namespace nudge {

/// The samples of these members stand for all. A small cluster has no others.
[[nodiscard]] bool is_representative(NodeId node, std::size_t member_count);

/// Removes the samples of a large subtree that neither are representative nor stand out, unless they concern a degraded
/// member. Its limits are below those at which WaitAnalyzer finds an excess.
void remove_ordinary_samples(std::map<NodeId, WaitSample>& samples, const View& view);

}  // namespace nudge
