#include "importing/source_file.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include "base/check.h"
#include "base/hash.h"

namespace nudge::mesh {

SourceFile::SourceFile(std::filesystem::path path)
    : path_(std::move(path)), descriptor_(open(path_.c_str(), O_RDONLY | O_CLOEXEC | O_NONBLOCK)) {
  if (descriptor_ < 0) throw_error("cannot open {}: {}", path_.string(), std::generic_category().message(errno));
  if (struct stat status{}; fstat(descriptor_, &status) == 0 && S_ISREG(status.st_mode)) {
    version_ = {status.st_ino, static_cast<std::uint64_t>(status.st_size),
                status.st_mtim.tv_sec * std::nano::den + status.st_mtim.tv_nsec};
    change_time_ns_ = status.st_ctim.tv_sec * std::nano::den + status.st_ctim.tv_nsec;
    return;
  }
  close(descriptor_);
  throw_error("{} is not a regular file", path_.string());
}

SourceFile::~SourceFile() { close(descriptor_); }

bool SourceFile::has_exclusive_lock() const {
  if (flock(descriptor_, LOCK_SH | LOCK_NB) != 0) return errno == EWOULDBLOCK;
  flock(descriptor_, LOCK_UN);
  return false;
}

void SourceFile::check_size(std::uint64_t end_offset) const {
  if (end_offset <= get_size_bytes()) return;
  throw_error("{} is truncated: it has {} bytes, and needs at least {}", path_.string(), get_size_bytes(), end_offset);
}

void SourceFile::read_bytes(std::uint64_t offset, MutableBytes bytes) const {
  check_size(offset + bytes.size());
  while (!bytes.empty()) {
    const ssize_t size_bytes = pread(descriptor_, bytes.data(), bytes.size(), static_cast<off_t>(offset));
    if (size_bytes < 0 && errno == EINTR) continue;
    if (size_bytes <= 0) {
      throw_error("cannot read {} at byte {}: {}", path_.string(), offset,
                  size_bytes == 0 ? "it is truncated" : std::generic_category().message(errno));
    }
    offset += size_bytes;
    bytes = bytes.subspan(size_bytes);
  }
}

std::string SourceFile::read_text(std::uint64_t offset, std::uint64_t max_size_bytes) const {
  check_size(offset);
  std::string text(std::min(max_size_bytes, get_size_bytes() - offset), '\0');
  read_bytes(offset, as_writable_bytes(std::span(text)));
  return text;
}

void check_file_version(const std::filesystem::path& path, const FileVersion& version) {
  if (SourceFile(path).get_version() != version)
    throw_error("{} has changed since this node first read it", path.string());
}

std::string fingerprint_files(const std::map<std::filesystem::path, FileVersion>& files) {
  constexpr std::uint64_t kMaxHashedBytes = 256 << 20;
  constexpr std::uint64_t kBlockBytes = 1 << 20;
  constexpr std::uint64_t kSampleCount = 16;
  constexpr std::uint64_t kSampleBytes = 16 << 10;
  std::uint64_t total_bytes = 0;
  for (const auto& [path, version] : files) total_bytes += version.size_bytes;
  const bool is_sampled = total_bytes > kMaxHashedBytes;
  const std::uint64_t stride_bytes = is_sampled ? total_bytes / kSampleCount : kBlockBytes;
  std::string text;
  for (const auto& [path, version] : files) {
    const SourceFile file(path);
    text += fmt::format(" {} ", version.size_bytes);
    if (is_sampled) text += fmt::format("{} {} ", version.inode, file.get_change_time_ns());
    for (std::uint64_t offset = 0; offset < version.size_bytes; offset += stride_bytes)
      text += hash_text(file.read_text(offset, is_sampled ? kSampleBytes : kBlockBytes));
    check_file_version(path, version);
  }
  return hash_text(text) +
         (is_sampled ? " (over 256 MiB, all nodes must read the same file, with an unchanged inode and ctime)" : "");
}

std::string hash_text(std::string_view text) { return format_hex(hash_bytes(as_bytes(std::span(text)))); }

}  // namespace nudge::mesh
