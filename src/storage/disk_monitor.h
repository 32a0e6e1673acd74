// Decides whether this node's disk works, hangs or has failed.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "platform/platform.h"

namespace nudge {

/// A disk has *failed* while it cannot write a probe file and read it back, unless it only lacks space.
class DiskMonitor {
 public:
  /// Gets an empty string, or why the disk cannot be written.
  using ProbeCallback = std::function<void(const std::string&)>;

  /// `on_change` is called when get_problem has changed.
  DiskMonitor(const Platform& platform, std::function<void()> on_change);

  /// True if Disk::is_stalled held at the last two polls. After a freeze of the process, it holds at one.
  [[nodiscard]] bool is_stalled() const { return is_stalled_; }
  /// Empty unless the disk is stalled or has failed.
  [[nodiscard]] std::string get_problem() const;

  /// Probes the disk if `error`, of an operation on it, suggests a failure.
  void report_error(std::error_code error);
  /// Concurrent calls share one probe. A stall ends the wait for it.
  void probe_disk(ProbeCallback callback);
  /// As Disk::read, but repeats the read until a resource shortage ends, and twice after a device error.
  void read_with_retries(const std::string& name, std::uint64_t offset, std::uint64_t size_bytes,
                         const Disk::ReadCallback& callback, int device_error_count = 0);
  /// The same for a caller that can use another copy: fails with std::errc::timed_out once the disk is stalled, or a
  /// resource shortage has lasted as long.
  void read_unless_stalled(const std::string& name, std::uint64_t offset, std::uint64_t size_bytes,
                           Disk::ReadCallback callback);

 private:
  [[nodiscard]] bool is_unresponsive() const;
  void poll_disk();
  void start_probe();
  void finish_probe(std::error_code error);
  void set_state(bool is_stalled, std::error_code failure);

  const Platform& platform_;
  std::function<void()> on_change_;
  bool was_stalled_at_last_poll_ = false;
  bool is_stalled_ = false;
  std::error_code failure_;
  std::optional<TimePoint> shortage_start_time_;  ///< Set while the probes fail with DiskErrorKind::kResourceShortage.
  bool is_probing_ = false;
  std::vector<ProbeCallback> probe_callbacks_;
  std::map<std::uint64_t, Disk::ReadCallback> read_callbacks_;  ///< Of read_unless_stalled, by request id.
  std::uint64_t last_request_id_ = 0;
  Timer poll_timer_;
};

}  // namespace nudge
