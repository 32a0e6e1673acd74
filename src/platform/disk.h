// The files of one directory.
#pragma once

#include <chrono>
#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <system_error>
#include <vector>

#include "base/buffer.h"
#include "base/check.h"

namespace nudge {

/// How long the shared file system of the archive may leave a call unanswered.
inline constexpr std::chrono::seconds kArchiveTimeout{60};

/// See Disk::is_stalled.
inline constexpr std::chrono::seconds kDiskStallTimeout{15};
[[nodiscard]] std::string describe_disk_stall();

/// What the error of a file operation says about the stored bytes.
enum class DiskErrorKind : std::uint8_t {
  kNone,
  kResourceShortage,  ///< The process lacks descriptors or memory. It says nothing about the file.
  kNoSpace,           ///< The file system, a quota or the file size limit is exhausted.
  kMissingFile,       ///< The bytes are lost.
  kDevice,            ///< Any other error. A later read may succeed.
};
[[nodiscard]] DiskErrorKind classify_disk_error(std::error_code error);

/// True if `error`, of a call on a path, proves that it names no file. Any other error proves nothing.
[[nodiscard]] bool proves_absence(std::error_code error);

/// The only error of a blocking read that a caller may take for absence.
class MissingFileError : public Error {
 public:
  using Error::Error;
};

/// Ends the names of the files that no later process needs.
inline constexpr const char* kScratchExtension = ".nudge-scratch";
/// See DiskQueueSelector.
inline constexpr const char* kSegmentExtension = ".segment";

struct FileInfo {
  std::string name;
  std::uint64_t size_bytes = 0;
};

struct FileMetadata {
  std::uint64_t inode = 0;
  /// Differs once the file was created again or written. Without birth times, also after a change of its attributes.
  std::uint64_t version = 0;
  bool is_superseded = false;  ///< A hard link of the file has been replaced by a later version.
};

struct FileSystemInfo {
  std::uint64_t id = 0;  ///< Equal on all nodes that use the file system. Zero if unknown.
  bool is_in_memory = false;
};

/// A check of the bytes of a write.
struct WriteVerifier {
  std::function<bool(const BufferChain&)> is_intact;  ///< May run on another thread, without the node lock.
  /// The bytes may change, so only a check after the write is conclusive. Otherwise corrupt bytes are not written.
  bool runs_after_write = false;
};

/// A name may have the form SUBDIRECTORY/FILE; list_files need not return such files.
/// Operations on one file take effect in call order, and so do those on all files that are not segments. A write at
/// offset 0 of a segment, and its deletion, follow all earlier operations on such files. Any other operation on a
/// segment is unordered with other files. Callbacks run on the event loop, never inside the call.
/// After a power loss, an unfinished write may be missing, torn or partly garbage; finished ones are intact.
class Disk {
 public:
  using WriteCallback = std::function<void(std::error_code)>;
  using ReadCallback = std::function<void(std::error_code, Buffer)>;
  /// May outlive the call that receives it.
  using NameFilter = std::function<bool(const std::string&)>;

  virtual ~Disk() = default;

  /// Blocking, for start-up and offline tools. Sorted by name.
  [[nodiscard]] virtual std::vector<FileInfo> list_files() = 0;
  /// As list_files, for the names that satisfy `is_selected`. Each size may cost a request to a file server.
  [[nodiscard]] virtual std::vector<FileInfo> list_matching_files(const NameFilter& is_selected);
  /// As list_files, without the sizes.
  [[nodiscard]] virtual std::vector<std::string> list_file_names();
  /// Blocking. The subdirectories, sorted by name. It may omit empty ones.
  [[nodiscard]] virtual std::vector<std::string> list_directory_names();
  /// Blocking, for start-up and offline tools. Returns fewer bytes at the end of the file. Throws MissingFileError, or
  /// another Error if the read fails.
  [[nodiscard]] virtual Buffer read_blocking(const std::string& name, std::uint64_t offset, std::uint64_t size) = 0;
  /// As read_blocking, but returns nothing if the file is missing.
  [[nodiscard]] std::optional<Buffer> read_if_present(const std::string& name, std::uint64_t offset,
                                                      std::uint64_t size);

  /// Blocking. True if the file is known to be a copy of one that `replace` wrote, as after a restore from a backup.
  /// Throws Error if the query fails.
  [[nodiscard]] virtual bool is_copy(const std::string& /*name*/) { return false; }
  /// Blocking. The name "." is the directory. Nothing if the file is missing, or if this disk has no metadata.
  /// Throws Error if the query fails.
  [[nodiscard]] virtual std::optional<FileMetadata> read_metadata(const std::string& /*name*/) { return std::nullopt; }

  /// Blocking. Empty if the directory has no path.
  [[nodiscard]] virtual std::string get_canonical_path() { return {}; }

  /// Passes the names of the entries of `subdirectory`, or of the directory if that is empty, in any order, each
  /// followed by a NUL byte. The default implementation uses list_files, and runs `callback` inside the call.
  virtual void read_entry_names(const std::string& subdirectory, const ReadCallback& callback);
  /// Returns fewer bytes at the end of the file. In the archive, a `size` of zero checks the size of the file without
  /// reading it, and fails with std::errc::invalid_seek if that is below `offset`.
  virtual void read(const std::string& name, std::uint64_t offset, std::uint64_t size, ReadCallback callback) = 0;
  /// Creates the file if needed. On success the bytes and the directory entry are synced. Queued writes share a sync.
  virtual void write(const std::string& name, std::uint64_t offset, BufferChain data, WriteCallback callback) = 0;
  /// As write, but fails with std::errc::illegal_byte_sequence if the verifier rejects the bytes. That callback may run
  /// inside the call.
  virtual void write_verified(const std::string& name, std::uint64_t offset, BufferChain data, WriteVerifier verifier,
                              WriteCallback callback);
  /// Overwrites the start of a file whose name has kScratchExtension. It need not be synced, and is ordered with a read
  /// only through the callback. `create_data` may run on another thread, without the node lock.
  virtual void write_scratch(const std::string& name, const std::function<BufferChain()>& create_data,
                             WriteCallback callback) {
    write(name, 0, create_data(), std::move(callback));
  }
  /// Replaces the whole file atomically and durably.
  virtual void replace(const std::string& name, BufferChain data, WriteCallback callback) = 0;
  /// As replace, but fails with std::errc::file_exists instead of replacing a file, if the file system supports that.
  virtual void create_exclusively(const std::string& name, BufferChain data, WriteCallback callback) {
    replace(name, std::move(data), std::move(callback));
  }
  /// Durable on success. A missing file is no error.
  virtual void remove(const std::string& name, WriteCallback callback) = 0;

  /// As remove, but a later file with the same extension may reuse the disk blocks. Where that file has not been
  /// written, also behind its last write, it may then have this one's bytes.
  virtual void recycle(const std::string& name, WriteCallback callback) { remove(name, std::move(callback)); }
  /// The elapsed time of recent writes, with their syncs. Zero if unknown.
  [[nodiscard]] virtual double get_write_seconds_per_byte() const { return 0; }
  /// True if operations are pending in a queue of which none has completed within kDiskStallTimeout.
  [[nodiscard]] virtual bool is_stalled() const { return false; }
  /// As of a recent operation. Very large if the file system reports no size.
  [[nodiscard]] virtual std::uint64_t get_free_bytes() const = 0;
  /// Of a data directory.
  [[nodiscard]] virtual FileSystemInfo get_file_system_info() const { return {}; }
};

}  // namespace nudge
