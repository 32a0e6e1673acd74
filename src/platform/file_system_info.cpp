#include "platform/file_system_info.h"

#include <fmt/format.h>
#include <linux/magic.h>
#include <sys/stat.h>
#include <sys/vfs.h>

#include <algorithm>
#include <array>
#include <fstream>

#include "base/hash.h"

namespace nudge {
namespace {

// The kernel headers of RHEL 8 lack these three.
constexpr std::uint32_t kCifsMagic = 0xFF534D42;
constexpr std::uint32_t kSmb2Magic = 0xFE534D42;
constexpr std::uint32_t kCephMagic = 0x00C36400;

// <linux/magic.h> lacks the file systems that are maintained outside the kernel.
constexpr std::uint32_t kLustreMagic = 0x0BD00BD0;
constexpr std::uint32_t kGpfsMagic = 0x47504653;
constexpr std::uint32_t kBeegfsMagic = 0x19830326;
constexpr std::uint32_t kPanfsMagic = 0xAAD7AAEA;
constexpr auto kNetworkFileSystemTypes =
    std::to_array<std::uint32_t>({NFS_SUPER_MAGIC, kCifsMagic, kSmb2Magic, kCephMagic, AFS_SUPER_MAGIC,
                                  OCFS2_SUPER_MAGIC, kLustreMagic, kGpfsMagic, kBeegfsMagic, kPanfsMagic});

}  // namespace

FileSystemInfo identify_file_system(const std::filesystem::path& directory) {
  struct statfs file_system {};
  struct stat file {};
  if (::statfs(directory.c_str(), &file_system) != 0 || ::stat(directory.c_str(), &file) != 0) return {};
  const auto type = static_cast<std::uint32_t>(file_system.f_type);
  // Clients see no common id of a network file system, so all of one type count as one.
  std::string identity = std::to_string(type);
  if (std::ranges::count(kNetworkFileSystemTypes, type) == 0) {
    std::string boot_id;
    if (!(std::ifstream("/proc/sys/kernel/random/boot_id") >> boot_id)) return {};
    identity = fmt::format("{} {}", boot_id, file.st_dev);
  }
  return {hash_bytes(std::as_bytes(std::span(identity))).low, type == TMPFS_MAGIC || type == RAMFS_MAGIC};
}

}  // namespace nudge
