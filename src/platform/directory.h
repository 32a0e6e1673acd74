// Blocking system calls on the files of one directory.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <functional>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <utility>

#include "platform/disk.h"
#include "platform/spare_files.h"

namespace nudge {

/// Who may access new files and directories: only their owner, or all whom the umask admits.
enum class FileAccess : std::uint8_t { kPrivate, kShared };

/// Owns a file descriptor.
class FileHandle {
 public:
  FileHandle() = default;
  explicit FileHandle(int descriptor) : descriptor_(descriptor) {}
  /// Throws std::system_error.
  FileHandle(const std::filesystem::path& path, int flags, FileAccess access = FileAccess::kPrivate);
  FileHandle(FileHandle&& other) noexcept : descriptor_(std::exchange(other.descriptor_, -1)) {}
  FileHandle& operator=(FileHandle other) noexcept {
    std::swap(descriptor_, other.descriptor_);
    return *this;
  }
  ~FileHandle();

  [[nodiscard]] int get_descriptor() const { return descriptor_; }
  /// Zero after an error.
  [[nodiscard]] std::uint64_t count_hard_links() const;

 private:
  int descriptor_ = -1;
};

/// The contents of a small file, or nothing if it is missing. Throws Error if it cannot be read.
[[nodiscard]] std::optional<std::string> read_text_if_present(const std::filesystem::path& path);

/// Throws std::system_error with errno if `result` is negative.
long check_system_call(long result);
/// Returns the code of the std::system_error that `function` throws, if any.
template <typename Function>
std::error_code capture_error(const Function& function) {
  try {
    function();
    return {};
  } catch (const std::system_error& error) {
    return error.code();
  }
}
/// Returns fewer bytes at the end of the file. Throws std::system_error.
[[nodiscard]] Buffer read_file_range(const std::filesystem::path& path, std::uint64_t offset, std::uint64_t size_bytes);
/// While it exists, read_file_range on its thread keeps the last file open, and leaves the page cache as it is. Only
/// for reads whose bytes are verified, as that file may have been replaced.
class OpenFileScope {
 public:
  OpenFileScope();
  OpenFileScope(const OpenFileScope&) = delete;
  OpenFileScope& operator=(const OpenFileScope&) = delete;
  ~OpenFileScope();

  [[nodiscard]] const FileHandle& open_file(const std::filesystem::path& path);

 private:
  std::string path_;
  FileHandle file_;
};
/// True if a write in place would also change a snapshot that `cp -al` has made.
[[nodiscard]] bool has_other_hard_link(const std::filesystem::path& path);
/// Replaces the file with a copy if has_other_hard_link. Throws std::system_error.
void unshare_file(const std::filesystem::path& path, FileAccess access = FileAccess::kPrivate);
/// Creates it and its missing parents with mode 0700. It is durable then, also if it existed. Throws std::system_error.
void create_private_directory(const std::filesystem::path& path);
/// The same with the mode that the umask leaves.
void create_shared_directory(const std::filesystem::path& path);
/// Syncs the file or the directory tree `partial_path`, and renames it durably. Throws std::system_error.
void publish_output(const std::filesystem::path& partial_path, const std::filesystem::path& path);

/// As read_file_range, but opens a file once while it is read from front to back. For one thread.
class SequentialReader {
 public:
  [[nodiscard]] Buffer read_range(const std::filesystem::path& path, std::uint64_t offset, std::uint64_t size_bytes);

 private:
  std::filesystem::path path_;
  FileHandle file_;
  std::uint64_t begin_offset_ = 0;  ///< Of the last read, as is the next.
  std::uint64_t end_offset_ = 0;
};

/// For one thread. Every method throws std::system_error. A name may lie in a subdirectory, which is created.
class DirectoryWriter {
 public:
  /// With kPrivate it blocks, and later writes fail with EPERM if the directory has been replaced by another user's.
  explicit DirectoryWriter(std::filesystem::path directory, FileAccess access = FileAccess::kPrivate);

  /// Whole 4 KiB blocks bypass the page cache, where the file system allows that.
  void write_file(const std::string& name, std::uint64_t offset, const BufferChain& data);
  /// Makes the writes to `name` and its directory entry durable. This or write_file fails once with ENOENT if another
  /// process has deleted the file since the last write.
  void sync_file(const std::string& name);
  /// See Disk::create_exclusively for `is_exclusive`.
  void replace_file(const std::string& name, const BufferChain& data, bool is_exclusive = false);
  /// Replaces the file by a copy of itself, of which it holds only a small part in memory.
  void replace_by_copy(const std::string& name);
  void remove_file(const std::string& name);
  /// Without a sync. New pages of the page cache cost more CPU time than a direct write, so it is used only once the
  /// disk has been too slow.
  void write_scratch_file(const std::string& name, const BufferChain& data);
  /// Does not throw.
  void delete_scratch_files();
  /// See Disk::recycle.
  void recycle_file(const std::string& name);
  /// The size of the spare files, and of the unwritten ends of reused files.
  [[nodiscard]] std::uint64_t count_spare_bytes() const;
  /// Frees those bytes. Does not throw.
  void release_spare_space();
  /// Closes synced files if more than `max_count` are open, and deletes expired spare files.
  void close_idle_files(std::size_t max_count);
  /// See FileSystemInfo. The first call may block.
  [[nodiscard]] bool is_in_memory();

 private:
  struct OpenFile {
    FileHandle handle;
    bool is_direct = false;
    bool is_entry_synced = false;
    std::uint64_t last_use = 0;
    std::uint64_t reused_bytes = 0;  ///< The size of the spare file that it was.
    std::uint64_t end_offset = 0;    ///< Of the writes.

    [[nodiscard]] std::uint64_t count_stale_bytes() const { return reused_bytes - std::min(reused_bytes, end_offset); }
    void truncate_stale_bytes();
  };

  [[nodiscard]] FileHandle create_file(const std::string& name, bool is_direct) const;
  void replace_file(const std::string& name, bool is_direct, bool is_exclusive,
                    const std::function<void(OpenFile&)>& write_data);
  /// `is_direct` has no effect on a file that is open.
  [[nodiscard]] OpenFile& open_file(const std::string& name, bool is_direct);
  [[noreturn]] void report_deleted_file(const std::string& name);
  /// Large only for a device, which takes one write at a time.
  [[nodiscard]] MutableBytes get_staging_bytes(std::uint64_t direct_write_bytes);
  void write_chain(OpenFile& file, std::uint64_t offset, const BufferChain& data);

  std::filesystem::path directory_;
  FileAccess access_;
  std::optional<uid_t> owner_;  ///< Of a private directory, at the construction.
  std::map<std::string, OpenFile> files_;
  std::set<std::string> written_names_;  ///< Also those of closed files.
  std::set<std::string> scratch_names_;
  bool is_scratch_direct_ = true;
  TimePoint scratch_budget_time_;  ///< When the direct writes so far will be within their share of the time.
  std::uint64_t use_count_ = 0;
  SpareFiles spare_files_;
  std::optional<bool> is_in_memory_;
  Buffer staging_;
};

}  // namespace nudge
