// A running cluster as the source of the archive, on its tree root.
#pragma once

#include "archive/archive_mounts.h"
#include "archive/archive_source.h"

namespace nudge {

/// The members write and verify the parts. No callback runs after its epoch has ended.
class ClusterSource final : public ArchiveSource {
 public:
  using DirectoryValidator = std::function<void(const std::function<void()>& callback)>;

  ClusterSource(StorageContext& context, ArchiveMounts& mounts, DirectoryValidator validate_directory,
                ArchiveErrorHandler on_error)
      : context_(context),
        mounts_(mounts),
        validate_directory_(std::move(validate_directory)),
        on_error_(std::move(on_error)) {}

  [[nodiscard]] ArchiveSourceState get_state() const override;
  void read_commits(Step first_step, std::size_t max_count,
                    const std::function<void(std::vector<CommitRecord>)>& callback) override;
  void validate_directory(const std::function<void()>& callback) override { validate_directory_(callback); }
  void write_parts(const CommitRecord& commit, const std::function<void(StepParts)>& callback) override;
  void verify_parts(Step step, std::vector<PartExtent> parts, const DefectCallback& callback) override;
  void confirm_committed_step(const std::function<void()>& callback) override;

 private:
  void request_parts(bool includes_all_copies);
  /// Writes the parts again without these nodes.
  void exclude_writers(const NodeErrors& errors);
  void check_distinct_records(bool includes_all_copies);
  void finish_write();
  void fail_write(const ArchiveError& error);
  void request_verification(const ArchiveRequest& request, std::size_t remaining_round_count,
                            const DefectCallback& callback);

  StorageContext& context_;
  ArchiveMounts& mounts_;
  DirectoryValidator validate_directory_;
  ArchiveErrorHandler on_error_;

  // Of the current write.
  CommitRecord commit_;
  std::vector<ArchivePart> parts_;
  std::size_t exclusion_count_ = 0;
  std::function<void(StepParts)> on_written_;
};

}  // namespace nudge
