#include "storage/disk_monitor.h"

#include <fmt/format.h>

#include <algorithm>

#include "platform/aligned_buffer.h"

namespace nudge {
namespace {

constexpr Duration kDiskPollInterval = std::chrono::seconds(1);
constexpr Duration kShortageRetryInterval = std::chrono::milliseconds(250);
constexpr int kMaxDeviceErrorRetryCount = 2;
constexpr const char* kProbeFileName = "write-probe";

}  // namespace

DiskMonitor::DiskMonitor(const Platform& platform, std::function<void()> on_change)
    : platform_(platform), on_change_(std::move(on_change)), poll_timer_(platform.clock, [this] { poll_disk(); }) {
  poll_timer_.start(kDiskPollInterval);
}

std::string DiskMonitor::get_problem() const {
  if (is_stalled_) return describe_disk_stall();
  return failure_ ? failure_.message() : "";
}

void DiskMonitor::poll_disk() {
  poll_timer_.start(kDiskPollInterval);
  const bool is_stalled = platform_.disk.is_stalled();
  set_state(std::exchange(was_stalled_at_last_poll_, is_stalled) && is_stalled, failure_);
  if (failure_ || shortage_start_time_) start_probe();
}

void DiskMonitor::report_error(std::error_code error) {
  const DiskErrorKind kind = classify_disk_error(error);
  if (kind != DiskErrorKind::kNone && kind != DiskErrorKind::kNoSpace && !failure_ && !shortage_start_time_)
    start_probe();
}

void DiskMonitor::probe_disk(ProbeCallback callback) {
  if (is_stalled_) return callback(get_problem());
  probe_callbacks_.push_back(std::move(callback));
  start_probe();
}

void DiskMonitor::start_probe() {
  if (std::exchange(is_probing_, true)) return;
  // A whole block bypasses the page cache.
  Buffer block = Buffer::allocate(kDiskBlockBytes);
  std::ranges::fill(block.get_mutable_bytes(), std::byte{1});
  platform_.disk.replace(kProbeFileName, {block}, [this](std::error_code write_error) {
    if (write_error) return finish_probe(write_error);
    platform_.disk.read(kProbeFileName, 0, kDiskBlockBytes,
                        [this](std::error_code read_error, const Buffer&) { finish_probe(read_error); });
  });
}

void DiskMonitor::finish_probe(std::error_code error) {
  is_probing_ = false;
  const TimePoint now = platform_.clock.get_time();
  const DiskErrorKind kind = classify_disk_error(error);
  if (kind == DiskErrorKind::kResourceShortage) {
    shortage_start_time_ = shortage_start_time_.value_or(now);
    if (now - *shortage_start_time_ >= kDiskStallTimeout) set_state(is_stalled_, error);
  } else {
    shortage_start_time_.reset();
    set_state(is_stalled_, kind == DiskErrorKind::kNoSpace ? std::error_code() : error);
  }
  for (const ProbeCallback& callback : std::exchange(probe_callbacks_, {})) callback(error ? error.message() : "");
}

void DiskMonitor::set_state(bool is_stalled, std::error_code failure) {
  const std::string previous_problem = get_problem();
  is_stalled_ = is_stalled;
  failure_ = failure;
  const std::string problem = get_problem();
  if (problem == previous_problem) return;
  platform_.process.log(LogLevel::kWarning,
                        problem.empty() ? "the disk works again"
                                        : fmt::format("the copies on this node's disk do not count: {}", problem));
  on_change_();
  if (!is_unresponsive()) return;
  for (const ProbeCallback& callback : std::exchange(probe_callbacks_, {})) callback(problem);
  for (const auto& [id, callback] : std::exchange(read_callbacks_, {}))
    callback(std::make_error_code(std::errc::timed_out), {});
}

bool DiskMonitor::is_unresponsive() const {
  return is_stalled_ || classify_disk_error(failure_) == DiskErrorKind::kResourceShortage;
}

void DiskMonitor::read_unless_stalled(const std::string& name, std::uint64_t offset, std::uint64_t size_bytes,
                                      Disk::ReadCallback callback) {
  if (is_unresponsive()) {
    platform_.clock.start_timer({}, [callback] { callback(std::make_error_code(std::errc::timed_out), {}); });
    return;
  }
  read_callbacks_.emplace(++last_request_id_, std::move(callback));
  read_with_retries(name, offset, size_bytes, [this, id = last_request_id_](std::error_code error, Buffer bytes) {
    if (const auto entry = read_callbacks_.extract(id)) entry.mapped()(error, std::move(bytes));
  });
}

void DiskMonitor::read_with_retries(const std::string& name, std::uint64_t offset, std::uint64_t size_bytes,
                                    const Disk::ReadCallback& callback, int device_error_count) {
  platform_.disk.read(name, offset, size_bytes, [=, this](std::error_code error, Buffer bytes) {
    const DiskErrorKind kind = classify_disk_error(error);
    // Retention may have deleted a missing file.
    if (kind != DiskErrorKind::kMissingFile) report_error(error);
    if (kind == DiskErrorKind::kResourceShortage) {
      platform_.clock.start_timer(kShortageRetryInterval, [=, this] {
        read_with_retries(name, offset, size_bytes, callback, device_error_count);
      });
    } else if (kind == DiskErrorKind::kDevice && device_error_count < kMaxDeviceErrorRetryCount) {
      read_with_retries(name, offset, size_bytes, callback, device_error_count + 1);
    } else {
      callback(error, std::move(bytes));
    }
  });
}

}  // namespace nudge
