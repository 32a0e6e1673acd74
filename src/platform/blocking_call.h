// A timeout for system calls that have none, such as those on a shared file system whose server is down.
#pragma once

#include <future>
#include <memory>
#include <string>

#include "base/check.h"
#include "base/detached_thread.h"
#include "base/ids.h"

namespace nudge {

/// Calls `function` on a detached thread, and returns its future. `function` must own all that it uses.
/// A process that has no memory for a thread calls it directly.
template <typename Function>
auto start_blocking_call(Function function) {
  const auto task = std::make_shared<std::packaged_task<decltype(function())()>>(std::move(function));
  auto result = task->get_future();
  try {
    start_detached_thread([task] { (*task)(); });
  } catch (const std::system_error&) {
    (*task)();
  }
  return result;
}

/// Waits for start_blocking_call. After `timeout`, throws Error with `subject` and leaves the thread behind.
template <typename Function>
auto call_with_timeout(const std::string& subject, Duration timeout, Function function) {
  auto result = start_blocking_call(std::move(function));
  if (result.wait_for(timeout) != std::future_status::ready) {
    throw_error("{} has not answered for {} s", subject, to_seconds(timeout));
  }
  return result.get();
}

}  // namespace nudge
