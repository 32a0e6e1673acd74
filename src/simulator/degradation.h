// A machine that works, but slowly.
#pragma once

#include <functional>
#include <string>

#include "simulator/simulator.h"

namespace nudge {

struct Degradation {
  double task_slowdown = 1;
  double disk_slowdown = 1;
  double wire_slowdown = 1;
  Duration link_delay{};
  double loss_probability = 0;
  /// The process runs for `run_time`, stops for `freeze_time`, and so on. Milliseconds model a shared core.
  Duration run_time{};
  Duration freeze_time{};
};

struct ScheduledDegradation {
  Degradation degradation;
  MachineIndex machine = 0;
  Duration delay{};  ///< Until it begins.
  Duration duration{};
};

/// docs/reference/simulator.md defines the `severity` of each `kind`. Throws Error if either is invalid.
[[nodiscard]] Degradation parse_degradation(const std::string& kind, double severity);
/// Returns one slow resource, of a random severity.
[[nodiscard]] Degradation draw_degradation(SeededRandom& random);
/// Returns the function that ends the degradation.
std::function<void()> degrade_machine(Simulator& simulator, Machine& machine, const Degradation& degradation);
void schedule_degradation(Simulator& simulator, const ScheduledDegradation& scheduled);

}  // namespace nudge
