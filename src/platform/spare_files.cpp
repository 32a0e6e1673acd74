#include "platform/spare_files.h"

#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <cstdio>

#include "platform/disk.h"

namespace nudge {

bool SpareFiles::add_file(const std::filesystem::path& path) {
  struct stat status {};
  if (::lstat(path.c_str(), &status) != 0 || !S_ISREG(status.st_mode) || status.st_nlink > 1) return false;
  const std::filesystem::path spare_path = std::filesystem::path(path).concat(kScratchExtension);
  if (std::rename(path.c_str(), spare_path.c_str()) != 0) return false;
  files_.push_back({spare_path, static_cast<std::uint64_t>(status.st_size), std::chrono::steady_clock::now()});
  return true;
}

bool SpareFiles::take_file(const std::filesystem::path& path) {
  const auto found = std::ranges::find_if(
      files_, [&](const SpareFile& file) { return file.path.stem().extension() == path.extension(); });
  if (found == files_.end() || std::rename(found->path.c_str(), path.c_str()) != 0) return false;
  files_.erase(found);
  return true;
}

void SpareFiles::delete_files_before(TimePoint time) {
  // After an error, the next call tries again.
  std::erase_if(files_, [time](const SpareFile& file) {
    return file.addition_time < time && (::unlink(file.path.c_str()) == 0 || errno == ENOENT);
  });
}

std::uint64_t SpareFiles::get_size_bytes() const {
  std::uint64_t size_bytes = 0;
  for (const SpareFile& file : files_) size_bytes += file.size_bytes;
  return size_bytes;
}

}  // namespace nudge
