#include "invocation/output.h"

#include <fcntl.h>
#include <sys/uio.h>
#include <unistd.h>

#include <cerrno>
#include <climits>
#include <cstdio>
#include <cstdlib>
#include <iostream>
#include <optional>
#include <random>
#include <system_error>

#include "base/check.h"
#include "platform/directory.h"
#include "telemetry/report.h"

// Null unless the application links libgfortran.
// NOLINTNEXTLINE(bugprone-reserved-identifier,cert-*,readability-*)
extern "C" [[gnu::weak]] void _gfortran_flush_i4(const int* unit);

namespace nudge {
namespace {

/// Linux follows at most this many links in a path.
constexpr int kMaxLinkCount = 40;

constexpr std::uint64_t kMaxPendingOutputBytes = 256 << 10;

/// What was stdout when the process started.
int result_descriptor = STDOUT_FILENO;

/// The stdout of a subcommand, while descriptor 1 is stderr outside a SubcommandOutputScope.
int hidden_stdout_descriptor = -1;

/// If it fails, stdout stays as it is.
void hide_stdout() {
  if (hidden_stdout_descriptor >= 0) return;
  hidden_stdout_descriptor = fcntl(STDOUT_FILENO, F_DUPFD_CLOEXEC, STDERR_FILENO + 1);
  if (hidden_stdout_descriptor >= 0) dup2(STDERR_FILENO, STDOUT_FILENO);
}

/// Runs before the application's static initializers, since `main` may flush what it prints. Without the variable, the
/// program might not call run_main, and must keep its stdout.
[[gnu::constructor(101)]] void hide_stdout_on_request() {
  if (std::getenv("NUDGE_RESULTS_ONLY") != nullptr) hide_stdout();
}

/// /dev/stdout and /dev/fd/N name an open descriptor, also when they link to a regular file.
std::optional<int> find_named_descriptor(std::filesystem::path path) {
  std::error_code error;
  for (int count = 0; count < kMaxLinkCount && std::filesystem::is_symlink(path, error); ++count) {
    if (std::filesystem::equivalent(path.parent_path(), "/proc/self/fd", error)) {
      const int descriptor = std::stoi(path.filename());
      return descriptor == STDOUT_FILENO ? result_descriptor : descriptor;
    }
    path = path.parent_path() / std::filesystem::read_symlink(path);
  }
  return std::nullopt;
}

bool is_written_directly(const std::filesystem::path& path) {
  const std::filesystem::file_status status = std::filesystem::status(path);
  return find_named_descriptor(path) || (std::filesystem::exists(status) && !std::filesystem::is_regular_file(status));
}

}  // namespace

void flush_stream_buffers() {
  std::fflush(nullptr);
  if (_gfortran_flush_i4 != nullptr) _gfortran_flush_i4(nullptr);
}

SubcommandOutputScope::SubcommandOutputScope() {
  hide_stdout();
  std::cout.flush();
  flush_stream_buffers();
  std::clearerr(stdout);  // A failed write to stderr is no error of the subcommand.
  if (hidden_stdout_descriptor < 0) return;
  dup2(hidden_stdout_descriptor, STDOUT_FILENO);
  close(std::exchange(hidden_stdout_descriptor, -1));
}

SubcommandOutputScope::~SubcommandOutputScope() {
  std::cout.flush();
  std::fflush(stdout);
  hide_stdout();
}

void redirect_application_output() {
  result_descriptor = fcntl(STDOUT_FILENO, F_DUPFD_CLOEXEC, 0);
  if (result_descriptor < 0 || dup2(STDERR_FILENO, STDOUT_FILENO) < 0)
    throw_error("cannot duplicate stdout: {}", std::generic_category().message(errno));
}

void flush_stdout() {
  if (result_descriptor == STDOUT_FILENO && (std::fflush(stdout) == EOF || std::ferror(stdout) != 0))
    throw_error("cannot write to stdout: {}", std::generic_category().message(errno));
}

void print_step_line(Step step, std::string_view digest) {
  if (dprintf(result_descriptor, "%s", fmt::format("step {} {}\n", step.value, digest).c_str()) < 0) {
    throw_error("cannot write step {} to stdout: {}", step.value, std::generic_category().message(errno));
  }
}

OutputFile::OutputFile(std::filesystem::path path) : path_(std::move(path)) {
  if (!is_written_directly(path_)) {
    if (std::filesystem::is_symlink(path_)) path_ = std::filesystem::weakly_canonical(path_);
    partial_path_ = fmt::format("{}.{}.partial", path_.string(), std::random_device()());
  }
  // Opening a descriptor's path again would truncate its file, and lose its offset.
  const std::optional<int> descriptor = find_named_descriptor(path_);
  descriptor_ = descriptor ? fcntl(*descriptor, F_DUPFD_CLOEXEC, 0)
                           : open((partial_path_.empty() ? path_ : partial_path_).c_str(),
                                  O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, 0666);
  check_success(descriptor_ >= 0);
}

OutputFile::~OutputFile() {
  try {
    // The reader of a pipe gets all that precedes an error.
    if (partial_path_.empty()) write_pending_pieces();
  } catch (const std::exception&) {  // NOLINT(bugprone-empty-catch): that error is the one to report.
  }
  if (descriptor_ >= 0) close(descriptor_);
  std::error_code ignored;
  if (!partial_path_.empty()) std::filesystem::remove(partial_path_, ignored);
}

void OutputFile::write(std::string_view text) { write(BufferChain{Buffer::copy_from(std::as_bytes(std::span(text)))}); }

void OutputFile::write(const BufferChain& chain) {
  for (const Buffer& piece : chain) {
    if (piece.empty()) continue;
    pending_pieces_.push_back(piece);
    pending_bytes_ += piece.size();
    if (pending_bytes_ >= kMaxPendingOutputBytes || pending_pieces_.size() == IOV_MAX) write_pending_pieces();
  }
}

void OutputFile::write_pending_pieces() {
  const BufferChain pieces = std::exchange(pending_pieces_, {});
  pending_bytes_ = 0;
  std::vector<iovec> vectors;
  for (const Buffer& piece : pieces) vectors.push_back({const_cast<std::byte*>(piece.data()), piece.size()});
  for (std::span<iovec> rest = vectors; !rest.empty();) {
    const ssize_t result = TEMP_FAILURE_RETRY(writev(descriptor_, rest.data(), static_cast<int>(rest.size())));
    check_success(result >= 0);
    auto written_bytes = static_cast<std::size_t>(result);
    for (; !rest.empty() && written_bytes >= rest[0].iov_len; rest = rest.subspan(1)) written_bytes -= rest[0].iov_len;
    if (!rest.empty())
      rest[0] = {static_cast<std::byte*>(rest[0].iov_base) + written_bytes, rest[0].iov_len - written_bytes};
  }
}

void OutputFile::commit() {
  write_pending_pieces();
  check_success(close(std::exchange(descriptor_, -1)) == 0);
  if (!partial_path_.empty()) commit_output(partial_path_, path_);
}

std::string OutputFile::get_descriptor_path() const {
  if (partial_path_.empty()) throw_error("cannot write {}: this format needs a regular file", path_.string());
  return fmt::format("/proc/self/fd/{}", descriptor_);
}

void OutputFile::check_success(bool is_successful) const {
  if (!is_successful) throw_error("cannot write {}: {}", path_.string(), std::generic_category().message(errno));
}

void commit_output(const std::filesystem::path& partial_path, const std::filesystem::path& path) {
  if (const std::error_code error = capture_error([&] { publish_output(partial_path, path); })) {
    throw_error("cannot write {}: {}", path.string(), error.message());
  }
}

void write_report_file(const std::filesystem::path& path, const RunTotals& totals) {
  write_text_file(path, build_report(totals).dump(2, ' ', false, Json::error_handler_t::replace) + "\n");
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
