// Starts a thread that nobody joins.
#pragma once

#include <functional>

namespace nudge {

/// Use this instead of std::thread::detach, which crashes in glibc if the thread exits during that call (glibc bug
/// 19951). Throws std::system_error if the thread cannot be created.
void start_detached_thread(std::function<void()> function);

}  // namespace nudge
