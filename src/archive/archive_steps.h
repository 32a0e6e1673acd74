// The root's operations on one step of the archive.
#pragma once

#include "archive/archive_validator.h"

namespace nudge {

/// After an error, `on_error` is called in place of a method's `callback`. Only one write runs at a time.
class ArchiveSteps {
 public:
  enum class Depth : std::uint8_t {
    kSample,    ///< The manifest is intact, and a few random parts have their size. Recalls no part from tape.
    kMetadata,  ///< The same for every part.
    kSizes,     ///< The manifest is intact and has the committed digest, and every part has its full size.
    kContents,  ///< Also, every byte of every part is intact.
  };
  /// `defect` is empty if the archive holds the step.
  using DefectCallback = std::function<void(const std::string& defect)>;

  ArchiveSteps(StorageContext& context, ArchiveMounts& mounts, ArchiveErrorHandler on_error)
      : context_(context), mounts_(mounts), on_error_(std::move(on_error)) {}

  void inspect_step(Step step, Depth depth, const DefectCallback& callback);
  /// Writes `step`, which is one of `kept_steps`, but replaces no intact copy. Fails with kForeignRun if its manifest
  /// has another run key or digest, or if the archive has a step after the committed one.
  void write_step(Step step, StepSet kept_steps, std::function<void()> callback);
  /// As ControlPlane::read_commits, but passes at least one commit.
  void read_commits(Step first_step, std::size_t max_count,
                    const std::function<void(std::vector<CommitRecord>)>& callback);

 private:
  /// Passes an empty manifest with a defect unless it is this run's manifest of the step.
  void load_manifest(Step step, const std::function<void(ArchiveManifest, const std::string& defect)>& callback);
  void inspect_parts(Step step, std::vector<ArchivePart> parts, Depth depth, const DefectCallback& callback);
  /// Passes the parts that the delegate does not see, by writer.
  void find_missing_parts(const std::vector<ArchivePart>& parts, Depth depth,
                          const std::function<void(const NodeErrors&)>& callback);
  void verify_parts(const ArchiveRequest& request, std::size_t remaining_round_count, const DefectCallback& callback);

  // The phases of a write, in order.
  void copy_earlier_commits(Step previous_step);
  void collect_commits(Step first_step);
  void check_existing_manifest(const std::function<void(bool has_manifest)>& callback);
  void write_parts(bool includes_all_copies);
  /// Writes the parts again without these nodes.
  void exclude_writers(const NodeErrors& errors);
  void check_distinct_records(bool includes_all_copies);
  void publish_manifest();
  void replace_damaged_step();
  void write_manifest(bool is_exclusive);

  void report_later_step(Step archived_step);
  void delete_parts();
  void fail_write(const ArchiveError& error);

  StorageContext& context_;
  ArchiveMounts& mounts_;
  ArchiveErrorHandler on_error_;

  // Of the current write.
  Step step_;
  StepSet kept_steps_;
  ArchiveManifest manifest_;
  std::size_t exclusion_count_ = 0;
  std::function<void()> on_written_;
};

}  // namespace nudge
