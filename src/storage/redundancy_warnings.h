// Warnings about copies that are unavailable or do not fail independently.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "collective/view.h"

namespace nudge {

/// Where a member's data directory is. See FileSystemInfo.
struct MemberFileSystem {
  Rank rank = 0;
  std::uint64_t id = 0;
  bool is_in_memory = false;
  NUDGE_FIELDS(rank, id, is_in_memory)
};

/// The failure domains of the members that are not draining, at most 3.
[[nodiscard]] std::uint32_t count_available_domains(const View& view);

/// Warns of data directories in RAM, of a file system that several failure domains share, and of unusable racks.
[[nodiscard]] std::vector<std::string> list_file_system_warnings(const View& view,
                                                                 std::vector<MemberFileSystem> file_systems);

/// Names the members whose disks are stalled or have failed. `problems` has the cause for each.
[[nodiscard]] std::vector<std::string> list_disk_warnings(const View& view,
                                                          const std::map<Rank, std::string>& problems);

}  // namespace nudge
