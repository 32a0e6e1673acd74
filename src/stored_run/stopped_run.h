// The data directories of a stopped run, as `prune` reads and changes them.
#pragma once

#include <deque>

#include "client/endpoint_file.h"
#include "client/protocol.h"
#include "client/stored_cluster.h"

namespace nudge {

/// Locks the directories, so that no node starts in them. The methods throw Error.
class StoppedRun {
 public:
  /// One of the paths may be empty. With `is_read_only` no lock is taken, because that writes a file.
  StoppedRun(const std::vector<std::filesystem::path>& data_directories, const std::filesystem::path& archive_directory,
             bool is_read_only);

  [[nodiscard]] const StatusReply& get_status() const { return status_; }
  /// The newest step in the directories' logs, which may be unacknowledged, or that of an archive alone.
  [[nodiscard]] Step get_logged_step() const;
  [[nodiscard]] const std::vector<std::filesystem::path>& get_directories() const { return directories_; }
  [[nodiscard]] bool has_all_directories() const { return directories_.size() >= member_count_; }
  /// True if there are data directories, and the log of each was copied or restored.
  [[nodiscard]] bool are_logs_copied() const;

  /// True if the newest logged step, from which a resume continues, is intact in the directories or the archive. False
  /// if they are too few to tell. Throws if it is damaged, or if the log shows that it may be.
  [[nodiscard]] bool check_newest_step();
  /// Leaves `rule` to the next resume. See kPruneRequestPrefix.
  void write_requests(const PruneRule& rule) const;
  /// Before any deletion, so that an interrupted command leaves no step that is listed as saved and is not.
  void write_marks(const PruneRule& rule) const;
  void prune_segments(const RetentionState& retention) const;

 private:
  /// Calls `write_files` with the content of a mark for each directory.
  void write_to_directories(
      const std::function<void(const std::filesystem::path&, const BufferChain& mark)>& write_files) const;

  std::vector<std::filesystem::path> directories_;
  std::deque<EndpointFile> locks_;
  std::size_t member_count_ = kMinNodeCount;
  bool has_given_archive_ = false;
  bool is_loss_possible_ = false;  ///< See may_lack_newest_step.
  /// True if the last epoch began after the newest step, whose copies may then be on more than `member_count_` nodes.
  bool has_later_epoch_ = false;
  std::unique_ptr<StoredCluster> stored_;
  StatusReply status_;
};

/// Throws Error unless this process may create and delete files in `directory`.
void check_is_writable(const std::filesystem::path& directory);

}  // namespace nudge
