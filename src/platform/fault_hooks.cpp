#include "platform/fault_hooks.h"

#include <cxxabi.h>
#include <dlfcn.h>
#include <fmt/format.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <cstdio>
#include <cstdlib>
#include <exception>
#include <string_view>
#include <typeinfo>
#include <utility>

#include "platform/thread_executor.h"

namespace nudge {
namespace {

struct FatalSignal {
  int number;
  const char* name;
};
constexpr auto kFatalSignals = std::to_array<FatalSignal>({{SIGSEGV, "SIGSEGV"},
                                                           {SIGBUS, "SIGBUS"},
                                                           {SIGFPE, "SIGFPE"},
                                                           {SIGILL, "SIGILL"},
                                                           {SIGABRT, "SIGABRT"},
                                                           {SIGTRAP, "SIGTRAP"},
                                                           {SIGSYS, "SIGSYS"},
                                                           {SIGQUIT, "SIGQUIT"}});

std::array<struct sigaction, NSIG> previous_actions;
std::atomic<pid_t> guarded_process = 0;  ///< Differs from getpid() in a forked child, which may exit.
thread_local CallFault thrown_fault;

/// A thread that a task starts, for OpenMP for example, inherits the name of the worker.
bool is_application_thread() {
  if (const CallSlot* slot = CallSlot::find_for_this_thread()) return slot->get_call() != nullptr;
  std::array<char, 16> name{};
  return prctl(PR_GET_NAME, name.data()) == 0 && std::string_view(name.data()) == kWorkerThreadName;
}

const ApplicationCall* find_faulting_call() {
  const CallSlot* slot = CallSlot::find_for_this_thread();
  return slot != nullptr ? slot->get_call() : CallSlot::pin_only_call();
}

/// A signal from another process, or one that the runtime raises, has its usual effect.
void handle_fault_signal(int signal_number, siginfo_t* info, void* /*context*/) {
  const bool is_hardware_fault = info->si_code > 0 && signal_number != SIGQUIT;  // The terminal's has SI_KERNEL.
  const bool is_interruption = signal_number == get_interruption_signal();
  const bool is_own_signal = is_hardware_fault || info->si_pid == getpid();
  if (is_own_signal && !is_application_thread()) CrashReporter::execute_emergency_restart();
  if (is_own_signal && (is_interruption || is_application_thread())) {
    CallFault fault{.kind = is_interruption ? CallFault::Kind::kInterruption : CallFault::Kind::kSignal,
                    .call = find_faulting_call(),
                    .code = signal_number};
    fault.backtrace.capture_frames();
    CrashReporter::report_fault(fault);
  }
  sigaction(signal_number, &previous_actions[signal_number], nullptr);
  // A faulting instruction runs again on return, so that a core dump or a sanitizer sees the original fault.
  if (!is_hardware_fault || signal_number == SIGTRAP || signal_number == SIGSYS) raise(signal_number);
}

/// Returns the status with which the process is to exit.
[[gnu::noinline]] int intercept_exit(const char* function_name, int status) {
  if (guarded_process != getpid()) return status;
  CallFault fault{CallFault::Kind::kExit, find_faulting_call(), function_name, status};
  fault.backtrace.capture_frames();
  CrashReporter::report_fault(fault);
  std::fputs(fmt::format("backtrace:\n{}error: the application {}\n", fault.backtrace.format_frames("main"),
                         fault.describe_cause())
                 .c_str(),
             stderr);
  return EXIT_FAILURE;
}

/// Empty unless a handler for std::exception would catch the thrown `object`.
const char* get_exception_message(void* object, const std::type_info* type) {
  return typeid(std::exception).__do_catch(type, &object, 1) ? static_cast<const std::exception*>(object)->what() : "";
}

[[noreturn]] void call_library_exit(const char* function_name, int status) {
  reinterpret_cast<void (*)(int)>(dlsym(RTLD_NEXT, function_name))(status);
  std::abort();
}

}  // namespace

ExitGuard::ExitGuard() { guarded_process = getpid(); }
ExitGuard::~ExitGuard() { guarded_process = 0; }

void exit_immediately(int status) {
  while (true) syscall(SYS_exit_group, status);
}

void install_fault_signal_handlers() {
  Backtrace().capture_frames();  // Loads the unwinder.
  struct sigaction action {};
  action.sa_sigaction = handle_fault_signal;
  action.sa_flags = SA_SIGINFO | SA_ONSTACK;
  sigfillset(&action.sa_mask);
  for (const FatalSignal& signal : kFatalSignals) sigaction(signal.number, &action, &previous_actions[signal.number]);
  sigaction(get_interruption_signal(), &action, &previous_actions[get_interruption_signal()]);
}

int get_interruption_signal() { return SIGRTMIN + 6; }

const char* get_fatal_signal_name(int signal_number) {
  return std::ranges::find(kFatalSignals, signal_number, &FatalSignal::number)->name;
}

CallFault take_thrown_fault() {
  thrown_fault.call = find_faulting_call();
  return std::exchange(thrown_fault, {});
}

}  // namespace nudge

// The definitions are weak, so that a statically linked C++ library or sanitizer does not conflict with them.
// NOLINTBEGIN(bugprone-reserved-identifier,cert-dcl37-c,cert-dcl51-cpp,readability-*)
extern "C" {

[[gnu::weak]] void exit(int status) noexcept {
  nudge::call_library_exit("exit", nudge::intercept_exit("exit", status));
}
[[gnu::weak]] void quick_exit(int status) noexcept {
  nudge::call_library_exit("quick_exit", nudge::intercept_exit("quick_exit", status));
}
[[gnu::weak]] void _exit(int status) { nudge::exit_immediately(nudge::intercept_exit("_exit", status)); }
[[gnu::weak]] void _Exit(int status) noexcept { nudge::exit_immediately(nudge::intercept_exit("_Exit", status)); }

}  // extern "C"

namespace __cxxabiv1 {

extern "C" [[gnu::weak]] void __cxa_throw(void* object, std::type_info* type, void (*destructor)(void*)) {
  const nudge::CallSlot* slot = nudge::CallSlot::find_for_this_thread();
  // A handler that throws only adds context to the original exception.
  if (slot != nullptr && slot->get_call() != nullptr && __cxa_current_exception_type() == nullptr) {
    using Kind = nudge::CallFault::Kind;
    nudge::thrown_fault.kind = *type == typeid(std::bad_alloc) ? Kind::kOutOfMemory : Kind::kException;
    nudge::thrown_fault.backtrace.capture_frames();
    auto& message = nudge::thrown_fault.error_message;
    std::snprintf(message.data(), message.size(), "%s", nudge::get_exception_message(object, type));
  }
  static const auto library_throw = reinterpret_cast<decltype(&__cxa_throw)>(dlsym(RTLD_NEXT, "__cxa_throw"));
  library_throw(object, type, destructor);
  std::abort();
}

}  // namespace __cxxabiv1
// NOLINTEND(bugprone-reserved-identifier,cert-dcl37-c,cert-dcl51-cpp,readability-*)
