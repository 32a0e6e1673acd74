// A file that is read at any offset, by any thread.
#pragma once

#include <sys/stat.h>

#include <filesystem>
#include <string>

#include "nudge/types.h"

namespace nudge::mesh {

/// All methods throw Error that names the file.
class SourceFile {
 public:
  explicit SourceFile(std::filesystem::path path);
  SourceFile(const SourceFile&) = delete;
  SourceFile& operator=(const SourceFile&) = delete;
  ~SourceFile();

  [[nodiscard]] std::uint64_t get_size_bytes() const { return status_.st_size; }
  /// Throws Error if the file ends before `end_offset`.
  void check_size(std::uint64_t end_offset) const;
  /// Throws Error if the file at this path was modified or replaced after the constructor.
  void check_is_unchanged() const;
  void read_bytes(std::uint64_t offset, MutableBytes bytes) const;
  /// Returns less at the end of the file.
  [[nodiscard]] std::string read_text(std::uint64_t offset = 0, std::uint64_t max_size_bytes = ~0ULL) const;

 private:
  std::filesystem::path path_;
  int descriptor_;
  struct stat status_ {};
};

/// 32 hexadecimal digits.
[[nodiscard]] std::string hash_text(std::string_view text);

}  // namespace nudge::mesh
