// The manifests of an archive directory. Its records are in segment files, which OfflineReader reads.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "storage/storage.h"

namespace nudge {

/// One segment file with records of one step.
struct ArchivePart {
  std::string file_name;
  std::uint64_t size_bytes = 0;
  PatchRange patches;
  NUDGE_FIELDS(file_name, size_bytes, patches)
};

/// A step is in the archive once its manifest is.
struct ArchiveManifest {
  std::map<std::string, std::string> run_identity;
  std::vector<ArchivePart> parts;
  std::vector<CommitRecord> commits;  ///< Those after the previous manifest. The last is this step's.
  NUDGE_FIELDS(run_identity, parts, commits)
};

[[nodiscard]] std::string format_manifest_name(Step step);
[[nodiscard]] BufferChain encode_manifest(const ArchiveManifest& manifest);
/// Throws Error if `file` is corrupt or has a newer format.
[[nodiscard]] ArchiveManifest decode_manifest(const std::string& file_name, const Buffer& file);

// The functions below block, and throw Error if a manifest is corrupt or missing.

/// In ascending order.
[[nodiscard]] std::vector<Step> list_archived_steps(Disk& archive);
/// Nothing if the archive has no step.
[[nodiscard]] std::optional<ArchivedRun> find_archived_run(Disk& archive);
/// Passes the commits up to the last archived step, in order, without gaps.
void read_archived_commits(Disk& archive, const std::function<void(const CommitRecord&)>& consume_commit);

}  // namespace nudge
