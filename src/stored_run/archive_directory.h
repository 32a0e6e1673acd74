// What `run` and `node` do with the --archive directory before their nodes start and after they exit.
#pragma once

#include <filesystem>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "base/step_set.h"
#include "membership/control_plane.h"

namespace nudge {

// Each function for `run` or `node` ignores an empty `archive_directory`.

/// Creates it, and returns why it is not writable, or an empty string. Throws Error if its file system does not answer.
[[nodiscard]] std::string describe_unwritable_archive(const std::filesystem::path& archive_directory);

/// Creates it. Throws Error if its file system does not answer, or if a new run cannot write it. An existing run, in
/// `data_directory` or in the archive, starts with a warning and archives its steps when it can.
void prepare_archive_directory(const std::filesystem::path& archive_directory,
                               const std::filesystem::path& data_directory);

/// For `run`, whose nodes cannot archive without a quorum. Returns the error, if the archive still lacks a kept step.
[[nodiscard]] std::optional<std::string> complete_archive(const std::filesystem::path& archive_directory,
                                                          const std::filesystem::path& data_directory,
                                                          const RunStatus& status, std::optional<TimePoint> time_limit,
                                                          const std::function<bool()>& may_retry);

/// For a `run` that has finished. Throws Error if the archive lacks a kept step, if the last step is corrupt there,
/// or if the check outlasts both `time_limit` and ArchiveTimeouts::min_final_audit.
void check_archive_is_complete(const std::filesystem::path& archive_directory,
                               const std::filesystem::path& data_directory, std::optional<TimePoint> time_limit);

/// For a `node` that exits before its cluster has completed the archive. Returns the error of an archive that still
/// fails at `deadline`, and prints any other outcome. With `is_resumable`, an unreadable `data_directory` is no error.
[[nodiscard]] std::optional<std::string> contribute_to_archive(const std::filesystem::path& archive_directory,
                                                               const std::filesystem::path& data_directory,
                                                               TimePoint deadline, bool is_resumable);

/// For the directory of a node that was killed, which this locks meanwhile: adds what a stop would have added to the
/// archive, and leaves the run's log as it is. Throws Error if the directory is in use or of release 0.1, or if the
/// archive fails.
void archive_killed_node(const std::filesystem::path& archive_directory, const std::filesystem::path& data_directory);

/// The steps that stopped nodes must keep until the archive has them: their last one, and the kept ones before it.
/// Throws Error if a directory cannot be read.
[[nodiscard]] StepSet list_pending_steps(const std::filesystem::path& archive_directory,
                                         const std::vector<std::filesystem::path>& data_directories);

}  // namespace nudge
