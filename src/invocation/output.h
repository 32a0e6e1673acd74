// What the subcommands write: step lines, reports and exports.
#pragma once

#include <cstdint>
#include <cstdio>
#include <filesystem>
#include <string_view>

#include "base/buffer.h"

namespace nudge {

struct RunTotals;

/// Flushes the C streams and Fortran units.
void flush_stream_buffers();

/// Keeps what `main` prints out of the results of a subcommand. What is still buffered goes to stderr, and so does all
/// that is printed after the scope.
class SubcommandOutputScope {
 public:
  SubcommandOutputScope();
  SubcommandOutputScope(const SubcommandOutputScope&) = delete;
  SubcommandOutputScope& operator=(const SubcommandOutputScope&) = delete;
  ~SubcommandOutputScope();
};

/// From now on, what the process prints goes to stderr. Only step lines and an OutputFile reach the former stdout.
void redirect_application_output();
/// Throws Error if a write to stdout has failed, unless it is redirected.
void flush_stdout();
/// Prints and flushes `step STEP DIGEST` on stdout. Throws Error if stdout cannot be written.
void print_step_line(Step step, std::string_view digest);

/// A file that appears under its name only when it is complete and synced. Open it before the work, to fail early.
/// A symbolic link is followed. A pipe, a device or an open descriptor is written directly.
class OutputFile {
 public:
  /// Throws Error if `path` cannot be written.
  explicit OutputFile(std::filesystem::path path);
  OutputFile(const OutputFile&) = delete;
  OutputFile& operator=(const OutputFile&) = delete;
  /// Removes the partial file unless commit was called.
  ~OutputFile();

  void write(std::string_view text);
  void write(const BufferChain& chain);
  void commit();
  /// For a library that writes the file itself before commit. The result has no part of the user's path, which the
  /// library might interpret. Throws Error if the output is not a regular file.
  [[nodiscard]] std::string get_descriptor_path() const;

 private:
  void write_pending_pieces();
  void check_success(bool is_successful) const;

  std::filesystem::path path_;
  std::filesystem::path partial_path_;  ///< Empty if path_ is written directly.
  int descriptor_ = -1;
  BufferChain pending_pieces_;
  std::uint64_t pending_bytes_ = 0;
};

/// As publish_output, but throws Error.
void commit_output(const std::filesystem::path& partial_path, const std::filesystem::path& path);
void write_report_file(const std::filesystem::path& path, const RunTotals& totals);
/// Replaces the file atomically.
void write_text_file(const std::filesystem::path& path, std::string_view text);
/// Throws Error if `path` is not empty and cannot be written. Leaves no file.
void check_output_path(const std::filesystem::path& path);

}  // namespace nudge
