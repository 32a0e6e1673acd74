// One simulated process's access to the archive, through its machine's mount.
#pragma once

#include "simulator/machine.h"
#include "simulator/simulated_disk.h"

namespace nudge {

/// An operation goes to the volume that is mounted when it is called.
class SimulatedArchiveMount final : public Disk {
 public:
  /// `state` is the machine's, and `mount_point` is what the machine sees while the archive is unmounted.
  SimulatedArchiveMount(Timeline& timeline, const HardwareProfile& profile, SimulatedCpu& cpu, const MountState& state,
                        Volume& archive, Volume& mount_point)
      : cpu_(cpu),
        state_(state),
        archive_(timeline, profile, cpu, archive),
        mount_point_(timeline, profile, cpu, mount_point) {}

  [[nodiscard]] std::vector<FileInfo> list_files() override { return select_disk().list_files(); }
  [[nodiscard]] Buffer read_blocking(const std::string& name, std::uint64_t offset, std::uint64_t size) override {
    return select_disk().read_blocking(name, offset, size);
  }
  void read(const std::string& name, std::uint64_t offset, std::uint64_t size, ReadCallback callback) override {
    if (size > 0 || offset == 0) return select_disk().read(name, offset, size, std::move(callback));
    select_disk().read(name, offset - 1, 1, [callback](std::error_code error, const Buffer& bytes) {
      callback(!error && bytes.empty() ? std::make_error_code(std::errc::invalid_seek) : error, {});
    });
  }
  void write(const std::string& name, std::uint64_t offset, BufferChain data, WriteCallback callback) override {
    if (!reject_if_read_only(callback)) select_disk().write(name, offset, std::move(data), std::move(callback));
  }
  void replace(const std::string& name, BufferChain data, WriteCallback callback) override {
    if (!reject_if_read_only(callback)) select_disk().replace(name, std::move(data), std::move(callback));
  }
  void create_exclusively(const std::string& name, BufferChain data, WriteCallback callback) override {
    if (!reject_if_read_only(callback)) select_disk().create_exclusively(name, std::move(data), std::move(callback));
  }
  void remove(const std::string& name, WriteCallback callback) override {
    if (!reject_if_read_only(callback)) select_disk().remove(name, std::move(callback));
  }
  [[nodiscard]] std::uint64_t get_free_bytes() const override { return archive_.get_free_bytes(); }

  void abort_operations(SeededRandom& random, bool is_power_loss) {
    archive_.abort_operations(random, is_power_loss);
    // A copy, so that a seed's other faults do not depend on the mount point.
    SeededRandom mount_point_random = random;
    mount_point_.abort_operations(mount_point_random, is_power_loss);
  }

 private:
  [[nodiscard]] SimulatedDisk& select_disk() { return state_ == MountState::kUnmounted ? mount_point_ : archive_; }
  bool reject_if_read_only(const WriteCallback& callback) {
    if (state_ != MountState::kReadOnly) return false;
    cpu_.post_callback([callback] { callback(std::make_error_code(std::errc::read_only_file_system)); });
    return true;
  }

  SimulatedCpu& cpu_;
  const MountState& state_;
  SimulatedDisk archive_;
  SimulatedDisk mount_point_;
};

}  // namespace nudge
