// The manifests of an archive directory. Its records are in segment files, which OfflineReader reads.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "archive/archive_state.h"
#include "storage/step_catalog.h"

namespace nudge {

/// Starts the name of a step's manifest, and that of the directory of its parts.
inline constexpr std::string_view kManifestPrefix = "step-";
inline constexpr std::uint64_t kMaxManifestBytes = std::uint64_t{1} << 40U;

/// One segment file with records of one step.
struct ArchivePart {
  std::string file_name;
  SegmentId segment;
  std::vector<BatchLocation> batches;  ///< Those with records.
  PatchRange patches;

  [[nodiscard]] std::uint64_t get_size_bytes() const { return batches.empty() ? 0 : batches.back().get_end_offset(); }
  NUDGE_FIELDS(file_name, segment, batches, patches)
};

/// A step is in the archive once its manifest is.
struct ArchiveManifest {
  RunIdentity run_identity;
  std::vector<ArchivePart> parts;
  /// At least those after the previous manifest. The last is this step's.
  std::vector<CommitRecord> commits;
  Variables variables;  ///< From select_archived_variables. Empty in format version 1.
};

/// A manifest without parts or commits, which reserves the directory for one run.
inline constexpr const char* kArchiveIdentityName = "run.identity";
/// A text file. While it exists, the directory may not be the run's real archive, so the nodes keep their copies.
inline constexpr const char* kUnconfirmedArchiveName = "unconfirmed.txt";
/// Outlasts that file. Holds the step that the directory lacked, a space, and a unique suffix.
inline constexpr const char* kMarkIdName = "mark.id";

[[nodiscard]] std::string format_manifest_name(Step step);
[[nodiscard]] std::optional<Step> parse_manifest_name(const std::string& name);
[[nodiscard]] std::string format_step_directory_name(Step step);
[[nodiscard]] std::optional<Step> parse_step_directory_name(const std::string& name);
[[nodiscard]] std::string format_part_name(Step step, const SegmentId& segment);
[[nodiscard]] BufferChain encode_manifest(const ArchiveManifest& manifest);
/// Throws Error if `file` is corrupt or has a newer format.
[[nodiscard]] ArchiveManifest decode_manifest(const std::string& file_name, const Buffer& file);
/// Nothing if `file` is corrupt.
[[nodiscard]] std::optional<ArchiveManifest> decode_manifest_if_intact(const Buffer& file);

/// The variables that outlive the nodes' disks. `kept_steps` are those up to the manifest's step.
[[nodiscard]] Variables select_archived_variables(const Variables& variables, const StepSet& kept_steps,
                                                  Step final_step);
/// The commits of `previous` that the next manifest repeats: those after the kept step before it, so that one damaged
/// manifest loses no commit, and those whose reductions a resume needs.
[[nodiscard]] std::vector<CommitRecord> select_repeated_commits(const ArchiveManifest& previous,
                                                                const StepSet& kept_steps);
/// Makes `commit` follow `previous_step`, if it spans that step.
void trim_commit(CommitRecord& commit, Step previous_step);
/// The parts of `manifest` that may hold patches of `range`.
[[nodiscard]] std::vector<SegmentFile> select_parts(const ArchiveManifest& manifest, const PatchRange& range);

// The functions below block, and throw Error if a read fails, which proves neither corruption nor absence.

/// Also throws if the manifest is corrupt or missing.
[[nodiscard]] ArchiveManifest read_manifest(Disk& archive, Step step);
/// Nothing if the manifest is corrupt or missing.
[[nodiscard]] std::optional<ArchiveManifest> read_manifest_if_intact(Disk& archive, Step step);
/// In ascending order.
[[nodiscard]] std::vector<Step> list_archived_steps(Disk& archive);
/// For ControlOptions::open_archive. Nothing if the archive has no step. `archive` must outlive the result.
[[nodiscard]] std::optional<ArchivedRun> find_archived_run(Disk& archive);
/// Splits each commit that spans an intact manifest of `steps`, so that every archived step has a commit. Two jobs that
/// have written to one archive may have committed different steps.
[[nodiscard]] std::vector<CommitRecord> split_at_archived_steps(Disk& archive, const std::vector<Step>& steps,
                                                                std::vector<CommitRecord> commits);
/// One or more consecutive commits, from the first at or after `first_step`. `steps` is from list_archived_steps.
/// The first result is a history gap if only damaged or missing manifests had that commit.
[[nodiscard]] std::vector<CommitRecord> read_archived_commits(Disk& archive, const std::vector<Step>& steps,
                                                              Step first_step);
/// Of the newest intact manifest of `steps`, with all `steps` among the kept steps of kArchiveVariable.
[[nodiscard]] Variables read_archived_variables(Disk& archive, const std::vector<Step>& steps);
/// From the manifest of `step`, or from the identity file if that manifest is corrupt.
[[nodiscard]] RunIdentity read_archive_identity(Disk& archive, Step step);

}  // namespace nudge
