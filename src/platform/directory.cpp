#include "platform/directory.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <optional>
#include <random>

#include "platform/aligned_buffer.h"
#include "platform/file_origin.h"
#include "platform/file_system_info.h"

namespace nudge {
namespace {

constexpr std::size_t kHugePageBytes = 2 << 20;
constexpr std::size_t kMaxDeviceStagingBytes = 2 * kHugePageBytes;
/// Stays in the processor's cache until the kernel has copied it.
constexpr std::size_t kCachedStagingBytes = 128 << 10;
/// Scratch files bypass the page cache while that takes at most this share of the time, apart from one burst.
constexpr int kDirectScratchTimeDivisor = 8;
constexpr Duration kMaxDirectScratchBurst = std::chrono::milliseconds(200);

void sync_path(const std::filesystem::path& path) {
  check_system_call(::fsync(FileHandle(path, O_RDONLY).get_descriptor()));
}

/// NFS lacks RENAME_NOREPLACE, and some file systems also lack hard links.
void rename_exclusively(const std::filesystem::path& source, const std::filesystem::path& target) {
  if (::renameat2(AT_FDCWD, source.c_str(), AT_FDCWD, target.c_str(), RENAME_NOREPLACE) == 0) return;
  if (errno != EEXIST && ::link(source.c_str(), target.c_str()) == 0) {
    ::unlink(source.c_str());
    return;
  }
  if (errno == EEXIST || std::filesystem::exists(target)) throw std::system_error(EEXIST, std::generic_category());
  std::filesystem::rename(source, target);
}

/// See kAnchorInfix. Has no effect on another file, or a missing one.
void invalidate_anchor(const std::filesystem::path& path) {
  if (path.filename().string().find(kAnchorInfix) == std::string::npos || !std::filesystem::exists(path)) return;
  // The current time may equal the stored one on a file system with a resolution of seconds.
  std::filesystem::last_write_time(path, std::filesystem::last_write_time(path) + std::chrono::seconds(2));
  if (has_other_hard_link(path)) sync_path(path);
}

void create_subdirectory(const std::filesystem::path& path, FileAccess access) {
  if (::mkdir(path.c_str(), access == FileAccess::kShared ? 0777 : 0700) != 0 && errno != EEXIST) check_system_call(-1);
  sync_path(path.parent_path());
}

void create_durable_directory(const std::filesystem::path& path, FileAccess access) {
  if (!path.has_relative_path()) return;
  create_durable_directory(path.parent_path(), access);
  if (!std::filesystem::is_directory(path)) return create_subdirectory(path, access);
  // `mkdir -p` syncs nothing. A parent that this user cannot write has no entry that this user has just created.
  if (::access(path.parent_path().c_str(), R_OK | W_OK) == 0) capture_error([&] { sync_path(path.parent_path()); });
}

/// Creates one missing subdirectory, but never `directory` itself: its file system may be unmounted.
FileHandle open_for_writing(const std::filesystem::path& directory, const std::filesystem::path& name,
                            FileAccess access, bool is_direct) {
  if (name.has_parent_path()) create_subdirectory(directory / name.parent_path(), access);
  try {
    // GPFS ignores O_DIRECT unless `open` gets it.
    if (is_direct) return {directory / name, O_WRONLY | O_CREAT | O_DIRECT, access};
  } catch (const std::system_error& error) {
    // A file system without O_DIRECT refuses the flag, and is written through the page cache.
    if (error.code() != std::errc::invalid_argument) throw;
  }
  return {directory / name, O_WRONLY | O_CREAT, access};
}

std::optional<uid_t> find_owner(const std::filesystem::path& path) {
  struct stat status {};
  return ::stat(path.c_str(), &status) == 0 ? std::optional(status.st_uid) : std::nullopt;
}

/// True if `file` is the entry `name` of a directory at `path` that belongs to `owner` or to this process.
bool is_in_own_directory(const FileHandle& file, const std::filesystem::path& path, const std::string& name,
                         std::optional<uid_t> owner) {
  const FileHandle directory(path, O_PATH | O_DIRECTORY);
  struct stat directory_status {};
  struct stat entry_status {};
  struct stat file_status {};
  check_system_call(::fstat(directory.get_descriptor(), &directory_status));
  check_system_call(::fstatat(directory.get_descriptor(), name.c_str(), &entry_status, 0));
  check_system_call(::fstat(file.get_descriptor(), &file_status));
  return (directory_status.st_uid == owner || directory_status.st_uid == ::geteuid()) &&
         entry_status.st_dev == file_status.st_dev && entry_status.st_ino == file_status.st_ino;
}

bool covers_whole_blocks(std::uint64_t offset, const BufferChain& data) {
  return offset % kDiskBlockBytes == 0 && get_size_bytes(data) % kDiskBlockBytes == 0;
}

thread_local OpenFileScope* active_file_scope = nullptr;

Buffer read_open_file(const FileHandle& file, std::uint64_t offset, std::uint64_t size_bytes) {
  const std::uint64_t file_bytes = check_system_call(::lseek(file.get_descriptor(), 0, SEEK_END));
  Buffer buffer = Buffer::allocate(std::min(size_bytes, file_bytes - std::min(offset, file_bytes)));
  std::size_t read_bytes = 0;
  while (read_bytes < buffer.size()) {
    const MutableBytes rest = buffer.get_mutable_bytes().subspan(read_bytes);
    const std::size_t count = check_system_call(TEMP_FAILURE_RETRY(
        ::pread(file.get_descriptor(), rest.data(), rest.size(), static_cast<off_t>(offset + read_bytes))));
    if (count == 0) break;
    read_bytes += count;
  }
  // Whole blocks are read to check the medium, so the next such read must not come from the page cache.
  if (offset % kDiskBlockBytes == 0 && size_bytes % kDiskBlockBytes == 0 && active_file_scope == nullptr) {
    ::posix_fadvise(file.get_descriptor(), static_cast<off_t>(offset), static_cast<off_t>(read_bytes),
                    POSIX_FADV_DONTNEED);
  }
  return buffer.slice(0, read_bytes);
}

void write_bytes(const FileHandle& file, std::uint64_t offset, ConstBytes bytes) {
  while (!bytes.empty()) {
    const long result =
        TEMP_FAILURE_RETRY(::pwrite(file.get_descriptor(), bytes.data(), bytes.size(), static_cast<off_t>(offset)));
    // The alignment that O_DIRECT needs may exceed 4 KiB, and a short write may have broken it.
    if (result < 0 && errno == EINVAL && (::fcntl(file.get_descriptor(), F_GETFL) & O_DIRECT) != 0) {
      check_system_call(::fcntl(file.get_descriptor(), F_SETFL, 0));
      continue;
    }
    const std::size_t count = check_system_call(result);
    bytes = bytes.subspan(count);
    offset += count;
  }
}

/// Merges the pieces that are adjacent in memory. Returns nothing unless O_DIRECT can write all of them in place.
std::optional<std::vector<ConstBytes>> find_aligned_ranges(const BufferChain& data) {
  std::vector<ConstBytes> ranges;
  for (const Buffer& piece : data) {
    if (reinterpret_cast<std::uintptr_t>(piece.data()) % kDiskBlockBytes != 0 || piece.size() % kDiskBlockBytes != 0) {
      return std::nullopt;
    }
    if (ranges.empty() || ranges.back().data() + ranges.back().size() != piece.data())
      ranges.emplace_back(piece.data(), 0);
    ranges.back() = {ranges.back().data(), ranges.back().size() + piece.size()};
  }
  return ranges;
}

}  // namespace

FileHandle::FileHandle(const std::filesystem::path& path, int flags, FileAccess access)
    : descriptor_(static_cast<int>(check_system_call(
          TEMP_FAILURE_RETRY(::open(path.c_str(), flags | O_CLOEXEC, access == FileAccess::kShared ? 0666 : 0600))))) {}

FileHandle::~FileHandle() {
  if (descriptor_ >= 0) ::close(descriptor_);
}

std::uint64_t FileHandle::count_hard_links() const {
  struct stat status {};
  return ::fstat(descriptor_, &status) == 0 ? status.st_nlink : 0;
}

bool has_other_hard_link(const std::filesystem::path& path) {
  struct stat status {};
  return ::stat(path.c_str(), &status) == 0 && S_ISREG(status.st_mode) && status.st_nlink > 1;
}

void unshare_file(const std::filesystem::path& path, FileAccess access) {
  if (!has_other_hard_link(path)) return;
  DirectoryWriter(std::filesystem::absolute(path).parent_path(), access).replace_by_copy(path.filename());
}

long check_system_call(long result) {
  if (result < 0) throw std::system_error(errno, std::generic_category());
  return result;
}

Buffer read_file_range(const std::filesystem::path& path, std::uint64_t offset, std::uint64_t size_bytes) {
  if (active_file_scope != nullptr) return read_open_file(active_file_scope->open_file(path), offset, size_bytes);
  return read_open_file(FileHandle(path, O_RDONLY), offset, size_bytes);
}

OpenFileScope::OpenFileScope() { active_file_scope = this; }
OpenFileScope::~OpenFileScope() { active_file_scope = nullptr; }

const FileHandle& OpenFileScope::open_file(const std::filesystem::path& path) {
  if (path.native() != path_) file_ = FileHandle(path, O_RDONLY);
  path_ = path.native();
  return file_;
}

std::optional<std::string> read_text_if_present(const std::filesystem::path& path) {
  Buffer contents;
  const std::error_code error =
      capture_error([&] { contents = read_file_range(path, 0, std::filesystem::file_size(path)); });
  if (proves_absence(error)) return std::nullopt;
  if (error) throw_error("cannot read {}: {}", path.string(), error.message());
  return std::string(reinterpret_cast<const char*>(contents.data()), contents.size());
}

Buffer SequentialReader::read_range(const std::filesystem::path& path, std::uint64_t offset, std::uint64_t size_bytes) {
  // Any other read resolves the path again, as the file may have been deleted or replaced.
  const bool continues_last_read = path == path_ && offset > 0 && offset >= begin_offset_ && offset <= end_offset_ &&
                                   offset + size_bytes > end_offset_;
  if (!continues_last_read) file_ = FileHandle(path, O_RDONLY);
  path_ = path;
  begin_offset_ = offset;
  end_offset_ = offset + size_bytes;
  if (size_bytes == 0 && std::cmp_less(check_system_call(::lseek(file_.get_descriptor(), 0, SEEK_END)), offset))
    throw std::system_error(std::make_error_code(std::errc::invalid_seek));
  return read_open_file(file_, offset, size_bytes);
}

void create_private_directory(const std::filesystem::path& path) {
  create_durable_directory(path, FileAccess::kPrivate);
}

void create_shared_directory(const std::filesystem::path& path) { create_durable_directory(path, FileAccess::kShared); }

void publish_output(const std::filesystem::path& partial_path, const std::filesystem::path& path) {
  if (std::filesystem::is_directory(partial_path)) {
    for (const auto& entry : std::filesystem::recursive_directory_iterator(partial_path)) sync_path(entry);
  }
  sync_path(partial_path);
  std::filesystem::rename(partial_path, path);
  const std::filesystem::path directory = std::filesystem::absolute(path).parent_path();
  // A directory without read permission cannot be opened.
  if (::access(directory.c_str(), R_OK) == 0) sync_path(directory);
}

DirectoryWriter::DirectoryWriter(std::filesystem::path directory, FileAccess access)
    : directory_(std::move(directory)),
      access_(access),
      owner_(access == FileAccess::kPrivate ? find_owner(directory_) : std::nullopt) {}

FileHandle DirectoryWriter::create_file(const std::string& name, bool is_direct) const {
  FileHandle file = open_for_writing(directory_, name, access_, is_direct);
  // The owner of a parent directory can put another directory at this path, with files that this owner can read.
  if (access_ == FileAccess::kPrivate && !is_in_own_directory(file, directory_, name, owner_))
    throw std::system_error(std::make_error_code(std::errc::operation_not_permitted));
  return file;
}

void DirectoryWriter::write_file(const std::string& name, std::uint64_t offset, const BufferChain& data) {
  const bool is_direct = covers_whole_blocks(offset, data);
  OpenFile& file = open_file(name, is_direct);
  // A snapshot may have linked the file since it was opened.
  if (file.handle.count_hard_links() > 1 && has_other_hard_link(directory_ / name)) {
    const std::uint64_t end_offset = file.end_offset;
    const std::uint64_t reused_bytes = file.reused_bytes;
    files_.erase(name);
    OpenFile& copy = open_file(name, is_direct);
    copy.end_offset = end_offset;
    copy.reused_bytes = reused_bytes;
    return write_file(name, offset, data);
  }
  file.end_offset = std::max(file.end_offset, offset + get_size_bytes(data));
  write_chain(file, offset, data);
}

void DirectoryWriter::sync_file(const std::string& name) {
  OpenFile& file = open_file(name, /*is_direct=*/false);
  check_system_call(::fdatasync(file.handle.get_descriptor()));
  // Writes to an unlinked file succeed, but nothing can read them again.
  struct stat status {};
  check_system_call(::fstat(file.handle.get_descriptor(), &status));
  if (status.st_nlink == 0) report_deleted_file(name);
  if (!file.is_entry_synced) sync_path((directory_ / name).parent_path());
  file.is_entry_synced = true;
}

void DirectoryWriter::replace_file(const std::string& name, const BufferChain& data, bool is_exclusive) {
  replace_file(name, covers_whole_blocks(0, data), is_exclusive, [&](OpenFile& file) { write_chain(file, 0, data); });
}

void DirectoryWriter::replace_by_copy(const std::string& name) {
  const FileHandle source(directory_ / name, O_RDONLY);
  replace_file(name, /*is_direct=*/true, /*is_exclusive=*/false, [&](OpenFile& file) {
    std::uint64_t offset = 0;
    for (Buffer part; !(part = read_open_file(source, offset, kHugePageBytes)).empty(); offset += part.size())
      write_chain(file, offset, {part});
  });
}

void DirectoryWriter::replace_file(const std::string& name, bool is_direct, bool is_exclusive,
                                   const std::function<void(OpenFile&)>& write_data) {
  files_.erase(name);
  const std::filesystem::path path = directory_ / name;
  invalidate_anchor(path);
  const bool is_in_snapshot = access_ == FileAccess::kPrivate && has_other_hard_link(path);
  const FileHandle former_file = is_in_snapshot ? FileHandle(path, O_RDONLY) : FileHandle();
  // Unique, because several nodes may replace one file of the archive.
  const std::string temporary_name = fmt::format("{}.{:08x}.tmp", name, std::random_device()());
  const std::filesystem::path temporary_path = directory_ / temporary_name;
  try {
    OpenFile file{create_file(temporary_name, is_direct), is_direct};
    if (access_ == FileAccess::kPrivate) mark_file_as_original(file.handle.get_descriptor());
    write_data(file);
    check_system_call(::fdatasync(file.handle.get_descriptor()));
    is_exclusive ? rename_exclusively(temporary_path, path) : std::filesystem::rename(temporary_path, path);
  } catch (const std::system_error&) {
    ::unlink(temporary_path.c_str());
    throw;
  }
  sync_path(path.parent_path());
  if (is_in_snapshot) mark_file_as_superseded(former_file.get_descriptor());
}

void DirectoryWriter::remove_file(const std::string& name) {
  files_.erase(name);
  written_names_.erase(name);
  invalidate_anchor(directory_ / name);
  if (std::filesystem::remove(directory_ / name)) sync_path((directory_ / name).parent_path());
}

void DirectoryWriter::write_scratch_file(const std::string& name, const BufferChain& data) {
  scratch_names_.insert(name);
  const FileHandle file = create_file(name, is_scratch_direct_);
  const TimePoint start_time = std::chrono::steady_clock::now();
  std::uint64_t offset = 0;
  for (const Buffer& piece : data) write_bytes(file, std::exchange(offset, offset + piece.size()), piece.get_bytes());
  scratch_budget_time_ = std::max(scratch_budget_time_, start_time) +
                         kDirectScratchTimeDivisor * (std::chrono::steady_clock::now() - start_time);
  is_scratch_direct_ &= scratch_budget_time_ - start_time < kDirectScratchTimeDivisor * kMaxDirectScratchBurst;
}

void DirectoryWriter::delete_scratch_files() {
  for (const std::string& name : std::exchange(scratch_names_, {})) ::unlink((directory_ / name).c_str());
}

void DirectoryWriter::recycle_file(const std::string& name) {
  const bool is_spare = spare_files_.add_file(directory_ / name);
  remove_file(name);
  if (is_spare) sync_path((directory_ / name).parent_path());
}

std::uint64_t DirectoryWriter::count_spare_bytes() const {
  std::uint64_t size_bytes = spare_files_.get_size_bytes();
  for (const auto& [name, file] : files_) size_bytes += file.count_stale_bytes();
  return size_bytes;
}

void DirectoryWriter::release_spare_space() {
  spare_files_.delete_files_before(TimePoint::max());
  for (auto& [name, file] : files_) file.truncate_stale_bytes();
}

void DirectoryWriter::OpenFile::truncate_stale_bytes() {
  // After a failure the stale bytes only take space.
  if (count_stale_bytes() > 0 && handle.count_hard_links() == 1)
    std::ignore = ::ftruncate(handle.get_descriptor(), static_cast<off_t>(end_offset));
  reused_bytes = 0;
}

void DirectoryWriter::report_deleted_file(const std::string& name) {
  files_.erase(name);
  written_names_.erase(name);
  throw std::system_error(std::make_error_code(std::errc::no_such_file_or_directory));
}

void DirectoryWriter::close_idle_files(std::size_t max_count) {
  while (files_.size() > max_count) {
    const auto oldest = std::ranges::min_element(files_, {}, [](const auto& entry) { return entry.second.last_use; });
    oldest->second.truncate_stale_bytes();
    files_.erase(oldest);
  }
  spare_files_.delete_files_before(std::chrono::steady_clock::now() - SpareFiles::kLifetime);
}

DirectoryWriter::OpenFile& DirectoryWriter::open_file(const std::string& name, bool is_direct) {
  auto found = files_.find(name);
  if (found == files_.end()) {
    const bool is_new = !std::filesystem::exists(directory_ / name);
    if (written_names_.contains(name) && is_new) report_deleted_file(name);
    const bool is_reused = is_new && spare_files_.take_file(directory_ / name);
    unshare_file(directory_ / name, access_);
    found = files_.emplace(name, OpenFile{create_file(name, is_direct), is_direct}).first;
    if (is_reused) found->second.reused_bytes = std::filesystem::file_size(directory_ / name);
    written_names_.insert(name);
  }
  found->second.last_use = ++use_count_;
  return found->second;
}

bool DirectoryWriter::is_in_memory() {
  if (!is_in_memory_) is_in_memory_ = identify_file_system(directory_).is_in_memory;
  return *is_in_memory_;
}

MutableBytes DirectoryWriter::get_staging_bytes(std::uint64_t direct_write_bytes) {
  // Each of a node's queues keeps its buffer.
  const std::size_t size_bytes = direct_write_bytes > kMaxDeviceStagingBytes ? kMaxDeviceStagingBytes : kHugePageBytes;
  if (direct_write_bytes > kCachedStagingBytes && !is_in_memory() && staging_.size() < size_bytes) {
    // A direct write pins each page of its buffer.
    staging_ = Buffer::allocate(size_bytes, kHugePageBytes);
    ::madvise(staging_.get_mutable_bytes().data(), size_bytes, MADV_HUGEPAGE);
  }
  if (staging_.empty()) staging_ = Buffer::allocate(kCachedStagingBytes, kDiskBlockBytes);
  return staging_.get_mutable_bytes();
}

void DirectoryWriter::write_chain(OpenFile& file, std::uint64_t offset, const BufferChain& data) {
  const bool is_aligned = covers_whole_blocks(offset, data);
  // Never for a segment, whose writes are all aligned. If this fails, the write goes through the page cache.
  if (is_aligned != file.is_direct) ::fcntl(file.handle.get_descriptor(), F_SETFL, is_aligned ? O_DIRECT : 0);
  file.is_direct = is_aligned;

  if (const auto ranges = find_aligned_ranges(data)) {
    for (const ConstBytes range : *ranges)
      write_bytes(file.handle, std::exchange(offset, offset + range.size()), range);
    return;
  }
  const MutableBytes staging = get_staging_bytes(is_aligned ? get_size_bytes(data) : 0);
  std::size_t staged_bytes = 0;
  const auto flush_staging = [&] {
    write_bytes(file.handle, offset, staging.first(staged_bytes));
    offset += std::exchange(staged_bytes, 0);
  };
  for (const Buffer& piece : data) {
    for (ConstBytes rest = piece.get_bytes(); !rest.empty();) {
      const std::size_t count = std::min(rest.size(), staging.size() - staged_bytes);
      std::copy_n(rest.data(), count, staging.data() + staged_bytes);
      staged_bytes += count;
      rest = rest.subspan(count);
      if (staged_bytes == staging.size()) flush_staging();
    }
  }
  flush_staging();
}

}  // namespace nudge
