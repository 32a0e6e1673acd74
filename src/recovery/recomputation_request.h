// Ties a run of --recompute to the step that it computes, so that no other run is resumed in its place.
#pragma once

#include "base/commit_record.h"
#include "consensus/variable.h"

namespace nudge {

/// The key of the request in ControlOptions::invocation_identity.
inline constexpr const char* kRecomputationIdentityKey = "--recompute";

/// Names `step`, and the commit of the source that verifies it.
[[nodiscard]] std::string format_recomputation_request(Step step, const CommitRecord& last_commit);

/// Throws Error unless all invocations of the run with `variables` had `request`. `location` holds that run.
void check_recomputation_request(const std::string& request, const Variables& variables, const std::string& location);

/// At the start of an invocation, whose `request` is empty without --recompute. Throws Error as the function above.
void record_recomputation_request(const std::string& request, bool is_new_run, Variables& variables);

}  // namespace nudge
