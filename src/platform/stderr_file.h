// The file that has the stderr and the stdout of a node that `run` has started.
#pragma once

#include <filesystem>

#include "platform/clock.h"

namespace nudge {

inline constexpr const char* kStderrFileName = "stderr.log";

/// The earlier parts of the output in `directory` have the indices from 0 on, without gaps.
[[nodiscard]] std::filesystem::path get_rotated_stderr_path(const std::filesystem::path& directory, int index);

/// Continues the output of this process in a new file once a snapshot has a hard link to the current one. A copy would
/// lose what the application writes meanwhile. Has no effect unless stderr is kStderrFileName in `directory`.
class StderrRotator {
 public:
  /// Calls rotate_if_linked periodically, since the application writes to the descriptors directly.
  StderrRotator(Clock& clock, std::filesystem::path directory);

  /// After a failure the current file stays in use.
  void rotate_if_linked();

 private:
  void poll_link_count();

  std::filesystem::path directory_;
  Timer timer_;
};

}  // namespace nudge
