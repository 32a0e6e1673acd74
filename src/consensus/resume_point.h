// Where the current invocation has continued the run.
#pragma once

#include <optional>

#include "consensus/log_entry.h"
#include "consensus/prune_rule.h"

namespace nudge {

struct ResumePoint {
  Generation generation;  ///< Of the log that the invocation has continued. Zero if there was none.
  Step committed_step;
};

void record_resume_point(const ResumePoint& point, Variables& variables);
/// Nothing if an earlier version has begun the invocation.
[[nodiscard]] std::optional<ResumePoint> find_resume_point(const Variables& variables);

}  // namespace nudge
