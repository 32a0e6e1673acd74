// One simulated process's access to a Volume.
#pragma once

#include <vector>

#include "platform/disk_queue_selector.h"
#include "simulator/random.h"
#include "simulator/simulated_cpu.h"
#include "simulator/volume_reader.h"

namespace nudge {

/// Each queue has a thread, and runs all its operations as one batch with one sync. They reach the volume when the
/// batch ends. The segments' queues share the bandwidth, and the control queue overtakes them.
class SimulatedDisk final : public VolumeReader {
 public:
  /// See DiskQueueSelector for `worker_count`.
  SimulatedDisk(Timeline& timeline, const HardwareProfile& profile, SimulatedCpu& cpu, Volume& volume,
                std::size_t worker_count = 0)
      : VolumeReader(volume),
        timeline_(timeline),
        profile_(profile),
        cpu_(cpu),
        volume_(volume),
        selector_(worker_count),
        queues_(selector_.get_queue_count()) {
    for (Queue& queue : queues_) queue.thread_index = cpu.add_io_thread();
  }

  [[nodiscard]] Buffer read_blocking(const std::string& name, std::uint64_t offset, std::uint64_t size) override;
  void read(const std::string& name, std::uint64_t offset, std::uint64_t size, ReadCallback callback) override;
  void write(const std::string& name, std::uint64_t offset, BufferChain data, WriteCallback callback) override;
  void replace(const std::string& name, BufferChain data, WriteCallback callback) override;
  void create_exclusively(const std::string& name, BufferChain data, WriteCallback callback) override;
  void remove(const std::string& name, WriteCallback callback) override;
  [[nodiscard]] bool is_stalled() const override;

  /// Applies a random prefix of each running batch, whose last write may be short, and drops the other operations.
  /// With `is_power_loss` any write of the prefix may be missing, torn or partly garbage.
  void abort_operations(SeededRandom& random, bool is_power_loss);

 private:
  enum class Kind : std::uint8_t { kRead, kWrite, kReplace, kCreate, kRemove };
  struct Operation {
    Kind kind;
    std::string name;
    std::uint64_t offset = 0;
    std::uint64_t size_bytes = 0;
    BufferChain data;
    WriteCallback on_written;
    ReadCallback on_read;
    std::uint64_t awaited_count = 0;  ///< It starts once the control queue has finished this many operations.
  };
  struct Queue {
    std::vector<Operation> waiting;
    std::vector<Operation> batch;
    std::size_t thread_index = 0;
    Duration batch_start_time{};
    std::uint64_t enqueued_count = 0;
    std::uint64_t finished_count = 0;
    bool is_busy = false;
  };

  void enqueue_operation(Operation operation);
  void schedule_batch(Queue& queue);
  void start_batch(Queue& queue);
  void finish_batch(Queue& queue);
  void abort_batch(Queue& queue, SeededRandom& random, bool is_power_loss);
  [[nodiscard]] Queue& get_control_queue() { return queues_[DiskQueueSelector::kControlQueueIndex]; }
  [[nodiscard]] std::error_code intercept_read(const std::string& name, std::uint64_t offset) const;
  void finish_read(Operation& operation);
  std::error_code apply_mutation(Operation& operation);

  Timeline& timeline_;
  const HardwareProfile& profile_;
  SimulatedCpu& cpu_;
  Volume& volume_;
  DiskQueueSelector selector_;
  std::vector<Queue> queues_;
  Duration transfer_end_time_{};  ///< Of the segments' batches.
};

}  // namespace nudge
