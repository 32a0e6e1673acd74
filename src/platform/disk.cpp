#include "platform/disk.h"

#include <fmt/format.h>

#include <cerrno>
#include <set>

namespace nudge {

std::string describe_disk_stall() {
  return fmt::format("the disk has completed no operation for {} s", kDiskStallTimeout.count());
}

DiskErrorKind classify_disk_error(std::error_code error) {
  switch (error.value()) {
    case 0:
      return DiskErrorKind::kNone;
    case EMFILE:
    case ENFILE:
    case ENOMEM:
    case ENOBUFS:
    case EAGAIN:
      return DiskErrorKind::kResourceShortage;
    case ENOSPC:
    case EDQUOT:
    case EFBIG:
      return DiskErrorKind::kNoSpace;
    case ENOENT:
      return DiskErrorKind::kMissingFile;
    default:
      return DiskErrorKind::kDevice;
  }
}

bool proves_absence(std::error_code error) {
  return error == std::errc::no_such_file_or_directory || error == std::errc::not_a_directory ||
         error == std::errc::is_a_directory || error == std::errc::too_many_symbolic_link_levels ||
         error == std::errc::filename_too_long;
}

std::vector<FileInfo> Disk::list_matching_files(const NameFilter& is_selected) {
  std::vector<FileInfo> files = list_files();
  std::erase_if(files, [&](const FileInfo& file) { return !is_selected(file.name); });
  return files;
}

std::vector<std::string> Disk::list_file_names() {
  std::vector<std::string> names;
  for (FileInfo& file : list_files()) names.push_back(std::move(file.name));
  return names;
}

std::vector<std::string> Disk::list_directory_names() {
  std::set<std::string> names;
  for (const std::string& name : list_file_names()) {
    if (const std::size_t end = name.find('/'); end != std::string::npos) names.insert(name.substr(0, end));
  }
  return {names.begin(), names.end()};
}

std::optional<Buffer> Disk::read_if_present(const std::string& name, std::uint64_t offset, std::uint64_t size) {
  try {
    return read_blocking(name, offset, size);
  } catch (const MissingFileError&) {
    return std::nullopt;
  }
}

void Disk::read_entry_names(const std::string& subdirectory, const ReadCallback& callback) {
  const std::string prefix = subdirectory.empty() ? "" : subdirectory + "/";
  std::string names;
  try {
    for (const FileInfo& file : list_files()) {
      if (file.name.starts_with(prefix)) names += file.name.substr(prefix.size()) + '\0';
    }
  } catch (const Error&) {
    return callback(std::make_error_code(std::errc::io_error), {});
  }
  callback({}, Buffer::copy_from(std::as_bytes(std::span(names))));
}

void Disk::write_verified(const std::string& name, std::uint64_t offset, BufferChain data, WriteVerifier verifier,
                          WriteCallback callback) {
  const std::error_code rejection = std::make_error_code(std::errc::illegal_byte_sequence);
  if (!verifier.runs_after_write) {
    return verifier.is_intact(data) ? write(name, offset, std::move(data), std::move(callback)) : callback(rejection);
  }
  write(name, offset, data, [=, verifier = std::move(verifier), callback = std::move(callback)](std::error_code error) {
    callback(error || verifier.is_intact(data) ? error : rejection);
  });
}

}  // namespace nudge
