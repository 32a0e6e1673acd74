// Turns an exception on a worker into an error message, because a Job does not throw.
#pragma once

#include <optional>
#include <string>

#include "platform/crash_reporter.h"

namespace nudge {

template <typename Function>
void call_and_store_error(std::optional<std::string>& error, Function function) {
  try {
    function();
  } catch (const std::bad_alloc& exception) {
    // Other nodes may have the memory.
    CrashReporter::report_fault({.kind = CallFault::Kind::kOutOfMemory});
    error = exception.what();
  } catch (const std::exception& exception) {
    error = exception.what();
  }
}

}  // namespace nudge
