// The scratch files that hold what exceeds a node's memory limits. See journal/bounded-memory.md.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <vector>

#include "platform/platform.h"

namespace nudge {

/// The files are soft state: a node that cannot read one restarts, and its work is run again. While the disk takes none
/// and memory is short, a file is a compressed copy in memory.
class SpillFiles {
 public:
  struct File {
    std::size_t index = 0;
    std::uint64_t serial = 0;  ///< Distinguishes the contents of a reused file.
    bool is_in_memory = false;
  };

  SpillFiles(
      const Platform& platform, std::function<void()> on_congestion_end,
      std::function<bool()> is_memory_short = [] { return false; });

  /// `encode_body` may run on another thread. `on_written` may be called at once. It is not called if the disk takes no
  /// file, unless a compressed copy replaces the `resident_bytes` that the content takes in memory.
  void write_file(std::uint64_t resident_bytes, std::function<BufferChain()> encode_body,
                  std::function<void(File)> on_written);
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
  /// True if the data directory is in RAM, if the disk has failed, or if it had no space for the last file.
  [[nodiscard]] bool is_unavailable() const { return is_in_memory_ || has_failed_disk_ || lacks_space_; }
  /// Of the files in memory.
  [[nodiscard]] std::uint64_t get_compressed_bytes() const { return compressed_bytes_; }
  void restart_after_failed_read(const std::string& cause);

 private:
  struct Write {
    std::uint64_t resident_bytes = 0;
    std::function<BufferChain()> encode_body;
    std::function<void(File)> on_written;
  };
  struct CompressedFile {
    Buffer block;
    std::uint64_t body_bytes = 0;  ///< Zero if `block` is the body itself.
  };

  void compress_file(const Write& write);
  [[nodiscard]] std::optional<Buffer> decompress_file(File file) const;
  [[nodiscard]] std::optional<File> acquire_file();
  /// Returns the file for a retry, since the error may concern only `failed_file`. That one is reused last.
  [[nodiscard]] File replace_file(File failed_file);
  void start_write(File file, const Write& write);
  void finish_write();
  void mark_disk_as_failed();
  void end_congestion();
  void start_read(File file, const std::function<void(const std::optional<Buffer>&)>& on_read, int error_count);
  /// A stalled disk counts as a failed read.
  void check_unfinished_reads();
  void handle_lack_of_space(const Write& write, const std::string& cause);

  const Platform& platform_;
  std::function<void()> on_congestion_end_;
  std::function<bool()> is_memory_short_;
  bool is_in_memory_;
  bool lacks_space_ = false;
  std::map<std::uint64_t, CompressedFile> compressed_files_;  ///< By serial.
  std::uint64_t compressed_bytes_ = 0;
  std::size_t skipped_compression_count_ = 0;  ///< Of the next files, after one that was incompressible.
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
