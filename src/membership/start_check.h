// Compares the first state of an invocation with what its nodes know of the archive and of --from.
#pragma once

#include "membership/voter_quorum.h"

namespace nudge {

/// Throws Error if the StartSources of `joiners` contradict each other or `state`, which has the invocation's settings.
/// `has_stored_log` tells whether `state` is from a data directory.
void check_start_sources(const ReplicatedState& state, bool has_stored_log, Joiners joiners);

/// The part of check_start_sources that also applies if the log restarts within an invocation.
void check_archived_steps(const ReplicatedState& state, Joiners joiners);

/// The error for the copied data directories that `subject` names.
[[nodiscard]] std::string describe_inherited_archive(const std::string& subject, const std::string& archive_directory);

}  // namespace nudge
