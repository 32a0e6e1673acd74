#include "platform/file_origin.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/xattr.h>
#include <unistd.h>

#include <cerrno>
#include <cstdint>
#include <optional>

#include "base/hash.h"

namespace nudge {
namespace {

constexpr const char* kBirthTimeAttribute = "user.nudge.birth_time";
constexpr const char* kSupersededAttribute = "user.nudge.superseded";

/// After a failed query of `path`. Returns if errno says that the file, the attribute or the system call is absent.
void check_query_error(const std::filesystem::path& path) {
  const std::error_code error(errno, std::generic_category());
  // Some container runtimes refuse statx with EPERM.
  if (proves_absence(error) || errno == ENODATA || errno == ENOTSUP || errno == ENOSYS || errno == EPERM) return;
  throw_error("cannot read the metadata of {}: {}", path.string(), error.message());
}

/// Sets errno if it returns nothing.
std::optional<std::int64_t> query_birth_time_ns(int descriptor, const char* path) {
  struct statx status {};
  if (::statx(descriptor, path, AT_EMPTY_PATH, STATX_BTIME, &status) != 0) return std::nullopt;
  if ((status.stx_mask & STATX_BTIME) != 0) return status.stx_btime.tv_sec * 1'000'000'000 + status.stx_btime.tv_nsec;
  errno = ENOTSUP;
  return std::nullopt;
}

std::optional<std::int64_t> read_birth_time_ns(const std::filesystem::path& path) {
  const std::optional<std::int64_t> time_ns = query_birth_time_ns(AT_FDCWD, path.c_str());
  if (!time_ns) check_query_error(path);
  return time_ns;
}

}  // namespace

void mark_file_as_original(int descriptor) {
  if (const std::optional<std::int64_t> time_ns = query_birth_time_ns(descriptor, ""))
    ::fsetxattr(descriptor, kBirthTimeAttribute, &*time_ns, sizeof *time_ns, 0);
}

void mark_file_as_superseded(int descriptor) {
  if (::fsetxattr(descriptor, kSupersededAttribute, "1", 1, 0) == 0) ::fsync(descriptor);
}

bool is_copied_file(const std::filesystem::path& path) {
  const std::optional<std::int64_t> time_ns = read_birth_time_ns(path);
  if (!time_ns) return false;
  std::int64_t marked_time_ns = 0;
  if (::getxattr(path.c_str(), kBirthTimeAttribute, &marked_time_ns, sizeof marked_time_ns) < 0) {
    check_query_error(path);
    return errno != ENOTSUP;
  }
  return marked_time_ns != *time_ns;
}

std::optional<FileMetadata> read_file_metadata(const std::filesystem::path& path) {
  struct stat status {};
  if (::stat(path.c_str(), &status) != 0) {
    check_query_error(path);
    return std::nullopt;
  }
  const ssize_t attribute_bytes = ::getxattr(path.c_str(), kSupersededAttribute, nullptr, 0);
  if (attribute_bytes < 0) check_query_error(path);
  const auto to_nanoseconds = [](const timespec& time) { return time.tv_sec * 1'000'000'000 + time.tv_nsec; };
  const std::int64_t creation_time_ns = read_birth_time_ns(path).value_or(to_nanoseconds(status.st_ctim));
  return FileMetadata{status.st_ino,
                      mix_bits(creation_time_ns) ^ static_cast<std::uint64_t>(to_nanoseconds(status.st_mtim)),
                      attribute_bytes > 0};
}

}  // namespace nudge
