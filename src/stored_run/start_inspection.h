// What `node` reads from its data directory, its --archive and its --from before it contacts other nodes.
#pragma once

#include "invocation/node_config.h"
#include "membership/start_sources.h"

namespace nudge {

struct StartInspection {
  StartSources sources;  ///< Without has_matching_archive, which needs the node's identity.
  std::optional<RunIdentity> archived_identity;
  std::optional<std::uint64_t> stored_scale;  ///< Of the data directory, or else of the archive.
  Step stored_step;  ///< The last one that the data directory, the archive or --from is known to have.
};

/// Completes `config` with the stored settings and the scale of --from. A mount that fails on this node may work on the
/// others, so its errors are part of the result. Throws Error on any other.
/// If `is_reexecuted`, a node whose directory holds the run does not access the archive again, which may hang.
[[nodiscard]] StartInspection inspect_start_sources(NodeConfig& config, const ApplicationFactory& create_application,
                                                    bool is_reexecuted);

}  // namespace nudge
