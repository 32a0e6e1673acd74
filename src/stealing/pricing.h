// What it costs to move a patch.
#pragma once

#include "platform/network.h"
#include "stealing/policy.h"

namespace nudge {

struct MigrationPrice {
  double cpu_seconds = 0;       ///< On each of the victim and the thief.
  double transfer_seconds = 0;  ///< Link time, with the re-replication of unchanged data.
};

/// Excludes the fixed cost of a message, which the patches of one migration share.
[[nodiscard]] MigrationPrice estimate_migration_price(const LocalPatch& patch, const LinkEstimate& link);

/// The link time of sending the patch's copies in each step. Zero for a large patch, which may be mostly unchanged.
[[nodiscard]] double estimate_replication_seconds(const LocalPatch& patch, const LinkEstimate& link);

}  // namespace nudge
