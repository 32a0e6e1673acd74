// Determines the run that an archive directory belongs to.
#pragma once

#include "archive/archive_format.h"
#include "consensus/run_key.h"

namespace nudge {

/// In the identity file of a directory that was empty when the run already had an archive. Only an operator confirms
/// it.
inline constexpr Variable<VariableFlag> kReplacementVariable{"is_replacement"};

/// The content of kArchiveIdentityName for the run with `identity` and the control variables `variables`.
[[nodiscard]] ArchiveManifest create_identity_manifest(const RunIdentity& identity, const Variables& variables);
/// Of a step's manifest or of the identity file. Nothing for an identity file of an earlier version, without the
/// origin.
[[nodiscard]] std::optional<RunKey> find_manifest_key(const ArchiveManifest& manifest);
/// Empty if `manifest`, of a step or the identity file, may be of the run with `key`.
[[nodiscard]] std::string describe_owner_difference(const ArchiveManifest& manifest, const RunKey& key);
/// Empty unless both are commits of one step, with different digests. A history gap has no digest.
[[nodiscard]] std::string describe_digest_difference(const CommitRecord& archived, const CommitRecord& commit);
/// Empty if `replacement` may replace the manifest with the bytes `file`: that is corrupt, or has its key and digest.
[[nodiscard]] std::string describe_replacement_conflict(const Buffer& file, const ArchiveManifest& replacement);
/// The error message for a nonempty `difference` from the functions of this file.
[[nodiscard]] std::string describe_foreign_archive(const std::string& difference);

/// Blocking. The identity file if it is intact and has the origin, else the newest intact manifest, else an intact
/// identity file without the origin. Throws Error after an I/O error.
[[nodiscard]] std::optional<ArchiveManifest> find_owner_manifest(Disk& archive);

// The functions below block. They use the identity file, or the newest intact manifest if that file is missing, corrupt
// or without the origin. They throw Error after an I/O error, or if the archive has steps but no intact file names a
// run.

/// Nothing if the archive records no key yet.
[[nodiscard]] std::optional<RunKey> find_archive_key(Disk& archive);
/// Empty if the archive belongs to the run with `key`, or to no run yet.
[[nodiscard]] std::string describe_owner_difference(Disk& archive, const RunKey& key);

}  // namespace nudge
