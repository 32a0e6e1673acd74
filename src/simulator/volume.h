// The durable contents and the condition of one simulated disk.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <string>
#include <system_error>

#include "base/buffer.h"

namespace nudge {

/// Shares the Buffers written to it, so replicas and snapshots take no extra memory. Holes read as zero.
class SimulatedFile {
 public:
  [[nodiscard]] std::uint64_t get_size_bytes() const;
  /// Returns fewer bytes at the end of the file.
  [[nodiscard]] Buffer read(std::uint64_t offset, std::uint64_t size_bytes) const;
  void write(std::uint64_t offset, const BufferChain& data);
  /// Inverts the byte at `offset`, which is below the file's size.
  void corrupt_byte(std::uint64_t offset);
  /// As a restore from a backup does, unlike the rollback of a snapshot. See Disk::is_copy.
  void mark_as_copy() { is_copy_ = true; }
  [[nodiscard]] bool is_copy() const { return is_copy_; }
  /// True for snapshots of one file. False if it was replaced, or removed and created again, between them.
  [[nodiscard]] bool has_same_inode(const SimulatedFile& other) const { return inode_ == other.inode_; }

 private:
  /// Makes `offset` the start of an extent if it lies inside one.
  void split_extent(std::uint64_t offset);

  std::map<std::uint64_t, Buffer> extents_;
  bool is_copy_ = false;
  std::shared_ptr<const void> inode_ = std::make_shared<char>();  ///< Only its address is used.
};

/// Copy `files` for a snapshot, assign it for a stale disk and clear it for an empty one.
struct Volume {
  std::map<std::string, SimulatedFile> files;
  std::uint64_t capacity_bytes = std::uint64_t{1} << 40U;  ///< A write beyond it fails with no_space_on_device.
  double slowdown = 1;                                     ///< Multiplies the duration of every operation.
  bool is_failing = false;                                 ///< Writes fail with io_error.
  bool is_hung = false;                                    ///< No operation completes.
  bool is_in_memory = false;  ///< Only what FileSystemInfo says. The files survive a loss of power.
  /// If set, is called for each read of a node, also a blocking one, and may fail it.
  std::function<std::error_code(const std::string& name, std::uint64_t offset)> intercept_read;
  /// If set, is called before each write or replacement takes effect. It may change `data`, or fail the operation.
  std::function<std::error_code(const std::string& name, std::uint64_t offset, BufferChain& data)> intercept_write;

  [[nodiscard]] std::uint64_t get_used_bytes() const;
  [[nodiscard]] std::uint64_t get_free_bytes() const;
};

}  // namespace nudge
