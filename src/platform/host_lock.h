// Locks for file systems that have none, such as Lustre without its flock option. Only this host's processes see them.
#pragma once

#include "platform/directory.h"

namespace nudge {

/// `error_number` is from flock or fcntl.
[[nodiscard]] bool is_locking_unsupported(int error_number);
/// Locks the existing `path` until the result is closed. Throws std::system_error, with EWOULDBLOCK if it is locked.
[[nodiscard]] FileHandle acquire_host_lock(const std::filesystem::path& path);
/// Does not take the lock.
[[nodiscard]] bool is_host_lock_held(const std::filesystem::path& path);

}  // namespace nudge
