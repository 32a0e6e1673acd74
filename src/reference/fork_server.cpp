#include "reference/fork_server.h"

#include <fcntl.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <cstdlib>
#include <system_error>
#include <thread>

#include "base/codec.h"

namespace nudge {
namespace {

/// Unlike 0, no `exit` or STOP in the predicate is likely to give it.
constexpr int kTrueExitCode = 117;

bool send_bytes(int socket, ConstBytes bytes) {
  while (!bytes.empty()) {
    const ssize_t count = TEMP_FAILURE_RETRY(send(socket, bytes.data(), bytes.size(), MSG_NOSIGNAL));
    if (count <= 0) return false;
    bytes = bytes.subspan(count);
  }
  return true;
}

bool receive_bytes(int socket, MutableBytes bytes) {
  while (!bytes.empty()) {
    const ssize_t count = TEMP_FAILURE_RETRY(recv(socket, bytes.data(), bytes.size(), MSG_WAITALL));
    if (count <= 0) return false;
    bytes = bytes.subspan(count);
  }
  return true;
}

[[noreturn]] void evaluate_and_exit(const ForkServer::Predicate& predicate, const Buffer& request) {
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  int exit_code = EXIT_FAILURE;
  // A new thread has no thread-local state, and no OpenMP team whose threads the fork has lost.
  std::thread([&] {
    try {
      if (predicate({request})) exit_code = kTrueExitCode;
    } catch (...) {
      exit_code = EXIT_FAILURE;
    }
  }).join();
  _exit(exit_code);
}

[[noreturn]] void serve_requests(int socket, const ForkServer::Predicate& predicate) noexcept {
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  std::ignore = std::signal(SIGCHLD, SIG_DFL);
  // The socket may have the number of a standard stream that was closed.
  socket = fcntl(socket, F_DUPFD_CLOEXEC, STDERR_FILENO + 1);
  const int null_device = open("/dev/null", O_WRONLY | O_CLOEXEC);
  dup2(null_device, STDOUT_FILENO);
  dup2(null_device, STDERR_FILENO);
  for (std::uint64_t size_bytes = 0; receive_bytes(socket, as_writable_bytes(std::span(&size_bytes, 1)));) {
    Buffer request = Buffer::allocate(size_bytes);
    if (!receive_bytes(socket, request.get_mutable_bytes())) break;
    const pid_t child_pid = fork();
    if (child_pid == 0) evaluate_and_exit(predicate, request);
    int status = 0;
    if (child_pid < 0 || TEMP_FAILURE_RETRY(waitpid(child_pid, &status, 0)) < 0) break;
    const bool result = WIFEXITED(status) && WEXITSTATUS(status) == kTrueExitCode;
    if (!send_bytes(socket, as_bytes(std::span(&result, 1)))) break;
  }
  _exit(EXIT_SUCCESS);
}

}  // namespace

ForkServer::ForkServer(const Predicate& predicate) {
  std::array<int, 2> sockets{};
  if (socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, sockets.data()) != 0) {
    throw_error("cannot create a socket pair: {}", std::generic_category().message(errno));
  }
  socket_ = sockets[0];
  server_pid_ = fork();
  const int fork_error = errno;
  if (server_pid_ <= 0) close(socket_);
  if (server_pid_ == 0) serve_requests(sockets[1], predicate);
  close(sockets[1]);
  if (server_pid_ < 0) throw_error("cannot fork: {}", std::generic_category().message(fork_error));
}

ForkServer::~ForkServer() {
  shutdown(socket_, SHUT_RDWR);
  close(socket_);
  TEMP_FAILURE_RETRY(waitpid(server_pid_, nullptr, 0));
}

bool ForkServer::evaluate_request(const BufferChain& request) {
  const std::lock_guard lock(mutex_);
  const auto send_piece = [this](const Buffer& piece) { return send_bytes(socket_, piece.get_bytes()); };
  bool result = false;
  if (!std::ranges::all_of(encode(std::uint64_t{get_size_bytes(request)}), send_piece) ||
      !std::ranges::all_of(request, send_piece) || !receive_bytes(socket_, as_writable_bytes(std::span(&result, 1)))) {
    throw_error("the fork server with process id {} has ended: it was killed, or it cannot fork", server_pid_);
  }
  return result;
}

}  // namespace nudge
