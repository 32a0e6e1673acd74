// A parallel loop for offline work. Nodes use their Executor instead.
#pragma once

#include <cstddef>
#include <functional>

namespace nudge {

/// Calls `body` for each index below `count`, and rethrows the exception of the lowest index.
void run_in_parallel(std::size_t thread_count, std::size_t count, const std::function<void(std::size_t)>& body);

}  // namespace nudge
