// How the last invocation that wrote an archive has ended.
#pragma once

#include <optional>
#include <string>

#include "consensus/prune_rule.h"
#include "consensus/run_settings.h"
#include "platform/disk.h"

namespace nudge {

inline constexpr const char* kArchiveOutcomeName = "run.outcome";
/// Only in manifests: the final step of the invocation that wrote the manifest.
inline constexpr Variable<Step> kFinalStepVariable{"storage/final_step"};

struct ArchiveOutcome {
  Step committed_step;
  Step final_step;
  bool is_failed = false;
  std::string reason;

  friend bool operator==(const ArchiveOutcome&, const ArchiveOutcome&) = default;
  NUDGE_FIELDS(committed_step, final_step, is_failed, reason)
};

[[nodiscard]] BufferChain encode_archive_outcome(const RunIdentity& identity, const ArchiveOutcome& outcome);
/// Blocks. Nothing if the file is missing, damaged or of another run, or if it describes an end at another step than
/// `archived_step`, the archive's newest.
[[nodiscard]] std::optional<ArchiveOutcome> read_archive_outcome(Disk& archive, const RunIdentity& identity,
                                                                 Step archived_step);
/// From the `variables` of a manifest. Earlier versions recorded it only if --steps was given.
[[nodiscard]] std::optional<Step> find_archived_final_step(const Variables& variables);

}  // namespace nudge
