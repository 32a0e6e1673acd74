// What the user sees of a fault in application code: the call, its backtrace, and the command that repeats it.
#pragma once

#include <filesystem>
#include <optional>
#include <string>

#include "invocation/options.h"
#include "invocation/saved_task.h"
#include "platform/crash_reporter.h"

namespace nudge {

/// Flushes the C streams and Fortran units, with a timeout, because a suspended thread may hold their locks.
/// Returns false after the timeout.
bool flush_application_output();

class CrashReport {
 public:
  CrashReport(const CallFault& fault, const Workload& workload);

  /// Empty if the fault is not attributed to a call.
  [[nodiscard]] const std::string& get_call_description() const { return call_description_; }
  [[nodiscard]] std::string format_summary() const;
  /// Writes the summary and the backtrace to stderr, and to the crash report file in `directory` unless that is empty.
  void publish_backtrace(const std::filesystem::path& directory);
  /// Does nothing unless the call is a task. Other tasks of its patch may be running.
  void copy_task_inputs(const WorkloadOptions& options);
  /// Saves the copied inputs in `directory`, or in a temporary one if that is empty, and adds the debugger command.
  void publish_saved_task(const std::filesystem::path& directory);

 private:
  void append_text(const std::string& text, const std::filesystem::path& directory);

  CallFault fault_;
  const Workload& workload_;
  std::string call_description_;
  std::string text_;
  std::optional<SavedTask> saved_task_;
};

/// For the commands that compute in one process. Reports the first exception, and exits with 1 after a fatal fault,
/// or an exception that leaves the application's output locked. Saves no task if `options` is null. The arguments must
/// outlive the result. `before_exit` must not call application code.
[[nodiscard]] CrashReporter create_local_crash_reporter(const Workload& workload, const WorkloadOptions* options,
                                                        const std::function<void()>& before_exit = {});

/// For `run`: prints the report of one node in `cluster_directory`, if possible that of the call in `failure_reason`.
void print_node_crash_report(const std::filesystem::path& cluster_directory, const std::string& failure_reason);

}  // namespace nudge
