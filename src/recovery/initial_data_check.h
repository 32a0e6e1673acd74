// Ensures that all nodes read the same files for the initial state. See Application::check_initial_data.
#pragma once

#include <optional>

#include "base/check.h"
#include "consensus/variable.h"
#include "nudge/core.h"

namespace nudge {

/// Holds the fingerprint of the files from which the run has started.
inline constexpr Variable<std::string> kInitialDataVariable{"application/initial_data"};

/// At the start of an invocation after `committed_step`. Throws Error if the files are needed and unusable.
void record_initial_data(const Application& application, Step committed_step,
                         std::map<std::string, std::string>& variables);
/// Returns why this node cannot compute the steps after `step` as the run has, or nothing if it can.
[[nodiscard]] std::optional<std::string> find_initial_data_error(const Application& application, Step step,
                                                                 const std::map<std::string, std::string>& variables);
/// Before the first commit after --from, which may import new fields: returns how this node's files differ from the
/// run's, or nothing if they do not.
[[nodiscard]] std::optional<std::string> find_continuation_data_error(
    const Application& application, Step committed_step, const std::map<std::string, std::string>& variables);

}  // namespace nudge
