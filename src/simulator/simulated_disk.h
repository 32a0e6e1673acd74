// One simulated process's access to a Volume.
#pragma once

#include <vector>

#include "platform/disk.h"
#include "simulator/random.h"
#include "simulator/simulated_cpu.h"
#include "simulator/volume_reader.h"

namespace nudge {

/// Runs all queued operations as one batch with one sync. They reach the volume when the batch ends.
class SimulatedDisk final : public VolumeReader {
 public:
  SimulatedDisk(Timeline& timeline, const HardwareProfile& profile, SimulatedCpu& cpu, Volume& volume)
      : VolumeReader(volume), timeline_(timeline), profile_(profile), cpu_(cpu), volume_(volume) {}

  [[nodiscard]] Buffer read_blocking(const std::string& name, std::uint64_t offset, std::uint64_t size) override;
  void read(const std::string& name, std::uint64_t offset, std::uint64_t size, ReadCallback callback) override;
  void write(const std::string& name, std::uint64_t offset, BufferChain data, WriteCallback callback) override;
  void replace(const std::string& name, BufferChain data, WriteCallback callback) override;
  void create_exclusively(const std::string& name, BufferChain data, WriteCallback callback) override;
  void remove(const std::string& name, WriteCallback callback) override;
  [[nodiscard]] bool is_stalled() const override {
    return !batch_.empty() && timeline_.get_time() - batch_start_time_ > kDiskStallTimeout;
  }

  /// Applies a random prefix of the running batch, whose last write may be short, and drops the other operations.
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
  };

  void enqueue_operation(Operation operation);
  void start_batch();
  void finish_batch();
  [[nodiscard]] std::error_code intercept_read(const std::string& name, std::uint64_t offset) const;
  void finish_read(Operation& operation);
  std::error_code apply_mutation(Operation& operation);

  Timeline& timeline_;
  const HardwareProfile& profile_;
  SimulatedCpu& cpu_;
  Volume& volume_;
  std::vector<Operation> queued_;
  std::vector<Operation> batch_;
  Duration batch_start_time_{};
  bool is_busy_ = false;
};

}  // namespace nudge
