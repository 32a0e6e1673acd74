// How the last invocation that wrote an archive has ended.
#pragma once

#include <optional>
#include <string>

#include "consensus/log_entry.h"
#include "consensus/prune_rule.h"
#include "consensus/run_settings.h"
#include "platform/disk.h"

namespace nudge {

inline constexpr const char* kArchiveOutcomeName = "run.outcome";
/// Only in manifests: the final step of the invocation that wrote the manifest.
inline constexpr Variable<Step> kFinalStepVariable{"storage/final_step"};

/// The invocation that has written the file. Zero in a file of an earlier version.
struct OutcomeOrigin {
  RunId run_id;
  Step start_step;  ///< The commit from which it has continued.
  NUDGE_FIELDS(run_id, start_step)
};

struct ArchiveOutcome {
  Step committed_step;  ///< Zero until the invocation has ended.
  Step final_step;
  bool is_failed = false;
  std::string reason;

  friend bool operator==(const ArchiveOutcome&, const ArchiveOutcome&) = default;
  NUDGE_FIELDS(committed_step, final_step, is_failed, reason)
};

struct OutcomeFile {
  ArchiveOutcome outcome;
  OutcomeOrigin origin;
};

inline constexpr std::uint64_t kMaxOutcomeFileBytes = 16 << 20;

[[nodiscard]] BufferChain encode_outcome_file(const RunIdentity& identity, const OutcomeFile& file);
/// Nothing if `bytes` are damaged or of another run.
[[nodiscard]] std::optional<OutcomeFile> decode_outcome_file(const RunIdentity& identity, const Buffer& bytes);
/// Blocks. As decode_outcome_file, and nothing if the file is missing.
[[nodiscard]] std::optional<OutcomeFile> read_outcome_file(Disk& archive, const RunIdentity& identity);
/// From the `variables` of a manifest. Earlier versions recorded it only if --steps was given.
[[nodiscard]] std::optional<Step> find_archived_final_step(const Variables& variables);

}  // namespace nudge
