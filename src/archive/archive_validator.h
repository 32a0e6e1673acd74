// Decides whether the directory that is mounted at --archive now is this run's archive.
#pragma once

#include "archive/archive_mounts.h"
#include "archive/archive_source.h"

namespace nudge {

/// The --archive setting, once this invocation has seen the identity file. Its nodes forget that when they restart.
inline constexpr Variable<std::string> kSeenArchiveVariable{"storage/seen_archive"};

/// For the root. An empty mount point, a new directory and a stale copy look alike, and the real archive may return.
/// So a directory that lacks what the run has stored is marked *unconfirmed*, until an operator deletes the mark.
class ArchiveValidator {
 public:
  /// Updates `state`. After an error, `on_error` is called in place of a method's `callback`.
  ArchiveValidator(StorageContext& context, ArchiveMounts& mounts, ArchiveState& state, ArchiveErrorHandler on_error)
      : context_(context), mounts_(mounts), state_(state), on_error_(std::move(on_error)) {}

  /// As validate_directory, but first probes all mounts, and claims a directory that no running node has seen in use.
  void claim_directory(Step released_step, const std::function<void()>& callback);
  /// `released_step` is the newest kept step that the nodes may have deleted, or zero.
  void validate_directory(Step released_step, const std::function<void()>& callback);
  /// As of the last validation.
  [[nodiscard]] bool is_unconfirmed() const { return is_unconfirmed_; }

 private:
  /// Withdraws the new file unless most members see it: the delegate's directory may be an empty mount point.
  void create_identity(Step released_step, const std::function<void()>& callback);
  /// Replaces a corrupt file. An unconfirmed directory may have had kReplacementVariable, and so gets it.
  void restore_identity(const std::function<void()>& callback);
  void check_owner(const ArchiveManifest& owner, const std::function<void()>& callback);
  /// Precedes each write of the identity file: the directory may hold the steps of another run.
  void check_manifest_owner(const std::function<void()>& callback);
  void report_unmounted(const ArchiveResult& probe);
  void update_mark(Step released_step, bool is_replacement, const std::function<void()>& callback);
  /// Keeps the mark if the directory still lacks `marked_step`: it may have received later steps while unconfirmed.
  void remove_mark_if_restored(Step marked_step, const std::function<void()>& callback);
  /// Passes an empty id if the directory has none.
  void read_mark_id(const std::function<void(const std::string&)>& callback);
  void write_mark(Step released_step, const std::function<void()>& callback);
  void write_identity(const Variables& variables, const std::function<void()>& callback);
  void write_file(const std::string& name, const BufferChain& data, const std::function<void()>& callback);
  void test_file_exists(const std::string& name, const std::function<void(bool)>& callback);
  [[nodiscard]] bool is_majority(const std::vector<NodeId>& nodes) const;

  StorageContext& context_;
  ArchiveMounts& mounts_;
  ArchiveState& state_;
  ArchiveErrorHandler on_error_;
  bool is_unconfirmed_ = false;
};

/// The warning, which is also the content of kUnconfirmedArchiveName.
[[nodiscard]] std::string describe_unconfirmed_archive();

}  // namespace nudge
