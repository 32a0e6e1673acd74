// The messages for a recovery that has not found all patches of its base step.
#pragma once

#include <string>

#include "recovery/recovery_messages.h"

namespace nudge {

/// The ranges of the ids of the initial patches of which `listing` lacks a descendant, such as "4 to 9, 12".
[[nodiscard]] std::string format_missing_patches(const RecoveryListing& listing, const Application& application);
/// Why the owners have not found all initial patches.
[[nodiscard]] std::string explain_missing_initial_patches(const Application& application);

}  // namespace nudge
