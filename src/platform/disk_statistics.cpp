#include "platform/disk_statistics.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace nudge {
namespace {

/// Spare files must not fill a disk, which other nodes may share.
constexpr std::uint64_t kMinFreeBytesPerSpareByte = 16;
/// The weight of a round in the measured write time falls by the factor e while this much more is written.
constexpr double kWriteTimeDecayBytes = 64 << 20;

}  // namespace

bool DiskStatistics::measure_free_bytes(std::uint64_t spare_bytes, std::uint64_t& counted_bytes) {
  const std::lock_guard guard(mutex_);
  std::error_code error;
  const std::filesystem::space_info space = std::filesystem::space(directory_, error);
  // After an error the next write reports the real cause, which is not a full disk.
  if (error || space.capacity == 0) return true;
  spare_bytes_ -= std::exchange(counted_bytes, 0);
  const bool has_room =
      space.available >= kMinFreeBytesPerSpareByte * (spare_bytes_ + spare_bytes + kMaxDiskRoundBytes);
  // The other threads release theirs only after their next round.
  free_bytes_ = space.available + spare_bytes + (has_room ? spare_bytes_ : 0);
  if (has_room) spare_bytes_ += counted_bytes = spare_bytes;
  return has_room;
}

void DiskStatistics::begin_write() {
  const std::lock_guard guard(mutex_);
  if (writing_thread_count_++ == 0) counted_time_ = std::chrono::steady_clock::now();
}

void DiskStatistics::end_write(std::uint64_t size_bytes) {
  const std::lock_guard guard(mutex_);
  --writing_thread_count_;
  const TimePoint now = std::chrono::steady_clock::now();
  const double decay = std::exp(-static_cast<double>(size_bytes) / kWriteTimeDecayBytes);
  recent_write_seconds_ = decay * recent_write_seconds_ + to_seconds(now - std::exchange(counted_time_, now));
  recent_write_bytes_ = decay * recent_write_bytes_ + static_cast<double>(size_bytes);
  // The time of the first few small writes is all latency.
  write_seconds_per_byte_ = recent_write_seconds_ / std::max<double>(recent_write_bytes_, kMaxDiskRoundBytes);
}

}  // namespace nudge
