// Ends a run, and keeps steps, at given simulated times. See docs/guide/simulated-time.md.
#pragma once

#include <cmath>
#include <limits>

#include "nudge/mesh_kernel.h"

namespace nudge::mesh {

/// The *events* are `stop_time`, and the multiples of `output_interval` before it.
struct TimeSchedule {
  /// A step grows by at most this fraction to reach an event, so that rounding leaves no tiny step before it.
  static constexpr double kTolerance = 1e-9;

  /// The first event after `time`, or `stop_time` if that has passed.
  [[nodiscard]] double find_next_event(double time) const {
    if (output_interval <= 0) return stop_time;
    const double output_time = (std::floor(time / output_interval + kTolerance) + 1) * output_interval;
    return output_time < stop_time - kTolerance * output_interval ? output_time : stop_time;
  }

  /// `dt`, or the time that remains until the next event if a step from `time` would reach it.
  [[nodiscard]] double limit_dt(double time, double dt) const {
    const double remaining_time = std::fmax(find_next_event(time) - time, 0);
    return remaining_time <= dt * (1 + kTolerance) ? remaining_time : dt;
  }

  /// Adds `dt`, a result of limit_dt, to the scalar `time`. At an event, sets it to exactly that time, and calls
  /// keep_step or end_run. Throws Error if `time` is that of an ImplicitProblem.
  void advance_time(Control& control, Scalar time, double dt) const {
    control.check_schedule_time(time);
    const double start_time = control.get_scalar(time);
    const double event_time = find_next_event(start_time);
    if (dt < event_time - start_time) return control.set_scalar(time, start_time + dt);
    control.set_scalar(time, std::fmax(start_time, event_time));
    event_time == stop_time ? control.end_run() : control.keep_step();
  }

  double stop_time = std::numeric_limits<double>::max();
  double output_interval = 0;  ///< Zero is off.
};

}  // namespace nudge::mesh
