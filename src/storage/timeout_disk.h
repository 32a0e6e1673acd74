// Turns a hang of a shared file system into errors.
#pragma once

#include <algorithm>
#include <map>
#include <optional>

#include "platform/clock.h"
#include "platform/disk.h"

namespace nudge {

/// Shortens a `timeout` that begins at `start_time`, so that it ends at `deadline`, but not to less than 5 s.
[[nodiscard]] inline Duration limit_timeout(Duration timeout, TimePoint start_time, std::optional<TimePoint> deadline) {
  return deadline ? std::min(timeout, std::max<Duration>(*deadline - start_time, std::chrono::seconds(5))) : timeout;
}

/// Once `disk` has finished no operation for `timeout`, the unfinished ones fail with std::errc::timed_out, although
/// they may still take effect. Until they have finished, new operations fail at once, and only removals are queued.
class TimeoutDisk final : public Disk {
 public:
  TimeoutDisk(Clock& clock, Disk& disk, Duration timeout)
      : clock_(clock), disk_(disk), timeout_(timeout), timer_(clock, [this] { expire_operations(); }) {}

  [[nodiscard]] std::vector<FileInfo> list_files() override { return disk_.list_files(); }
  [[nodiscard]] std::vector<FileInfo> list_matching_files(const NameFilter& is_selected) override {
    return disk_.list_matching_files(is_selected);
  }
  [[nodiscard]] std::vector<std::string> list_file_names() override { return disk_.list_file_names(); }
  [[nodiscard]] std::vector<std::string> list_directory_names() override { return disk_.list_directory_names(); }
  [[nodiscard]] Buffer read_blocking(const std::string& name, std::uint64_t offset, std::uint64_t size) override {
    return disk_.read_blocking(name, offset, size);
  }
  void read_entry_names(const std::string& subdirectory, const ReadCallback& callback) override;
  void read(const std::string& name, std::uint64_t offset, std::uint64_t size, ReadCallback callback) override;
  void write(const std::string& name, std::uint64_t offset, BufferChain data, WriteCallback callback) override;
  void replace(const std::string& name, BufferChain data, WriteCallback callback) override;
  void create_exclusively(const std::string& name, BufferChain data, WriteCallback callback) override;
  void remove(const std::string& name, WriteCallback callback) override;
  [[nodiscard]] std::uint64_t get_free_bytes() const override { return disk_.get_free_bytes(); }

  /// See limit_timeout. It also applies to the unfinished operations.
  void set_deadline(TimePoint deadline);
  /// Since the last progress, if an operation that has timed out is still unfinished.
  [[nodiscard]] std::optional<Duration> find_hang_time() const {
    return expired_count_ == 0 ? std::nullopt : std::optional(clock_.get_time() - hang_start_time_);
  }

 private:
  void update_timer();
  void reject_operation(WriteCallback callback);
  /// Returns the callback for `disk_`.
  [[nodiscard]] ReadCallback track_operation(ReadCallback callback);
  [[nodiscard]] WriteCallback track_write(WriteCallback callback);
  void expire_operations();

  Clock& clock_;
  Disk& disk_;
  Duration timeout_;
  TimePoint progress_time_;  ///< The start of the timeout.
  TimePoint hang_start_time_;
  std::optional<TimePoint> deadline_;
  std::map<std::uint64_t, ReadCallback> callbacks_;  ///< Of the unfinished operations, in call order.
  std::uint64_t operation_count_ = 0;
  std::size_t expired_count_ = 0;  ///< Operations that have timed out and are still unfinished.
  Timer timer_;
};

}  // namespace nudge
