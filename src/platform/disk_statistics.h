// The free space and the write speed of one directory, which all of its threads measure.
#pragma once

#include <atomic>
#include <filesystem>
#include <mutex>

#include "base/ids.h"

namespace nudge {

/// Bounds how long one write waits for the others that share its sync.
inline constexpr std::uint64_t kMaxDiskRoundBytes = 16 << 20;

/// Thread-safe. The getters never block.
class DiskStatistics {
 public:
  explicit DiskStatistics(std::filesystem::path directory) : directory_(std::move(directory)) {}

  /// The calling thread holds `spare_bytes` for reuse, and `counted_bytes` is its record of the previous call. Returns
  /// false if it must release them, because the disk is short of space.
  [[nodiscard]] bool measure_free_bytes(std::uint64_t spare_bytes, std::uint64_t& counted_bytes);
  /// The time in which several threads write counts once.
  void begin_write();
  void end_write(std::uint64_t size_bytes);

  [[nodiscard]] std::uint64_t get_free_bytes() const { return free_bytes_; }
  [[nodiscard]] double get_write_seconds_per_byte() const { return write_seconds_per_byte_; }

 private:
  std::filesystem::path directory_;
  /// The initial value stays for a file system that reports no size, such as ramfs. A write then reports a lack of
  /// space.
  std::atomic<std::uint64_t> free_bytes_ = std::uint64_t{1} << 60U;
  std::atomic<double> write_seconds_per_byte_ = 0;

  std::mutex mutex_;  ///< Held during a measurement, so that an older one never replaces a newer one.
  std::uint64_t spare_bytes_ = 0;
  std::size_t writing_thread_count_ = 0;
  TimePoint counted_time_;
  double recent_write_seconds_ = 0;
  double recent_write_bytes_ = 0;
};

}  // namespace nudge
