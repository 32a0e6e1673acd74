#include "platform/process_image.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <filesystem>
#include <fstream>
#include <vector>

#include "base/check.h"

namespace nudge {
namespace {

constexpr const char* kOwnExecutableLink = "/proc/self/exe";

/// Asio does not set the flag. An inherited socket would keep the node's port, and hide the restart from its peers.
void set_sockets_to_close_on_exec() {
  for (const std::filesystem::directory_entry& entry : std::filesystem::directory_iterator("/proc/self/fd")) {
    const int descriptor = std::stoi(entry.path().filename());
    std::error_code ignored_error;
    if (descriptor > STDERR_FILENO && entry.is_socket(ignored_error)) fcntl(descriptor, F_SETFD, FD_CLOEXEC);
  }
}

}  // namespace

std::string get_executable_path() {
  // The wrapper script of nudge-bundle sets the variable: there /proc/self/exe is the dynamic loader.
  const char* wrapper_path = std::getenv("NUDGE_EXECUTABLE");
  return wrapper_path != nullptr ? wrapper_path : std::filesystem::read_symlink(kOwnExecutableLink).string();
}

void reexecute_process() {
  std::vector<std::string> arguments;
  std::ifstream command_line("/proc/self/cmdline");
  for (std::string argument; std::getline(command_line, argument, '\0');) arguments.push_back(argument);
  command_line.close();
  std::vector<char*> pointers(arguments.size() + 1);
  std::ranges::transform(arguments, pointers.begin(), [](std::string& argument) { return argument.data(); });
  set_sockets_to_close_on_exec();
  // The path keeps the process's name. If a rebuild has replaced the file, only the link leads to the same program.
  execv(std::filesystem::read_symlink(kOwnExecutableLink).c_str(), pointers.data());
  execv(kOwnExecutableLink, pointers.data());
  throw_error("cannot restart the process: {}", std::generic_category().message(errno));
}

}  // namespace nudge
