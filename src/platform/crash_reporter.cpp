#include "platform/crash_reporter.h"

#include <fcntl.h>
#include <sys/eventfd.h>
#include <sys/uio.h>
#include <unistd.h>

#include <asio/io_context.hpp>
#include <asio/posix/stream_descriptor.hpp>
#include <cstring>
#include <mutex>
#include <string_view>

namespace nudge {
namespace {

constexpr std::array kFatalSignals{SIGSEGV, SIGBUS, SIGFPE, SIGILL, SIGABRT, SIGTRAP};
constexpr std::size_t kSignalStackBytes = std::size_t{128} << 10U;
constexpr unsigned kReportDeliverySeconds = 1;

thread_local const CrashReporter::ThreadScope* current_scope = nullptr;
std::array<struct sigaction, NSIG> previous_actions;

void handle_fatal_signal(int signal_number, siginfo_t* info, void* /*context*/) {
  const bool is_fault = info->si_code > 0;
  if (current_scope != nullptr && (is_fault || info->si_pid == getpid())) current_scope->report_signal(signal_number);
  sigaction(signal_number, &previous_actions[signal_number], nullptr);
  // A faulting instruction runs again on return, so that a core dump or a sanitizer sees the original fault.
  if (!is_fault || signal_number == SIGTRAP) raise(signal_number);
}

void install_signal_handlers() {
  struct sigaction action {};
  action.sa_sigaction = handle_fatal_signal;
  action.sa_flags = SA_SIGINFO | SA_ONSTACK;
  sigfillset(&action.sa_mask);
  for (const int signal_number : kFatalSignals) sigaction(signal_number, &action, &previous_actions[signal_number]);
}

iovec to_iovec(std::string_view text) { return {const_cast<char*>(text.data()), text.size()}; }

}  // namespace

class CrashReporter::Notifier : public asio::posix::stream_descriptor {
 public:
  explicit Notifier(asio::io_context& io_context) : basic_stream_descriptor(io_context, eventfd(0, EFD_CLOEXEC)) {}
};

CrashReporter::ThreadScope::ThreadScope(CrashReporter& reporter)
    : reporter_(reporter), signal_stack_(kSignalStackBytes) {
  static std::once_flag installation;
  std::call_once(installation, install_signal_handlers);
  const stack_t stack{.ss_sp = signal_stack_.data(), .ss_flags = 0, .ss_size = signal_stack_.size()};
  sigaltstack(&stack, &previous_stack_);
  current_scope = this;
}

CrashReporter::ThreadScope::~ThreadScope() {
  current_scope = nullptr;
  sigaltstack(&previous_stack_, nullptr);
}

void CrashReporter::ThreadScope::report_signal(int signal_number) const {
  if (const Job* job = job_) reporter_.report_crash(*job, signal_number);
}

CrashReporter::CrashReporter(EventLoop& loop, std::filesystem::path report_file)
    : report_file_(std::move(report_file)), notifier_(std::make_unique<Notifier>(loop.get_io_context())) {
  notifier_->async_wait(Notifier::wait_read, [this, &loop](std::error_code error) {
    if (!error && handler_) loop.post([this] { call_handler(); });
  });
}

CrashReporter::~CrashReporter() = default;

void CrashReporter::report_crash(const Job& job, int signal_number) {
  if (!has_crashed_.exchange(true)) {
    crashed_job_ = &job;
    task_length_ = std::min(job.describe(task_.data(), task_.size()), task_.size());
    signal_number_ = signal_number;
    write_report_file();
    eventfd_write(notifier_->native_handle(), 1);
  }
  sleep(kReportDeliverySeconds);
}

void CrashReporter::call_handler() const {
  const int signal_number = signal_number_;
  const std::string task = crashed_job_->describe_with_names();
  handler_(task.empty() ? std::string(task_.data(), task_length_) : task, signal_number);
}

void CrashReporter::write_report_file() const {
  const int descriptor = open(report_file_.c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, 0600);
  if (descriptor < 0) return;
  const std::array parts{to_iovec("SIG"), to_iovec(sigabbrev_np(signal_number_)), to_iovec(" in "),
                         to_iovec({task_.data(), task_length_}), to_iovec("\n")};
  std::ignore = writev(descriptor, parts.data(), parts.size());
  close(descriptor);
}

}  // namespace nudge
