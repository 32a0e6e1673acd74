// Ends a run, and keeps steps, at given simulated times. See docs/guide/simulated-time.md.
#pragma once

#include <cmath>
#include <limits>

#include "nudge/mesh_kernel.h"

namespace nudge::mesh {

/// The *events* are `stop_time`, and the multiples of `output_interval` before it.
struct TimeSchedule {
  /// A step may grow by this fraction to reach an event, so that rounding leaves no tiny step before it.
  static constexpr double kTolerance = 1e-9;
  /// The same after so many steps that their rounding errors can add up to this fraction.
  static constexpr double kMaxTolerance = 1e-3;
  /// Times that differ by this fraction are equal, as are 0.3 and 3 * 0.1.
  static constexpr double kTimeResolution = 4 * std::numeric_limits<double>::epsilon();

  /// The first event after `time`, or `stop_time` if that has passed.
  [[nodiscard]] double find_next_event(double time) const {
    if (output_interval <= 0) return stop_time;
    const double passed_count = std::floor((time + kTimeResolution * std::abs(time)) / output_interval);
    const double output_time = (passed_count + 1) * output_interval;
    const double margin = kTolerance * output_interval + kTimeResolution * std::abs(output_time);
    return output_time < stop_time - margin ? output_time : stop_time;
  }

  /// `dt`, or the time that remains until the next event if a step from `time` would reach it.
  [[nodiscard]] double limit_dt(double time, double dt) const {
    const double remaining_time = std::fmax(find_next_event(time) - time, 0);
    return remaining_time <= dt + compute_tolerance(time, dt) ? remaining_time : dt;
  }

  /// Adds `dt`, a result of limit_dt, to the scalar `time`. At an event, sets it to exactly that time, and calls
  /// keep_step or end_run. Throws Error if `dt` passes the event, or if `time` is that of an ImplicitProblem.
  void advance_time(Control& control, Scalar time, double dt) const {
    control.check_schedule_time(time);
    const double start_time = control.get_scalar(time);
    const double event_time = find_next_event(start_time);
    const double remaining_time = std::fmax(event_time - start_time, 0);
    const double tolerance = compute_tolerance(start_time, dt);
    if (dt + tolerance < remaining_time) return control.set_scalar(time, start_time + dt);
    if (!std::isfinite(dt) || dt - tolerance > remaining_time) throw_overshoot_error(start_time, dt, event_time);
    control.set_scalar(time, std::fmax(start_time, event_time));
    event_time == stop_time ? control.end_run() : control.keep_step();
  }

  /// By how much a step of `dt` from `time` may miss an event. It exceeds the resolution of find_next_event, so no
  /// step passes an event without reaching it.
  [[nodiscard]] double compute_tolerance(double time, double dt) const {
    const double resolution = kTimeResolution * std::abs(time);
    const double step_count = (output_interval > 0 ? std::fmin(output_interval, std::abs(time)) : std::abs(time)) / dt;
    return 2 * resolution + std::fmax(kTolerance * dt, std::fmin(step_count * resolution / 8, kMaxTolerance * dt));
  }
  [[noreturn]] static void throw_overshoot_error(double time, double dt, double event_time);

  double stop_time = std::numeric_limits<double>::max();
  double output_interval = 0;  ///< Zero is off.
};

}  // namespace nudge::mesh
