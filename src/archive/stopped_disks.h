// The records and commits in the data directories of nodes that have exited. Uses only the blocking methods of Disk.
#pragma once

#include <set>

#include "storage/step_catalog.h"

namespace nudge {

class StoppedDisks {
 public:
  /// `disks` must outlive this object and its catalogs.
  explicit StoppedDisks(std::vector<Disk*> disks) : disks_(std::move(disks)) {}

  /// As read_stored_commits, from the first disk that has the commit. Throws Error.
  [[nodiscard]] std::vector<CommitRecord> read_commits(Step first_step, std::size_t max_count);

  // The methods below throw Error if a directory cannot be listed, or has a newer format.

  /// The steps after `step` of which there are records, whether they are committed or not. Without checkpoints.
  [[nodiscard]] std::set<Step> list_steps_after(Step step);
  /// The records of `step`, as they are stored.
  [[nodiscard]] CatalogPointer load_step(Step step);
  /// The same with one catalog per segment. Those that `own_disk` has computed come first.
  [[nodiscard]] std::vector<CatalogPointer> load_segments(Step step, DiskId own_disk);

  /// Names a read that has failed since the last clear_read_error, or else is empty. The methods above and their
  /// catalogs may then have omitted records.
  [[nodiscard]] const std::string& get_read_error() const { return read_error_; }
  /// The unreadable files are scanned again.
  void clear_read_error();

 private:
  struct Segment {
    std::size_t disk_index = 0;
    SegmentIndex index;
  };

  const std::vector<Segment>& scan_segments();
  /// Their names start with the index of their disk.
  [[nodiscard]] std::vector<SegmentFile> select_files(Step step, DiskId own_disk);
  [[nodiscard]] CatalogPointer load_files(Step step, std::vector<SegmentFile> files);

  std::vector<Disk*> disks_;
  std::optional<std::vector<Segment>> segments_;
  std::vector<CommitRecord> cached_commits_;  ///< Consecutive.
  std::string read_error_;
};

}  // namespace nudge
