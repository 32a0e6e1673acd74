// Hands over the tiles of degraded members without a survey, which each epoch discards.
#pragma once

#include "recovery/recovery_messages.h"

namespace nudge {

/// For each member of `overdue_bytes`, the active member with the most `spare_bytes` that is no substitute yet, if the
/// patches fit there. See RecoveryReport.
[[nodiscard]] std::map<NodeId, NodeId> choose_substitutes(const View& view,
                                                          const std::map<NodeId, std::uint64_t>& overdue_bytes,
                                                          const std::map<NodeId, std::uint64_t>& spare_bytes);

}  // namespace nudge
