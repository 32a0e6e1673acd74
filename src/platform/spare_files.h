// Deleted files whose disk blocks are used again. See journal/storage-write-path.md.
#pragma once

#include <deque>
#include <filesystem>

#include "base/ids.h"

namespace nudge {

/// Overwriting allocated blocks needs no allocation, journal commit or discard. For one thread.
class SpareFiles {
 public:
  /// A disk that creates files more rarely is not the bottleneck.
  static constexpr Duration kLifetime = std::chrono::seconds(3);

  SpareFiles() = default;
  SpareFiles(const SpareFiles&) = delete;
  SpareFiles& operator=(const SpareFiles&) = delete;
  ~SpareFiles() { delete_files_before(TimePoint::max()); }

  /// Renames the file to a spare one. Returns false if it is missing or has another hard link.
  [[nodiscard]] bool add_file(const std::filesystem::path& path);
  /// Renames a spare file that had the same extension to `path`, which does not exist. Returns false if there is none.
  [[nodiscard]] bool take_file(const std::filesystem::path& path);
  /// Deletes those that were added before `time`.
  void delete_files_before(TimePoint time);
  [[nodiscard]] std::uint64_t get_size_bytes() const;

 private:
  struct SpareFile {
    std::filesystem::path path;
    std::uint64_t size_bytes;
    TimePoint addition_time;
  };

  std::deque<SpareFile> files_;  ///< Oldest first.
};

}  // namespace nudge
