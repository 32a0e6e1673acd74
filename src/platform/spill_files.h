// The scratch files that hold what exceeds a node's memory limits. See journal/bounded-memory.md.
#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "platform/platform.h"

namespace nudge {

/// The files are soft state: a node that cannot read one restarts, and its work is run again.
class SpillFiles {
 public:
  struct File {
    std::size_t index = 0;
    std::uint64_t serial = 0;  ///< Distinguishes the contents of a reused file.
  };

  SpillFiles(const Platform& platform, std::function<void()> on_congestion_end);

  /// `encode_body` may run on another thread. After a failure, which is logged, and if the data directory is in RAM,
  /// `on_written` is not called.
  void write_file(std::function<BufferChain()> encode_body, std::function<void(File)> on_written);
  /// `on_read` gets nothing if `file` has been released meanwhile.
  void read_file(File file, const std::function<void(const std::optional<Buffer>& body)>& on_read);
  void release_file(File file);

  /// True while the disk is behind, unless has_failed_disk. Nothing more should then be produced or accepted.
  [[nodiscard]] bool is_congested() const;
  /// At once unless is_congested.
  void call_after_congestion(std::function<void()> callback);
  [[nodiscard]] bool has_unfinished_reads() const { return unfinished_read_count_ > 0; }
  /// True from when writes have hung or failed for kDiskStallTimeout until one of them ends. Failed ones are repeated.
  [[nodiscard]] bool has_failed_disk() const { return has_failed_disk_; }
  void restart_after_failed_read(const std::string& cause);

 private:
  [[nodiscard]] std::optional<File> acquire_file();
  /// Returns the file for a retry, since the error may concern only `failed_file`. That one is reused last.
  [[nodiscard]] File replace_file(File failed_file);
  void start_write(File file, std::function<BufferChain()> encode_body, std::function<void(File)> on_written);
  void finish_write();
  void mark_disk_as_failed();
  void end_congestion();
  void start_read(File file, const std::function<void(const std::optional<Buffer>&)>& on_read, int error_count);
  /// A stalled disk counts as a failed read.
  void check_unfinished_reads();
  void warn_of_failed_write(const std::string& cause);

  const Platform& platform_;
  std::function<void()> on_congestion_end_;
  std::vector<std::function<void()>> deferred_callbacks_;
  std::vector<std::uint64_t> serials_;  ///< By file index. Zero if the file is unused.
  std::vector<std::size_t> unused_indices_;
  std::uint64_t last_serial_ = 0;
  std::size_t unfinished_write_count_ = 0;
  std::size_t unfinished_read_count_ = 0;
  std::uint64_t initial_free_bytes_ = 0;  ///< Of the disk, before the first file.
  bool has_warned_ = false;
  bool has_failed_disk_ = false;
  Timer stall_timer_;
  Timer read_timer_;
};

}  // namespace nudge
