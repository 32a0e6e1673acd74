// Saves the simulator's memory: a large run's segment files would take several times that of its patches.
#pragma once

#include <map>
#include <stdexcept>
#include <string>

#include "platform/disk.h"

namespace nudge {

/// A node needs chunk data that was discarded. Not an Error, so that no node handles it.
class DiscardedDataError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

/// Keeps the headers and metadata of segment files, and replaces their chunk data by shared filler of the same size,
/// so writes cost the same. A read of a whole batch never finishes, which turns scrubbing off. A read of chunks throws
/// DiscardedDataError. Only for runs without faults.
class DiscardingDisk final : public Disk {
 public:
  explicit DiscardingDisk(Disk& inner) : inner_(inner) {}

  void read(const std::string& name, std::uint64_t offset, std::uint64_t size, ReadCallback callback) override;
  void write(const std::string& name, std::uint64_t offset, BufferChain data, WriteCallback callback) override;
  void remove(const std::string& name, WriteCallback callback) override;

  [[nodiscard]] std::vector<FileInfo> list_files() override { return inner_.list_files(); }
  [[nodiscard]] Buffer read_blocking(const std::string& name, std::uint64_t offset, std::uint64_t size) override;
  void replace(const std::string& name, BufferChain data, WriteCallback callback) override {
    inner_.replace(name, std::move(data), std::move(callback));
  }
  [[nodiscard]] std::uint64_t get_free_bytes() const override { return inner_.get_free_bytes(); }

 private:
  Disk& inner_;
  /// By file: the begin offset of each discarded range, by its end offset.
  std::map<std::string, std::map<std::uint64_t, std::uint64_t>> discarded_ranges_;
};

}  // namespace nudge
