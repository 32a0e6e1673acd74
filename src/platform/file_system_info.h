// Which file system a directory is on.
#pragma once

#include <filesystem>

#include "platform/disk.h"

namespace nudge {

/// Returns an id of zero if `directory` cannot be examined.
[[nodiscard]] FileSystemInfo identify_file_system(const std::filesystem::path& directory);

}  // namespace nudge
