// The members' mounts of the archive. Any of them may fail, the root's included.
#pragma once

#include "archive/member_requests.h"
#include "collective/tree_request.h"
#include "storage/messages.h"

namespace nudge {

/// Serves the root's requests on every member. On the root, tracks whose mounts fail, and runs file operations on one
/// member, the *delegate*. No callback runs after its epoch has ended.
class ArchiveMounts {
 public:
  ArchiveMounts(StorageContext& context, const ReplicaStore& store);

  void on_view();

  /// Replaces the known failures by those that the members find now, and selects the delegate.
  void probe_mounts(bool is_tentative, const ArchiveResultCallback& callback);
  /// `request.excluded_nodes` need not be sorted.
  void run_request(ArchiveRequest request, ArchiveResultCallback callback);
  /// They count until the next probe.
  void add_failures(const NodeErrors& errors);
  [[nodiscard]] const NodeErrors& get_failures() const { return failures_; }
  /// The first error, and the names of the nodes. `errors` is not empty.
  [[nodiscard]] std::string describe_errors(const NodeErrors& errors) const;

  [[nodiscard]] NodeId get_delegate() const { return context_.view->get_id(delegate_rank_); }
  /// Selects the next member that satisfies `is_eligible`, from the present delegate on. Returns false if none does.
  bool select_delegate(const std::function<bool(NodeId)>& is_eligible);
  /// After a failure that the delegate's mount may have caused.
  void rotate_delegate();

  /// The asynchronous methods of Disk that act on whole files, and `read`, on whichever member is the delegate.
  [[nodiscard]] Disk& get_disk() { return *disk_; }
  /// The same on the present delegate, for operations that rely on a check of its mount.
  [[nodiscard]] std::shared_ptr<Disk> pin_delegate();
  /// Passes the encoded result of find_owner_manifest, or no bytes. Blocks the delegate, so it is only for a directory
  /// without a usable identity file.
  void read_owner_manifest(Disk::ReadCallback callback);

  /// Empty if `manifest`, of a step or the identity file, may be of this run.
  [[nodiscard]] std::string describe_run_difference(const ArchiveManifest& manifest) const;

 private:
  struct FileRequest;
  struct FileReply;
  class DelegateDisk;

  void send_file_request(NodeId delegate, FileRequest request, Disk::ReadCallback callback);
  void serve_file_request(NodeId source, const FileRequest& request);
  void serve_request(const ArchiveRequest& request, const ArchiveResultCallback& callback);
  void probe_own_mount(bool is_tentative, const ArchiveResultCallback& callback);
  void probe_write_access(const Disk::WriteCallback& callback);

  StorageContext& context_;
  const ReplicaStore& store_;
  TreeRequest<ArchiveRequest, ArchiveResult, create_traits(StorageMessage::kArchiveRequest)> wave_;
  bool has_seen_identity_ = false;
  bool has_write_failed_ = false;

  // On the root.
  std::unique_ptr<Disk> disk_;
  NodeErrors failures_;
  Rank delegate_rank_ = 0;
  std::uint64_t request_count_ = 0;
  std::map<std::uint64_t, Disk::ReadCallback> callbacks_;  ///< By request id.
};

}  // namespace nudge
