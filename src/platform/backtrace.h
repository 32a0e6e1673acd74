// The call stack of a thread.
#pragma once

#include <array>
#include <string>
#include <string_view>

namespace nudge {

class Backtrace {
 public:
  /// Starts at the caller of the function that calls this. Async-signal-safe from its second call in a process.
  [[gnu::noinline]] void capture_frames();
  /// One line per frame, with the function, and the file and offset for addr2line. Ends after `last_function`.
  [[nodiscard]] std::string format_frames(std::string_view last_function) const;

 private:
  std::array<void*, 48> addresses_{};
  int frame_count_ = 0;
};

}  // namespace nudge
