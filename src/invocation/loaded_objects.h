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
  /// It is a library for files or communication in a system directory, or only such libraries need it.
  bool is_system_io = false;
};

/// The libraries that the application links or has opened with dlopen, directly or not. Leaves out the language
/// runtimes, Nudge's own dependencies, and preloaded tools such as profilers.
[[nodiscard]] std::vector<ApplicationLibrary> list_application_libraries();

}  // namespace nudge
