#include "storage/timeout_disk.h"

namespace nudge {
namespace {

std::error_code get_timeout_error() { return std::make_error_code(std::errc::timed_out); }

}  // namespace

void TimeoutDisk::read_entry_names(const std::string& subdirectory, const ReadCallback& callback) {
  if (expired_count_ > 0) return reject_operation([callback](std::error_code error) { callback(error, {}); });
  disk_.read_entry_names(subdirectory, track_operation(callback));
}

void TimeoutDisk::read(const std::string& name, std::uint64_t offset, std::uint64_t size, ReadCallback callback) {
  if (expired_count_ > 0) return reject_operation([callback](std::error_code error) { callback(error, {}); });
  disk_.read(name, offset, size, track_operation(std::move(callback)));
}

void TimeoutDisk::write(const std::string& name, std::uint64_t offset, BufferChain data, WriteCallback callback) {
  if (expired_count_ > 0) return reject_operation(std::move(callback));
  disk_.write(name, offset, std::move(data), track_write(std::move(callback)));
}

void TimeoutDisk::replace(const std::string& name, BufferChain data, WriteCallback callback) {
  if (expired_count_ > 0) return reject_operation(std::move(callback));
  disk_.replace(name, std::move(data), track_write(std::move(callback)));
}

void TimeoutDisk::create_exclusively(const std::string& name, BufferChain data, WriteCallback callback) {
  if (expired_count_ > 0) return reject_operation(std::move(callback));
  disk_.create_exclusively(name, std::move(data), track_write(std::move(callback)));
}

void TimeoutDisk::remove(const std::string& name, WriteCallback callback) {
  disk_.remove(name, track_write(std::move(callback)));
}

void TimeoutDisk::set_deadline(TimePoint deadline) {
  deadline_ = deadline;
  update_timer();
}

void TimeoutDisk::update_timer() {
  if (callbacks_.empty()) return timer_.cancel();
  const TimePoint expiry_time = progress_time_ + limit_timeout(timeout_, progress_time_, deadline_);
  timer_.start(std::max<Duration>(expiry_time - clock_.get_time(), Duration::zero()));
}

void TimeoutDisk::reject_operation(WriteCallback callback) {
  clock_.start_timer({}, [callback = std::move(callback)] { callback(get_timeout_error()); });
}

Disk::ReadCallback TimeoutDisk::track_operation(ReadCallback callback) {
  callbacks_.emplace(++operation_count_, std::move(callback));
  if (callbacks_.size() == 1) {
    progress_time_ = clock_.get_time();
    update_timer();
  }
  return [this, id = operation_count_](std::error_code error, Buffer bytes) {
    const auto entry = callbacks_.extract(id);
    progress_time_ = clock_.get_time();
    update_timer();
    if (entry) return entry.mapped()(error, std::move(bytes));
    --expired_count_;
  };
}

Disk::WriteCallback TimeoutDisk::track_write(WriteCallback callback) {
  const ReadCallback tracked =
      track_operation([callback = std::move(callback)](std::error_code error, const Buffer&) { callback(error); });
  return [tracked](std::error_code error) { tracked(error, {}); };
}

void TimeoutDisk::expire_operations() {
  if (expired_count_ == 0) hang_start_time_ = progress_time_;
  expired_count_ += callbacks_.size();
  for (const auto& [id, callback] : std::exchange(callbacks_, {})) callback(get_timeout_error(), {});
}

}  // namespace nudge
