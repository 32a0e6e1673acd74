#include "importing/source_file.h"

#include <fcntl.h>
#include <unistd.h>

#include <tuple>

#include "base/check.h"
#include "base/hash.h"

namespace nudge::mesh {

SourceFile::SourceFile(std::filesystem::path path)
    : path_(std::move(path)), descriptor_(open(path_.c_str(), O_RDONLY | O_CLOEXEC | O_NONBLOCK)) {
  if (descriptor_ < 0) throw_error("cannot open {}: {}", path_.string(), std::generic_category().message(errno));
  if (fstat(descriptor_, &status_) == 0 && S_ISREG(status_.st_mode)) return;
  close(descriptor_);
  throw_error("{} is not a regular file", path_.string());
}

SourceFile::~SourceFile() { close(descriptor_); }

void SourceFile::check_size(std::uint64_t end_offset) const {
  if (end_offset <= get_size_bytes()) return;
  throw_error("{} is truncated: it has {} bytes, and needs at least {}", path_.string(), get_size_bytes(), end_offset);
}

void SourceFile::check_is_unchanged() const {
  const auto get_version = [](const struct stat& status) {
    return std::tuple(status.st_ino, status.st_size, status.st_mtim.tv_sec, status.st_mtim.tv_nsec);
  };
  if (get_version(SourceFile(path_).status_) != get_version(status_))
    throw_error("{} has changed since this node first read it", path_.string());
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

std::string hash_text(std::string_view text) { return format_hex(hash_bytes(as_bytes(std::span(text)))); }

}  // namespace nudge::mesh
