// Tells a reader of directories whether `prune` or retention has changed the files that it was reading.
#pragma once

#include <filesystem>
#include <map>
#include <set>
#include <vector>

namespace nudge {

class DeletionDetector {
 public:
  /// Lists `directories` and their subdirectories. Construct it before the reader opens them.
  explicit DeletionDetector(std::vector<std::filesystem::path> directories);

  /// Call after a read that has found damage. True if a deletion or a compaction since the last call may explain that.
  /// Retention deletes segments without end, so deletions alone count only a few times in a row.
  [[nodiscard]] bool needs_reread();

 private:
  struct Listing {
    std::set<std::filesystem::path> segment_paths;
    /// Of the rules of `prune`, and of the outputs of compactions.
    std::map<std::filesystem::path, std::filesystem::file_time_type> modification_times;
  };

  [[nodiscard]] Listing list_files() const;

  std::vector<std::filesystem::path> directories_;
  Listing listing_;
  int deletion_count_ = 0;  ///< Of the consecutive calls that have found only deletions.
};

}  // namespace nudge
