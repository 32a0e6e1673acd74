// The positions of registered consumers in the archive, which outlive the nodes' disks.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <string>

#include "consensus/prune_rule.h"
#include "consensus/run_settings.h"
#include "platform/disk.h"

namespace nudge {

/// The value of each position or tombstone file, by file name. Nothing for the position file of a removed consumer.
using ConsumerPositions = std::map<std::string, std::optional<Step>>;

/// The files that the consumers and removals in `variables` need.
[[nodiscard]] ConsumerPositions list_logged_positions(const Variables& variables);
/// As list_logged_positions, for the consumers of `last_read_steps` alone, and at least at those steps.
[[nodiscard]] ConsumerPositions list_advanced_positions(const Variables& variables,
                                                        const std::map<std::string, Step>& last_read_steps);

/// The one writer of those files. Replaces or deletes each that differs from `positions`. Changes nothing in an empty
/// mount point, or if the archive has a step after `committed_step`: a job that is ahead has the current consumers.
/// Passes an empty string on success. `archive` must outlive the operation.
void write_consumer_positions(Disk& archive, const RunIdentity& identity, const ConsumerPositions& positions,
                              Step committed_step, const std::function<void(const std::string& error)>& callback);

/// Blocking. The variables of the archive's tombstones, and of its consumers, at most at `max_step`. One whose file is
/// damaged has read nothing.
[[nodiscard]] Variables read_consumer_positions(Disk& archive, const RunIdentity& identity, Step max_step);
/// Adds those of the `archived` consumers that `variables` has neither as registered nor as removed, and the
/// tombstones that it lacks.
void add_unknown_consumers(const Variables& archived, Variables& variables);
/// For a log that may be stale: takes the lower position of each consumer, unless `variables` has a removal of it that
/// `archived` lacks.
void lower_consumer_positions(const Variables& archived, Variables& variables);

}  // namespace nudge
