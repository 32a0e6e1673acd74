// The memory that this process may use together with the others of its host or job.
#pragma once

#include <cstdint>
#include <filesystem>

namespace nudge {

/// The least of the physical memory and the limits of this process's cgroups and their ancestors.
[[nodiscard]] std::uint64_t get_memory_limit_bytes(const std::filesystem::path& root = "/");

}  // namespace nudge
