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
  Queue& queue = queues_[selector_.select_queue(operation.name)];
  if (&queue != &get_control_queue() && operation.kind != Kind::kRead && operation.offset == 0)
    operation.awaited_count = get_control_queue().enqueued_count;
  ++queue.enqueued_count;
  queue.waiting.push_back(std::move(operation));
  schedule_batch(queue);
}

bool SimulatedDisk::is_stalled() const {
  return std::ranges::any_of(queues_, [&](const Queue& queue) {
    return !queue.batch.empty() && timeline_.get_time() - queue.batch_start_time > kDiskStallTimeout;
  });
}

void SimulatedDisk::schedule_batch(Queue& queue) {
  if (!queue.waiting.empty() && !std::exchange(queue.is_busy, true))
    timeline_.schedule_at(timeline_.get_time(), [this, &queue] { start_batch(queue); });
}

void SimulatedDisk::start_batch(Queue& queue) {
  const auto end = std::ranges::find_if(queue.waiting, [&](const Operation& operation) {
    return operation.awaited_count > get_control_queue().finished_count;
  });
  queue.batch.assign(std::make_move_iterator(queue.waiting.begin()), std::make_move_iterator(end));
  queue.waiting.erase(queue.waiting.begin(), end);
  queue.is_busy = !queue.batch.empty();
  if (!queue.is_busy) return;
  queue.batch_start_time = timeline_.get_time();
  double size_bytes = 0;
  bool needs_sync = false;
  for (const Operation& operation : queue.batch) {
    needs_sync |= operation.kind != Kind::kRead;
    const auto file = volume_.files.find(operation.name);
    const std::uint64_t file_bytes = file == volume_.files.end() ? 0 : file->second.get_size_bytes();
    size_bytes += operation.kind == Kind::kRead ? std::min(operation.size_bytes, file_bytes) : operation.size_bytes;
  }
  const Duration thread_free_time =
      cpu_.charge_thread_time(queue.thread_index, (needs_sync ? profile_.sync_cpu_time : profile_.packet_cpu_time) +
                                                      from_seconds(size_bytes * profile_.disk_cpu_seconds_per_byte));
  const Duration transfer_time =
      scale_duration(from_seconds(size_bytes / profile_.disk_bytes_per_second), volume_.slowdown);
  Duration end_time = timeline_.get_time() + transfer_time;
  if (&queue != &get_control_queue())
    end_time = transfer_end_time_ = std::max(end_time, transfer_end_time_ + transfer_time);
  // On one core, the callbacks wait for that time instead.
  if (queue.thread_index != SimulatedCpu::kLoopThreadIndex) end_time = std::max(end_time, thread_free_time);
  end_time += scale_duration(needs_sync ? profile_.sync_latency : profile_.read_latency, volume_.slowdown);
  timeline_.schedule_at(end_time, [this, &queue] { finish_batch(queue); });
}

void SimulatedDisk::finish_batch(Queue& queue) {
  if (volume_.is_hung && !queue.batch.empty()) {
    timeline_.schedule_at(timeline_.get_time() + kHangPollInterval, [this, &queue] { finish_batch(queue); });
    return;
  }
  for (Operation& operation : queue.batch) {
    if (operation.kind == Kind::kRead) {
      finish_read(operation);
    } else if (const std::error_code error = apply_mutation(operation); operation.on_written) {
      cpu_.post_callback([callback = std::move(operation.on_written), error] { callback(error); });
    }
  }
  queue.finished_count += std::exchange(queue.batch, {}).size();
  start_batch(queue);
  for (Queue& other : queues_) schedule_batch(other);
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
  for (Queue& queue : queues_) abort_batch(queue, random, is_power_loss);
}

void SimulatedDisk::abort_batch(Queue& queue, SeededRandom& random, bool is_power_loss) {
  queue.batch.resize(random.draw_integer(0, queue.batch.size()));
  for (Operation& operation : queue.batch) {
    if (operation.kind == Kind::kRead) continue;
    if (operation.kind == Kind::kWrite && (is_power_loss || &operation == &queue.batch.back())) {
      if (is_power_loss && random.draw_boolean(0.25)) continue;
      if (random.draw_boolean(0.5)) operation.size_bytes = random.draw_integer(0, operation.size_bytes);
      const Buffer data = flatten_chain(operation.data).slice(0, operation.size_bytes);
      operation.data = {is_power_loss && random.draw_boolean(0.5) ? damage_range(data, random) : data};
    }
    apply_mutation(operation);
  }
  queue.batch.clear();
  queue.waiting.clear();
  queue.finished_count = queue.enqueued_count;
}

}  // namespace nudge
