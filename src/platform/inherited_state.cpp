#include "platform/inherited_state.h"

#include <fcntl.h>
#include <pthread.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <unistd.h>

#include <csignal>

#include "base/check.h"
#include "platform/process_tuning.h"

namespace nudge {
namespace {

/// Address space only: the pages are allocated when they are used.
constexpr std::size_t kUnlimitedThreadStackBytes = std::size_t{256} << 20U;
/// Address space only. A frame that is larger than the guard overflows into the next mapping, such as another stack.
constexpr std::size_t kThreadStackGuardBytes = std::size_t{8} << 20U;

void normalize_signals() {
  // If SIGCHLD is ignored, the kernel discards the exit status of children, and waitpid never returns them.
  struct sigaction action {};
  if (sigaction(SIGCHLD, nullptr, &action) == 0 && action.sa_handler == SIG_IGN) std::signal(SIGCHLD, SIG_DFL);
  // A write beyond `ulimit -f` then fails with EFBIG. Unlike SIG_IGN, a handler is not inherited by other programs.
  std::signal(SIGXFSZ, [](int) {});
  sigset_t no_signals;
  sigemptyset(&no_signals);
  pthread_sigmask(SIG_SETMASK, &no_signals, nullptr);
}

void normalize_standard_streams() {
  for (const int descriptor : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) {
    const int flags = fcntl(descriptor, F_GETFL);
    if (flags < 0) {
      // Otherwise a data file or a socket would get this descriptor, and with it the stream's output.
      NUDGE_CHECK(open("/dev/null", O_RDWR) >= 0);
    } else if ((flags & O_NONBLOCK) != 0) {
      // stdio treats EAGAIN from a full pipe as an error.
      fcntl(descriptor, F_SETFL, flags & ~O_NONBLOCK);
    }
  }
}

/// Threads get the stack size of `ulimit -s`, but only 2 MiB if that is unlimited.
void normalize_thread_stacks() {
  pthread_attr_t attributes;
  if (pthread_getattr_default_np(&attributes) != 0) return;
  if (rlimit limit{}; getrlimit(RLIMIT_STACK, &limit) == 0 && limit.rlim_cur == RLIM_INFINITY)
    pthread_attr_setstacksize(&attributes, kUnlimitedThreadStackBytes);
  pthread_attr_setguardsize(&attributes, kThreadStackGuardBytes);
  pthread_setattr_default_np(&attributes);
  pthread_attr_destroy(&attributes);
}

}  // namespace

// Unlike SIG_IGN, a handler is not inherited by the programs that the application starts.
void ignore_broken_pipes() {
  std::signal(SIGPIPE, [](int) {});
}

void normalize_inherited_state() {
  normalize_standard_streams();
  normalize_signals();
  normalize_thread_stacks();
  umask(umask(S_IRWXG | S_IRWXO) & ~mode_t{S_IRWXU});
  raise_descriptor_limit();
}

}  // namespace nudge
