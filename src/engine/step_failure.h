// An application's failure in one step, which ends the run once the steps before it are committed.
#pragma once

#include <string>

#include "base/codec.h"
#include "base/ids.h"

namespace nudge {

/// The smallest is the one to report.
struct StepFailure {
  Step step;
  std::string reason;

  friend auto operator<=>(const StepFailure&, const StepFailure&) = default;
  NUDGE_FIELDS(step, reason)
};

}  // namespace nudge
