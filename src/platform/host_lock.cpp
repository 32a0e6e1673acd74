#include "platform/host_lock.h"

#include <fmt/format.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/un.h>

namespace nudge {
namespace {

/// Calls bind or connect on a new socket, with an abstract address that names the inode of `path`. The kernel frees
/// such an address when its process ends. Nothing reads from the socket.
FileHandle open_lock_socket(const std::filesystem::path& path, int (*operation)(int, const sockaddr*, socklen_t)) {
  struct stat status {};
  check_system_call(::stat(path.c_str(), &status));
  sockaddr_un address{.sun_family = AF_UNIX};
  fmt::format_to(&address.sun_path[1], "nudge-lock-{:x}-{:x}", status.st_dev, status.st_ino);
  FileHandle socket(static_cast<int>(check_system_call(::socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0))));
  if (operation(socket.get_descriptor(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)) != 0) {
    throw std::system_error(errno == EADDRINUSE ? EWOULDBLOCK : errno, std::generic_category());
  }
  return socket;
}

}  // namespace

bool is_locking_unsupported(int error_number) {
  return error_number == ENOSYS || error_number == EOPNOTSUPP || error_number == ENOLCK;
}

FileHandle acquire_host_lock(const std::filesystem::path& path) { return open_lock_socket(path, ::bind); }

bool is_host_lock_held(const std::filesystem::path& path) {
  return !capture_error([&] { static_cast<void>(open_lock_socket(path, ::connect)); });
}

}  // namespace nudge
