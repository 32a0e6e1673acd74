#include "supervisor/node_watchdog.h"

#include <fcntl.h>
#include <fmt/ranges.h>
#include <poll.h>
#include <sys/prctl.h>
#include <sys/signalfd.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <cstring>

#include "invocation/output.h"
#include "platform/fault_hooks.h"
#include "platform/linux_process.h"
#include "supervisor/call_table.h"
#include "supervisor/process_state.h"
#include "supervisor/slurm.h"

namespace nudge {
namespace {

/// The descriptor of the pipe for report_to_watchdog.
constexpr const char* kWatchdogPipeVariable = "NUDGE_WATCHDOG_PIPE";
constexpr const char* kCallTableVariable = "NUDGE_WATCHDOG_CALL_TABLE";
constexpr const char* kRestartMarkVariable = "NUDGE_WATCHDOG_RESTART";
/// campaign.sbatch tells the watchdog from its node by this name.
constexpr const char* kWatchdogProcessName = "nudge-watchdog";
constexpr std::chrono::milliseconds kWatchdogPollInterval{250};

class Watchdog {
 public:
  explicit Watchdog(const WatchdogTimeouts& timeouts) : timeouts_(timeouts) {
    sigset_t signals;
    sigemptyset(&signals);
    for (const int signal_number : kStopSignals) sigaddset(&signals, signal_number);
    sigaddset(&signals, SIGCHLD);
    pthread_sigmask(SIG_BLOCK, &signals, &former_signals_);
    signal_descriptor_ = signalfd(-1, &signals, SFD_CLOEXEC | SFD_NONBLOCK);
    if (signal_descriptor_ < 0 || pipe2(pipe_.data(), O_NONBLOCK) != 0)
      throw_error("--restart cannot watch the node: {}", std::generic_category().message(errno));
    fcntl(pipe_[0], F_SETFD, FD_CLOEXEC);
    prctl(PR_SET_NAME, kWatchdogProcessName);
  }

  /// Returns the wait status of the last child.
  int run_children() {
    const std::string pipe_number = std::to_string(pipe_[1]);
    setenv(kCallTableVariable, std::to_string(call_table_.get_descriptor()).c_str(), 1);
    int status = watch_child(Reexecution(fmt::format("{}={}", kWatchdogPipeVariable, pipe_number)));
    setenv(kWatchdogPipeVariable, pipe_number.c_str(), 1);
    setenv(kRestartMarkVariable, "1", 1);
    while (WIFSIGNALED(status) && !is_stopping_ && restart_limit_.admit_restart(std::chrono::steady_clock::now())) {
      print_to_stderr("{}the node died of signal {} ({}), and is started again\n", kWarningPrefix, WTERMSIG(status),
                      strsignal(WTERMSIG(status)));
      for (Duration time{}; time < timeouts_.restart_delay && !is_stopping_; time += kWatchdogPollInterval)
        wait_for_event(0);
      if (is_stopping_ || find_job_stop_reason()) break;
      status = watch_child(*first_image_.prepare_reexecution());
    }
    return status;
  }

 private:
  int watch_child(const Reexecution& program) {
    const pid_t parent = getpid();
    const pid_t pid = fork();
    if (pid < 0) throw_error("--restart cannot start the node: {}", std::generic_category().message(errno));
    if (pid == 0) {
      pthread_sigmask(SIG_SETMASK, &former_signals_, nullptr);
      if (prctl(PR_SET_PDEATHSIG, SIGKILL) == 0 && getppid() == parent) program.execute_program();
      _exit(static_cast<int>(ExitCode::kFailed));
    }
    silent_time_.reset();
    for (bool is_suspended = false;;) {
      int status = 0;
      if (waitpid(pid, &status, WNOHANG | WUNTRACED | WCONTINUED) == pid) {
        if (WIFSIGNALED(status)) print_last_calls(pid);
        if (WIFEXITED(status) || WIFSIGNALED(status)) return status;
        is_suspended = WIFSTOPPED(status);
      }
      // Counts polls instead of reading a clock, so that a suspension of the job does not expire the timeout.
      if (wait_for_event(pid) || !silent_time_ || is_suspended) continue;
      *silent_time_ += kWatchdogPollInterval;
      if (*silent_time_ < timeouts_.hang) continue;
      print_to_stderr("{}the node's main thread has hung for {:g} s, and the node is killed\n", kWarningPrefix,
                      to_seconds(timeouts_.hang));
      silent_time_.reset();
      kill(pid, SIGKILL);
    }
  }

  void print_last_calls(pid_t pid) const {
    if (const std::vector<std::string> calls = call_table_.list_calls(pid); !calls.empty())
      print_to_stderr("{}the node was killed during {}\n", kWarningPrefix, fmt::join(calls, ", "));
  }

  /// Returns false after kWatchdogPollInterval without a signal or a report. `child` is zero if there is none.
  bool wait_for_event(pid_t child) {
    std::array<pollfd, 2> descriptors{{{signal_descriptor_, POLLIN, 0}, {pipe_[0], POLLIN, 0}}};
    if (poll(descriptors.data(), descriptors.size(), kWatchdogPollInterval.count()) == 0) return false;
    for (signalfd_siginfo info{}; read(signal_descriptor_, &info, sizeof info) > 0;) {
      if (info.ssi_signo == SIGCHLD) continue;
      is_stopping_ = true;
      if (child != 0) kill(child, static_cast<int>(info.ssi_signo));
    }
    for (bool is_watched = false; read(pipe_[0], &is_watched, 1) > 0;)
      silent_time_ = is_watched ? std::optional(Duration::zero()) : std::nullopt;
    return true;
  }

  WatchdogTimeouts timeouts_;
  ImageState first_image_;  ///< Passes the start of the wall time on.
  CallTable call_table_;
  sigset_t former_signals_{};
  int signal_descriptor_ = -1;
  std::array<int, 2> pipe_{};
  RestartLimit restart_limit_{timeouts_.restart_period};
  std::optional<Duration> silent_time_;  ///< Since the last report, if the child is watched.
  bool is_stopping_ = false;
};

}  // namespace

void run_under_watchdog(const WatchdogTimeouts& timeouts) {
  if (std::getenv(kWatchdogPipeVariable) != nullptr) {
    if (const char* descriptor = std::getenv(kCallTableVariable)) CallTable::record_calls_in(std::stoi(descriptor));
    return report_to_watchdog(false);
  }
  const int status = Watchdog(timeouts).run_children();
  // As a shell reports it.
  exit_immediately(WIFSIGNALED(status) ? 128 + WTERMSIG(status) : WEXITSTATUS(status));
}

void report_to_watchdog(bool is_watched) {
  static const char* const kPipeNumber = std::getenv(kWatchdogPipeVariable);
  if (kPipeNumber != nullptr) std::ignore = write(std::stoi(kPipeNumber), &is_watched, 1);
}

bool take_restart_mark() { return std::getenv(kRestartMarkVariable) != nullptr && unsetenv(kRestartMarkVariable) == 0; }

}  // namespace nudge
