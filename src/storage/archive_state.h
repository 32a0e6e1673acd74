// What the replicated log records about the archive. It informs clients and the next root, and authorizes no deletion.
#pragma once

#include "storage/retention.h"
#include "storage/step_set.h"

namespace nudge {

inline constexpr const char* kArchiveVariable = "storage/archive";

struct ArchiveState {
  /// The steps that the archive must hold: those that --keep-every selected, and those at which an invocation ended.
  StepSet kept_steps;
  StepSet lost_steps;  ///< Those that the nodes have deleted, and that the archive lacked at the last audit.
  /// A directory that lacks this deleted step has received kUnconfirmedArchiveName, so it is not marked again.
  Step marked_step;
  /// The last epoch in which the run had ended, and the root found all kept steps of the nodes' disks in the archive.
  Epoch completed_epoch;
  std::vector<std::string> failures;  ///< The current ones, as warnings.

  friend bool operator==(const ArchiveState&, const ArchiveState&) = default;
};

[[nodiscard]] std::string format_archive_state(const ArchiveState& state);
/// `kept_steps` includes the steps that kRetentionVariable calls archived. Throws Error if a variable is malformed.
[[nodiscard]] ArchiveState parse_archive_state(const Variables& variables);

[[nodiscard]] std::string describe_lost_steps(const StepSet& steps);
/// For the status of a running cluster.
[[nodiscard]] std::vector<std::string> list_archive_warnings(const Variables& variables);

}  // namespace nudge
