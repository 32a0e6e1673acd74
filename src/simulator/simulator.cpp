#include "simulator/simulator.h"

#include <fmt/core.h>

#include <utility>

namespace nudge {

Simulator::Simulator(const SimulatorOptions& options)
    : options_(options), random_(options.seed), fabric_(options_.profile) {}

Machine& Simulator::add_machine(const MachineOptions& options) {
  return machines_.emplace_back(*this, events_, fmt::format("n{:02}", machines_.size()), options, random_.draw_bits());
}

void Simulator::schedule(Duration delay, std::function<void()> callback) {
  events_.schedule_at(get_time() + delay, std::move(callback));
}

void Simulator::run_for(Duration duration) {
  run_until([] { return false; }, duration);
}

bool Simulator::run_until(const std::function<bool()>& condition, Duration timeout) {
  const Duration deadline = get_time() + timeout;
  while (!condition()) {
    if (!events_.run_next_event(deadline)) return condition();
  }
  return true;
}

void Simulator::log(LogLevel level, Duration time, const std::string& source, const std::string& message) const {
  if (!options_.log_level || level < *options_.log_level) return;
  fmt::print(stderr, "{:11.6f} {}: {}\n", to_seconds(time), source, message);
}

}  // namespace nudge
