// Finds the patches that would need fewer halo peers or remote halos on another node.
#pragma once

#include <map>
#include <vector>

#include "stealing/load_survey.h"

namespace nudge {

using PatchesByNode = std::map<NodeId, std::vector<LocalPatch>>;

/// Selects cheap patches of `self` by destination, in two ways:
/// - A small connected component goes whole to the node with most of its neighbors. This removes halo peers.
/// - In some passes, any other patch goes to a node with more of its neighbors than `self`, or with as many if that is
///   its home. The direction alternates with `pass_index`, so that two neighbors do not swap nodes.
[[nodiscard]] PatchesByNode select_fragments(const LoadSurvey& survey, const PatchHost& host, NodeId self,
                                             std::uint64_t pass_index);

/// Removes the patches that do not fit into `max_size_bytes`.
void limit_total_size(std::vector<LocalPatch>& patches, std::uint64_t max_size_bytes);

}  // namespace nudge
