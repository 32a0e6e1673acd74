// Names the task that raised a fatal signal, before the signal ends the process.
#pragma once

#include <array>
#include <atomic>
#include <csignal>
#include <filesystem>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "platform/event_loop.h"
#include "platform/executor.h"

namespace nudge {

/// The crashed worker writes the report file, notifies the loop, and waits one second before it raises the signal
/// again. A signal from another process, or outside a job, is not reported.
class CrashReporter {
 public:
  using Handler = std::function<void(const std::string& task, int signal_number)>;

  /// Watches the calling thread while it exists. The signal stack lets it report a stack overflow.
  class ThreadScope {
   public:
    explicit ThreadScope(CrashReporter& reporter);
    ThreadScope(const ThreadScope&) = delete;
    ThreadScope& operator=(const ThreadScope&) = delete;
    ~ThreadScope();

    void run_job(Job& job) {
      job_ = &job;
      job.run();
      job_ = nullptr;
    }
    /// Async-signal-safe.
    void report_signal(int signal_number) const;

   private:
    CrashReporter& reporter_;
    const Job* volatile job_ = nullptr;
    std::vector<std::byte> signal_stack_;
    stack_t previous_stack_{};
  };

  /// `report_file` may be empty.
  CrashReporter(EventLoop& loop, std::filesystem::path report_file);
  ~CrashReporter();

  /// `handler` runs on the loop under the node lock.
  void set_handler(Handler handler) { handler_ = std::move(handler); }
  [[nodiscard]] bool has_crashed() const { return has_crashed_.load(std::memory_order_relaxed); }

 private:
  class Notifier;

  void report_crash(const Job& job, int signal_number);
  void call_handler() const;
  void write_report_file() const;

  std::filesystem::path report_file_;
  Handler handler_;
  std::unique_ptr<Notifier> notifier_;
  std::atomic<bool> has_crashed_ = false;
  const Job* crashed_job_ = nullptr;
  std::array<char, 512> task_{};
  std::size_t task_length_ = 0;
  std::atomic<int> signal_number_ = 0;  ///< Its store publishes the job and its description.
};

}  // namespace nudge
