#include "platform/process_image.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <filesystem>
#include <fstream>

namespace nudge {
namespace {

constexpr const char* kOwnExecutableLink = "/proc/self/exe";

/// For the sockets that are opened between the constructor and the execution.
constexpr int kDescriptorMargin = 4096;

}  // namespace

std::string get_executable_path() {
  // The wrapper script of nudge-bundle sets the variable: there /proc/self/exe is the dynamic loader.
  const char* wrapper_path = std::getenv("NUDGE_EXECUTABLE");
  return wrapper_path != nullptr ? wrapper_path : std::filesystem::read_symlink(kOwnExecutableLink).string();
}

Reexecution::Reexecution(std::string added_variable)
    : path_(std::filesystem::read_symlink(kOwnExecutableLink)), added_variable_(std::move(added_variable)) {
  std::ifstream command_line("/proc/self/cmdline");
  for (std::string argument; std::getline(command_line, argument, '\0');) arguments_.push_back(argument);
  for (std::string& argument : arguments_) argument_pointers_.push_back(argument.data());
  argument_pointers_.push_back(nullptr);
  for (char** variable = environ; *variable != nullptr; ++variable) variable_pointers_.push_back(*variable);
  variable_pointers_.insert(variable_pointers_.end(), {added_variable_.data(), nullptr});
  for (const std::filesystem::directory_entry& entry : std::filesystem::directory_iterator("/proc/self/fd")) {
    descriptor_limit_ = std::max(descriptor_limit_, std::stoi(entry.path().filename()) + kDescriptorMargin);
  }
}

void Reexecution::execute_program() const {
  // Asio does not set the flag. An inherited socket would keep the node's port, and hide the restart from its peers.
  for (int descriptor = STDERR_FILENO + 1; descriptor < descriptor_limit_; ++descriptor) {
    struct stat status {};
    if (fstat(descriptor, &status) == 0 && S_ISSOCK(status.st_mode)) fcntl(descriptor, F_SETFD, FD_CLOEXEC);
  }
  // The path keeps the process's name. If a rebuild has replaced the file, only the link leads to the same program.
  execve(path_.c_str(), argument_pointers_.data(), variable_pointers_.data());
  execve(kOwnExecutableLink, argument_pointers_.data(), variable_pointers_.data());
}

}  // namespace nudge
