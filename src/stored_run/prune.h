// Deletes earlier kept steps of a running or stopped cluster, and of its archive.
#pragma once

#include <filesystem>
#include <optional>
#include <string>

#include "nudge/client.h"

namespace nudge {

struct PruneOptions {
  ClusterLocation location;
  std::filesystem::path archive_directory;
  std::optional<std::uint64_t> keep_last;
  std::optional<std::uint64_t> keep_every;
  bool deletes_marked_steps = false;  ///< Those of keep_step, unless the rule selects them.
  bool assumes_intact_step = false;   ///< Of the newest step, if the stopped directories are too few to read it.
  bool is_dry_run = false;
};

/// Returns the message for the user. Throws IncompleteCommandError once the deletion has begun, and Error before.
[[nodiscard]] std::string prune_run(const PruneOptions& options);

}  // namespace nudge
