#include "platform/memory_limit.h"

#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <string>

namespace nudge {

std::uint64_t get_memory_limit_bytes(const std::filesystem::path& root) {
  auto limit_bytes = static_cast<std::uint64_t>(sysconf(_SC_PHYS_PAGES) * sysconf(_SC_PAGESIZE));
  std::ifstream groups(root / "proc/self/cgroup");
  for (std::string id, controller, name;
       getline(groups, id, ':') && getline(groups, controller, ':') && getline(groups, name);) {
    // Version 2 has no controller name.
    if (!controller.empty() && controller != "memory") continue;
    std::filesystem::path directory = root / "sys/fs/cgroup" / controller;
    for (const std::filesystem::path& part : std::filesystem::path("." + name)) {
      directory /= part;
      std::ifstream file(directory / (controller.empty() ? "memory.max" : "memory.limit_in_bytes"));
      if (std::uint64_t size_bytes = 0; file >> size_bytes) limit_bytes = std::min(limit_bytes, size_bytes);
    }
  }
  return limit_bytes;
}

}  // namespace nudge
