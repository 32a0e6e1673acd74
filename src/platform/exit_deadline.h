// Ends a process whose shutdown is blocked, for example by a sync that never returns.
#pragma once

#include <condition_variable>
#include <cstdio>
#include <mutex>
#include <string>
#include <thread>

#include "platform/fault_hooks.h"
#include "platform/platform.h"

namespace nudge {

/// Unless the result is destroyed within `timeout`, prints `message` and exits with `exit_code`.
/// A process that has no memory for a thread shuts down without a deadline.
[[nodiscard]] inline std::jthread start_exit_deadline(Duration timeout, ExitCode exit_code, std::string message) {
  try {
    return std::jthread([=, message = std::move(message)](const std::stop_token& stop_token) {
      std::mutex mutex;
      std::unique_lock guard(mutex);
      if (std::condition_variable_any().wait_for(guard, stop_token, timeout,
                                                 [&] { return stop_token.stop_requested(); })) {
        return;
      }
      std::fputs(message.c_str(), stderr);
      exit_immediately(static_cast<int>(exit_code));
    });
  } catch (const std::system_error&) {
    return {};
  }
}

}  // namespace nudge
