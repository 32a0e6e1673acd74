#include "client/deletion_detector.h"

#include <algorithm>

#include "archive/archive_format.h"
#include "client/endpoint_file.h"
#include "consensus/prune_marks.h"
#include "platform/linux_disk.h"
#include "storage/segment_compaction.h"

namespace nudge {
namespace {

constexpr int kMaxDeletionRereadCount = 3;

}  // namespace

DeletionDetector::DeletionDetector(std::vector<std::filesystem::path> directories)
    : directories_(std::move(directories)), listing_(list_files()) {}

bool DeletionDetector::needs_reread() {
  const Listing previous = std::exchange(listing_, list_files());
  if (listing_.modification_times != previous.modification_times) {
    deletion_count_ = 0;
    return true;
  }
  return !std::ranges::includes(listing_.segment_paths, previous.segment_paths) &&
         ++deletion_count_ <= kMaxDeletionRereadCount;
}

DeletionDetector::Listing DeletionDetector::list_files() const {
  Listing listing;
  for (const std::filesystem::path& directory : expand_directories(directories_)) {
    if (parse_step_directory_name(directory.filename())) continue;
    for (const FileInfo& file : open_directory_read_only(directory)->list_files()) {
      const std::filesystem::path path = directory / file.name;
      if (is_segment_name(file.name)) listing.segment_paths.insert(path);
      if (!is_compacted_segment_name(file.name) && !file.name.starts_with(kPruneFilePrefix)) continue;
      std::error_code error;
      listing.modification_times[path] = last_write_time(path, error);
    }
  }
  return listing;
}

}  // namespace nudge
