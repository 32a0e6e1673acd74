// A file that is read at any offset, by any thread.
#pragma once

#include <filesystem>
#include <map>
#include <string>

#include "nudge/types.h"

namespace nudge::mesh {

/// What the file system changes when a file is modified or replaced.
struct FileVersion {
  std::uint64_t inode = 0;
  std::uint64_t size_bytes = 0;
  std::int64_t modification_time_ns = 0;

  friend bool operator==(const FileVersion&, const FileVersion&) = default;
};

/// All methods throw Error that names the file.
class SourceFile {
 public:
  explicit SourceFile(std::filesystem::path path);
  SourceFile(const SourceFile&) = delete;
  SourceFile& operator=(const SourceFile&) = delete;
  ~SourceFile();

  [[nodiscard]] const std::filesystem::path& get_path() const { return path_; }
  [[nodiscard]] std::uint64_t get_size_bytes() const { return version_.size_bytes; }
  [[nodiscard]] const FileVersion& get_version() const { return version_; }
  /// Unlike the modification time, no program can set it, and a copy does not inherit it.
  [[nodiscard]] std::int64_t get_change_time_ns() const { return change_time_ns_; }
  /// True if another open file holds an exclusive flock on it, as the HDF5 library does for a writer.
  [[nodiscard]] bool has_exclusive_lock() const;
  /// Throws Error if the file ends before `end_offset`.
  void check_size(std::uint64_t end_offset) const;
  void read_bytes(std::uint64_t offset, MutableBytes bytes) const;
  /// Returns less at the end of the file.
  [[nodiscard]] std::string read_text(std::uint64_t offset = 0, std::uint64_t max_size_bytes = ~0ULL) const;

 private:
  std::filesystem::path path_;
  int descriptor_;
  FileVersion version_;
  std::int64_t change_time_ns_ = 0;
};

/// Throws Error unless the file at `path` still has `version`.
void check_file_version(const std::filesystem::path& path, const FileVersion& version);

/// Identifies the content of `files`. Up to 256 MiB in total it covers every byte. Every node computes it, so of larger
/// files it covers the sizes, inodes, change times and samples, and their copies differ from them. Throws Error.
[[nodiscard]] std::string fingerprint_files(const std::map<std::filesystem::path, FileVersion>& files);

/// 32 hexadecimal digits.
[[nodiscard]] std::string hash_text(std::string_view text);

}  // namespace nudge::mesh
