#include "platform/stderr_file.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cstdio>

namespace nudge {
namespace {

constexpr Duration kLinkCountPollInterval = std::chrono::milliseconds(250);

bool is_stderr_in_directory(const std::filesystem::path& directory) {
  std::error_code error;
  return !directory.empty() && std::filesystem::equivalent("/proc/self/fd/2", directory / kStderrFileName, error);
}

/// Uses the cached attributes, so that a hung network file system does not block the caller.
bool has_linked_stderr() {
  struct statx status {};
  return statx(STDERR_FILENO, "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_NLINK, &status) == 0 &&
         status.stx_nlink > 1;
}

}  // namespace

std::filesystem::path get_rotated_stderr_path(const std::filesystem::path& directory, int index) {
  return directory / fmt::format("stderr.{}.log", index);
}

StderrRotator::StderrRotator(Clock& clock, std::filesystem::path directory)
    : directory_(std::move(directory)), timer_(clock, [this] { poll_link_count(); }) {
  if (is_stderr_in_directory(directory_)) poll_link_count();
}

void StderrRotator::poll_link_count() {
  rotate_if_linked();
  timer_.start(kLinkCountPollInterval);
}

void StderrRotator::rotate_if_linked() {
  if (!has_linked_stderr() || !is_stderr_in_directory(directory_)) return;
  int index = 0;
  while (access(get_rotated_stderr_path(directory_, index).c_str(), F_OK) == 0) ++index;
  const std::filesystem::path path = directory_ / kStderrFileName;
  const std::filesystem::path rotated_path = get_rotated_stderr_path(directory_, index);
  const std::filesystem::path new_path = fmt::format("{}.new", path.string());
  // A full disk fails here, before a name has changed.
  const int descriptor = open(new_path.c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_APPEND | O_CLOEXEC, S_IRUSR | S_IWUSR);
  if (descriptor < 0) return;
  if (std::rename(path.c_str(), rotated_path.c_str()) == 0) {
    dup2(descriptor, STDOUT_FILENO);
    dup2(descriptor, STDERR_FILENO);
    std::ignore = std::rename(new_path.c_str(), path.c_str());
  }
  close(descriptor);
}

}  // namespace nudge
