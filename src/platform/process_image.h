// The executable of this process.
#pragma once

#include <string>

namespace nudge {

/// The path with which a user starts this program.
[[nodiscard]] std::string get_executable_path();

/// Starts the program again in this process, with the same arguments and environment. That ends all other threads, and
/// keeps the process id, on which a launcher waits. Throws Error.
[[noreturn]] void reexecute_process();

}  // namespace nudge
