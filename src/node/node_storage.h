// Wires the components of one node's Storage together: replication, repair and the archive.
#pragma once

#include <memory>

#include "archive/archive_timeouts.h"
#include "recovery/recovery_timeouts.h"
#include "storage/storage.h"

namespace nudge {

/// Indexes this node's segment files.
[[nodiscard]] std::unique_ptr<Storage> create_storage(
    const Platform& platform, Messenger& messenger, ControlPlane& control, NodeCounters& counters,
    StorageCallbacks callbacks, std::uint64_t max_checkpoint_interval = kDefaultMaxCheckpointInterval,
    const ArchiveTimeouts& archive_timeouts = {}, const RecoveryTimeouts& recovery_timeouts = {});

}  // namespace nudge
