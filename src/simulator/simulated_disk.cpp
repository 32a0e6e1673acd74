#include "simulator/simulated_disk.h"

#include <algorithm>
#include <utility>

namespace nudge {
namespace {

constexpr Duration kHangPollInterval = std::chrono::milliseconds(100);

/// Overwrites a random range of a copy of `data` with zeros or garbage.
Buffer damage_range(const Buffer& data, SeededRandom& random) {
  Buffer result = Buffer::copy_from(data.get_bytes());
  const std::uint64_t begin = random.draw_integer(0, data.size());
  const std::uint64_t size_bytes = random.draw_integer(0, data.size() - begin);
  const bool is_garbage = random.draw_boolean(0.5);
  for (std::byte& byte : result.get_mutable_bytes().subspan(begin, size_bytes)) {
    byte = static_cast<std::byte>(is_garbage ? random.draw_bits() : 0);
  }
  return result;
}

}  // namespace

std::error_code SimulatedDisk::intercept_read(const std::string& name, std::uint64_t offset) const {
  return volume_.intercept_read ? volume_.intercept_read(name, offset) : std::error_code();
}

Buffer SimulatedDisk::read_blocking(const std::string& name, std::uint64_t offset, std::uint64_t size) {
  if (const std::error_code error = intercept_read(name, offset))
    throw_error("cannot read {}: {}", name, error.message());
  return VolumeReader::read_blocking(name, offset, size);
}

void SimulatedDisk::read(const std::string& name, std::uint64_t offset, std::uint64_t size, ReadCallback callback) {
  enqueue_operation({Kind::kRead, name, offset, size, {}, {}, std::move(callback)});
}

void SimulatedDisk::write(const std::string& name, std::uint64_t offset, BufferChain data, WriteCallback callback) {
  const std::uint64_t size_bytes = get_size_bytes(data);
  enqueue_operation({Kind::kWrite, name, offset, size_bytes, std::move(data), std::move(callback)});
}

void SimulatedDisk::replace(const std::string& name, BufferChain data, WriteCallback callback) {
  const std::uint64_t size_bytes = get_size_bytes(data);
  enqueue_operation({Kind::kReplace, name, 0, size_bytes, std::move(data), std::move(callback)});
}

void SimulatedDisk::create_exclusively(const std::string& name, BufferChain data, WriteCallback callback) {
  const std::uint64_t size_bytes = get_size_bytes(data);
  enqueue_operation({Kind::kCreate, name, 0, size_bytes, std::move(data), std::move(callback)});
}

void SimulatedDisk::remove(const std::string& name, WriteCallback callback) {
  enqueue_operation({Kind::kRemove, name, 0, 0, {}, std::move(callback)});
}

void SimulatedDisk::enqueue_operation(Operation operation) {
  if (cpu_.is_halted()) return;
  queued_.push_back(std::move(operation));
  if (!std::exchange(is_busy_, true)) timeline_.schedule_at(timeline_.get_time(), [this] { start_batch(); });
}

void SimulatedDisk::start_batch() {
  is_busy_ = !queued_.empty();
  if (!is_busy_) return;
  batch_.swap(queued_);
  batch_start_time_ = timeline_.get_time();
  double size_bytes = 0;
  bool needs_sync = false;
  for (const Operation& operation : batch_) {
    needs_sync |= operation.kind != Kind::kRead;
    const auto file = volume_.files.find(operation.name);
    const std::uint64_t file_bytes = file == volume_.files.end() ? 0 : file->second.get_size_bytes();
    size_bytes += operation.kind == Kind::kRead ? std::min(operation.size_bytes, file_bytes) : operation.size_bytes;
  }
  cpu_.charge_loop_time((needs_sync ? profile_.sync_cpu_time : profile_.packet_cpu_time) +
                        from_seconds(size_bytes * profile_.disk_cpu_seconds_per_byte));
  const Duration duration = (needs_sync ? profile_.sync_latency : profile_.read_latency) +
                            from_seconds(size_bytes / profile_.disk_bytes_per_second);
  timeline_.schedule_at(timeline_.get_time() + scale_duration(duration, volume_.slowdown), [this] { finish_batch(); });
}

void SimulatedDisk::finish_batch() {
  if (volume_.is_hung && !batch_.empty()) {
    timeline_.schedule_at(timeline_.get_time() + kHangPollInterval, [this] { finish_batch(); });
    return;
  }
  for (Operation& operation : batch_) {
    if (operation.kind == Kind::kRead) {
      finish_read(operation);
    } else if (const std::error_code error = apply_mutation(operation); operation.on_written) {
      cpu_.post_callback([callback = std::move(operation.on_written), error] { callback(error); });
    }
  }
  batch_.clear();
  start_batch();
}

void SimulatedDisk::finish_read(Operation& operation) {
  const auto file = volume_.files.find(operation.name);
  std::error_code error = intercept_read(operation.name, operation.offset);
  if (!error && file == volume_.files.end()) error = std::make_error_code(std::errc::no_such_file_or_directory);
  cpu_.post_callback(
      [callback = std::move(operation.on_read), error,
       data = error ? Buffer() : file->second.read(operation.offset, operation.size_bytes)] { callback(error, data); });
}

std::error_code SimulatedDisk::apply_mutation(Operation& operation) {
  if (volume_.is_failing) return std::make_error_code(std::errc::io_error);
  if (operation.kind == Kind::kRemove) {
    volume_.files.erase(operation.name);
    return {};
  }
  if (volume_.intercept_write) {
    if (const auto error = volume_.intercept_write(operation.name, operation.offset, operation.data)) return error;
  }
  const std::uint64_t free_bytes = volume_.get_free_bytes();
  if (operation.kind == Kind::kCreate && volume_.files.contains(operation.name))
    return std::make_error_code(std::errc::file_exists);
  if (operation.kind != Kind::kWrite) {
    if (operation.size_bytes > free_bytes) return std::make_error_code(std::errc::no_space_on_device);
    volume_.files.erase(operation.name);
  }
  SimulatedFile& file = volume_.files[operation.name];
  const std::uint64_t max_end_offset = file.get_size_bytes() + free_bytes;
  if (operation.offset + operation.size_bytes <= max_end_offset) {
    file.write(operation.offset, operation.data);
    return {};
  }
  if (operation.offset < max_end_offset) {
    file.write(operation.offset, {flatten_chain(operation.data).slice(0, max_end_offset - operation.offset)});
  }
  return std::make_error_code(std::errc::no_space_on_device);
}

void SimulatedDisk::abort_operations(SeededRandom& random, bool is_power_loss) {
  batch_.resize(random.draw_integer(0, batch_.size()));
  for (Operation& operation : batch_) {
    if (operation.kind == Kind::kRead) continue;
    if (operation.kind == Kind::kWrite && (is_power_loss || &operation == &batch_.back())) {
      if (is_power_loss && random.draw_boolean(0.25)) continue;
      if (random.draw_boolean(0.5)) operation.size_bytes = random.draw_integer(0, operation.size_bytes);
      const Buffer data = flatten_chain(operation.data).slice(0, operation.size_bytes);
      operation.data = {is_power_loss && random.draw_boolean(0.5) ? damage_range(data, random) : data};
    }
    apply_mutation(operation);
  }
  batch_.clear();
  queued_.clear();
}

}  // namespace nudge
