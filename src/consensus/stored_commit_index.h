// Which commits one data directory holds intact, for counting their copies offline. Blocking and read-only.
#pragma once

#include <optional>
#include <vector>

#include "base/history_health.h"
#include "platform/disk.h"

namespace nudge {

class StoredCommitIndex {
 public:
  /// Throws Error on a newer format or a failed read, as has_commit does.
  explicit StoredCommitIndex(Disk& disk);

  /// True if a commit file or control.log has the commit of `step`. Ascending calls read each file once.
  [[nodiscard]] bool has_commit(Step step);

 private:
  Disk& disk_;
  CommitRange log_range_;
  std::vector<Step> base_steps_;
  std::optional<Step> loaded_base_step_;
  std::vector<Step> loaded_steps_;  ///< Ascending.
};

/// Directories with one disk id are one copy. A directory whose files can't be read is none.
class StoredCommitCounter {
 public:
  explicit StoredCommitCounter(const std::vector<Disk*>& disks);

  /// The disks that have the commit of `step`, at most `max_count`. Ascending calls read each file once.
  [[nodiscard]] std::uint32_t count_copies(Step step, std::uint32_t max_count);

 private:
  struct Directory {
    std::optional<DiskId> disk_id;
    StoredCommitIndex index;
  };

  std::vector<Directory> directories_;
};

}  // namespace nudge
