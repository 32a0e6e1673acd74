// What the replicated log records about the archive. It informs clients and the next root, and authorizes no deletion.
#pragma once

#include "base/step_set.h"
#include "storage/retention.h"

namespace nudge {

/// The last step that had been released when --archive last changed.
inline constexpr Variable<Step> kFormerArchiveStepVariable{"storage/former_archive_step"};

struct ArchiveState {
  /// The steps that the archive must hold: those that --keep-every selected, and those at which an invocation ended.
  StepSet kept_steps;
  StepSet lost_steps;       ///< Those that the nodes have deleted, and that the archive lacked at the last audit.
  Step stored_step;         ///< Every kept step up to it has been in the archive at some time.
  bool is_claimed = false;  ///< The run has used an archive.
  /// A directory that lacks this deleted step has received kUnconfirmedArchiveName.
  Step marked_step;
  /// The last epoch in which the run had ended, and the root found all kept steps of the nodes' disks in the archive.
  Epoch completed_epoch;
  std::vector<std::string> failures;  ///< The current ones, as warnings.
  /// The kept steps up to it were released to a former --archive before this directory was claimed.
  Step former_archive_step;
  /// The content of kMarkIdName in the directory that was marked last. Only that one is not marked again.
  std::string mark_id;

  friend bool operator==(const ArchiveState&, const ArchiveState&) = default;
};

[[nodiscard]] std::string format_archive_state(const ArchiveState& state);
[[nodiscard]] ArchiveState parse_archive_record(const std::string& text);
/// Read it with parse_archive_state, which adds what the retention state shows.
inline constexpr Variable<ArchiveState> kArchiveVariable{"storage/archive",
                                                         {format_archive_state, parse_archive_record}};
/// The part of the state in `variables` that a resume from the archive inherits, with `kept_steps`.
[[nodiscard]] ArchiveState create_inherited_state(const Variables& variables, const StepSet& kept_steps);
/// Throws Error if a variable is malformed.
[[nodiscard]] ArchiveState parse_archive_state(const Variables& variables);

/// The failures and the lost steps.
[[nodiscard]] std::vector<std::string> list_archive_warnings(const ArchiveState& state);

/// The error of a run that has finished at `last_step` with `lost_steps`. Empty if a former --archive has them all.
[[nodiscard]] std::string describe_final_loss(std::vector<Step> lost_steps, Step last_step, const Variables& variables);

}  // namespace nudge
