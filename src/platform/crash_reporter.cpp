#include "platform/crash_reporter.h"

#include <fmt/format.h>
#include <semaphore.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <csignal>
#include <mutex>
#include <string_view>

#include "platform/fault_hooks.h"

namespace nudge {
namespace {

constexpr auto kFaultPollInterval = std::chrono::milliseconds(2);
constexpr auto kEmergencyRestartTimeout = std::chrono::seconds(2);
constexpr auto kLivenessTimeout = std::chrono::seconds(10);

std::atomic<pid_t> reporting_process = 0;  ///< Differs from getpid() in a child that a task forks.
std::atomic<const CallFault*> pending_fault = nullptr;
sem_t pending_fault_semaphore;
std::atomic<bool> has_fatal_fault = false;
std::atomic<int> poll_count_since_liveness = 0;
std::atomic<const Reexecution*> emergency_restart = nullptr;

/// Counts polls instead of reading a clock, so that a pause of the whole process does not expire the timeout.
[[noreturn]] void suspend_faulting_thread() {
  while (++poll_count_since_liveness < kLivenessTimeout / kFaultPollInterval) {
    if (poll_count_since_liveness == kEmergencyRestartTimeout / kFaultPollInterval)
      CrashReporter::execute_emergency_restart();
    std::this_thread::sleep_for(kFaultPollInterval);
  }
  constexpr std::string_view kMessage = "error: the process is deadlocked after a fault in application code\n";
  std::ignore = write(STDERR_FILENO, kMessage.data(), kMessage.size());
  exit_immediately(EXIT_FAILURE);
}

void handle_faults(const CrashReporter::Handler& handler) {
  while (true) {
    while (sem_wait(&pending_fault_semaphore) != 0) continue;
    const CallFault* fault = pending_fault;
    if (fault == nullptr) return;
    try {
      handler(*fault);
    } catch (const std::exception& error) {
      std::fprintf(stderr, "error: cannot report a fault in application code: %s\n", error.what());
      if (fault->is_fatal()) exit_immediately(EXIT_FAILURE);
    }
    pending_fault = nullptr;
  }
}

}  // namespace

std::string CallFault::describe_cause() const {
  switch (kind) {
    case Kind::kException:
      return "threw an exception";
    case Kind::kOutOfMemory:
      return "ran out of memory (std::bad_alloc)";
    case Kind::kExit:
      return fmt::format("called {}({})", exit_function, code);
    case Kind::kSignal:
      return fmt::format("raised {}", get_fatal_signal_name(code));
    case Kind::kInterruption:
      break;
  }
  return "exceeded the task timeout";
}

CrashReporter::CrashReporter(Handler handler) {
  static std::once_flag initialization;
  std::call_once(initialization, [] {
    sem_init(&pending_fault_semaphore, 0, 0);
    install_fault_signal_handlers();
  });
  thread_ = std::jthread(handle_faults, std::move(handler));
  reporting_process = getpid();
}

CrashReporter::~CrashReporter() {
  // Other workers may still fault after a fatal fault, and must not end the process.
  if (!has_fatal_fault) reporting_process = 0;
  sem_post(&pending_fault_semaphore);
}

void CrashReporter::report_fault(const CallFault& fault) {
  if (reporting_process != getpid()) return;
  if (fault.is_fatal() ? has_fatal_fault.exchange(true) : has_fatal_fault.load()) {
    while (true) pause();
  }
  for (const CallFault* expected = nullptr; !pending_fault.compare_exchange_strong(expected, &fault);
       expected = nullptr) {
    std::this_thread::sleep_for(kFaultPollInterval);
  }
  sem_post(&pending_fault_semaphore);
  if (fault.is_fatal()) suspend_faulting_thread();
  while (pending_fault == &fault) std::this_thread::sleep_for(kFaultPollInterval);
}

void CrashReporter::interrupt_thread(pthread_t thread) { pthread_kill(thread, get_interruption_signal()); }

bool CrashReporter::has_crashed() { return has_fatal_fault.load(std::memory_order_relaxed); }

void CrashReporter::report_liveness() { poll_count_since_liveness = 0; }

void CrashReporter::set_emergency_restart(std::unique_ptr<Reexecution> reexecution) {
  emergency_restart = reexecution.release();
}

void CrashReporter::execute_emergency_restart() {
  const Reexecution* reexecution = emergency_restart;
  if (reexecution == nullptr) return;
  if (syscall(SYS_gettid) == getpid()) return reexecution->execute_program();
  // The main thread handles signals even while it waits for a lock, and its handler calls this function.
  syscall(SYS_tgkill, getpid(), getpid(), get_interruption_signal());
  std::this_thread::sleep_for(kEmergencyRestartTimeout);
}

}  // namespace nudge
