#include "base/overhead_time.h"

#include <utility>

#include "base/check.h"
#include "nudge/core.h"

namespace nudge {
namespace {

thread_local Duration overhead_time{};
thread_local bool is_in_overhead_scope = false;

}  // namespace

// The monotonic clock, because reading the thread's CPU clock takes longer than most scopes.
OverheadScope::OverheadScope() : start_time_(std::chrono::steady_clock::now()) {
  if (std::exchange(is_in_overhead_scope, true)) throw_error("an OverheadScope is nested in another");
}

OverheadScope::~OverheadScope() {
  is_in_overhead_scope = false;
  overhead_time += std::chrono::steady_clock::now() - start_time_;
}

Duration take_overhead_time() { return std::exchange(overhead_time, Duration{}); }

}  // namespace nudge
