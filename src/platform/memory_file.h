// Anonymous files for memory that processes share.
#pragma once

#include <cstddef>
#include <optional>

namespace nudge {

/// Returns the descriptor of a zero-filled file that cannot shrink, or nothing on failure. `flags` are of memfd_create.
[[nodiscard]] std::optional<int> create_memory_file(const char* name, std::size_t size_bytes, unsigned flags);

}  // namespace nudge
