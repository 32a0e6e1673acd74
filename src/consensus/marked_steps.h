// The log's record of the committed steps that the application has marked with keep_step or end_run.
#pragma once

#include "base/commit_record.h"
#include "base/step_set.h"
#include "consensus/variable.h"

namespace nudge {

/// Applying a commit writes this and the marked steps, so that no retention decision can precede the mark.
inline constexpr Variable<Step> kEndRunVariable{"application/end_step"};

/// Adds the mark of `commit`, if it has one, to `variables`.
void record_step_mark(const CommitRecord& commit, std::map<std::string, std::string>& variables);
/// Adds `steps`, which are in ascending order, to the marked steps in `variables`.
void add_marked_steps(const std::vector<Step>& steps, std::map<std::string, std::string>& variables);
/// Throws Error if the variable is malformed.
[[nodiscard]] StepSet parse_marked_steps(const std::map<std::string, std::string>& variables);
/// Zero if there is none. Throws Error if the end of the variable is malformed.
[[nodiscard]] Step find_last_marked_step(const Variables& variables);
/// `final_step`, or the earlier step in which the application has called end_run.
[[nodiscard]] Step limit_final_step(Step final_step, const std::map<std::string, std::string>& variables);

}  // namespace nudge
