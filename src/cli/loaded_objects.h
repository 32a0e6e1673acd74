// The executable and the shared libraries of this process.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

namespace nudge {

/// Of the executable. Throws Error if it has none.
[[nodiscard]] std::string read_build_id();

struct ApplicationLibrary {
  std::string name;  ///< Its soname, or else its file name.
  std::filesystem::path path;
  bool is_system = false;  ///< It is in a directory that a system update changes.
};

/// The libraries that the application links or has opened with dlopen, directly or not. Leaves out the language
/// runtimes, Nudge's own dependencies, and preloaded tools such as profilers.
[[nodiscard]] std::vector<ApplicationLibrary> list_application_libraries();

}  // namespace nudge
