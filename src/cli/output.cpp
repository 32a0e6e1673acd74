#include "cli/output.h"

#include <unistd.h>

#include <cerrno>
#include <cstdio>
#include <random>
#include <system_error>

#include "base/check.h"
#include "platform/directory.h"
#include "telemetry/report.h"

namespace nudge {
namespace {

/// /dev/stdout and /dev/fd/N name an open descriptor, also when they link to a regular file.
bool is_written_directly(const std::filesystem::path& path) {
  const std::filesystem::file_status status = std::filesystem::status(path);
  const bool is_descriptor =
      std::filesystem::is_symlink(path) && (path.native().starts_with("/dev/") || path.native().starts_with("/proc/"));
  return is_descriptor || (std::filesystem::exists(status) && !std::filesystem::is_regular_file(status));
}

}  // namespace

void print_step_line(Step step, std::string_view digest) {
  const std::string line = fmt::format("step {} {}\n", step.value, digest);
  if (std::fputs(line.c_str(), stdout) == EOF || std::fflush(stdout) == EOF) {
    throw_error("cannot write step {} to stdout: {}", step.value, std::generic_category().message(errno));
  }
}

OutputFile::OutputFile(std::filesystem::path path) : path_(std::move(path)) {
  if (!is_written_directly(path_)) {
    if (std::filesystem::is_symlink(path_)) path_ = std::filesystem::weakly_canonical(path_);
    partial_path_ = fmt::format("{}.{}.partial", path_.string(), std::random_device()());
  }
  stream_.open(partial_path_.empty() ? path_ : partial_path_, std::ios::binary);
  check_stream();
}

OutputFile::~OutputFile() {
  std::error_code ignored;
  if (!partial_path_.empty()) std::filesystem::remove(partial_path_, ignored);
}

void OutputFile::write(std::string_view text) {
  stream_.write(text.data(), static_cast<std::streamsize>(text.size()));
  check_stream();
}

void OutputFile::write(const BufferChain& chain) {
  for (const Buffer& piece : chain) write({reinterpret_cast<const char*>(piece.data()), piece.size()});
}

void OutputFile::commit() {
  stream_.close();
  check_stream();
  if (!partial_path_.empty()) commit_output(partial_path_, path_);
}

void OutputFile::check_stream() const {
  if (!stream_) throw_error("cannot write {}: {}", path_.string(), std::generic_category().message(errno));
}

void commit_output(const std::filesystem::path& partial_path, const std::filesystem::path& path) {
  if (const std::error_code error = capture_error([&] { publish_output(partial_path, path); })) {
    throw_error("cannot write {}: {}", path.string(), error.message());
  }
}

void write_report_file(const std::filesystem::path& path, const RunTotals& totals) {
  write_text_file(path, build_report(totals).dump(2) + "\n");
}

void write_text_file(const std::filesystem::path& path, std::string_view text) {
  OutputFile file(path);
  file.write(text);
  file.commit();
}

void check_output_path(const std::filesystem::path& path) {
  if (!path.empty() && (!is_written_directly(path) || std::filesystem::is_directory(path))) {
    const OutputFile probe(path);
  }
}

}  // namespace nudge
