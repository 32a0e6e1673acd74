#include <fmt/format.h>

#include "nudge/mesh_schedule.h"

namespace nudge::mesh {

void TimeSchedule::throw_overshoot_error(double time, double dt, double event_time) {
  throw Error(fmt::format(
      "TimeSchedule::advance_time got dt = {} at time {}, which passes the output time or stop time {}. Give it and "
      "the kernels the result of limit_dt for this step; if dt is a reduction with a lag, call limit_dt on its result",
      dt, time, event_time));
}

}  // namespace nudge::mesh
