// The receiving end of charge_simulated_time.
#pragma once

#include "base/ids.h"

namespace nudge {

/// While it exists, charge_simulated_time on this thread adds to it and returns true.
class SimulatedTimeScope {
 public:
  SimulatedTimeScope();
  SimulatedTimeScope(const SimulatedTimeScope&) = delete;
  SimulatedTimeScope& operator=(const SimulatedTimeScope&) = delete;
  ~SimulatedTimeScope();

  [[nodiscard]] Duration get_charged_time() const { return charged_time_; }

 private:
  Duration charged_time_{};
  Duration* outer_counter_;
};

}  // namespace nudge
