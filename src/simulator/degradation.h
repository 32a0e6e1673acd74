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
  /// If positive, each freeze is log-uniform from this to `freeze_time`, and the run times are exponential.
  /// `run_time / freeze_time` remains their mean ratio.
  Duration min_freeze_time{};
};

/// Nodes that freeze at random times. After each `period`, the next `node_count` nodes of a random order take over.
struct StallRotation {
  std::size_t node_count = 0;
  Degradation degradation;
  Duration period{};
};

struct ScheduledDegradation {
  Degradation degradation;
  MachineIndex machine = 0;
  Duration delay{};  ///< Until it begins.
  Duration duration{};
};

/// docs/reference/simulator.md defines the `severity` of each `kind`. Throws Error if either is invalid.
[[nodiscard]] Degradation parse_degradation(const std::string& kind, double severity);
/// Random freezes of `min_freeze_time` to `max_freeze_time`, which take `stalled_fraction` of the time.
[[nodiscard]] Degradation build_random_freezes(double stalled_fraction, Duration min_freeze_time,
                                               Duration max_freeze_time);
/// Returns one slow resource, of a random severity.
[[nodiscard]] Degradation draw_degradation(SeededRandom& random);
/// Returns the function that ends the degradation.
std::function<void()> degrade_machine(Simulator& simulator, Machine& machine, const Degradation& degradation);
void schedule_degradation(Simulator& simulator, const ScheduledDegradation& scheduled);
/// Starts `rotation` on the existing machines. It never ends.
void start_stall_rotation(Simulator& simulator, const StallRotation& rotation);

}  // namespace nudge
