// The executable of this process.
#pragma once

#include <string>
#include <vector>

namespace nudge {

/// The path with which a user starts this program.
[[nodiscard]] std::string get_executable_path();

/// Starts the program again in this process, with the same arguments. That ends all other threads, and keeps the
/// process id, on which a launcher waits.
class Reexecution {
 public:
  /// `added_variable` is NAME=VALUE.
  explicit Reexecution(std::string added_variable);
  Reexecution(const Reexecution&) = delete;
  Reexecution& operator=(const Reexecution&) = delete;

  /// Async-signal-safe. For the main thread, whose priority and affinity the program inherits. Returns only on an
  /// error.
  void execute_program() const;

 private:
  std::string path_;
  std::string added_variable_;
  std::vector<std::string> arguments_;
  std::vector<char*> argument_pointers_;
  std::vector<char*> variable_pointers_;
  int descriptor_limit_ = 0;
};

}  // namespace nudge
