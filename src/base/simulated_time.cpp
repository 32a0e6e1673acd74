#include "base/simulated_time.h"

#include <utility>

#include "nudge/core.h"

namespace nudge {
namespace {

thread_local Duration* current_counter = nullptr;

}  // namespace

SimulatedTimeScope::SimulatedTimeScope() : outer_counter_(std::exchange(current_counter, &charged_time_)) {}

SimulatedTimeScope::~SimulatedTimeScope() { current_counter = outer_counter_; }

bool charge_simulated_time(std::chrono::nanoseconds cpu_time) {
  if (current_counter == nullptr) return false;
  *current_counter += cpu_time;
  return true;
}

}  // namespace nudge
